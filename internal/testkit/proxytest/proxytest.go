// Package proxytest runs real proxies on loopback for a test: nginx, and tinyproxy for CONNECT.
// A test is skipped if its program is missing.
package proxytest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

// ProxiedHost is 127.0.0.1 to the proxy's resolver. A client takes it for a host name, so it does not bypass the proxy.
const ProxiedHost = "127.1"

// The credentials that the CONNECT proxy requires.
const (
	User     = "tablet"
	Password = "secret"
)

// StartConnectProxy returns the address of a proxy that allows CONNECT only to the port of target.
func StartConnectProxy(t *testing.T, target string) string {
	t.Helper()
	address := allocateAddress(t)
	configuration := fmt.Sprintf("Listen 127.0.0.1\nPort %s\nTimeout 600\nMaxClients 64\nBasicAuth %s %s\nConnectPort %s\n", GetPort(address), User, Password, GetPort(target))
	startServer(t, address, "tinyproxy", "-d", "-c", writeFile(t, "tinyproxy.conf", configuration))
	return address
}

// Nginx is a TLS-terminating reverse proxy.
type Nginx struct {
	Address string
	// CertificateFile is self-signed, for localhost and ProxiedHost.
	CertificateFile string
}

// StartNginx passes the path /sync to the WebSocket listener target, as docs/operations.md describes.
// /plain lacks the settings for WebSockets, /down has no node behind it, and /moved is a redirect.
func StartNginx(t *testing.T, target string) Nginx {
	t.Helper()
	certificate, key := createCertificate(t)
	server := Nginx{Address: allocateAddress(t), CertificateFile: writeFile(t, "certificate.pem", certificate)}
	configuration := fmt.Sprintf(`daemon off;
master_process off;
pid nginx.pid;
events {}
http {
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	server {
		listen %[1]s ssl http2;
		ssl_certificate %[2]s;
		ssl_certificate_key %[3]s;
		location /sync {
			proxy_pass http://%[4]s;
			proxy_http_version 1.1;
			proxy_set_header Upgrade $http_upgrade;
			proxy_set_header Connection upgrade;
			proxy_read_timeout 1h;
		}
		location /plain { proxy_pass http://%[4]s; }
		location /down { proxy_pass http://%[5]s; }
		location /moved { return 302 /sync; }
		location / { return 404; }
	}
}
`, server.Address, server.CertificateFile, writeFile(t, "key.pem", key), target, allocateAddress(t))
	startServer(t, server.Address, "nginx", "-e", "stderr", "-p", t.TempDir(), "-c", writeFile(t, "nginx.conf", configuration))
	return server
}

// GetPort returns the port of host:port.
func GetPort(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func allocateAddress(t *testing.T) string {
	t.Helper()
	address, err := nodeprocess.AllocateAddress()
	requireNoError(t, err)
	return address
}

func writeFile(t *testing.T, name, content string) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), name)
	requireNoError(t, os.WriteFile(file, []byte(content), 0o600))
	return file
}

func createCertificate(t *testing.T) (certificatePEM, keyPEM string) {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"localhost", ProxiedHost}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireNoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	requireNoError(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})), string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
}

// startServer returns once the program listens on address.
func startServer(t *testing.T, address, program string, arguments ...string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	logFile := filepath.Join(t.TempDir(), "log")
	process, err := nodeprocess.StartProcess(nodeprocess.Command{Binary: program, Arguments: arguments, LogFile: logFile})
	requireNoError(t, err)
	t.Cleanup(process.Kill)
	for ; process.IsRunning(); time.Sleep(5 * time.Millisecond) {
		if socket, err := net.Dial("tcp", address); err == nil {
			requireNoError(t, socket.Close())
			return
		}
	}
	log, _ := os.ReadFile(logFile)
	t.Fatalf("%s exited: %v\n%s", program, process.Wait(), log)
}

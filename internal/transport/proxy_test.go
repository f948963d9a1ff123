package transport

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/testkit/proxytest"
)

func createRoutedEndpoint(t *testing.T, fleet *identitytest.Fleet, route Route) *Endpoint {
	t.Helper()
	client := createEndpoint(t, fleet, "tablet", identity.RoleTablet)
	if err := client.SetRoute(route); err != nil {
		t.Fatal(err)
	}
	return client
}

func buildProxyURL(address, password string) string {
	return "http://" + proxytest.User + ":" + password + "@" + address
}

// requireEcho sends full frames through the connection, and returns it.
func requireEcho(t *testing.T, client *Endpoint, address string) *Conn {
	t.Helper()
	conn, err := exchangeFrame(t, client, address)
	if err != nil {
		t.Fatalf("%s: %v", address, err)
	}
	expected, random := make([]byte, MaxFrameBytes), rand.NewChaCha8([32]byte{})
	for range 8 {
		_, _ = random.Read(expected)
		sendError := conn.Send(LaneSync, expected)
		if _, frame, err := conn.Receive(); errors.Join(sendError, err) != nil || !bytes.Equal(frame, expected) {
			t.Fatalf("%s: the echo has %d bytes and errors %v and %v, expected the frame", address, len(frame), sendError, err)
		}
	}
	return conn
}

func TestConnectProxy(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	direct, _ := startEchoServer(t, createEndpoint(t, fleet, "relay", identity.RoleRelay))
	proxy, address := proxytest.StartConnectProxy(t, direct), net.JoinHostPort(proxytest.ProxiedHost, proxytest.GetPort(direct))
	t.Setenv("NO_PROXY", "unused.test")
	t.Setenv("HTTPS_PROXY", buildProxyURL(proxy, proxytest.Password))
	client := createRoutedEndpoint(t, fleet, Route{})
	if conn := requireEcho(t, client, address); conn.socket.RemoteAddr().String() != proxy || conn.RemoteAddress() != address {
		t.Errorf("the socket leads to %v and the peer is at %s, expected %s and %s", conn.socket.RemoteAddr(), conn.RemoteAddress(), proxy, address)
	}
	if _, err := exchangeFrame(t, client, net.JoinHostPort(proxytest.ProxiedHost, proxytest.GetPort(proxy))); !errors.Is(err, ErrProxyRefused) {
		t.Errorf("a forbidden port gave %v, expected ErrProxyRefused", err)
	}
	client = createRoutedEndpoint(t, fleet, Route{ProxyURL: buildProxyURL(proxy, "mistyped")})
	if _, err := exchangeFrame(t, client, address); !errors.Is(err, ErrProxyRefused) || strings.Contains(err.Error(), "mistyped") {
		t.Errorf("a wrong password gave %v, expected ErrProxyRefused without the password", err)
	}
}

func TestProxyOverTLS(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	direct, _ := startEchoServer(t, createEndpoint(t, fleet, "relay", identity.RoleRelay))
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		client, _, clientError := http.NewResponseController(writer).Hijack()
		server, serverError := net.Dial("tcp", direct)
		if err := errors.Join(clientError, serverError); err != nil {
			t.Error(err)
			return
		}
		defer server.Close()
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(client, server) }()
		_, _ = io.Copy(server, client)
	}))
	defer proxy.Close()
	t.Setenv("NO_PROXY", "unused.test")
	roots := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})
	client := createRoutedEndpoint(t, fleet, Route{ProxyURL: proxy.URL, TrustedRoots: roots})
	requireEcho(t, client, proxytest.ProxiedHost+":1")

	// A wrong clock matters only for a password.
	client.now = func() time.Time { return proxy.Certificate().NotBefore.Add(-time.Hour) }
	requireEcho(t, client, proxytest.ProxiedHost+":1")
	if _, err := client.SetProxyURL("https://user:password@" + proxy.Listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if _, err := exchangeFrame(t, client, proxytest.ProxiedHost+":1"); !errors.Is(err, ErrProxyRefused) {
		t.Errorf("a password and a certificate that is not yet valid gave %v, expected ErrProxyRefused", err)
	}
}

func TestRouteSelectsTheFirstHop(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "proxy.test:3128")
	t.Setenv("NO_PROXY", ".depot.test")
	var dialed string
	client := createRoutedEndpoint(t, identitytest.NewFleet(t), Route{
		Seeds: []string{"10.0.0.1:7420"},
		Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			dialed = address
			return nil, io.EOF
		},
	})
	for address, expected := range map[string]string{
		"relay.test:7420":          "proxy.test:3128",
		"wss://relay.test/sync":    "proxy.test:3128",
		"192.0.2.1:7420":           "proxy.test:3128",
		"10.0.0.1:7420":            "proxy.test:3128",
		"10.0.0.2:7420":            "10.0.0.2:7420",
		"[fe80::1%eth0]:7420":      "[fe80::1%eth0]:7420",
		"127.0.0.1:7420":           "127.0.0.1:7420",
		":7420":                    ":7420",
		"one.depot.test:7420":      "one.depot.test:7420",
		"wss://one.depot.test/a?b": "one.depot.test:443",
	} {
		if _, err := client.Dial(t.Context(), address, time.Minute); dialed != expected || !errors.Is(err, io.EOF) {
			t.Errorf("%s was dialed at %s with error %v, expected %s", address, dialed, err, expected)
		}
	}
	for _, proxyURL := range []string{"socks5://u:hidden@proxy.test", "http://u:hidden@", "http://u:hidden@proxy.test:x"} {
		if err := client.SetRoute(Route{ProxyURL: proxyURL}); !errors.Is(err, errInvalidProxy) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("ProxyURL %s gave %v, expected errInvalidProxy", proxyURL, err)
		}
	}
}

func TestSilentProxyTimesOut(t *testing.T) {
	t.Setenv("NO_PROXY", "unused.test")
	for _, proxyURL := range []string{"http://proxy.test", "https://proxy.test"} {
		client := createRoutedEndpoint(t, identitytest.NewFleet(t), Route{ProxyURL: proxyURL, Dial: func(context.Context, string, string) (net.Conn, error) {
			socket, _ := net.Pipe()
			return socket, nil
		}})
		if _, err := client.Dial(t.Context(), "wss://relay.test/", time.Millisecond); !IsTimeout(err) {
			t.Errorf("%s gave %v, expected a timeout", proxyURL, err)
		}
	}
}

func TestWebSocketThroughNginx(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	listener, err := ListenWebSocket(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	serveEcho(t, createEndpoint(t, fleet, "relay", identity.RoleRelay), listener)
	nginx := proxytest.StartNginx(t, listener.Addr().String())
	base := "wss://localhost:" + proxytest.GetPort(nginx.Address)
	t.Setenv("NO_PROXY", "unused.test")
	client := createRoutedEndpoint(t, fleet, Route{ProxyURL: buildProxyURL(proxytest.StartConnectProxy(t, nginx.Address), proxytest.Password)})
	if _, err := exchangeFrame(t, client, base+"/sync"); !errors.Is(err, ErrNotDagkv) {
		t.Errorf("an unknown certificate authority gave %v, expected ErrNotDagkv", err)
	}
	certificate, _ := os.ReadFile(nginx.CertificateFile)
	client.webRoots = x509.NewCertPool()
	client.webRoots.AppendCertsFromPEM(certificate)

	for _, address := range []string{base + "/sync", strings.Replace(base, "localhost", proxytest.ProxiedHost, 1) + "/sync"} {
		conn := requireEcho(t, client, address)
		if conn.Peer.Name != "relay" {
			t.Errorf("%s: the peer is %q, expected relay", address, conn.Peer.Name)
		}
		go conn.Close() //nolint:errcheck // Receive shows the effect.
		if _, _, err := conn.Receive(); err == nil {
			t.Errorf("%s: Receive succeeded after Close", address)
		}
	}
	for _, years := range []int{-20, 20} {
		skewed := createRoutedEndpoint(t, fleet, Route{TrustedRoots: certificate})
		skewed.now = func() time.Time { return time.Now().AddDate(years, 0, 0) }
		requireEcho(t, skewed, base+"/sync")
		otherName := &url.URL{Scheme: webSocketScheme, Host: "other.test"}
		block, _ := pem.Decode(certificate)
		if parsed, err := x509.ParseCertificates(block.Bytes); err != nil || skewed.verifyWebServer(otherName, parsed) == nil {
			t.Errorf("a certificate for another host is accepted, or is unreadable: %v", err)
		}
	}
	for path, expected := range map[string]string{"/plain": "Upgrade and Connection headers", "/down": "cannot reach the node", "/moved": "HTTP 302", "/": "HTTP 404"} {
		if _, err := exchangeFrame(t, client, base+path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("path %s gave %v, expected %q", path, err, expected)
		}
	}
	stranger := createEndpoint(t, identitytest.NewFleet(t), "tablet", identity.RoleTablet)
	stranger.webRoots = client.webRoots
	if _, err := exchangeFrame(t, stranger, base+"/sync"); !errors.As(err, new(*CertificateError)) {
		t.Errorf("a device of another fleet got %v, expected a refused certificate", err)
	}
}

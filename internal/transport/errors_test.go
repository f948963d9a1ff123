package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

// startWebServer serves plain HTTP if config is nil.
func startWebServer(t *testing.T, config *tls.Config) string {
	t.Helper()
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS, server.Config.ErrorLog = config, log.New(io.Discard, "", 0)
	t.Cleanup(server.Close)
	if config == nil {
		server.Start()
	} else {
		server.StartTLS()
	}
	return server.Listener.Addr().String()
}

func TestPortalIsNotAProtocolMismatch(t *testing.T) {
	client := createEndpoint(t, identitytest.NewFleet(t), "tablet", identity.RoleTablet)
	for name, config := range map[string]*tls.Config{
		"plain HTTP":      nil,
		"no ALPN":         {NextProtos: []string{}},
		"HTTP/1.1":        {NextProtos: []string{"http/1.1"}},
		"HTTP/2":          {NextProtos: []string{"h2"}},
		"TLS 1.2":         {MaxVersion: tls.VersionTLS12},
		"no shared curve": {CurvePreferences: []tls.CurveID{tls.CurveP384}},
	} {
		if _, err := exchangeFrame(t, client, startWebServer(t, config)); !errors.Is(err, ErrNotDagkv) || errors.Is(err, ErrProtocolMismatch) {
			t.Errorf("%s: the error is %v, expected ErrNotDagkv", name, err)
		}
	}
}

func TestBrowserIsNotAProtocolMismatch(t *testing.T) {
	address, failures := startEchoServer(t, createEndpoint(t, identitytest.NewFleet(t), "relay", identity.RoleRelay))
	for _, protocols := range [][]string{nil, webProtocols} {
		if conn, err := tls.Dial("tcp", address, &tls.Config{NextProtos: protocols, InsecureSkipVerify: true}); err == nil {
			_ = conn.Close()
		}
		if err := <-failures; !errors.Is(err, errForeignClient) {
			t.Errorf("ALPN %q: the error is %v, expected errForeignClient", protocols, err)
		}
	}
}

func TestDialSendsTheHostName(t *testing.T) {
	serverNames := make(chan string, 1)
	_, port, _ := net.SplitHostPort(startWebServer(t, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		serverNames <- hello.ServerName
		return nil, io.EOF
	}}))
	client := createEndpoint(t, identitytest.NewFleet(t), "tablet", identity.RoleTablet)
	for host, expected := range map[string]string{"localhost": "localhost", "127.0.0.1": ""} {
		_, _ = exchangeFrame(t, client, net.JoinHostPort(host, port))
		if name := <-serverNames; name != expected {
			t.Errorf("SNI for %s is %q, expected %q", host, name, expected)
		}
	}
}

func TestNodesOfOneHostResumeTheirOwnSessions(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	client := createEndpoint(t, fleet, "tablet", identity.RoleTablet)
	first, _ := startEchoServer(t, createEndpoint(t, fleet, "relay-1", identity.RoleRelay))
	second, _ := startEchoServer(t, createEndpoint(t, fleet, "relay-2", identity.RoleRelay))
	for index, address := range []string{first, second, first, second} {
		conn, err := exchangeFrame(t, client, address)
		if err != nil || conn.secure.ConnectionState().DidResume != (index >= 2) {
			t.Fatalf("dial %d has error %v; expected a resumed session only from dial 2", index, err)
		}
	}
}

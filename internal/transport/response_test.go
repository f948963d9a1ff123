package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

// startScriptedProxy returns a connection that answers one request with reply.
func startScriptedProxy(t *testing.T, reply string) net.Conn {
	client, server := net.Pipe()
	t.Cleanup(func() { _ = client.Close() })
	go func() {
		defer server.Close()
		if _, err := http.ReadRequest(bufio.NewReader(server)); err == nil {
			_, _ = io.WriteString(server, strings.ReplaceAll(reply, "\n", "\r\n"))
		}
	}()
	return client
}

func TestTunnelStartsAfterTheHeaderOfAnySuccessfulResponse(t *testing.T) {
	for _, header := range []string{
		"HTTP/1.0 200 Connection established\n\n",
		"HTTP/1.1 204\n\n",
		"HTTP/1.1 100 Continue\n\nHTTP/1.1 103 Early Hints\nLink: </a>\n\nHTTP/1.1 200 OK\n\n",
		"HTTP/1.1 200 OK\nContent-Length: 3\nContent-Length: x\n\n",
		"HTTP/1.1 200 OK\nTransfer-Encoding: gzip, chunked\n\n",
	} {
		tunnel, err := new(Endpoint).openTunnel(startScriptedProxy(t, header+"payload"), &url.URL{}, "relay.test:7420")
		if err != nil {
			t.Fatalf("%q gave %v", header, err)
		}
		if data, err := io.ReadAll(tunnel); string(data) != "payload" {
			t.Errorf("%q: the tunnel has %q and the error %v, expected the payload", header, data, err)
		}
	}
}

func TestStatusMeansTheSameFromBothKindsOfProxy(t *testing.T) {
	const dates = "Date: Sat, 01 Jan 2000 00:00:00 GMT\nRetry-After: Sat, 01 Jan 2000 00:00:20 GMT"
	for header, expected := range map[string]struct {
		refusal    error
		retryDelay time.Duration
	}{
		"403 Forbidden":                          {refusal: ErrProxyRefused},
		"407 Authenticate":                       {refusal: ErrProxyRefused},
		"511 Sign in":                            {refusal: ErrNotDagkv},
		"408 Timeout":                            {},
		"502 Bad Gateway":                        {},
		"429 Busy":                               {retryDelay: defaultRetryDelay},
		"429 Busy\nRetry-After: soon":            {retryDelay: defaultRetryDelay},
		"429 Busy\nRetry-After: 30":              {retryDelay: 30 * time.Second},
		"503 Busy\nRetry-After: 999999999999999": {retryDelay: maxRetryDelay},
		"503 Busy\n" + dates:                     {retryDelay: 20 * time.Second},
	} {
		reply := "HTTP/1.1 " + header + "\n\n"
		_, tunnelError := new(Endpoint).openTunnel(startScriptedProxy(t, reply), &url.URL{}, "relay.test:7420")
		request := &http.Request{URL: &url.URL{Host: "relay.test"}}
		_, upgradeError := upgradeTransport{startScriptedProxy(t, reply)}.RoundTrip(request) //nolint:bodyclose // It fails.
		for _, err := range []error{tunnelError, upgradeError} {
			busy := new(BusyError)
			errors.As(err, &busy)
			isRefused := errors.Is(err, ErrProxyRefused) || errors.Is(err, ErrNotDagkv)
			if err == nil || busy.RetryDelay != expected.retryDelay || isRefused != errors.Is(err, expected.refusal) ||
				expected.refusal != nil && !isRefused {
				t.Errorf("%q gave %v, expected %+v", header, err, expected)
			}
		}
	}
}

func TestProxyPasswordMayContainAnyCharacter(t *testing.T) {
	for text, expected := range map[string]string{
		"s3cr#et": "", "s3cr/et": "", "s3cr?et": "", "s3cr%et": "", "s3cr^et": "", "4711#secret": "", "a@b:c d": "", "a://b": "", "%23%25": "#%",
	} {
		if expected == "" {
			expected = text
		}
		for _, scheme := range []string{"", "http://", "HTTPS://"} {
			proxy := parseProxyURL(scheme + "field:" + text + "@proxy.test:3128/")
			if proxy == nil || proxy.Host != "proxy.test:3128" || proxy.User.String() != url.UserPassword("field", expected).String() {
				t.Errorf("the password %q after %q gave %v", text, scheme, proxy)
			}
		}
	}
}

func TestInvalidProxyInTheEnvironmentDialsNothing(t *testing.T) {
	t.Setenv("NO_PROXY", "unused.test")
	fleet := identitytest.NewFleet(t)
	for _, text := range []string{"socks5://u:hidden@proxy.test", "http://u:hidden", "http://u:4711#hidden", "u:hidden@proxy.test:99999"} {
		t.Setenv("HTTPS_PROXY", text)
		client := createRoutedEndpoint(t, fleet, Route{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			t.Errorf("%s has caused a dial of %s", text, address)
			return nil, io.EOF
		}})
		_, err := client.Dial(t.Context(), "relay.test:7420", time.Minute)
		if !errors.Is(err, errInvalidProxy) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%s gave %v, expected errInvalidProxy without the password", text, err)
		}
	}
}

func TestWebSocketPortAnswersHealthChecks(t *testing.T) {
	listener, err := ListenWebSocket(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	failures := serveEcho(t, createEndpoint(t, identitytest.NewFleet(t), "relay", identity.RoleRelay), listener)
	for _, target := range []string{"GET /healthz", "HEAD /healthz", "GET /sync/healthz"} {
		method, path, _ := strings.Cut(target, " ")
		request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+listener.Addr().String()+path, http.NoBody)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if _ = response.Body.Close(); response.StatusCode != http.StatusOK || len(failures) > 0 {
			t.Errorf("%s gave status %d and %d failures, expected 200 and none", target, response.StatusCode, len(failures))
		}
	}
}

// pipeListener accepts the server ends of in-memory connections.
type pipeListener struct {
	net.Listener
	sockets chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if socket, isOpen := <-l.sockets; isOpen {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.sockets)
	return nil
}

// The durations are those of docs/security.md.
func TestStalledHandshakeLastsLongOnlyWhileFewArePending(t *testing.T) {
	server := createEndpoint(t, identitytest.NewFleet(t), "relay", identity.RoleRelay)
	synctest.Test(t, func(t *testing.T) {
		listener := pipeListener{sockets: make(chan net.Conn)}
		go server.Accept(t.Context(), listener, Handler{Fail: func(string, error) {}})
		clients, startTime := make([]net.Conn, 513), time.Now()
		for index := range clients {
			var socket net.Conn
			clients[index], socket = net.Pipe()
			listener.sockets <- socket
			_, _ = clients[index].Write(makeClientHello([]string{Protocol}))
			synctest.Wait()
		}
		for _, test := range []struct {
			client   net.Conn
			expected time.Duration
		}{{clients[512], 10 * time.Second}, {clients[511], 160 * time.Second}} {
			if _, _ = io.Copy(io.Discard, test.client); time.Since(startTime) != test.expected {
				t.Errorf("a stalled handshake lasted %v, expected %v", time.Since(startTime), test.expected)
			}
		}
	})
}

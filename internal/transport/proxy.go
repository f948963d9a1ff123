package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"

	"golang.org/x/net/http/httpproxy"
)

// maxHeaderBytes bounds an HTTP header that precedes a tunnel.
const maxHeaderBytes = 64 << 10

// ErrProxyRefused reports that the proxy does not allow the tunnel.
var ErrProxyRefused = errors.New("the proxy refused the connection")

// errInvalidProxy does not quote the URL, which may hold a password.
var errInvalidProxy = errors.New("the proxy's URL must be http://[USER:PASSWORD@]HOST[:PORT], or the same with https")

// Route says how an endpoint reaches its peers. The zero value follows HTTPS_PROXY and NO_PROXY.
type Route struct {
	// Dial, if set, opens each TCP connection, to a peer or to the proxy, and resolves its host name.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// ProxyURL, if set, replaces HTTPS_PROXY.
	ProxyURL string
	// Seeds are the addresses that the operator chose. Any other private IP address
	// bypasses the proxy, since discovery finds those on the local network.
	Seeds []string
}

// SetRoute reads the environment, and must precede the first Dial. Without it, every dial is direct.
func (e *Endpoint) SetRoute(route Route) error {
	config := httpproxy.FromEnvironment()
	if route.ProxyURL != "" {
		if proxy, err := url.Parse(route.ProxyURL); err != nil || !isValidProxy(proxy) {
			return errInvalidProxy
		}
		config.HTTPSProxy = route.ProxyURL
	}
	e.route, e.findProxy = route, config.ProxyFunc()
	return nil
}

func isValidProxy(proxy *url.URL) bool {
	return proxy.Hostname() != "" && (proxy.Scheme == "http" || proxy.Scheme == "https")
}

// selectProxy returns nil for a direct connection. As in net/http, that to a loopback address is always direct.
func (e *Endpoint) selectProxy(address string, target *url.URL) (proxy *url.URL, err error) {
	ip, _ := netip.ParseAddr(target.Hostname()) // A host name gives the zero value.
	isLocal := (ip.IsPrivate() || ip.IsLinkLocalUnicast()) && !slices.Contains(e.route.Seeds, address)
	if e.findProxy != nil && !isLocal && target.Hostname() != "" {
		proxy, err = e.findProxy(&url.URL{Scheme: "https", Host: getHostPort(target)})
	}
	if err != nil || proxy != nil && !isValidProxy(proxy) {
		return nil, fmt.Errorf("HTTPS_PROXY: %w", errInvalidProxy)
	}
	return proxy, nil
}

// getHostPort adds the default port of the scheme.
func getHostPort(target *url.URL) string {
	defaultPort := "443"
	if target.Scheme == "http" {
		defaultPort = "80"
	}
	return net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), defaultPort))
}

// openTunnel asks the proxy at the other end of stream to connect to hostPort, which the proxy resolves.
func (e *Endpoint) openTunnel(stream net.Conn, proxy *url.URL, hostPort string) (_ net.Conn, err error) {
	if proxy.Scheme == "https" {
		if stream, err = e.openHTTPS(stream, proxy); err != nil {
			return nil, err
		}
	}
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: hostPort}, Host: hostPort, Header: http.Header{}}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(proxy.User.Username()+":"+password)))
	}
	response, err := exchangeHeaders(stream, request) //nolint:bodyclose // The body is stream.
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode/100 == 2:
		return stream, nil
	case response.StatusCode/100 == 5: // The proxy cannot reach hostPort.
		return nil, fmt.Errorf("CONNECT %s gave %s", hostPort, describeStatus(response))
	}
	return nil, fmt.Errorf("%w: CONNECT %s gave %s", ErrProxyRefused, hostPort, describeStatus(response))
}

// openHTTPS starts ordinary TLS to a proxy or a reverse proxy, whose certificate the system's roots must verify.
func (e *Endpoint) openHTTPS(stream net.Conn, server *url.URL) (net.Conn, error) {
	secure := tls.Client(stream, &tls.Config{
		ServerName: server.Hostname(), RootCAs: e.webRoots, MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"},
		ClientSessionCache: addressSessionCache{*e.sessions.Load(), "https://" + server.Host},
		// As for peers, the hybrid key exchange is left out for its size.
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384},
	})
	return secure, secure.Handshake()
}

// exchangeHeaders sends a request that asks for a tunnel, and returns the response with stream as its body.
// A successful one is followed by no byte, since a node waits for the ClientHello.
func exchangeHeaders(stream net.Conn, request *http.Request) (*http.Response, error) {
	if err := request.Write(stream); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(stream, maxHeaderBytes)), request)
	if err != nil {
		return nil, fmt.Errorf("read the response to %s: %w", request.Method, err)
	}
	response.Body = stream
	return response, nil
}

// describeStatus leaves out the server's own text.
func describeStatus(response *http.Response) string {
	return fmt.Sprintf("HTTP %d %s", response.StatusCode, http.StatusText(response.StatusCode))
}

func describeProxyError(proxy *url.URL, err error) error {
	if proxy == nil {
		return err
	}
	return fmt.Errorf("proxy %s: %w", getHostPort(proxy), err)
}

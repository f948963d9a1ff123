package transport

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"
)

// ErrProxyRefused reports that the proxy does not allow the tunnel.
var ErrProxyRefused = errors.New("the proxy refused the connection")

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
	response, tunnel, err := exchangeHeaders(stream, request) //nolint:bodyclose // It has no body.
	if err != nil || response.StatusCode/100 == 2 {
		return tunnel, err
	}
	if err = explainCommonStatus(response); err == nil {
		err = fmt.Errorf("%w: %s", ErrProxyRefused, describeStatus(response))
	}
	return nil, fmt.Errorf("CONNECT %s: %w", hostPort, err)
}

// openHTTPS starts ordinary TLS to a proxy or a reverse proxy.
func (e *Endpoint) openHTTPS(stream net.Conn, server *url.URL) (net.Conn, error) {
	secure := tls.Client(stream, &tls.Config{
		ServerName: server.Hostname(), MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"},
		ClientSessionCache: addressSessionCache{*e.sessions.Load(), "https://" + server.Host},
		// As for peers, the hybrid key exchange is left out for its size.
		CurvePreferences:   []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384},
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection replaces the standard check.
		VerifyConnection:   func(state tls.ConnectionState) error { return e.verifyWebServer(server, state.PeerCertificates) },
	})
	return secure, secure.Handshake()
}

// verifyWebServer requires a chain for the server's host name. The chain need only have been valid at some time, since a
// tablet's clock may be wrong by any amount and the fleet's own TLS runs inside. A password is sent only under a current one.
func (e *Endpoint) verifyWebServer(server *url.URL, certificates []*x509.Certificate) error {
	options := x509.VerifyOptions{DNSName: server.Hostname(), Roots: e.webRoots, Intermediates: x509.NewCertPool(), CurrentTime: e.now()}
	var latestStart time.Time
	for _, certificate := range certificates {
		if options.Intermediates.AddCert(certificate); certificate.NotBefore.After(latestStart) {
			latestStart = certificate.NotBefore
		}
	}
	_, err := certificates[0].Verify(options)
	if err != nil && server.User == nil {
		options.CurrentTime = latestStart
		_, err = certificates[0].Verify(options)
	}
	switch {
	case err == nil:
		return nil
	case server.Scheme == webSocketScheme:
		return fmt.Errorf("%w, or this device does not trust its certificate: %w", ErrNotDagkv, err)
	}
	return fmt.Errorf("%w: this device does not trust its certificate: %w", ErrProxyRefused, err)
}

func describeProxyError(proxy *url.URL, err error) error {
	if proxy == nil {
		return err
	}
	return fmt.Errorf("proxy %s: %w", getHostPort(proxy), err)
}

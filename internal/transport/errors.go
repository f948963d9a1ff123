package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
)

// TLS alert codes, from RFC 8446.
const (
	alertHandshakeFailure      = 40
	alertBadCertificate        = 42
	alertProtocolVersion       = 70
	alertUnrecognizedName      = 112
	alertNoApplicationProtocol = 120
)

// webProtocols follow a client's own ALPN names. A web server selects one, whereas
// it would otherwise send the same alert as a node with another protocol version.
var webProtocols = []string{"h2", "http/1.1"}

// errForeignClient reports an inbound connection from a program such as a browser.
var errForeignClient = errors.New("the client is not a dagkv node")

// Errors that a retry alone does not resolve.
var (
	// ErrProtocolMismatch reports a peer without a common protocol version.
	ErrProtocolMismatch = errors.New("peer does not support protocol " + Protocol + "; upgrade the older of the two nodes")
	// ErrNotDagkv reports that another program answers, such as a captive portal or a web server.
	ErrNotDagkv = errors.New("the server at this address is not a dagkv node")
	// ErrRejected reports that the peer refused this device's certificate.
	ErrRejected = errors.New("peer rejected this device's certificate")
)

// CertificateError reports that this device refused the peer's certificate.
type CertificateError struct {
	// PeerName is set only if the fleet CA signed it.
	PeerName string
	Err      error
}

func (e *CertificateError) Error() string { return e.Err.Error() }

func (e *CertificateError) Unwrap() error { return e.Err }

// checkOfferedProtocols returns an error unless a client's ALPN names include one of this endpoint's.
func (e *Endpoint) checkOfferedProtocols(names []string) error {
	switch {
	case slices.ContainsFunc(names, func(name string) bool { return slices.Contains(e.protocols, name) }):
		return nil
	case slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, protocolPrefix) }):
		return ErrProtocolMismatch
	}
	return errForeignClient
}

// explainDialFailure also recognizes the answers to a ClientHello that no node gives.
func (e *Endpoint) explainDialFailure(err error) error {
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return fmt.Errorf("%w: it answers %q instead of TLS", ErrNotDagkv, header.RecordHeader[:])
	}
	if isAlert(err, alertProtocolVersion) || isAlert(err, alertHandshakeFailure) || isAlert(err, alertUnrecognizedName) {
		return fmt.Errorf("%w: %w", ErrNotDagkv, err)
	}
	return e.explainAlert(err)
}

func isAlert(err error, code tls.AlertError) bool {
	remote, ok := errors.AsType[*net.OpError](err)
	// crypto/tls does not export the type of a received alert.
	return ok && remote.Op == "remote error" && remote.Err.Error() == code.Error()
}

func describeSubject(certificate *x509.Certificate) string {
	if len(certificate.DNSNames) > 0 {
		return certificate.DNSNames[0]
	}
	return certificate.Subject.CommonName
}

// explainAlert replaces a TLS alert from the peer with its possible causes.
func (e *Endpoint) explainAlert(err error) error {
	switch {
	case isAlert(err, alertNoApplicationProtocol):
		return ErrProtocolMismatch
	case isAlert(err, alertBadCertificate):
		expiryTime := e.credentials.ExpiryTime()
		if expiryTime.IsZero() {
			return fmt.Errorf("%w: %q is revoked, or the peer belongs to another fleet", ErrRejected, e.credentials.Name)
		}
		return fmt.Errorf("%w: %q is revoked, or the peer's clock is past the expiry time %s (this device's clock reads %s), "+
			"or the peer belongs to another fleet; the peer's status names the cause",
			ErrRejected, e.credentials.Name, expiryTime.UTC().Format(time.RFC3339), e.now().UTC().Format(time.RFC3339))
	}
	return err
}

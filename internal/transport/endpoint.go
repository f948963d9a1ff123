// Package transport carries length-prefixed frames over TCP with mutual TLS 1.3.
package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// Protocol is the ALPN name of the peer protocol. A receiver skips unknown lanes, kinds
// and fields, so additions keep the name.
const Protocol = protocolPrefix + "3"

const protocolPrefix = "dagkv/"

const (
	// sessionCacheSize is the number of addresses whose TLS session is kept.
	sessionCacheSize = 64
)

// Endpoint dials and accepts connections for one device.
type Endpoint struct {
	credentials *identity.Credentials
	revocations *identity.RevocationSet
	now         func() time.Time
	// protocols is in order of preference.
	protocols []string
	// ticketKeys only holds the session ticket keys, which crypto/tls rotates.
	ticketKeys *tls.Config
	sessions   atomic.Pointer[tls.ClientSessionCache]
	total      byteCounters
	resolver   *net.Resolver
}

// NewEndpoint returns an endpoint that checks each peer against revocations,
// and against the clock now.
func NewEndpoint(credentials *identity.Credentials, revocations *identity.RevocationSet, now func() time.Time) *Endpoint {
	endpoint := &Endpoint{
		credentials: credentials,
		revocations: revocations,
		now:         now,
		protocols:   []string{Protocol},
		ticketKeys:  &tls.Config{MinVersion: tls.VersionTLS13},
		resolver:    net.DefaultResolver,
	}
	endpoint.ClearSessions()
	return endpoint
}

// ClearSessions makes the next dials present the current certificate. A resumed
// session would repeat the one from before a renewal.
func (e *Endpoint) ClearSessions() {
	cache := tls.NewLRUClientSessionCache(sessionCacheSize)
	e.sessions.Store(&cache)
}

// ByteCounts returns the TCP payload bytes of all connections, failed ones included.
func (e *Endpoint) ByteCounts() (received, sent uint64) { return e.total.load() }

// Dial connects to address and authenticates the peer, in two round trips. The
// server waits for a first frame before it accepts the connection. The TLS
// handshake has twice connectTimeout, and name resolution has its own timeout.
func (e *Endpoint) Dial(ctx context.Context, address string, connectTimeout time.Duration) (*Conn, error) {
	socket, err := e.dialTCP(ctx, address, connectTimeout)
	if err != nil {
		return nil, err
	}
	conn, config := e.prepareConn(socket)
	config.ClientSessionCache, config.NextProtos = addressSessionCache{*e.sessions.Load(), address}, slices.Concat(e.protocols, webProtocols)
	// Firewalls and TLS routers select by SNI. crypto/tls leaves out an IP address.
	config.ServerName, _, _ = net.SplitHostPort(address)
	conn.secure = tls.Client(conn.socket, config)
	conn.reader = bufio.NewReaderSize(conn.secure, readBufferBytes)
	ctx, cancel := context.WithTimeout(ctx, 2*connectTimeout)
	defer cancel()
	if err := conn.secure.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("TLS handshake: %w", e.explainDialFailure(err))
	}
	return conn, nil
}

// addressSessionCache keeps a session per address. crypto/tls would keep one per host name, which several nodes may share.
type addressSessionCache struct {
	cache   tls.ClientSessionCache
	address string
}

func (c addressSessionCache) Get(string) (*tls.ClientSessionState, bool) {
	return c.cache.Get(c.address)
}

func (c addressSessionCache) Put(_ string, session *tls.ClientSessionState) {
	c.cache.Put(c.address, session)
}

// prepareConn returns a Conn without its TLS layer, and the settings that both
// ends share. The handshake sets Conn.Peer.
func (e *Endpoint) prepareConn(socket net.Conn) (*Conn, *tls.Config) {
	conn := &Conn{CongestionControl: tuneSocket(socket), endpoint: e, socket: &countingConn{Conn: socket, total: &e.total, createdAt: time.Now()}}
	return conn, &tls.Config{
		MinVersion:   tls.VersionTLS13,
		NextProtos:   e.protocols,
		Certificates: []tls.Certificate{*e.credentials.TLSCertificate()},
		// The default hybrid key exchange adds 2.3 kB to every handshake.
		CurvePreferences:            []tls.CurveID{tls.X25519},
		DynamicRecordSizingDisabled: true,
		Time:                        e.now,
		// Peers have no host names. VerifyConnection replaces the standard check
		// and, unlike VerifyPeerCertificate, also runs for a resumed session.
		InsecureSkipVerify: true, //nolint:gosec // See above.
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			conn.Peer, err = e.verifyConnection(state)
			return err
		},
	}
}

func (e *Endpoint) verifyConnection(state tls.ConnectionState) (*identity.Device, error) {
	if !slices.Contains(e.protocols, state.NegotiatedProtocol) {
		return nil, fmt.Errorf("%w: it is a TLS server with a certificate for %.100q", ErrNotDagkv, describeSubject(state.PeerCertificates[0]))
	}
	peer, err := e.credentials.VerifyPeer(state.PeerCertificates, e.revocations, e.now())
	if errors.Is(err, identity.ErrRevoked) || errors.Is(err, identity.ErrExpired) {
		return nil, &CertificateError{PeerName: state.PeerCertificates[0].Subject.CommonName, Err: err}
	}
	if err != nil {
		return nil, &CertificateError{Err: err}
	}
	return peer, nil
}

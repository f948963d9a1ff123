// Package transport carries length-prefixed frames over TCP with mutual TLS 1.3.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// Protocol is the ALPN name of the peer protocol. A receiver skips unknown lanes, kinds
// and fields, and an optional feature is a wire.Capability, so additions keep the name.
const Protocol = protocolPrefix + "5"

const protocolPrefix = "dagkv/"

const (
	// sessionCacheSize is the number of addresses whose TLS session is kept.
	sessionCacheSize = 64
)

// Endpoint dials and accepts connections for one device.
type Endpoint struct {
	// EncodeRevocation returns the frame on LaneCredentials that proves to a refused device that it is revoked.
	// If it is nil, handshakes send no proof. It must be set before the first connection, and for Conn.Refuse.
	EncodeRevocation func(identity.Revocation) []byte

	credentials *identity.Credentials
	revocations *identity.RevocationSet
	now         func() time.Time
	// protocols is in order of preference.
	protocols []string
	// ticketKeys only holds the session ticket keys, which crypto/tls rotates.
	ticketKeys *tls.Config
	// outdatedCount counts the handshakes of clients with an earlier protocol.
	outdatedCount atomic.Uint64
	sessions      atomic.Pointer[tls.ClientSessionCache]
	total         byteCounters
	resolver      *net.Resolver
	addressOrder  addressOrder
	route         Route
	// proxy is nil while every dial is direct.
	proxy atomic.Pointer[proxyChoice]
	// webRoots verifies proxies. Nil selects the system's roots.
	webRoots *x509.CertPool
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
		resolver:    defaultResolver,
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

// ByteCounts returns the TCP payload bytes of all connections without a Meter, failed ones included.
func (e *Endpoint) ByteCounts() (received, sent uint64) { return e.total.load() }

// CountPackets estimates the packets of all connections: one per dial, and those that carry
// data in either direction. It cannot see acknowledgements, retransmissions or DNS queries.
func (e *Endpoint) CountPackets() uint64 { return e.total.packets.Load() }

// Dial connects to address, which is host:port or a wss:// URL, and authenticates the peer. A direct connection
// takes two round trips. The server waits for a first frame before it accepts the connection. The TLS
// handshake, a proxy and a WebSocket each have twice connectTimeout, and name resolution has its own timeout.
func (e *Endpoint) Dial(ctx context.Context, address string, connectTimeout time.Duration) (*Conn, error) {
	return e.DialWithCallback(ctx, address, connectTimeout, func() {})
}

// DialWithCallback is Dial, and calls onConnect between the TCP connect and the first sent byte. onConnect may cancel ctx.
func (e *Endpoint) DialWithCallback(ctx context.Context, address string, connectTimeout time.Duration, onConnect func()) (*Conn, error) {
	e.total.packets.Add(1)
	target, err := parseAddress(address)
	if err != nil {
		return nil, err
	}
	proxy, err := e.selectProxy(address, target)
	if err != nil {
		return nil, err
	}
	socket, err := e.openSocket(ctx, getHostPort(cmp.Or(proxy, target)), connectTimeout)
	if err != nil {
		return nil, describeProxyError(proxy, err)
	}
	if onConnect(); ctx.Err() != nil {
		_ = socket.Close()
		return nil, ctx.Err()
	}
	conn, config := e.prepareConn(socket)
	timeout := 2 * connectTimeout
	for _, isUsed := range []bool{proxy != nil, target.Scheme == webSocketScheme} {
		if isUsed {
			conn.remoteAddress, timeout = address, timeout+2*connectTimeout
		}
	}
	if e.route.Dial != nil {
		conn.remoteAddress = address
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { _ = socket.Close() })
	err = e.authenticateServer(ctx, conn, config, proxy, target)
	_, isRevoked := errors.AsType[*revokedPeerError](err)
	if isRevoked {
		drainSocket(socket)
	}
	if !stopClosing() && !isRevoked {
		err = fmt.Errorf("TLS handshake: %w", ctx.Err())
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

func (e *Endpoint) openSocket(ctx context.Context, hostPort string, connectTimeout time.Duration) (net.Conn, error) {
	if e.route.Dial == nil {
		return e.dialTCP(ctx, hostPort, connectTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout+connectTimeout)
	defer cancel()
	return e.route.Dial(ctx, "tcp", hostPort)
}

func (e *Endpoint) authenticateServer(ctx context.Context, conn *Conn, config *tls.Config, proxy, target *url.URL) (err error) {
	var stream net.Conn = conn.socket
	if proxy != nil {
		if stream, err = e.openTunnel(stream, proxy, getHostPort(target)); err != nil {
			return describeProxyError(proxy, err)
		}
	}
	if target.Scheme == webSocketScheme {
		if conn.webSocket, err = e.openWebSocket(ctx, stream, target); err != nil {
			return err
		}
		stream = conn.getWebSocketStream()
	}
	config.ClientSessionCache, config.NextProtos = addressSessionCache{*e.sessions.Load(), target.String()}, slices.Concat(e.protocols, webProtocols)
	// Firewalls and TLS routers select by SNI. crypto/tls leaves out an IP address.
	config.ServerName = target.Hostname()
	conn.secure = tls.Client(stream, config)
	conn.reader = bufio.NewReaderSize(conn.secure, readBufferBytes)
	if err := e.runHandshake(conn, config); err != nil {
		return fmt.Errorf("TLS handshake: %w", e.explainDialFailure(err))
	}
	return nil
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
	conn.remoteAddress = fmt.Sprint(socket.RemoteAddr())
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

package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// revokedPeerError ends a completed handshake with a revoked device.
type revokedPeerError struct {
	error
	revocation identity.Revocation
}

func (e *revokedPeerError) Unwrap() error { return e.error }

// runHandshake completes the handshake also with a revoked device, so that it can be shown the proof, and then
// returns a *revokedPeerError. Nothing that such a device sends is read. config belongs to conn.secure.
func (e *Endpoint) runHandshake(conn *Conn, config *tls.Config) error {
	var revokedError *revokedPeerError
	verifyConnection := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := verifyConnection(state)
		if !errors.Is(err, identity.ErrRevoked) {
			return err
		}
		revocation, isRevoked := e.revocations.Get(state.PeerCertificates[0].Subject.CommonName)
		if !isRevoked {
			return err
		}
		revokedError = &revokedPeerError{err, revocation}
		return nil
	}
	if err := conn.secure.Handshake(); err != nil || revokedError == nil {
		return err
	}
	if e.EncodeRevocation != nil {
		_ = conn.Send(LaneCredentials, e.EncodeRevocation(revokedError.revocation)) // The next connection repeats it.
	}
	return revokedError
}

// Refuse makes Send and Receive fail from now on, and sends revocation without blocking. The socket
// closes after drainTimeout, since closing it with unread input could discard the revocation.
func (c *Conn) Refuse(revocation identity.Revocation) {
	c.isRefused.Store(true)
	_ = c.socket.SetReadDeadline(time.Now())
	time.AfterFunc(drainTimeout, func() { _ = c.closeSocket() })
	go func() {
		c.sendMutex.Lock()
		defer c.sendMutex.Unlock()
		_ = c.writeFrames(LaneCredentials, c.endpoint.EncodeRevocation(revocation)) // The next connection repeats it.
	}()
}

// Drain discards the input until the peer closes the connection, so that it can read the last frames. It waits up to drainTimeout.
func (c *Conn) Drain() { drainSocket(c.socket) }

func (c *Conn) checkRefusal() error {
	if c.isRefused.Load() {
		return net.ErrClosed
	}
	return nil
}

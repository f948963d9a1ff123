package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

const (
	// maxPendingConnections bounds accepted sockets that are not yet
	// authenticated. Further ones wait in the kernel's backlog.
	maxPendingConnections = 1024
	// maxConcurrentHandshakes bounds the ClientHellos that are being answered.
	// A handshake that waits for its client takes no slot.
	maxConcurrentHandshakes = 128
	// silenceTimeout bounds the wait for a complete ClientHello or WebSocket request. A client
	// sends either as soon as it has connected, so that takes no round trip, except from slowHosts.
	// With two of TCP's round trips added, it also bounds each later silence of the handshake.
	silenceTimeout = 10 * time.Second
	// handshakeTimeout bounds the TLS handshake and the client's first frame. It covers
	// retransmissions on a link with a round trip of many seconds.
	handshakeTimeout = 160 * time.Second
	// busyHandshakeTimeout replaces it once half of maxPendingConnections are in use, so that
	// stalled handshakes cannot hold them all.
	busyHandshakeTimeout = 10 * time.Second
	// acceptRetryDelay applies when Accept fails, for example without free descriptors.
	acceptRetryDelay = 100 * time.Millisecond
	// drainTimeout is how long a refused client has to read the TLS alert.
	drainTimeout = 2 * time.Second
)

// Handler receives the outcome of each inbound connection, on that
// connection's goroutine.
type Handler struct {
	// Serve gets an authenticated connection and the payload of its first frame.
	// The connection closes when Serve returns.
	Serve func(conn *Conn, firstFrame []byte)
	// Fail gets the reason why a connection did not reach Serve.
	Fail func(remoteAddress string, err error)
	// Notify, if set, gets a first frame on LaneCredentials in place of Serve: the client refuses this device, and shows why.
	Notify func(frame []byte)
	// Greet, if set, is Serve for a first frame on LaneStatements, which names the connection's dataset.
	Greet func(conn *Conn, firstFrame []byte)
}

// Listen opens a TCP listener for Endpoint.Accept.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1} // The sync layer sends keepalives.
	return config.Listen(ctx, "tcp", address)
}

// Accept serves listener until ctx ends. It then closes the listener and all
// its connections, and waits for the handlers.
func (e *Endpoint) Accept(ctx context.Context, listener net.Listener, handler Handler) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	_, isWebSocket := listener.(webSocketListener)
	pending := make(semaphore, maxPendingConnections)
	handshakes := make(semaphore, maxConcurrentHandshakes)
	var slow slowHosts
	for pending.acquire(ctx) == nil {
		socket, err := listener.Accept()
		if err != nil {
			pending.release()
			if ctx.Err() != nil {
				return
			}
			handler.Fail("", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		firstMessageTimeout, timeout := slow.chooseTimeouts(socket.RemoteAddr(), len(pending))
		group.Go(func() {
			defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
			conn, first, err := e.authenticateClient(ctx, socket, isWebSocket, handshakes, firstMessageTimeout, timeout)
			defer func() { _ = conn.Close() }()
			if err != nil {
				if IsTimeout(err) {
					slow.recordTimeout(socket.RemoteAddr())
				}
				if !errors.Is(err, errHealthCheck) {
					handler.Fail(socket.RemoteAddr().String(), err)
					if !IsTimeout(err) {
						drainSocket(socket)
					}
				}
				pending.release()
				return
			}
			pending.release()
			switch {
			case first.lane == LaneCredentials && handler.Notify != nil:
				handler.Notify(first.payload)
			case first.lane == LaneStatements && handler.Greet != nil:
				handler.Greet(conn, first.payload)
			default:
				handler.Serve(conn, first.payload)
			}
		})
	}
}

type firstFrame struct {
	lane    Lane
	payload []byte
}

// authenticateClient returns a Conn also after an error, and the caller must close it. The client
// has firstMessageTimeout for its ClientHello or WebSocket request, two round trips more for each later read, and timeout for everything up to its first frame.
func (e *Endpoint) authenticateClient(ctx context.Context, socket net.Conn, isWebSocket bool, handshakes semaphore,
	firstMessageTimeout, timeout time.Duration,
) (_ *Conn, first firstFrame, err error) {
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	conn, config := e.prepareConn(socket)
	if err := socket.SetDeadline(time.Now().Add(firstMessageTimeout)); err != nil {
		return conn, first, err
	}
	stream := &handshakeStream{Conn: conn.socket, remainingBytes: maxFlightBytes}
	startSilence := func() {
		_ = socket.SetWriteDeadline(deadline) // The handshake reports a closed socket.
		_ = socket.SetReadDeadline(time.Now().Add(min(firstMessageTimeout+2*getRoundTrip(socket), time.Until(deadline))))
	}
	if isWebSocket {
		if conn.webSocket, err = acceptWebSocket(conn.socket); err != nil {
			return conn, first, err
		}
		stream.Conn, conn.remoteAddress = conn.getWebSocketStream(), "ws://"+conn.remoteAddress
		stream.startSilence = startSilence
	}
	config.WrapSession, config.UnwrapSession = e.ticketKeys.EncryptTicket, e.ticketKeys.DecryptTicket
	var protocolError error
	var outdated *identity.Device
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		protocolError = e.checkOfferedProtocols(hello.SupportedProtos)
		stream.startSilence = startSilence
		startSilence()
		err := handshakes.acquire(ctx)
		if err == nil {
			stream.slots, stream.remainingBytes = handshakes, maxFlightBytes
		}
		if err != nil || protocolError == nil {
			return nil, err
		}
		return e.makeIdentifyingConfig(config, hello.SupportedProtos, func(peer *identity.Device) { outdated = peer }), nil
	}
	conn.secure = tls.Server(stream, config)
	conn.reader = bufio.NewReaderSize(conn.secure, readBufferBytes)
	err = e.runHandshake(conn, config) // The socket has the deadline. Closing a WebSocket would wait for the client.
	stream.releaseSlot()
	stream.isAuthenticated = true
	// The client proves that it has the certificate's key only at the end of the handshake.
	if outdated != nil && err == nil {
		return conn, first, &OutdatedClientError{outdated}
	}
	if protocolError != nil {
		return conn, first, protocolError
	}
	if _, isRevoked := errors.AsType[*revokedPeerError](err); isRevoked {
		return conn, first, err
	}
	if err != nil {
		return conn, first, fmt.Errorf("TLS handshake: %w", e.explainAlert(err))
	}
	startSilence()
	first.lane, first.payload, err = conn.Receive()
	return conn, first, errors.Join(err, socket.SetDeadline(time.Time{}))
}

// drainSocket waits for the client to close first. Closing with unread input
// would reset the connection, and the client would report that instead of the alert.
func drainSocket(socket net.Conn) {
	if socket.SetReadDeadline(time.Now().Add(drainTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, socket, 2*MaxFrameBytes)
	}
}

type semaphore chan struct{}

func (s semaphore) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s semaphore) release() { <-s }

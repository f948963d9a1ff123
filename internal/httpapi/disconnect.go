package httpapi

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// A request can be buffered for any time: in the listen backlog, in a paused process, or behind a wait. Its client may have given up
// and written a newer value since. net/http notices that only after the end of the body, and too late to prevent the commit.
// A ticket makes such a commit harmless. The checks of this file protect the clients that send none, such as curl.

var errDisconnected = protocol.Errorf(context.Canceled, "the client has closed the connection")

const (
	// responsePrefix starts every HTTP response.
	responsePrefix    = "H"
	probePollInterval = time.Millisecond
)

// clientConnection lets a handler ask the kernel whether its client has closed the connection.
type clientConnection struct {
	net.Conn
	// isPrefixSent says that the next Write must omit responsePrefix.
	isPrefixSent atomic.Bool
}

func (c *clientConnection) Write(data []byte) (int, error) {
	if len(data) == 0 || !c.isPrefixSent.Swap(false) {
		return c.Conn.Write(data)
	}
	count, err := c.Conn.Write(data[len(responsePrefix):])
	return len(responsePrefix) + count, err
}

// querySocket returns the result of query, or true if the socket is closed. A nil connection gives false.
func (c *clientConnection) querySocket(query func(descriptor uintptr) bool) (result bool) {
	if c == nil {
		return false
	}
	connection, ok := c.Conn.(syscall.Conn)
	if !ok {
		return false
	}
	socket, err := connection.SyscallConn()
	if err == nil {
		err = socket.Control(func(descriptor uintptr) { result = query(descriptor) })
	}
	return result || err != nil
}

// getConnection returns nil for a request that did not arrive through Server.Serve.
func (x *exchange) getConnection() *clientConnection {
	connection, _ := x.request.Context().Value(connectionKey{}).(*clientConnection)
	return connection
}

// requireConnected fails once the client has closed the connection, or its token is revoked.
func (x *exchange) requireConnected() error {
	if x.isRevoked() {
		return errRevoked
	}
	if x.getConnection().querySocket(isPeerClosed) {
		return errDisconnected
	}
	return nil
}

// commitContext checks the connection in each call of Err, which the node makes before each commit.
type commitContext struct {
	context.Context
	cancel   context.CancelFunc
	exchange *exchange
}

func (c *commitContext) Err() error {
	if c.exchange.requireConnected() != nil {
		c.cancel()
	}
	return c.Context.Err()
}

func (x *exchange) newCommitContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	return &commitContext{Context: ctx, cancel: cancel, exchange: x}, cancel
}

// probeClient reveals a close that is queued in the client's kernel behind unsent body: a closed socket answers data with a reset.
// The probe is the first byte of the response, because some clients and proxies fail on an interim response that they did not ask for.
// It must precede the first read of the body.
func (x *exchange) probeClient() error {
	connection := x.getConnection()
	if length := x.request.ContentLength; connection == nil || length >= 0 && length <= unbudgetedBodyBytes {
		return nil
	}
	deadline := time.Now().Add(bodyIdleTimeout)
	_ = connection.SetWriteDeadline(deadline) // The write reports a closed connection.
	_, err := connection.Write([]byte(responsePrefix))
	if errors.Join(err, connection.SetWriteDeadline(time.Time{})) != nil {
		return errDisconnected
	}
	connection.isPrefixSent.Store(true)
	x.client.BlockedCount.Add(1)
	defer x.client.BlockedCount.Add(-1)
	for ; x.requireConnected() == nil && time.Now().Before(deadline); time.Sleep(probePollInterval) {
		if x.isEvicted.Load() {
			return errEvicted
		}
		if !connection.querySocket(isProbePending) {
			return nil
		}
	}
	return errDisconnected
}

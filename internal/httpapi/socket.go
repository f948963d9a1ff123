package httpapi

import (
	"context"
	"net"
	"syscall"

	"github.com/norvane/dagkv/internal/transport"
)

// maxUnsentBytes bounds the kernel's queue for a client that does not read. By default it grows to
// 4 MiB per connection, which counts toward a memory cap and hides a slow client's progress.
const maxUnsentBytes = 64 << 10

type shortQueueListener struct {
	net.Listener
	// lastConnection is the result of the last Accept, without the wrapper of the connection limit, which hides its descriptor.
	lastConnection net.Conn
}

func (l *shortQueueListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		_ = transport.LimitUnsentBytes(connection, maxUnsentBytes) // The connection works without it.
	}
	l.lastConnection = connection
	return connection, err
}

type connectionKey struct{}

// addLastConnection is an http.Server.ConnContext, which runs after each Accept on the same goroutine.
func (l *shortQueueListener) addLastConnection(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, l.lastConnection)
}

// isClientDisconnected asks the kernel whether the client of the request with ctx has closed its connection.
func isClientDisconnected(ctx context.Context) (isDisconnected bool) {
	connection, ok := ctx.Value(connectionKey{}).(syscall.Conn)
	if !ok {
		return false
	}
	socket, err := connection.SyscallConn()
	if err == nil {
		err = socket.Control(func(descriptor uintptr) { isDisconnected = isPeerClosed(descriptor) })
	}
	return isDisconnected || err != nil
}

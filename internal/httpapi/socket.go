package httpapi

import (
	"context"
	"net"

	"github.com/norvane/dagkv/internal/transport"
)

// maxUnsentBytes bounds the kernel's queue for a client that does not read. By default it grows to
// 4 MiB per connection, which counts toward a memory cap and hides a slow client's progress.
const maxUnsentBytes = 64 << 10

type shortQueueListener struct {
	net.Listener
	// lastConnection is the result of the last Accept, without the wrapper of the connection limit, which hides its descriptor.
	lastConnection *clientConnection
}

func (l *shortQueueListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	_ = transport.LimitUnsentBytes(connection, maxUnsentBytes) // The connection works without it.
	l.lastConnection = &clientConnection{Conn: connection}
	return l.lastConnection, nil
}

type connectionKey struct{}

// addLastConnection is an http.Server.ConnContext, which runs after each Accept on the same goroutine.
func (l *shortQueueListener) addLastConnection(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, l.lastConnection)
}

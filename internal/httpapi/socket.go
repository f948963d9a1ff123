package httpapi

import (
	"net"

	"github.com/norvane/dagkv/internal/transport"
)

// maxUnsentBytes bounds the kernel's queue for a client that does not read. By default it grows to
// 4 MiB per connection, which counts toward a memory cap and hides a slow client's progress.
const maxUnsentBytes = 64 << 10

type shortQueueListener struct{ net.Listener }

func (l shortQueueListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		_ = transport.LimitUnsentBytes(connection, maxUnsentBytes) // The connection works without it.
	}
	return connection, err
}

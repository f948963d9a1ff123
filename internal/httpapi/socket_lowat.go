//go:build linux || darwin

package httpapi

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes ignores a failure, since the connection works without the option.
func limitUnsentBytes(connection *net.TCPConn) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}

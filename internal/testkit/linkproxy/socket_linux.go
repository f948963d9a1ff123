package linkproxy

import (
	"errors"
	"syscall"
)

// socketBufferBytes bounds the kernel's queue in front of the emulated link.
const socketBufferBytes = 64 << 10

// configureSocket keeps the kernel from hiding megabytes of queue. A peer sizes
// its send buffer by the segment size, which is 64 kB on loopback.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = errors.Join(
			syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentBytes),
			syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, socketBufferBytes),
		)
	})
	return errors.Join(err, optionError)
}

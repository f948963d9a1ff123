package transport

import (
	"errors"
	"net"
	"syscall"
	"time"
)

const (
	// preferredCongestionControl keeps its rate under random loss. CUBIC, the usual default,
	// falls to a tenth of a cellular link's at 1% loss. See journal/real-links.md.
	preferredCongestionControl = "bbr"
	// maxUnsentBytes is the data waiting in a socket at which a write blocks. Without
	// it, a message could wait behind megabytes of bulk data that TCP has not begun to send.
	maxUnsentBytes = 16 << 10
	// A path has a long queue if minQueuedSegments are in flight with a round trip of minQueuedRoundTrip. On any other,
	// acknowledgments must not count as liveness, because the kernel of a paused process sends them too.
	minQueuedSegments  = 2
	minQueuedRoundTrip = 500 * time.Millisecond
	// minQueuedSilence spares a connection that is receiving the system call.
	minQueuedSilence = time.Second
)

// tuneSocket prepares a connected socket, and returns the name of its congestion control, or "" if that is unknown.
// A route's own choice would replace one that is made before the connect. A refused option leaves the system's default.
func tuneSocket(socket net.Conn) (congestionControl string) {
	// The sync layer sends keepalives. A socket from Route.Dial has Go's default, which wakes a cellular radio every 15 s.
	if tcpSocket, isTCP := socket.(interface{ SetKeepAlive(bool) error }); isTCP {
		_ = tcpSocket.SetKeepAlive(false)
	}
	_ = SetCongestionControl(socket, preferredCongestionControl)
	_ = controlSocket(socket, func(descriptor uintptr) error {
		congestionControl = getCongestionControl(descriptor)
		return limitUnsentBytes(descriptor, maxUnsentBytes)
	})
	return congestionControl
}

// SetCongestionControl selects the algorithm with which a TCP socket sends. It needs Linux.
func SetCongestionControl(socket net.Conn, name string) error {
	return controlSocket(socket, func(descriptor uintptr) error { return setCongestionControl(descriptor, name) })
}

// LimitUnsentBytes makes a write to a TCP socket block while sizeBytes are waiting to be sent. It needs Linux or Darwin.
func LimitUnsentBytes(socket net.Conn, sizeBytes int) error {
	return controlSocket(socket, func(descriptor uintptr) error { return limitUnsentBytes(descriptor, sizeBytes) })
}

func controlSocket(socket net.Conn, control func(descriptor uintptr) error) error {
	system, ok := socket.(syscall.Conn)
	if !ok {
		return errors.ErrUnsupported
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return err
	}
	var controlError error
	err = raw.Control(func(descriptor uintptr) { controlError = control(descriptor) })
	return errors.Join(err, controlError)
}

package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

func setCongestionControl(descriptor uintptr, name string) error {
	return unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

func getCongestionControl(descriptor uintptr) string {
	name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION) // Only TCP has one.
	return name
}

// getQueuedAcknowledgmentAge returns the time since the peer's last acknowledgment, and whether the path has a long queue.
func getQueuedAcknowledgmentAge(socket net.Conn) (age time.Duration, isQueued bool) {
	var info *unix.TCPInfo
	if controlSocket(socket, func(descriptor uintptr) (err error) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	}) != nil {
		return 0, false
	}
	isQueued = info.Unacked >= minQueuedSegments && time.Duration(info.Rtt)*time.Microsecond >= minQueuedRoundTrip
	return time.Duration(info.Last_ack_recv) * time.Millisecond, isQueued
}

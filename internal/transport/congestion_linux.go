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

// getTCPInfo returns zeros for a socket that is closed or not TCP.
func getTCPInfo(socket net.Conn) (info unix.TCPInfo) {
	_ = controlSocket(socket, func(descriptor uintptr) error {
		result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			info = *result
		}
		return err
	})
	return info
}

// getQueuedAcknowledgmentAge returns the time since the peer's last acknowledgment, and whether the path has a long queue.
func getQueuedAcknowledgmentAge(socket net.Conn) (age time.Duration, isQueued bool) {
	info := getTCPInfo(socket)
	isQueued = info.Unacked >= minQueuedSegments && time.Duration(info.Rtt)*time.Microsecond >= minQueuedRoundTrip
	return time.Duration(info.Last_ack_recv) * time.Millisecond, isQueued
}

// getRoundTrip returns TCP's estimate, or 0. Behind a proxy, that is the round trip to the proxy.
func getRoundTrip(socket net.Conn) time.Duration {
	return time.Duration(getTCPInfo(socket).Rtt) * time.Microsecond
}

package transport

import "golang.org/x/sys/unix"

func setCongestionControl(descriptor uintptr, name string) error {
	return unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

func getCongestionControl(descriptor uintptr) string {
	name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION) // Only TCP has one.
	return name
}

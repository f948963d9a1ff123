//go:build linux || darwin

package transport

import "golang.org/x/sys/unix"

func limitUnsentBytes(descriptor uintptr) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
}

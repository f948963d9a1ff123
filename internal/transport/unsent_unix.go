//go:build linux || darwin

package transport

import "golang.org/x/sys/unix"

func limitUnsentBytes(descriptor uintptr, sizeBytes int) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, sizeBytes)
}

//go:build unix && !linux

package httpapi

import (
	"errors"
	"syscall"
)

// isPeerClosed detects a close once the data before it has been read. The descriptor is non-blocking.
func isPeerClosed(descriptor uintptr) bool {
	count, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
	return err == nil && count == 0 || errors.Is(err, syscall.ECONNRESET)
}

// isProbePending is false, since only Linux reports the unacknowledged bytes here.
func isProbePending(uintptr) bool { return false }

package httpapi

import (
	"errors"

	"golang.org/x/sys/unix"
)

// isPeerClosed also detects a close behind unread data.
func isPeerClosed(descriptor uintptr) bool {
	for {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return count > 0
		}
	}
}

// isProbePending reports that sent data is unacknowledged, while so much input is unread that the peer may have more queued.
func isProbePending(descriptor uintptr) bool {
	unacknowledgedBytes, outputError := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
	unreadBytes, inputError := unix.IoctlGetUint32(int(descriptor), unix.SIOCINQ)
	return outputError == nil && inputError == nil && unacknowledgedBytes > 0 && unreadBytes > unbudgetedBodyBytes
}

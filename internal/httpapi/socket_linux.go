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

package fileutil

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// setFileLock uses an open file description lock. Unlike flock, it conflicts with the POSIX lock of earlier releases.
func setFileLock(file *os.File, isLocked bool) error {
	lock := unix.Flock_t{Type: unix.F_UNLCK}
	if isLocked {
		lock.Type = unix.F_WRLCK
	}
	err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &lock)
	if errors.Is(err, unix.EINVAL) { // The kernel is older than 3.15.
		return setFlock(file, isLocked)
	}
	return err
}

package fileutil

import (
	"errors"
	"runtime"
	"syscall"
)

// IsUnreadable reports whether err is how the operating system reports a bad sector.
func IsUnreadable(err error) bool {
	const windowsErrorCRC = syscall.Errno(23)
	return errors.Is(err, syscall.EIO) || runtime.GOOS == "windows" && errors.Is(err, windowsErrorCRC)
}

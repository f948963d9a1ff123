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

// ErrReadOutage replaces the error of a bad sector while the reads of other files fail too.
var ErrReadOutage = errors.New("the disk fails every read")

// IsInconclusive reports a failed read that says nothing about the bytes of its file.
func IsInconclusive(err error) bool {
	return errors.Is(err, ErrReadOutage) || IsOutOfDescriptors(err) || errors.Is(err, syscall.ENOMEM) || errors.Is(err, syscall.EACCES)
}

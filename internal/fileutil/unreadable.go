package fileutil

import (
	"errors"
	"runtime"
	"slices"
	"syscall"
)

// IsUnreadable reports whether err is how the operating system reports a bad sector, or a file system the failure of its own checksum or structure.
func IsUnreadable(err error) bool {
	return err != nil && slices.ContainsFunc(listDamageErrors(runtime.GOOS), func(damage syscall.Errno) bool { return errors.Is(err, damage) })
}

func listDamageErrors(operatingSystem string) []syscall.Errno {
	switch operatingSystem {
	case "linux", "android":
		// The kernel calls them EFSBADCRC and EFSCORRUPTED. Only Linux defines the second one, as EUCLEAN.
		return []syscall.Errno{syscall.EIO, syscall.EBADMSG, 117}
	case "windows":
		// ERROR_CRC, ERROR_DATA_CHECKSUM_ERROR, ERROR_FILE_CORRUPT and ERROR_DISK_CORRUPT.
		return []syscall.Errno{syscall.EIO, 23, 323, 1392, 1393}
	}
	return []syscall.Errno{syscall.EIO, syscall.EBADMSG}
}

// ErrReadOutage replaces the error of a bad sector while the reads of other files fail too.
var ErrReadOutage = errors.New("the disk fails every read")

// IsInconclusive reports a failed read that says nothing about the bytes of its file.
func IsInconclusive(err error) bool {
	return errors.Is(err, ErrReadOutage) || IsOutOfDescriptors(err) || errors.Is(err, syscall.ENOMEM) || errors.Is(err, syscall.EACCES)
}

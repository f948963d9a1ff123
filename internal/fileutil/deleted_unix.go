//go:build unix

package fileutil

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// IsDeleted reports whether an open file has no name left. Its fsync still succeeds, and saves nothing.
func IsDeleted(file vfs.File) bool {
	var status unix.Stat_t
	return file.Fd() != vfs.InvalidFd && unix.Fstat(int(file.Fd()), &status) == nil && status.Nlink == 0
}

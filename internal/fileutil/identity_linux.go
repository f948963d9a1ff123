package fileutil

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// ReadIdentity returns a text that differs for a copy of the file at path, and
// that renaming, chmod and chown leave unchanged: the inode and the birth time.
func ReadIdentity(path string) (string, error) {
	// Android before version 11 kills an app that calls statx.
	if runtime.GOOS != "android" {
		var extended unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 {
			return fmt.Sprintf("%d/%d.%d", extended.Ino, extended.Btime.Sec, extended.Btime.Nsec), nil
		}
	}
	// The file is never written, so its modification time stands in for the birth time.
	var basic unix.Stat_t
	if err := unix.Stat(path, &basic); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	return fmt.Sprintf("%d/%d.%d", basic.Ino, basic.Mtim.Sec, basic.Mtim.Nsec), nil
}

package fileutil

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// ReadStamp returns the stamp of a file or directory whose content never changes.
func ReadStamp(path string) (Stamp, error) {
	// Android before version 11 kills an app that calls statx.
	if runtime.GOOS != "android" {
		var extended unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 {
			return Stamp{extended.Ino, extended.Btime.Sec*1e9 + int64(extended.Btime.Nsec), extended.Ctime.Sec*1e9 + int64(extended.Ctime.Nsec)}, nil
		}
	}
	var basic unix.Stat_t
	if err := unix.Stat(path, &basic); err != nil {
		return Stamp{}, fmt.Errorf("stat %s: %w", path, err)
	}
	return Stamp{basic.Ino, basic.Mtim.Nano(), basic.Ctim.Nano()}, nil
}

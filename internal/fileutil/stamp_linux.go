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
			return Stamp{Inode: extended.Ino, BirthNanos: getNanos(extended.Btime), ChangeNanos: getNanos(extended.Ctime)}, nil
		}
	}
	var basic unix.Stat_t
	if err := unix.Stat(path, &basic); err != nil {
		return Stamp{}, fmt.Errorf("stat %s: %w", path, err)
	}
	return Stamp{Inode: basic.Ino, BirthNanos: basic.Mtim.Nano(), ChangeNanos: basic.Ctim.Nano(), LacksBirthTime: true}, nil
}

func getNanos(timestamp unix.StatxTimestamp) int64 { return timestamp.Sec*1e9 + int64(timestamp.Nsec) }

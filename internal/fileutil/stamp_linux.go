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
	return readStampWithoutBirthTime(path)
}

func readStampWithoutBirthTime(path string) (Stamp, error) {
	var basic unix.Stat_t
	if err := unix.Stat(path, &basic); err != nil {
		return Stamp{}, fmt.Errorf("stat %s: %w", path, err)
	}
	return Stamp{Inode: basic.Ino, BirthNanos: basic.Mtim.Nano(), ChangeNanos: basic.Ctim.Nano(), LacksBirthTime: true, Generation: readGeneration(path)}, nil
}

// readGeneration returns 0 if the file system has no generation numbers, or if the system refuses the call. ext4 and f2fs have them.
func readGeneration(path string) uint32 {
	const getVersionRequest = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8 // FS_IOC_GETVERSION, whose size bits depend on the architecture.
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(descriptor) //nolint:errcheck // Nothing was written.
	generation, _ := unix.IoctlGetInt(descriptor, getVersionRequest)
	return uint32(generation)
}

func getNanos(timestamp unix.StatxTimestamp) int64 { return timestamp.Sec*1e9 + int64(timestamp.Nsec) }

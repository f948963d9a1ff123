package fileutil

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ReadStamp returns the stamp of a file or directory whose content never changes.
func ReadStamp(path string) (Stamp, error) {
	var info unix.Stat_t
	if err := unix.Stat(path, &info); err != nil {
		return Stamp{}, fmt.Errorf("stat %s: %w", path, err)
	}
	return Stamp{Inode: info.Ino, BirthNanos: info.Btim.Nano(), ChangeNanos: info.Ctim.Nano()}, nil
}

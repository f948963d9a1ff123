package fileutil

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ReadIdentity returns a text that differs for a copy of the file at path: the inode and the birth time.
func ReadIdentity(path string) (string, error) {
	var info unix.Stat_t
	if err := unix.Stat(path, &info); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	return fmt.Sprintf("%d/%d.%d", info.Ino, info.Btim.Sec, info.Btim.Nsec), nil
}

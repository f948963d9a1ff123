package fileutil

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readUncached evicts the page first if the file system lacks O_DIRECT, as FUSE does.
func readUncached(file vfs.File, _ string, page []byte, offset int64) error {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		_ = unix.Fadvise(int(file.Fd()), offset, PageBytes, unix.FADV_DONTNEED)
	}
	_, err := file.ReadAt(page, offset)
	return err
}

func evictCleanPages(descriptor uintptr) bool {
	return unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) == nil
}

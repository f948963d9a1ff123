//go:build unix && !linux

package fileutil

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readUncached evicts the page through a mapping, since F_NOCACHE still serves cached pages.
func readUncached(file vfs.File, _ string, page []byte, offset int64) error {
	pageBytes := os.Getpagesize()
	if mapping, err := unix.Mmap(int(file.Fd()), offset-offset%int64(pageBytes), pageBytes, unix.PROT_READ, unix.MAP_SHARED); err == nil {
		_, _ = unix.Msync(mapping, unix.MS_INVALIDATE), unix.Munmap(mapping) // After a failure, the read may come from the cache.
	}
	_, err := file.ReadAt(page, offset)
	return err
}

package fileutil

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/windows"
)

// readUncached opens the file at path again, since only a handle without buffering bypasses the cache.
func readUncached(file vfs.File, path string, page []byte, offset int64) error {
	if unbuffered, err := os.OpenFile(path, os.O_RDONLY|windows.FILE_FLAG_NO_BUFFERING, 0); err == nil {
		defer unbuffered.Close()
		// A short read ends at an unaligned offset, from which ReadAt cannot continue.
		if count, err := unbuffered.ReadAt(page, offset); count == 0 {
			return err
		}
		return nil
	}
	_, err := file.ReadAt(page, offset)
	return err
}

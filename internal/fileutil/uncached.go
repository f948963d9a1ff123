package fileutil

import (
	"errors"
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PageBytes is the alignment of an uncached read, and the range that one bad sector makes unreadable in a file of Disk.
const PageBytes = 4096

// ProbeFile reads the first page of the file at path, or else its last whole one, from the device and not from the page cache.
func ProbeFile(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readPage := func(offset int64) (err error) {
		if page := makeAlignedPage(); file.Fd() == vfs.InvalidFd {
			_, err = file.ReadAt(page, offset)
		} else {
			err = readUncached(file, path, page, offset)
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
	if err = readPage(0); IsUnreadable(err) {
		if info, statError := file.Stat(); statError == nil && info.Size() >= 2*PageBytes {
			return readPage((info.Size()/PageBytes - 1) * PageBytes)
		}
	}
	return err
}

// EvictCleanPages reports whether the next reads of file, which is synced, come from the device. Only Linux supports that.
func EvictCleanPages(file vfs.File) bool {
	return file.Fd() != vfs.InvalidFd && evictCleanPages(file.Fd())
}

// makeAlignedPage returns PageBytes bytes whose address is a multiple of PageBytes, as O_DIRECT requires.
func makeAlignedPage() []byte {
	buffer := make([]byte, 2*PageBytes)
	start := -uintptr(unsafe.Pointer(&buffer[0])) % PageBytes
	return buffer[start : start+PageBytes]
}

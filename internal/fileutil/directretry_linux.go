package fileutil

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// directRetryFile repeats a read with O_DIRECT after EIO. The page cache fails every read
// of a folio that has a bad sector, and one large folio can hold both a record and its copy.
type directRetryFile struct{ vfs.File }

func addDirectRetry(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return directRetryFile{file}, nil
}

func (f directRetryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if !IsUnreadable(err) {
		return count, err
	}
	directCount, err := f.readDirect(buffer[count:], offset+int64(count), err)
	return count + directCount, err
}

func (f directRetryFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	if count > 0 || !IsUnreadable(err) {
		return count, err
	}
	offset, seekError := unix.Seek(int(f.Fd()), 0, io.SeekCurrent)
	if seekError != nil {
		return 0, err
	}
	if count, err = f.readDirect(buffer, offset, err); count == 0 {
		return 0, err
	}
	if _, err := unix.Seek(int(f.Fd()), int64(count), io.SeekCurrent); err != nil {
		return 0, err
	}
	return count, nil
}

// readDirect fills buffer from offset, one page at a time. It returns bufferedError at the first page that fails, or if O_DIRECT is unavailable.
func (f directRetryFile) readDirect(buffer []byte, offset int64, bufferedError error) (count int, err error) {
	// O_DIRECT on the descriptor of f would fail its concurrent unaligned calls, and its path may have been renamed.
	descriptor, err := unix.Open(fmt.Sprint("/proc/self/fd/", f.Fd()), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if IsOutOfDescriptors(err) {
		return 0, fmt.Errorf("repeat a failed read (%s): %w", bufferedError.Error(), err) // The result must not match the error of a bad sector.
	} else if err != nil {
		return 0, bufferedError
	}
	defer func() { _ = unix.Close(descriptor) }() // It was only read.
	for page := makeAlignedPage(); count < len(buffer); {
		position := offset + int64(count)
		skippedBytes := position % PageBytes
		size, err := unix.Pread(descriptor, page, position-skippedBytes)
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return count, bufferedError
		case int64(size) <= skippedBytes:
			return count, io.EOF
		default:
			count += copy(buffer[count:], page[skippedBytes:size])
		}
	}
	return count, nil
}

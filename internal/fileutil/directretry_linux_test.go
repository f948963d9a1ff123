package fileutil

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failedFolioFile fails each buffered read from failedOffset on, although the device can read every page.
type failedFolioFile struct {
	vfs.File
	failedOffset int64
}

func (f failedFolioFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, _ := f.File.ReadAt(buffer[:min(int64(len(buffer)), max(0, f.failedOffset-offset))], offset)
	return count, syscall.EIO
}

func (failedFolioFile) Read([]byte) (int, error) { return 0, syscall.EIO }

func TestDirectRetryReadsThePagesOfAFailedFolio(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 5*PageBytes+100)
	_, _ = rand.Read(content)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	direct, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECT, 0)
	if err != nil {
		t.Skipf("the file system of %s has no O_DIRECT: %v", path, err)
	}
	buffered, err := vfs.Default.Open(path)
	if err = errors.Join(err, direct.Close(), os.Rename(path, path+".renamed")); err != nil {
		t.Fatal(err)
	}
	defer buffered.Close()
	file := directRetryFile{failedFolioFile{buffered, 2 * PageBytes}}
	for _, offset := range []int{0, 1, 2*PageBytes - 1, 3 * PageBytes, len(content) - 1, len(content), 9 * PageBytes} {
		for _, size := range []int{1, PageBytes, 3*PageBytes + 7, len(content)} {
			buffer, expected := make([]byte, size), content[min(offset, len(content)):min(offset+size, len(content))]
			var expectedError error
			if len(expected) < size {
				expectedError = io.EOF
			}
			if count, err := file.ReadAt(buffer, int64(offset)); !bytes.Equal(buffer[:count], expected) || !errors.Is(err, expectedError) {
				t.Errorf("ReadAt of %d bytes at offset %d returned %d bytes and %v, expected %d bytes of the file and %v", size, offset, count, err, len(expected), expectedError)
			}
		}
	}
	if actual, err := io.ReadAll(file); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("Read returned %d bytes and %v, expected the %d bytes of the file", len(actual), err, len(content))
	}
}

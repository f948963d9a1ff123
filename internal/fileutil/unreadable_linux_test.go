package fileutil

import (
	"io/fs"
	"syscall"
	"testing"
)

func TestChecksumErrorsOfFileSystemsAreDamage(t *testing.T) {
	for number, expected := range map[syscall.Errno]bool{
		syscall.EIO: true, syscall.EBADMSG: true, syscall.EUCLEAN: true, syscall.ENFILE: false, syscall.ENOSPC: false, syscall.ENOENT: false,
	} {
		if IsUnreadable(&fs.PathError{Op: "read", Err: number}) != expected {
			t.Errorf("IsUnreadable(%v) is not %v", number, expected)
		}
	}
}

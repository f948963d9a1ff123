package fileutil

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is the operating system's file system. Unlike vfs.Default, it gives new files mode 0600,
// and on Linux a bad sector fails only the reads that include its page.
var Disk vfs.FS = privateFS{vfs.Default}

// IdentityFileName is an empty file in a data directory, whose ReadIdentity tells clients that directory from its copies.
const IdentityFileName = "IDENTITY"

type privateFS struct{ vfs.FS }

// Create returns a file that supports WriteAt, which vfs.File promises only after OpenReadWrite.
func (p privateFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	_ = file.Close() // It is empty.
	return p.OpenReadWrite(path, category)
}

func (p privateFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return addDirectRetry(p.FS.Open(path, options...))
}

func (p privateFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer RestrictMode(path, 0o600)
	file, err := addDirectRetry(p.FS.OpenReadWrite(path, category, options...))
	return makeStallable(path, file, err)
}

func (p privateFS) OpenDir(path string) (vfs.File, error) {
	file, err := p.FS.OpenDir(path)
	if err == nil {
		file = addDirectoryFlush(file, path)
	}
	return makeStallable(path, file, err)
}

// RestrictMode sets the mode of path, if it exists on a file system that has modes.
func RestrictMode(path string, mode fs.FileMode) { _ = os.Chmod(path, mode) }

// LinkOrCopy makes newPath a hard link of oldPath, or else a synced copy. vfs.LinkOrCopy
// does not copy after a permission error, which is how Android and FAT refuse every link.
func LinkOrCopy(fileSystem vfs.FS, oldPath, newPath string) error {
	err := vfs.LinkOrCopy(fileSystem, oldPath, newPath)
	if errors.Is(err, fs.ErrPermission) {
		return vfs.Copy(fileSystem, oldPath, newPath)
	}
	return err
}

// IsOutOfDescriptors reports a failure to open a file that says nothing about the file.
func IsOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

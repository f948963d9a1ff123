// Package fileutil has durable file operations on a real or simulated file system.
package fileutil

import (
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the creation, renaming and removal of its entries durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// syncForeignDirectory is SyncDirectory for one that may be unreadable, read-only, or on a file system that cannot sync it.
func syncForeignDirectory(fs vfs.FS, directory string) error {
	err := SyncDirectory(fs, directory)
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// MakeDirectory durably creates directory and its parents, for the owner alone.
func MakeDirectory(fs vfs.FS, directory string) error {
	parent := fs.PathDir(directory)
	if _, err := fs.Stat(directory); err == nil {
		return syncForeignDirectory(fs, parent) // An earlier call may have ended before its fsync.
	}
	if parent != directory {
		if err := MakeDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}

// ReadFile returns the content of the file at path.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// WriteFile replaces the file at path atomically and durably.
func WriteFile(fs vfs.FS, path string, content []byte) error {
	return replaceFile(fs, path, content, len(content))
}

// WriteFileByPage is WriteFile for a file whose pages will be overwritten in place; see WriteByPage.
func WriteFileByPage(fs vfs.FS, path string, content []byte) error {
	return replaceFile(fs, path, content, PageBytes)
}

func replaceFile(fs vfs.FS, path string, content []byte, writeBytes int) error {
	file, err := fs.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A vfs.File may modify the slice that it is given.
	for isFirst := true; err == nil && (isFirst || len(content) > 0); isFirst = false {
		size := min(len(content), writeBytes)
		_, err = file.Write(append([]byte(nil), content[:size]...))
		content = content[size:]
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(path+".tmp", path)
	}
	if err != nil {
		_ = fs.Remove(path + ".tmp") // Its partial content would take the last free space.
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

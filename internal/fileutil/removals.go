package fileutil

import (
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RemovalFS records the removals that fail, so that RetryRemovals can finish them. It drops a path that is written again.
type RemovalFS struct {
	vfs.FS
	// mutex is held during a retry, so that none removes a new file.
	mutex       sync.Mutex
	failedPaths []string
}

// Remove implements vfs.FS.
func (f *RemovalFS) Remove(path string) error { return f.removePath(f.FS.Remove, path) }

// RemoveAll implements vfs.FS.
func (f *RemovalFS) RemoveAll(path string) error { return f.removePath(f.FS.RemoveAll, path) }

// Create implements vfs.FS.
func (f *RemovalFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.cancelRemoval(path)
	return f.FS.Create(path, category)
}

// OpenReadWrite implements vfs.FS.
func (f *RemovalFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f.cancelRemoval(path)
	return f.FS.OpenReadWrite(path, category, options...)
}

// Rename implements vfs.FS.
func (f *RemovalFS) Rename(oldPath, newPath string) error {
	f.cancelRemoval(newPath)
	return f.FS.Rename(oldPath, newPath)
}

// RetryRemovals reports whether no failed removal remains.
func (f *RemovalFS) RetryRemovals() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failedPaths = slices.DeleteFunc(f.failedPaths, func(path string) bool { return isRemoved(f.FS.RemoveAll(path)) })
	return len(f.failedPaths) == 0
}

func isRemoved(err error) bool { return err == nil || errors.Is(err, fs.ErrNotExist) }

func (f *RemovalFS) removePath(remove func(path string) error, path string) error {
	err := remove(path)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.dropPath(path); !isRemoved(err) {
		f.failedPaths = append(f.failedPaths, path)
	}
	return err
}

// cancelRemoval protects the file at path, and so its directories too.
func (f *RemovalFS) cancelRemoval(path string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for previous := ""; path != previous && len(f.failedPaths) > 0; previous, path = path, f.PathDir(path) {
		f.dropPath(path)
	}
}

// dropPath needs the mutex.
func (f *RemovalFS) dropPath(path string) {
	f.failedPaths = slices.DeleteFunc(f.failedPaths, func(failed string) bool { return failed == path })
}

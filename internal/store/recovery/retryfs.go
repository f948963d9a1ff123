package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// All reads of one start or rebuild together wait for at most maxReadRetries times readRetryInterval.
const (
	readRetryInterval = 100 * time.Millisecond
	maxReadRetries    = 100
)

// A probe reads up to maxProbedFiles files. It takes minProbedFiles failures to tell an outage from a few bad sectors.
const minProbedFiles, maxProbedFiles = 3, 8

// RetryFS tells a bad sector from a disk that fails for a while. Its files return
// the error of a bad sector only if a read fails again after the device has delivered a page of another file.
type RetryFS struct {
	vfs.FS
	root             layout.Directory
	remainingRetries atomic.Int64
}

// NewRetryFS returns the file system of the store in root.
func NewRetryFS(root layout.Directory) *RetryFS {
	return &RetryFS{FS: root.FS, root: root}
}

// Wrap returns a RetryFS for the other files on the disk of f, without delays.
func (f *RetryFS) Wrap(fileSystem vfs.FS) *RetryFS { return &RetryFS{FS: fileSystem, root: f.root} }

// EnableDelays makes failed reads also wait and retry, until ctx ends or disable is called.
func (f *RetryFS) EnableDelays(ctx context.Context) (disable func()) {
	f.remainingRetries.Store(maxReadRetries)
	stop := context.AfterFunc(ctx, func() { f.remainingRetries.Store(0) })
	return func() {
		stop()
		f.remainingRetries.Store(0)
	}
}

// Open implements vfs.FS.
func (f *RetryFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Open(path, options...) })
}

// OpenReadWrite implements vfs.FS.
func (f *RetryFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

// openFile treats a failed open like a failed read, since it reads the directory and the inode.
func (f *RetryFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file, err := retryRead(f, open)
	if err != nil {
		return nil, err
	}
	return retryFile{file, f}, nil
}

func retryRead[T any](f *RetryFS, read func() (T, error)) (T, error) {
	result, err := read()
	for fileutil.IsUnreadable(err) && f.remainingRetries.Add(-1) >= 0 {
		time.Sleep(readRetryInterval)
		result, err = read()
	}
	if !fileutil.IsUnreadable(err) {
		return result, err
	}
	if !f.isDiskReadable() {
		return *new(T), fmt.Errorf("%w: %s", fileutil.ErrReadOutage, err.Error()) // The result must not match the error of a bad sector.
	}
	return read()
}

// isDiskReadable prefers the files of a page or more, since f2fs and btrfs keep a smaller one in its cached inode.
func (f *RetryFS) isDiskReadable() bool {
	failureCount := 0
	for _, directory := range f.listProbedDirectories() {
		names, _ := directory.List() // The other files decide.
		for _, name := range names {
			if failureCount == maxProbedFiles {
				return false
			}
			if info, err := f.root.FS.Stat(directory.Join(name)); err != nil || info.Size() < fileutil.PageBytes {
				continue
			}
			if err := fileutil.ProbeFile(f.root.FS, directory.Join(name)); err == nil {
				return true
			} else if fileutil.IsUnreadable(err) {
				failureCount++
			}
		}
	}
	if failureCount >= minProbedFiles {
		return false
	}
	err := fileutil.ProbeFile(f.root.FS, f.root.Join(layout.FormatFileName))
	return err == nil || errors.Is(err, fs.ErrNotExist)
}

// listProbedDirectories starts with that of the control files, which are far from the files of a store.
func (f *RetryFS) listProbedDirectories() []layout.Directory {
	directories := []layout.Directory{f.root.GetChild(control.DirectoryName)}
	names, _ := f.root.List() // The other directories decide.
	for _, name := range append(names, "") {
		if name == "" || strings.HasPrefix(name, layout.StoreDirectoryPrefix) {
			directories = append(directories, f.root.GetChild(name).GetChild(layout.IndexDirectoryName), f.root.GetChild(name).GetChild(layout.LogDirectoryName))
		}
	}
	return directories
}

type retryFile struct {
	vfs.File
	fileSystem *RetryFS
}

func (f retryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return retryRead(f.fileSystem, func() (int, error) { return f.File.ReadAt(buffer, offset) })
}

// Read can be repeated, since a read(2) that fails has not advanced the file's offset.
func (f retryFile) Read(buffer []byte) (int, error) {
	return retryRead(f.fileSystem, func() (int, error) { return f.File.Read(buffer) })
}

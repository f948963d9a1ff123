package recovery

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// indexFS reports a bad sector or a truncated table of the index, which Pebble passes to the reader without calling it corruption.
type indexFS struct {
	vfs.FS
	reportDamage func(error)
}

// MonitorReads returns fileSystem, and calls reportDamage when a file that it opened has a bad sector or is truncated.
func MonitorReads(fileSystem vfs.FS, reportDamage func(error)) vfs.FS {
	return indexFS{fileSystem, reportDamage}
}

func (f indexFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return indexFile{file, f.reportDamage}, nil
}

type indexFile struct {
	vfs.File
	reportDamage func(error)
}

func (f indexFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	// Pebble knows the size of each table, and never reads past it.
	if count < len(buffer) && errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: a table ends before offset %d", mergelog.ErrDamaged, offset+int64(len(buffer)))
	}
	if fileutil.IsUnreadable(err) || errors.Is(err, mergelog.ErrDamaged) {
		f.reportDamage(err)
	}
	return count, err
}

// watchedFS reports every failed read, which the reader of a closed index may take for damage.
type watchedFS struct {
	vfs.FS
	report func(error)
}

// WatchReadErrors returns fileSystem, and calls report when a listing, an Open or a read fails on a file that exists.
func WatchReadErrors(fileSystem vfs.FS, report func(error)) vfs.FS {
	return watchedFS{fileSystem, report}
}

func (f watchedFS) observe(err error) error {
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) {
		f.report(err)
	}
	return err
}

func (f watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if f.observe(err) != nil {
		return nil, err
	}
	return watchedFile{file, f}, nil
}

func (f watchedFS) List(directory string) ([]string, error) {
	names, err := ListEntries(layout.Directory{FS: f.FS, Path: directory})
	return names, f.observe(err)
}

type watchedFile struct {
	vfs.File
	fileSystem watchedFS
}

func (f watchedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.fileSystem.observe(err)
}

func (f watchedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.fileSystem.observe(err)
}

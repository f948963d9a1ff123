package recovery

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// indexFS reports a bad sector under the index, which Pebble passes to the reader without calling it corruption.
type indexFS struct {
	vfs.FS
	reportDamage func(error)
}

// MonitorReads returns fileSystem, and calls reportDamage when a file that it opened has a bad sector.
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
	if fileutil.IsUnreadable(err) {
		f.reportDamage(err)
	}
	return count, err
}

package store

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

const (
	// fileSectorBytes is the unit that a crash leaves written or as it was.
	fileSectorBytes = 512
	// sectorFileBytes is the size that a start allocates for a sectorFile.
	sectorFileBytes = 4 * fileSectorBytes
)

// sectorFile is a small file that is overwritten in place, which needs no free space. It has no lock.
type sectorFile struct {
	directory layout.Directory
	name      string
	file      vfs.File
	content   []byte
	// isDirty says that the file may differ from content.
	isDirty bool
}

// loadSectorFile reads the file name, which may be absent or have a bad sector, and extends it to sectorFileBytes.
func (s *Store) loadSectorFile(name string) (sectorFile, error) {
	content, err := fileutil.ReadFile(s.retryFS, s.storeDirectory.Join(name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !fileutil.IsUnreadable(err) {
		return sectorFile{}, err
	}
	f := sectorFile{directory: s.storeDirectory, name: name, content: content}
	if len(content) < sectorFileBytes {
		_ = f.writeAt(make([]byte, sectorFileBytes-len(content)), len(content)) // A full disk must not fail a start. The next write repeats this one.
		f.close()
	}
	return f, nil
}

// writeAt durably replaces the bytes from offset on with data.
func (f *sectorFile) writeAt(data []byte, offset int) error {
	f.content = append(f.content, make([]byte, max(0, offset+len(data)-len(f.content)))...)
	if copy(f.content[offset:], data); f.isDirty {
		data, offset = f.content, 0
	}
	err := f.overwrite(data, offset)
	if err != nil {
		f.close()
		// A new file avoids a bad sector.
		err = fileutil.WriteFile(f.directory.FS, f.directory.Join(f.name), bytes.Clone(f.content))
	}
	f.isDirty = err != nil
	return err
}

// replaceContent writes data and zeroes the rest of the file, which it leaves closed.
func (f *sectorFile) replaceContent(data []byte) error {
	defer f.close()
	padded := make([]byte, max(len(data), len(f.content)))
	copy(padded, data)
	return f.writeAt(padded, 0)
}

func (f *sectorFile) overwrite(data []byte, offset int) error {
	if f.file == nil {
		file, err := f.directory.FS.OpenReadWrite(f.directory.Join(f.name), vfs.WriteCategoryUnspecified)
		if err == nil {
			f.file, err = file, f.directory.Sync()
		}
		if err != nil {
			return err
		}
	}
	// A vfs.File may modify the slice that it is given.
	if _, err := f.file.WriteAt(bytes.Clone(data), int64(offset)); err != nil {
		return err
	}
	return f.file.SyncData()
}

func (f *sectorFile) close() {
	if f.file != nil {
		_ = f.file.Close() // Each overwrite has its own fsync.
		f.file = nil
	}
}

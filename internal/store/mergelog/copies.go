package mergelog

import (
	"bytes"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// copyFilePrefix starts the names of the files in which earlier store formats have kept second copies of records.
const copyFilePrefix = "copy-"

// IsCopyFile reports whether name is that of a copy file.
func IsCopyFile(name string) bool { return strings.HasPrefix(name, copyFilePrefix) }

// findCopy returns a valid copy of the record at a location, or nil.
func (r *Reader) findCopy(at Location) frame {
	if at.CopyOffset == 0 {
		return nil
	}
	file, _, err := r.files.open(at.File.GetName())
	if err != nil {
		return nil
	}
	defer file.Close()
	original, _ := readCopy(file, at.CopyOffset, at.Offset) // The caller reports the failure of the original.
	return original
}

// restore overwrites the damaged record at a location with its copy.
func (f Files) restore(at Location, original frame) error {
	file, err := f.FS.OpenReadWrite(f.GetPath(at.File), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A vfs.File may modify the slice that it is given.
	if _, err = file.WriteAt(bytes.Clone(original), at.Offset); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

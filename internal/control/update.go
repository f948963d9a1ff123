package control

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// Update writes content to one file without an fsync, for a change that may be lost. Open returns it after a kill,
// and it or an earlier content after a failure or a power loss. Get does not.
func (f *File) Update(content []byte) {
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	target := &f.replicas[0]
	slotBytes := target.getSlotBytes(f.fileSystem)
	if !f.replicas[1].isIntact || headerBytes+len(content) > slotBytes {
		_ = f.save(content)
		return
	}
	file, err := f.fileSystem.OpenReadWrite(target.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer file.Close()
	f.lastNumber++
	target.isIntact, target.written = false, nil
	_, _ = file.WriteAt(recordCopy{f.lastNumber, content}.encode(), 0)
}

// Remove durably deletes the record, so that Open returns an empty one. It needs no free space, and a later Save does.
func (f *File) Remove() (err error) {
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	f.lastNumber++
	for index := range f.replicas {
		target := &f.replicas[index]
		if *target = (replica{path: target.path}); err == nil {
			err = f.fileSystem.Remove(target.path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	return errors.Join(err, fileutil.SyncDirectory(f.fileSystem, f.directory))
}

// IsSaved reports whether Open would return content, whatever happens. It is false after a failed Save, an Update or a Remove.
func (f *File) IsSaved(content []byte) bool {
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	return f.savedNumber == f.lastNumber && bytes.Equal(content, f.Get())
}

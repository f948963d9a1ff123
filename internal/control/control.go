// Package control stores the small records that a node cannot replace from its peers.
//
// A File has four numbered, checksummed copies of one record: two in each of two preallocated files, on different pages.
// A save overwrites and syncs one file, and then the other. So a crash leaves two copies of the old or of the new record,
// any one copy restores a saved record, and a save needs no free space unless the file system copies on write.
package control

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// DirectoryName is the subdirectory of a data directory that has the control files. No prune, rebuild or repair changes it.
const DirectoryName = "control"

// File is one durable record. Its methods are safe for concurrent use. It holds no descriptor between calls.
type File struct {
	fileSystem vfs.FS
	directory  string
	spareBytes int

	// saveMutex serializes saves, and guards replicas and lastNumber.
	saveMutex sync.Mutex
	replicas  [2]replica
	// lastNumber is the highest number that a copy may have. A failed save uses one up.
	lastNumber uint64

	// mutex guards the rest, and is never held during I/O.
	mutex   sync.Mutex
	content []byte
	isLost  bool
}

// Open reads the record name in directory, and repairs its copies from the newest valid one. A new record is empty.
// The files keep at least spareBytes for the record to grow on a full disk.
//
// Open fails only for a read error that is not a bad sector. No failed write fails it, since the next Save repeats that write.
func Open(fileSystem vfs.FS, directory, name string, spareBytes int) (*File, error) {
	f := &File{fileSystem: fileSystem, directory: directory, spareBytes: spareBytes}
	var copies [len(f.replicas)][]recordCopy
	var newest recordCopy
	isPresent := false
	for index, path := range ListPaths(fileSystem, directory, name) {
		var err error
		f.replicas[index].path = path
		copies[index], err = f.replicas[index].readCopies(fileSystem)
		isAbsent := errors.Is(err, fs.ErrNotExist)
		if err != nil && !isAbsent && !fileutil.IsUnreadable(err) {
			return nil, fmt.Errorf("read control file %s: %w", path, err)
		}
		isPresent = isPresent || !isAbsent
		for _, candidate := range copies[index] {
			if candidate.number > newest.number {
				newest = candidate
			}
		}
	}
	f.content, f.lastNumber, f.isLost = newest.content, newest.number, isPresent && newest.number == 0
	if f.isLost {
		return f, nil // The files stay as they are, so that the next start reports the loss again.
	}
	currentCount := 0
	for index := range copies {
		for _, candidate := range copies[index] {
			if candidate.number == newest.number {
				f.replicas[index].isIntact = true
				currentCount++
			}
		}
	}
	if currentCount < len(f.replicas)*copiesPerReplica || f.needsGrowth(&f.replicas[0], len(f.content)) || f.needsGrowth(&f.replicas[1], len(f.content)) {
		_ = f.Save(f.content)
	}
	return f, nil
}

// ListPaths returns the paths of the two files of the record name.
func ListPaths(fileSystem vfs.FS, directory, name string) [2]string {
	return [2]string{fileSystem.PathJoin(directory, name+".0"), fileSystem.PathJoin(directory, name+".1")}
}

// Get returns the content of the last successful Save, or else the one that Open has read. The caller must not modify it.
func (f *File) Get() []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.content
}

// IsLost reports that Open has found files of the record without a valid copy, and that no Save has succeeded since.
func (f *File) IsLost() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isLost
}

// Save durably replaces the content in all four copies. After an error or a crash, Open returns
// the content of the last successful Save or of any later call.
func (f *File) Save(content []byte) error {
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	f.lastNumber++
	encoded := recordCopy{f.lastNumber, content}.encode()
	first, second := &f.replicas[0], &f.replicas[1]
	if !second.isIntact {
		first, second = second, first
	}
	if err := f.writeReplica(first, encoded, second.isIntact || f.IsLost()); err != nil {
		return err
	}
	if err := f.writeReplica(second, encoded, true); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.content, f.isLost = encoded[headerBytes:], false
	return nil
}

func (f *File) needsGrowth(target *replica, contentBytes int) bool {
	return headerBytes+contentBytes+f.spareBytes > target.getSlotBytes(f.fileSystem)
}

// writeReplica overwrites target if it has enough spare room. A new file restores that room and avoids a bad sector, but needs free space.
// mayOverwrite says that a torn write of target would destroy no last copy.
func (f *File) writeReplica(target *replica, encoded []byte, mayOverwrite bool) error {
	needsGrowth := f.needsGrowth(target, len(encoded)-headerBytes)
	tryOverwrite := func() bool { return mayOverwrite && target.overwrite(f.fileSystem, encoded) == nil }
	if needsGrowth || !tryOverwrite() {
		err := fileutil.MakeDirectory(f.fileSystem, f.directory)
		if err == nil {
			err = target.replace(f.fileSystem, encoded, 2*f.spareBytes+len(encoded)/2)
		}
		if err != nil && (!needsGrowth || !tryOverwrite()) {
			return fmt.Errorf("save control file %s: %w", target.path, err)
		}
	}
	target.isIntact, target.written = true, encoded
	return nil
}

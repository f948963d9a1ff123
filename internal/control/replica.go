package control

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

const (
	copiesPerReplica = 2
	// headerBytes has three big-endian fields of 8 bytes: the XXH64 of the rest of the copy, the number of the save, and the length of the content.
	headerBytes = 24
)

// recordCopy is the content of one save. Numbers start at 1.
type recordCopy struct {
	number  uint64
	content []byte
}

func (c recordCopy) encode() []byte {
	encoded := make([]byte, 8, headerBytes+len(c.content))
	encoded = binary.BigEndian.AppendUint64(encoded, c.number)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(len(c.content)))
	encoded = append(encoded, c.content...)
	binary.BigEndian.PutUint64(encoded, xxhash.Sum64(encoded[8:]))
	return encoded
}

// readCopy returns the copy at offset in a file of fileBytes, or one with the number 0 if that is damaged.
func readCopy(file io.ReaderAt, offset, fileBytes int64) (recordCopy, error) {
	if offset+headerBytes > fileBytes {
		return recordCopy{}, nil
	}
	encoded := make([]byte, headerBytes)
	if _, err := file.ReadAt(encoded, offset); err != nil {
		return recordCopy{}, err
	}
	contentBytes := binary.BigEndian.Uint64(encoded[16:])
	if contentBytes > uint64(fileBytes-offset-headerBytes) {
		return recordCopy{}, nil
	}
	encoded = make([]byte, headerBytes+contentBytes)
	if _, err := file.ReadAt(encoded, offset); err != nil || binary.BigEndian.Uint64(encoded) != xxhash.Sum64(encoded[8:]) {
		return recordCopy{}, err
	}
	return recordCopy{binary.BigEndian.Uint64(encoded[8:]), encoded[headerBytes:]}, nil
}

// replica is one file of a record. It consists of copiesPerReplica slots of whole pages, each of which starts with a copy.
type replica struct {
	path string
	// isNameDurable says that the directory has been synced since the file got its name, possibly in an earlier process.
	isNameDurable bool
	// isIntact says that a crash would leave a valid copy that is no older than the last successful save.
	isIntact bool
	// written is the copy that each slot durably has, or nil if that is unknown.
	written []byte
}

// readCopies returns the valid copies.
func (r *replica) readCopies(fileSystem vfs.FS) (copies []recordCopy, err error) {
	file, err := fileSystem.Open(r.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	slotBytes := info.Size() / copiesPerReplica
	for slot := range int64(copiesPerReplica) {
		found, err := readCopy(file, slot*slotBytes, info.Size())
		if err != nil && !fileutil.IsUnreadable(err) {
			return nil, err
		}
		if found.number > 0 {
			copies = append(copies, found)
		}
	}
	return copies, nil
}

// getSlotBytes returns 0 if the file is absent or has no whole slots.
func (r *replica) getSlotBytes(fileSystem vfs.FS) int {
	info, err := fileSystem.Stat(r.path)
	if err != nil || info.Size()%(copiesPerReplica*fileutil.PageBytes) != 0 {
		return 0
	}
	return int(info.Size() / copiesPerReplica)
}

// overwrite durably makes each slot of the existing file start with encoded. It skips the unchanged prefix of the content, so an append costs little.
func (r *replica) overwrite(fileSystem vfs.FS, encoded []byte) error {
	slotBytes := r.getSlotBytes(fileSystem)
	if len(encoded) > slotBytes {
		return fmt.Errorf("a copy of %d bytes exceeds a slot of %d bytes", len(encoded), slotBytes)
	}
	if !r.isNameDurable {
		if err := fileutil.SyncDirectory(fileSystem, fileSystem.PathDir(r.path)); err != nil {
			return err
		}
		r.isNameDurable = true
	}
	file, err := fileSystem.OpenReadWrite(r.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	changedOffset := headerBytes
	for changedOffset < min(len(encoded), len(r.written)) && encoded[changedOffset] == r.written[changedOffset] {
		changedOffset++
	}
	r.isIntact, r.written = false, nil
	for slot := 0; slot < copiesPerReplica && err == nil; slot++ {
		// A vfs.File may modify the slice that it is given.
		if _, err = file.WriteAt(slices.Clone(encoded[:headerBytes]), int64(slot*slotBytes)); err == nil {
			_, err = file.WriteAt(slices.Clone(encoded[changedOffset:]), int64(slot*slotBytes+changedOffset))
		}
	}
	if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// replace atomically writes a new file whose slots have encoded and at least spareBytes of padding.
func (r *replica) replace(fileSystem vfs.FS, encoded []byte, spareBytes int) error {
	pageCount := (len(encoded) + spareBytes + fileutil.PageBytes - 1) / fileutil.PageBytes
	slot := make([]byte, pageCount*fileutil.PageBytes)
	copy(slot, encoded)
	err := fileutil.WriteFileByPage(fileSystem, r.path, slices.Repeat(slot, copiesPerReplica))
	r.isNameDurable, r.written = err == nil, nil
	return err
}

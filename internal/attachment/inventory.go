package attachment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// The inventory is the durable form of the record. That of a relay also lists the stored files, so that it can tell a lost one from one that is on its way.
// It is a sequence of entries with a checksum each, of which the last one for a file counts. Each pass appends the changes, and each scan compacts it.
// Only Open, the maintenance task and Close use it. Its loss only gives lost files StateUnknown, and damage unknown until the next read.
const (
	// inventoryFileName is in the directory of the pinned files, so that it outlasts that of the others.
	inventoryFileName = "INVENTORY"
	// An entry has the ID, the size, MissingFile.Since in Unix milliseconds, the state and a CRC-32.
	inventoryEntryBytes = sha256.Size + 4 + 8 + 1 + crc32.Size
)

// scanMarker is no valid file. A relay's inventory lists it as stored once a scan has compared all references with the disk, with collector.inventoryStart.
var scanMarker files.Ref

func compareRefs(a, b files.Ref) int { return bytes.Compare(a.ID[:], b.ID[:]) }

func appendInventoryEntry(buffer []byte, file MissingFile) []byte {
	entry := binary.BigEndian.AppendUint32(slices.Clone(file.ID[:]), uint32(file.Size))
	entry = binary.BigEndian.AppendUint64(entry, uint64(file.Since.UnixMilli()))
	return append(buffer, appendChecksum(append(entry, byte(file.State)))...)
}

func parseInventoryEntry(entry []byte) (file MissingFile, isValid bool) {
	const contentBytes = inventoryEntryBytes - crc32.Size
	if len(entry) < inventoryEntryBytes || crc32.ChecksumIEEE(entry[:contentBytes]) != binary.BigEndian.Uint32(entry[contentBytes:]) {
		return file, false
	}
	fields := entry[copy(file.ID[:], entry):]
	file.Size, file.Since, file.State = int64(binary.BigEndian.Uint32(fields)), time.UnixMilli(int64(binary.BigEndian.Uint64(fields[4:]))), State(fields[12])
	return file, file.State < stateCount
}

func (s *Service) getInventoryDirectory() layout.Directory {
	return s.config.Directory.GetChild(layout.PinnedDirectoryName)
}

// inventory is what was read of the file.
type inventory struct {
	checksum [sha256.Size]byte
	// start is the time of the scanMarker.
	start   time.Time
	stored  map[files.Ref]bool
	missing map[files.Ref]MissingFile
}

// readInventory skips what is damaged or unreadable.
func (s *Service) readInventory() inventory {
	content, _ := fileutil.ReadFile(s.config.Directory.FS, s.getInventoryDirectory().Join(inventoryFileName))
	result := inventory{checksum: sha256.Sum256(content), stored: make(map[files.Ref]bool), missing: make(map[files.Ref]MissingFile)}
	for entry := range slices.Chunk(content, inventoryEntryBytes) {
		switch file, isValid := parseInventoryEntry(entry); {
		case !isValid:
		case file.State == stateStored:
			if result.stored[file.Ref] = true; file.Ref == scanMarker {
				result.start = file.Since
			}
			delete(result.missing, file.Ref)
		default:
			result.missing[file.Ref] = file
			delete(result.stored, file.Ref)
		}
	}
	return result
}

// loadRecord takes the listings of the two stores. It reports whether the inventory has an entry.
func (s *Service) loadRecord(pinned, unpinned []files.Entry) bool {
	saved := s.readInventory()
	s.record.entries = make(map[files.Ref]recordEntry)
	for _, file := range saved.missing {
		if s.config.IsRelay && file.State != StateDamaged {
			s.record.putEntry(file)
		}
	}
	for i, entries := range [][]files.Entry{pinned, unpinned} {
		for _, entry := range entries {
			if file := saved.missing[entry.Ref]; file.State == StateDamaged && !entry.IsPartial {
				s.listStores()[i].MarkDamaged(entry.Ref)
				s.record.putEntry(file)
			}
		}
	}
	return len(saved.stored)+len(saved.missing) > 0
}

// appendInventory keeps the changes for the next call if it fails.
func (s *Service) appendInventory() error {
	s.mutex.Lock()
	changes := slices.Clone(s.record.unsaved)
	s.mutex.Unlock()
	if len(changes) == 0 {
		return nil
	}
	directory := s.getInventoryDirectory()
	if err := directory.Create(); err != nil {
		return err
	}
	file, err := directory.FS.OpenReadWrite(directory.Join(inventoryFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.WriteAt(changes, info.Size()-info.Size()%inventoryEntryBytes)
		if err = errors.Join(err, file.Sync()); err == nil && info.Size() == 0 {
			err = s.pinned.Sync()
		}
	}
	if err = errors.Join(err, file.Close()); err == nil {
		s.dropSavedChanges(len(changes))
	}
	return err
}

func (s *Service) dropSavedChanges(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.record.unsaved = slices.Clone(s.record.unsaved[byteCount:])
}

// compactInventory replaces saved, unless nothing has changed. entries is a listing of the stores that includes the first savedBytes of record.unsaved.
func (s *Service) compactInventory(saved inventory, entries []files.Entry, savedBytes int) error {
	var content []byte
	if s.config.IsRelay {
		content = appendInventoryEntry(nil, MissingFile{Ref: scanMarker, Since: s.collector.inventoryStart})
	}
	s.mutex.Lock()
	for _, entry := range entries {
		if s.config.IsRelay && !entry.IsPartial && !s.collector.isMarked(entry.Ref) && !s.record.contains(entry.Ref) {
			content = appendInventoryEntry(content, MissingFile{Ref: entry.Ref})
		}
	}
	for _, ref := range slices.SortedFunc(maps.Keys(s.record.entries), compareRefs) {
		content = appendInventoryEntry(content, s.record.entries[ref].MissingFile)
	}
	s.mutex.Unlock()
	if sha256.Sum256(content) != saved.checksum {
		directory := s.getInventoryDirectory()
		if err := directory.Create(); err != nil {
			return err
		}
		if err := fileutil.WriteFile(directory.FS, directory.Join(inventoryFileName), content); err != nil {
			return err
		}
	}
	s.dropSavedChanges(savedBytes)
	return nil
}

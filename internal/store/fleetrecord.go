package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// staleFleetFileName is the name that a released build gave the record of a restored store.
const staleFleetFileName = layout.FleetFileName + ".stale"

// recordFiles has the valid records by file name. Only a start reads the files, so that a failed read can fail that start.
type recordFiles struct {
	mutex   sync.Mutex
	records map[string][]byte
}

// loadRecordFiles omits a file that is absent or damaged, and returns any other read error.
func (s *Store) loadRecordFiles() error {
	s.recordFiles.records = make(map[string][]byte)
	for _, name := range []string{layout.FleetFileName, staleFleetFileName} {
		data, err := fileutil.ReadFile(s.retryFS, s.directory.Join(name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !fileutil.IsUnreadable(err) {
			return fmt.Errorf("read %s: %w", name, err)
		}
		if err == nil && len(data) >= crc32.Size && binary.BigEndian.Uint32(data) == crc32.ChecksumIEEE(data[crc32.Size:]) {
			s.recordFiles.records[name] = data[crc32.Size:]
		}
	}
	return nil
}

// OpenControlFile is control.Open for a record of the store's owner. Unlike a setting, it survives a rebuild, and is not part of a backup.
func (s *Store) OpenControlFile(name string, spareBytes int) (*control.File, error) {
	return control.Open(s.retryFS, s.directory.Join(control.DirectoryName), name, spareBytes)
}

// RemoveControlFile durably removes every copy of the record name. It needs no free space.
func (s *Store) RemoveControlFile(name string) error {
	directory := s.directory.GetChild(control.DirectoryName)
	paths := control.ListPaths(directory.FS, directory.Path, name)
	return removeFilesDurably(directory, paths[:]...)
}

func removeFilesDurably(directory layout.Directory, paths ...string) (err error) {
	hasRemoved := false
	for _, path := range paths {
		if removeError := directory.FS.Remove(path); !errors.Is(removeError, fs.ErrNotExist) {
			err, hasRemoved = errors.Join(err, removeError), true
		}
	}
	if hasRemoved {
		err = errors.Join(err, directory.Sync())
	}
	return err
}

// ReadReleasedFleetRecord returns the content of the file FLEET of format 3, or nil if that is absent or damaged.
func (s *Store) ReadReleasedFleetRecord() (record []byte, isStale bool) {
	for _, name := range []string{layout.FleetFileName, staleFleetFileName} {
		if record := s.readRecordFile(name); record != nil {
			return record, name == staleFleetFileName
		}
	}
	return nil, false
}

// RemoveReleasedFleetRecord follows the first save of the control file that replaces it.
func (s *Store) RemoveReleasedFleetRecord() error {
	if record, _ := s.ReadReleasedFleetRecord(); record == nil {
		return nil
	}
	err := removeFilesDurably(s.directory, s.directory.Join(layout.FleetFileName), s.directory.Join(staleFleetFileName))
	if err == nil {
		s.cacheRecord(layout.FleetFileName, nil)
		s.cacheRecord(staleFleetFileName, nil)
	}
	return err
}

func (s *Store) readRecordFile(name string) []byte {
	s.recordFiles.mutex.Lock()
	defer s.recordFiles.mutex.Unlock()
	return s.recordFiles.records[name]
}

func (s *Store) cacheRecord(name string, record []byte) {
	s.recordFiles.mutex.Lock()
	defer s.recordFiles.mutex.Unlock()
	s.recordFiles.records[name] = record
}

func (s *Store) writeRecordFile(name string, record []byte) error {
	data := append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(record)), record...)
	if err := fileutil.WriteFile(s.directory.FS, s.directory.Join(name), data); err != nil {
		return err
	}
	s.cacheRecord(name, data[crc32.Size:])
	return nil
}

// HasRollbackMarker returns the argument of the last successful SetRollbackMarker, or false.
func (s *Store) HasRollbackMarker() (bool, error) {
	return s.directory.Contains(layout.RollbackFileName)
}

// SetRollbackMarker durably creates or removes the rollback marker. That is an empty file, so it needs no free data block.
func (s *Store) SetRollbackMarker(isPresent bool) error {
	path := s.directory.Join(layout.RollbackFileName)
	if isPresent {
		file, err := s.directory.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	} else if err := s.directory.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.directory.Sync()
}

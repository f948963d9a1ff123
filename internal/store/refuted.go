package store

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/layout"
)

// refutedFile keeps the caller's evidence for the withdrawals that are not yet in the log, as on a full disk.
// A full copy-on-write file system refuses even its overwrite, and accepts its removal. A marker file tells that from a first start.
type refutedFile struct {
	sectorFile
	saved []byte
	// isRemoved says that the file was removed in place of an overwrite. A failed write may have created it again, empty.
	isRemoved bool
}

func (s *Store) loadRefutations() (err error) {
	// After a failure of either call, loadSectorFile decides whether the start fails.
	hasMarker, _ := s.directory.Contains(layout.RefutedMarkerFileName)
	info, statError := s.retryFS.Stat(s.directory.Join(layout.RefutedFileName))
	if hasMarker && (errors.Is(statError, fs.ErrNotExist) || statError == nil && info.Size() == 0) {
		file := sectorFile{directory: s.directory, name: layout.RefutedFileName, content: make([]byte, sectorFileBytes), isDirty: true}
		s.refuted = refutedFile{sectorFile: file, isRemoved: true}
		return nil
	}
	s.refuted.sectorFile, err = s.loadSectorFile(layout.RefutedFileName)
	s.refuted.saved = bytes.Clone(stripChecksum(codec.NewReader(s.refuted.content).Bytes()))
	if err == nil && !hasMarker && !s.refuted.isDirty {
		// A full disk must not fail a start. The next one creates the marker, and the removal's fsync makes it durable.
		if marker, err := s.options.FS.Create(s.directory.Join(layout.RefutedMarkerFileName), vfs.WriteCategoryUnspecified); err == nil {
			_ = marker.Close() // It is empty.
		}
	}
	return err
}

// GetRefutations returns the content of the last SaveRefutations, or none if its file is damaged.
// isLost says that the disk has refused that content.
func (s *Store) GetRefutations() (content []byte, isLost bool) {
	return s.refuted.saved, s.refuted.isRemoved
}

// SaveRefutations durably stores content, or else that it is lost, and needs no free space. The caller serializes it and GetRefutations.
func (s *Store) SaveRefutations(content []byte) error {
	f := &s.refuted
	if bytes.Equal(content, f.saved) && !f.isRemoved {
		return nil
	}
	err := f.replaceContent(codec.AppendBytes(nil, appendChecksum(bytes.Clone(content))))
	if err == nil {
		f.saved, f.isRemoved = content, false
	} else if len(content) > 0 {
		f.saved, f.isRemoved = nil, true
		err = errors.Join(err, s.options.FS.RemoveAll(s.directory.Join(layout.RefutedFileName)), s.directory.Sync())
	}
	return err
}

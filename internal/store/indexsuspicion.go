package store

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// suspectFileName is an empty file in the directory of an index that a run has found damaged, and could not discard.
// A later run cannot take it for proof, since the fault may have passed, so Verify decides.
const suspectFileName = "SUSPECT"

// IsIndexSuspect reports whether an earlier run has found damage in this index, and no Verify has passed since.
func (s *Store) IsIndexSuspect() bool { return s.isIndexSuspect.Load() }

func (s *Store) saveIndexSuspicion() error {
	file, err := s.options.FS.Create(s.indexDirectory.Join(suspectFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), s.indexDirectory.Sync())
}

func (s *Store) loadIndexSuspicion() {
	_, err := s.options.FS.Stat(s.indexDirectory.Join(suspectFileName))
	s.isIndexSuspect.Store(!errors.Is(err, fs.ErrNotExist))
}

// clearIndexSuspicion follows a complete verification.
func (s *Store) clearIndexSuspicion() {
	if !s.HasDamagedIndex() && s.isIndexSuspect.Swap(false) {
		_ = s.options.FS.Remove(s.indexDirectory.Join(suspectFileName)) // Otherwise the next run verifies again.
	}
}

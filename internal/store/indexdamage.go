package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
)

// reportIndexDamage asks the store's owner for a Rebuild.
func (s *Store) reportIndexDamage(cause error) {
	err := fmt.Errorf("%w: a part of the index is unreadable, and the node will rebuild it: %w", ErrDamaged, cause)
	if s.indexDamage.CompareAndSwap(nil, &err) {
		s.options.Logger.Error("the index is corrupt and will be rebuilt", "error", cause)
		// The next Open may be offline, and must not discard the state behind a horizon then.
		if view := s.View(); view != nil && view.Horizon.End == 0 {
			_ = s.markForRebuild() // Otherwise the next run finds the damage again.
		}
		close(s.indexDamaged)
	}
}

func (s *Store) markForRebuild() error {
	return fileutil.WriteFile(s.fs, s.getPath(rebuildFileName), nil)
}

// IndexDamaged returns a channel that is closed once the store needs a Rebuild.
func (s *Store) IndexDamaged() <-chan struct{} { return s.indexDamaged }

// HasDamagedIndex reports whether the store needs a Rebuild.
func (s *Store) HasDamagedIndex() bool { return s.indexDamage.Load() != nil }

// ClassifyError returns the ErrDamaged that names the remedy if a damaged index caused err, and otherwise err.
func (s *Store) ClassifyError(err error) error {
	if damage := s.indexDamage.Load(); damage != nil && (index.IsCorruption(err) || isUnreadable(err)) {
		return *damage
	}
	return err
}

// indexFS reports a bad sector under the index, which Pebble passes to the reader without calling it corruption.
type indexFS struct {
	vfs.FS
	reportDamage func(error)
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
	if isUnreadable(err) {
		f.reportDamage(err)
	}
	return count, err
}

package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// A start that retains an index frees only recovery.ReserveFileName, and writes about 50 KiB. A small disk has a smaller file.
const maxRebuildReserveBytes, rebuildReserveDivisor = 256 << 10, 64

// retainedIndex is a discarded index with holes. It stays on disk until peers have confirmed the heads of those holes, or the carriers of its versions.
type retainedIndex struct {
	directory        layout.Directory
	hasUnknownHeads  bool
	unconfirmedHeads []block.Ref
}

type retainedIndexes struct {
	mutex   sync.Mutex
	indexes []*retainedIndex
	// isUncarried is the result of HasUncarriedIndex.
	isUncarried atomic.Bool
}

// replaceHeads makes each index wait for the confirmation of heads, which follow its carriers. Unless those are complete,
// it still waits for its own heads, except the ones with the zero dot.
func (r *retainedIndexes) replaceHeads(heads []block.Ref, isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, retained := range r.indexes {
		kept := slices.DeleteFunc(retained.unconfirmedHeads, func(head block.Ref) bool { return isComplete || head.Dot.IsLegacy() })
		retained.hasUnknownHeads, retained.unconfirmedHeads = retained.hasUnknownHeads && !isComplete, slices.Concat(kept, heads)
	}
}

func (s *Store) loadRetainedIndexes() error {
	directories, err := recovery.ListRetainedIndexes(s.directory)
	discarded, listError := s.ListDiscardedIndexes()
	s.retained.indexes = nil
	s.retained.isUncarried.Store(len(discarded) > 0 || listError != nil)
	for _, directory := range directories {
		content, readError := fileutil.ReadFile(s.retryFS, directory.Join(layout.HoleHeadsFileName))
		heads, isValid := decodeHoleHeads(content)
		// The file is absent after an interrupted RemoveConfirmedIndexes.
		s.retained.indexes = append(s.retained.indexes, &retainedIndex{directory, !isValid && !errors.Is(readError, fs.ErrNotExist), heads})
		s.options.Logger.Warn("a damaged index is kept until a peer confirms that it has the pruned blocks", "directory", directory.Path)
	}
	return err
}

// ListUnconfirmedHeads returns, for each retained index, the heads that ConfirmHeads has yet to receive.
func (s *Store) ListUnconfirmedHeads() (heads [][]block.Ref) {
	s.retained.mutex.Lock()
	defer s.retained.mutex.Unlock()
	for _, retained := range s.retained.indexes {
		heads = append(heads, slices.Clone(retained.unconfirmedHeads))
	}
	return heads
}

// ConfirmHeads records that a peer has merged heads. It writes no file.
func (s *Store) ConfirmHeads(heads []block.Ref) {
	s.retained.mutex.Lock()
	defer s.retained.mutex.Unlock()
	for _, retained := range s.retained.indexes {
		retained.unconfirmedHeads = slices.DeleteFunc(retained.unconfirmedHeads, func(head block.Ref) bool { return slices.Contains(heads, head) })
	}
}

// RemoveConfirmedIndexes removes the retained indexes whose heads are all confirmed. One goroutine calls it.
func (s *Store) RemoveConfirmedIndexes() error {
	s.retained.mutex.Lock()
	confirmed := slices.DeleteFunc(slices.Clone(s.retained.indexes), func(retained *retainedIndex) bool {
		return retained.hasUnknownHeads || len(retained.unconfirmedHeads) > 0
	})
	s.retained.mutex.Unlock()
	if len(confirmed) > 0 {
		s.carryMutex.Lock()
		defer s.carryMutex.Unlock()
	}
	for _, retained := range confirmed {
		// The heads go first, so that the next start finishes an interrupted removal without a peer.
		_ = s.options.FS.Remove(retained.directory.Join(layout.HoleHeadsFileName))
		if err := errors.Join(retained.directory.RemoveAll(), s.directory.Sync()); err != nil {
			return err
		}
		s.retained.mutex.Lock()
		s.retained.indexes = slices.DeleteFunc(s.retained.indexes, func(other *retainedIndex) bool { return other == retained })
		s.retained.mutex.Unlock()
	}
	return nil
}

// hasRetainedIndex lists the data directory, since an operator may have deleted the index.
func (s *Store) hasRetainedIndex() bool {
	if len(s.ListUnconfirmedHeads()) == 0 {
		return false
	}
	directories, err := recovery.ListRetainedIndexes(s.directory)
	return len(directories) > 0 || err != nil
}

// allocateRebuildReserve writes recovery.ReserveFileName if space has room for it. The next start repeats a failed write.
func (s *Store) allocateRebuildReserve(space Space) {
	if space.AvailableBytes != UnlimitedBytes && space.GetLevel() < SpaceFull {
		s.writeRebuildReserve(space)
	}
}

func (s *Store) writeRebuildReserve(space Space) {
	path, size := s.indexDirectory.Join(recovery.ReserveFileName), min(maxRebuildReserveBytes, space.ReserveBytes/rebuildReserveDivisor)
	if info, err := s.options.FS.Stat(path); err == nil && info.Size() >= size {
		return
	}
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // A file system may compress zeros.
	if file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write(content)
		_ = file.Close()
	}
}

// ExplainFullDisk adds the path of each retained index to err, if that is a start's failure for lack of space.
func (s *Store) ExplainFullDisk(err error) error {
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	directories, _ := recovery.ListRetainedIndexes(s.directory) // A failed listing leaves err as it is.
	for _, directory := range directories {
		err = fmt.Errorf("%w; the damaged index %s uses disk space, and may have the last copy of values: free other space, or move it to another disk", err, directory.Path)
	}
	return err
}

// shouldRetainConfirmedIndex reports whether Rebuild keeps the index although peers have confirmed its holes: they may be discarding their own.
// It does not if the rebuild needs the space, or if the heads are unknown.
func (s *Store) shouldRetainConfirmedIndex() bool {
	view := s.View()
	if s.IsReleased(view.GetPrunedEnd()) {
		return true // No hole has the released blocks, so no peer was asked for them.
	}
	if _, isValid := decodeHoleHeads(s.savedHoleHeads); !isValid {
		return false
	}
	logBytes, _ := s.measureLog() // The rebuild reports a failed listing.
	return s.MeasureSpace().Subtract(logBytes).GetLevel() == SpaceAmple
}

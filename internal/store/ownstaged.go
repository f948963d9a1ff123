package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/staging"
)

// A wiped or restored device fetches its own writes back, so the journal lacks them. While those are staged, the device passes them to no peer,
// and their sender may be gone. So they have a second copy, which a rebuild reads.
// A low disk needs its space to fetch and merge their ancestors, so it keeps only a part of the reserve in copies. The rest is written again once there is room.

// A low disk keeps copies of a 16th of the reserve, and at least minKeptCopyBytes.
const keptCopiesPerReserve, minKeptCopyBytes = 16, 256 << 10

func (s Space) getKeptCopyBytes() int64 {
	return max(s.ReserveBytes/keptCopiesPerReserve, minKeptCopyBytes)
}

// stagedCopyRefill is the progress of refillStagedCopies. Store.commitMutex guards it.
type stagedCopyRefill struct {
	// cursor is that of ReadStaged. isComplete says that the copies are known to have no mark of being incomplete.
	cursor     uint64
	isComplete bool
	// areRemoved says that only the copies that a low disk keeps are left.
	areRemoved bool
	// minAvailableBytes is the free space from which another attempt may get further than the last one.
	minAvailableBytes int64
}

func (s *Store) getStagedCopies() staging.Copies {
	return staging.Copies{Directory: s.storeDirectory.GetChild(layout.OwnStagedDirectoryName)}
}

// copyOwnStaged precedes the commit that stages p. The caller holds commitMutex.
func (s *Store) copyOwnStaged(p *pack.Pack) error {
	if err := p.DecodeKeys(); err != nil {
		return err
	}
	// The journal has this device's blocks of an earlier name.
	own, err := p.Select(func(i int) bool { return string(p.Blocks[i].Author) == s.options.Author && s.isOwnWrite(&p.Blocks[i]) })
	if own == nil || err != nil {
		return err
	}
	s.own.lacksStagedCopies, s.space.stagedCopies.areRemoved = false, false
	if space := s.MeasureSpace(); space.Subtract(2*int64(len(own.Payload))).GetLevel() > SpaceAmple {
		excessNames, keptBytes, err := s.getStagedCopies().ListExcess(space.getKeptCopyBytes())
		fits := len(excessNames) == 0 && keptBytes+int64(len(own.Payload)) <= space.getKeptCopyBytes()
		if fits && (err == nil || errors.Is(err, fs.ErrNotExist)) && s.getStagedCopies().Add(own) == nil {
			return nil
		}
		s.background.requestMaintenance()
		s.postponeStagedCopies()
		return nil
	}
	if err := s.getStagedCopies().Add(own); err != nil && !fileutil.IsUnreadable(err) {
		return s.reportFailure(fmt.Errorf("copy the staged writes of this device: %w", err))
	}
	return nil
}

// postponeStagedCopies records that a block lacks its copy, until the free space has grown. The caller holds commitMutex.
func (s *Store) postponeStagedCopies() {
	_ = s.getStagedCopies().MarkIncomplete() // A disk that refuses an empty file must still stage the block, which is then its only copy.
	space := s.MeasureSpace()
	s.space.stagedCopies = stagedCopyRefill{minAvailableBytes: space.AvailableBytes + space.ReserveBytes/2}
}

// refillStagedCopies copies one staged pack if copies have yielded to a low disk, and reports whether there is more. The caller holds commitMutex.
func (s *Store) refillStagedCopies() (more bool, err error) {
	refill, space := &s.space.stagedCopies, s.GetSpace()
	if refill.isComplete || s.own.lacksStagedCopies || s.latest.IsRestaging || space.GetLevel() > SpaceAmple || space.AvailableBytes < refill.minAvailableBytes {
		return false, nil
	}
	// Without a readable mark, the copies stay as they are.
	if isIncomplete, _ := s.getStagedCopies().IsIncomplete(); !isIncomplete {
		*refill = stagedCopyRefill{isComplete: true}
		return false, nil
	}
	refill.minAvailableBytes = 0
	p, err := s.ReadStaged(&refill.cursor)
	switch {
	case err != nil:
		return false, err
	case p == nil:
		return false, s.getStagedCopies().MarkComplete()
	}
	if err = s.copyOwnStaged(p); err != nil {
		s.postponeStagedCopies()
	}
	return err == nil, err
}

// removeStagedCopies does so once no block is staged, and removes those that a low disk does not keep. The caller holds commitMutex.
func (s *Store) removeStagedCopies() error {
	hasStaged := s.latest.StagedCount > 0 || s.latest.IsRestaging
	if s.own.lacksStagedCopies || hasStaged && (s.space.stagedCopies.areRemoved || s.GetSpace().GetLevel() == SpaceAmple) {
		return nil
	}
	exists, err := s.storeDirectory.Contains(layout.OwnStagedDirectoryName)
	if exists && hasStaged {
		var excessNames []string
		if excessNames, _, err = s.getStagedCopies().ListExcess(s.GetSpace().getKeptCopyBytes()); len(excessNames) > 0 {
			s.postponeStagedCopies()
			if err = s.Sync(); err == nil {
				err = s.getStagedCopies().RemovePacks(excessNames)
			}
			s.postponeStagedCopies() // The removal has raised the free space.
		}
		if s.space.stagedCopies.areRemoved = err == nil || fileutil.IsUnreadable(err); s.space.stagedCopies.areRemoved {
			return nil
		}
		return err
	}
	if exists {
		if err = s.Sync(); err == nil {
			err = errors.Join(s.getStagedCopies().RemoveAll(), s.storeDirectory.Sync())
		}
	}
	if s.own.lacksStagedCopies = err == nil || fileutil.IsUnreadable(err); s.own.lacksStagedCopies {
		return nil
	}
	return err
}

// trimStagedCopies removes the copies of the blocks that are no longer staged.
func (s *Store) trimStagedCopies() error {
	return s.withCommitLock(func() error {
		if s.own.lacksStagedCopies {
			return nil
		}
		if err := s.Sync(); err != nil || s.latest.IsRestaging {
			return err
		}
		return s.getStagedCopies().Trim(func(p *pack.Pack, index int) bool {
			isStaged, err := s.isStaged(p.Hashes()[index].ID())
			return isStaged || err != nil
		})
	})
}

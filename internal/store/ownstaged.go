package store

import (
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/staging"
)

// A wiped or restored device fetches its own writes back, so the journal lacks them. While those are staged, the device passes them to no peer,
// and their sender may be gone. So they have a second copy, which a rebuild reads.
// It yields to a low disk, which needs its space to fetch and merge their ancestors.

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
	if s.MeasureSpace().Subtract(2*int64(len(own.Payload))).GetLevel() > SpaceAmple {
		s.background.requestMaintenance()
		return nil
	}
	s.own.lacksStagedCopies = false
	if err := s.getStagedCopies().Add(own); err != nil && !recovery.IsBadSector(err) {
		return s.reportFailure(fmt.Errorf("copy the staged writes of this device: %w", err))
	}
	return nil
}

// removeStagedCopies does so once no block is staged, or the disk is low. The caller holds commitMutex.
func (s *Store) removeStagedCopies() error {
	if s.own.lacksStagedCopies || (s.latest.StagedCount > 0 || s.latest.IsRestaging) && s.GetSpace().GetLevel() == SpaceAmple {
		return nil
	}
	exists, err := s.storeDirectory.Contains(layout.OwnStagedDirectoryName)
	if exists {
		if err = s.Sync(); err == nil {
			err = errors.Join(s.getStagedCopies().RemoveAll(), s.storeDirectory.Sync())
		}
	}
	if s.own.lacksStagedCopies = err == nil || recovery.IsBadSector(err); s.own.lacksStagedCopies {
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

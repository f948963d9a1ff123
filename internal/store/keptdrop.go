package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/staging"
)

// GetUnplacedEnd returns a pack number above those of all kept packs. A drop that keeps another pack raises it.
func (s *Store) GetUnplacedEnd() uint64 { return s.getStagingCounters().GetUnplacedEnd() }

// ListKeptTips returns the tips of each kept pack, until it has staging.MaxMissing or more. It reads those packs.
func (s *Store) ListKeptTips() (tips []block.Ref, err error) {
	for cursor := uint64(0); len(tips) < staging.MaxMissing; {
		unplaced, found, err := s.getStagingReader().FindUnplaced(s.getStagingCounters(), &cursor, s.IsStored)
		if !found || err != nil {
			return tips, err
		}
		if unplaced.IsKept && unplaced.Absent != nil {
			tips = append(tips, listPackTips(unplaced.Absent)...)
		}
	}
	return tips, nil
}

// DropKeptForSpace removes each kept pack whose blocks are all stored again or whose tips
// are all in mergedByPeer, and reports whether there was any. It needs no room for blocks.
func (s *Store) DropKeptForSpace(mergedByPeer map[block.ID]bool) (hasDropped bool, err error) {
	isNeeded := func(p *pack.Pack) bool {
		return p != nil && slices.ContainsFunc(listPackTips(p), func(tip block.Ref) bool { return !mergedByPeer[tip.ID] })
	}
	for cursor := uint64(0); !hasDropped; {
		unplaced, found, err := s.getStagingReader().FindUnplaced(s.getStagingCounters(), &cursor, s.IsStored)
		if !found || err != nil {
			return false, err
		}
		hasDropped = unplaced.IsKept && !isNeeded(unplaced.Absent)
	}
	// The bytes are free only once a compaction has applied the deletions.
	s.space.hasUncountedDeletions = true
	if _, err = s.dropUnplaced(func(p *pack.Pack) (*pack.Pack, error) {
		if !isNeeded(p) {
			p = nil
		}
		return p, nil
	}); err != nil {
		return false, err
	}
	return true, s.Checkpoint()
}

// listPackTips returns the blocks of p that have no child in p.
func listPackTips(p *pack.Pack) (tips []block.Ref) {
	for index := range p.Len() {
		if !p.HasChild[p.ExternalCount+index] {
			tips = append(tips, p.GetBlockLink(index).Ref())
		}
	}
	return tips
}

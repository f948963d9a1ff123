package store

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// LockPositions postpones the switch to a snapshot, which replaces the index before the view.
// A read of several steps holds it, without nesting it or waiting for commitMutex.
func (s *Store) LockPositions() { s.switchMutex.RLock() }

// UnlockPositions ends LockPositions.
func (s *Store) UnlockPositions() { s.switchMutex.RUnlock() }

// FindVersions returns the live versions of key in the newest view, the winner first.
func (s *Store) FindVersions(key []byte) ([]Entry, error) { return s.state.FindVersions(key) }

// FindVersionPositions returns the positions of the blocks that may have written or carried a version of key, which need not be live.
// They may be in holes. A carrier is last, since it may lack the superseded versions.
func (s *Store) FindVersionPositions(key []byte, version block.Version) ([]uint64, error) {
	positions, err := s.state.FindPositionsByCheck(uint32(version.HashPrefix >> 32))
	if err != nil {
		return nil, err
	}
	if position, isFilled, err := s.FindFilledPosition(version); err != nil {
		return nil, err
	} else if isFilled {
		positions = append(positions, position)
	}
	position, isCarried, err := s.state.FindCarrierPosition(key, version)
	if view := s.View(); isCarried && (position < view.End || view.Fills.ContainsFilled(&view.History, position)) {
		positions = append(positions, position)
	}
	return positions, err
}

// ReadContent returns the author and value of a version of key.
func (s *Store) ReadContent(key []byte, entry Entry) (Content, error) {
	return s.state.ReadContent(key, entry)
}

// NewScanner starts a scan of the keys that begin with prefix and are greater than startAfter.
func (s *Store) NewScanner(prefix, startAfter []byte) (*Scanner, error) {
	s.LockPositions()
	defer s.UnlockPositions()
	return s.state.NewScanner(prefix, startAfter)
}

// FindSkipRanges does one step of finding the key ranges that filtered scans can skip after many deletions, and reports
// whether there is more. One goroutine calls it, about once a second.
func (s *Store) FindSkipRanges() (more bool, err error) {
	if !s.state.IsSkipSearchDue() {
		return false, nil
	}
	return s.state.FindSkipRanges(func(startAfter []byte) (*Scanner, error) { return s.NewScanner(nil, startAfter) })
}

// ReadPack returns the pack of the merge log or of a fill that contains position. The caller
// may decode it further, and must not modify it.
func (s *Store) ReadPack(position uint64, level mergelog.DecodeLevel) (*LogPack, error) {
	if IsFilledPosition(position) {
		return s.readFilledPack(position, level)
	}
	return s.log.ReadPack(position, level)
}

// ReadLink returns the hash and the dot of the block at position, which is stored or is a head of a hole.
func (s *Store) ReadLink(position uint64) (block.Link, error) {
	if link, found := s.state.FindRecentLink(position); found {
		return link, nil
	}
	hole, _ := s.View().FindNextHole(position)
	for _, head := range hole.Heads {
		if head.Position == position {
			return head.Link, nil
		}
	}
	source, err := s.ReadPack(position, mergelog.DecodeLinks)
	if err != nil {
		return block.Link{}, err
	}
	return source.GetBlockLink(int(position - source.First)), nil
}

// ReadPrefixHeads returns the heads of a prefix of the log that ends near
// position, as log positions. The end is 0 if none is recorded there.
func (s *Store) ReadPrefixHeads(position uint64) (end uint64, heads []uint64, err error) {
	value, err := s.state.GetLatest(frontier.MakePrefixHeadsKey(position))
	if value == nil || err != nil {
		return 0, nil, err
	}
	return frontier.DecodePrefixHeads(value)
}

func (s *Store) findLocation(position uint64) (mergelog.Location, error) {
	if hole, _ := s.View().FindNextHole(position); hole.Contains(position) {
		return mergelog.Location{}, &mergelog.HoleError{Positions: hole.Range}
	}
	return s.state.FindLocation(position)
}

// FindPackRange returns the log positions of the pack that contains position.
func (s *Store) FindPackRange(position uint64) (Range, error) {
	if IsFilledPosition(position) {
		return s.findFilledRange(position)
	}
	at, err := s.findLocation(position)
	return at.Positions, err
}

// FindPackSize returns the size on disk of the pack of the merge log that contains position, or 0 if there is none.
func (s *Store) FindPackSize(position uint64) int {
	if IsFilledPosition(position) {
		return 0
	}
	at, _ := s.findLocation(position) // The read of the pack gets the same error.
	return at.Size
}

// FindCachedPack is FindPackRange, and also returns the decoded pack if it is in the cache.
func (s *Store) FindCachedPack(position uint64) (*LogPack, Range, error) {
	if IsFilledPosition(position) {
		positions, err := s.findFilledRange(position)
		return nil, positions, err
	}
	at, err := s.findLocation(position)
	if err != nil {
		return nil, Range{}, err
	}
	return s.log.GetCached(at), at.Positions, nil
}

// VisitPackSizes calls visit, in log order, with the positions and the size on disk of each stored pack that overlaps positions.
func (s *Store) VisitPackSizes(positions Range, visit func(positions Range, size int)) error {
	return s.state.VisitLocations(positions, func(at mergelog.Location) { visit(at.Positions, at.Size-at.HeaderEnd) })
}

package store

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// RereadHoles does one step of filling the holes of AbandonRepair from their own packs, which stay on the disk and may
// have become readable. It reports whether it must be called again. One goroutine calls it.
// isPruning excludes a hole at the start of the log, whose packs await their removal.
func (s *Store) RereadHoles(now time.Time, isPruning bool) (more bool, err error) {
	fills := slices.DeleteFunc(s.ListIncompleteFills(), func(fill Fill) bool { return isPruning && fill.Hole.First == 0 })
	if len(fills) == 0 || s.GetSpace().GetLevel() >= SpaceLow || !s.holeRereads.IsDue(now) {
		return false, nil
	}
	for i := 0; i < len(fills) && !more && err == nil; i++ {
		more, err = s.fillFromOwnPack(fills[i])
	}
	if more {
		s.holeRereads.Reset()
	}
	return more, err
}

// fillFromOwnPack adds to fill from the first readable pack in its hole that has a missing block, and reports whether there is one.
func (s *Store) fillFromOwnPack(fill Fill) (hasFilled bool, err error) {
	hasPacks := false
	if err := s.state.VisitLocations(fill.Hole, func(mergelog.Location) { hasPacks = true }); !hasPacks || err != nil {
		return false, err
	}
	isTried := make(map[Range]bool)
	for _, link := range fill.Missing {
		position, found, err := s.state.FindPosition(link.Hash.ID(), 0)
		if err != nil {
			return false, err
		}
		if !found || !fill.Hole.Contains(position) {
			continue
		}
		// The hole may have absorbed one of a state merge, which has no packs.
		at, err := s.state.FindLocation(position)
		if err != nil || isTried[at.Positions] {
			continue
		}
		isTried[at.Positions] = true
		source, err := s.log.ReadAt(at, mergelog.DecodeValues)
		if err != nil || !recovery.HasValidHashes(source.Pack) {
			continue
		}
		if storedCount, err := s.FillHole(fill.Hole, source.Pack); storedCount > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

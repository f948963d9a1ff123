package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// joinSide is what one replica has of a key, for a version that only another replica, the holder, has.
type joinSide struct {
	// entries are the live versions and the markers.
	entries []Entry
	purges  PurgeWitnesses
	// hasUnsharedCollectedPurge says that the holder lacks a purge whose marker this side does not have.
	hasUnsharedCollectedPurge bool
	findFloor                 func() Name
	// countsDot reports whether this side's context counts a dot that is not zero.
	countsDot func(block.Dot) bool
	// isUnshared reports whether the holder's context lacks the dot of one of entries.
	isUnshared func(Entry) bool
}

// mayFollow reports whether the operation with version later can have superseded version. Times stop growing at block.MaxTime.
func mayFollow(later, version block.Version) bool {
	return later.Compare(version) > 0 || later.Time == block.MaxTime && later != version
}

// hasForgotten reports whether this side must have superseded the version with dot, although it may lack its name.
// This is the only inference from absence. It needs a count of the dot, and a successor or a purge that the holder has not merged.
func (s *joinSide) hasForgotten(version block.Version, dot block.Dot) bool {
	isPurgeable := s.purges.MayHaveSuperseded(version)
	isSuccessor := func(entry Entry) bool {
		return mayFollow(entry.Version, version) &&
			(entry.Purged && isPurgeable || !dot.IsLegacy() && MakeName(version).Compare(s.findFloor()) <= 0) && s.isUnshared(entry)
	}
	return (s.hasUnsharedCollectedPurge && isPurgeable || slices.ContainsFunc(s.entries, isSuccessor)) && (dot.IsLegacy() || s.countsDot(dot))
}

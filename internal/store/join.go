package store

import (
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
)

// noPosition is the log position of a block that is known only by its dot.
const noPosition = math.MaxUint64

// joinSide is what one replica has of a key, for a version that only another replica, the holder, has.
type joinSide struct {
	// entries are the live versions and the markers.
	entries []Entry
	purges  PurgeWitnesses
	// hasUnsharedCollectedPurge says that the holder lacks a purge whose marker this side does not have.
	hasUnsharedCollectedPurge bool
	// lacksVersion reports whether this side knows every block by its hash, and has merged none that writes held. It may be nil.
	lacksVersion func(held Entry) bool
	// hasMerged is false if a count of dot may stand for another block than that of held. It is nil outside an installation.
	hasMerged func(held Entry, dot block.Dot) bool
	// trustsFloor is hasMerged for a version below the floor, which has no part of its hash. It is nil outside an installation.
	trustsFloor func(held Entry, dot block.Dot) bool
	// hasMergedDotless reports whether this side is known to have merged held, which has the zero dot. It is nil outside an installation.
	hasMergedDotless func(held Entry) bool
	findFloor        func() Name
	matchesShort     func(Name) bool
	// countsBlock reports whether this side's context counts the block with dot, at a local log position. It holds for the zero dot.
	countsBlock func(dot block.Dot, position uint64) bool
	// holder is nil if it has no context.
	holder *joinSide
}

// mayFollow reports whether the operation with version later can have superseded version. Times stop growing at block.MaxTime.
func mayFollow(later, version block.Version) bool {
	return later.Compare(version) > 0 || later.Time == block.MaxTime && later != version
}

// isUnshared reports whether the holder has not merged one of entries.
func (s *joinSide) isUnshared(entry Entry) bool {
	return s.holder == nil || !s.holder.countsBlock(entry.Dot, entry.Position)
}

// mayHaveLostName reports whether this side may have superseded the version with name, without having that in full.
func (s *joinSide) mayHaveLostName(name Name) bool {
	return name.Compare(s.findFloor()) <= 0 || s.matchesShort(name)
}

// hasForgotten reports whether this side must have superseded held, a version that it lacks, although it may not have its name.
// This is the only inference from absence. It needs a count of either dot, and a short name, or a successor or a purge that the holder has not merged.
// A hash overrules the count.
func (s *joinSide) hasForgotten(held Entry) bool {
	isPurgeable := s.purges.MayHaveSuperseded(held.Version)
	isLater := func(entry Entry) bool { return mayFollow(entry.Version, held.Version) }
	isBelowFloor := slices.ContainsFunc(s.entries, isLater) && MakeName(held.Version).Compare(s.findFloor()) <= 0
	mayHaveSuperseded := func(entry Entry) bool { return isLater(entry) && (!entry.Purged || isPurgeable) }
	hasShortName := slices.ContainsFunc(s.entries, mayHaveSuperseded) && s.matchesShort(MakeName(held.Version))
	isImplied := func(dot block.Dot, position uint64) bool {
		isSuccessor := func(entry Entry) bool {
			if entry.Purged {
				return isLater(entry) && isPurgeable && s.isUnshared(entry)
			}
			if !isLater(entry) || !isBelowFloor || !s.isUnshared(entry) {
				return false
			}
			if dot.IsLegacy() {
				return s.hasMergedDotless != nil && s.hasMergedDotless(held)
			}
			return s.trustsFloor == nil || s.trustsFloor(held, dot)
		}
		if hasShortName && !dot.IsLegacy() || slices.ContainsFunc(s.entries, isSuccessor) || defect.IsEnabled(defect.AbsenceDeletes) {
			return s.countsBlock(dot, position)
		}
		return s.hasUnsharedCollectedPurge && isPurgeable && s.countsBlock(dot, position) && (s.hasMerged == nil || s.hasMerged(held, dot))
	}
	return defect.IsEnabled(defect.DropConcurrentVersions) && s.holder != nil && !held.IsInstalled() ||
		(isImplied(held.Dot, held.Position) || !held.Origin.IsLegacy() && isImplied(held.Origin, noPosition)) && (s.lacksVersion == nil || !s.lacksVersion(held))
}

// selectValidNames returns the part of a peer's set that lies below greatest, the greatest entry of its key. So no name removes a winner.
func selectValidNames(set NameSet, greatest block.Version) NameSet {
	limit := MakeName(greatest)
	isInvalid := func(name Name) bool { return name == limit || name.Compare(limit) > 0 && limit.Time < block.MaxTime }
	if slices.ContainsFunc(set.Names, isInvalid) {
		set.Names = slices.DeleteFunc(slices.Clone(set.Names), isInvalid)
	}
	if len(set.Groups) > 0 && set.Groups[len(set.Groups)-1].EndTime > limit.Time {
		set.Groups = slices.Clone(set.Groups)
		for i := range set.Groups {
			set.Groups[i].EndTime = min(set.Groups[i].EndTime, limit.Time)
		}
	}
	if isInvalid(set.Floor) {
		set.Floor = limit
	}
	return set
}

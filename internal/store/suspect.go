package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// A context may fail to name a merged block of format 1, or of a forked writer. A state merge keeps the versions of such a
// suspect block unless it knows them to be superseded, and likewise the block as a head. History.IsInexact records that it
// may have kept too much. Equal heads would hide that for ever, so an inexact replica lists its suspect conflicts in each
// later state merge, which removes what an exact peer lacks.

// IsSuspect reports whether a context may fail to name the block with dot.
func (v *View) IsSuspect(dot block.Dot) bool { return dot.IsLegacy() || v.Forks.IsAmbiguous(dot) }

// HasSuspectConflict reports whether a suspect block wrote one of live besides the winner, which is first.
func (v *View) HasSuspectConflict(live []Entry) bool {
	return slices.ContainsFunc(live[1:], func(entry Entry) bool { return v.IsSuspect(entry.Dot) })
}

// mergedSet describes the versions of one key, or the heads, after a state merge.
type mergedSet struct {
	// hasLocalOnly and hasPeerOnly say that one side alone had a member.
	hasLocalOnly, hasPeerOnly bool
	// hasSuspect says that a member is suspect, and that another could have superseded it.
	hasSuspect bool
}

// isUncertain reports whether set may have a superseded member. It has none if one exact side had all its members.
func (in *Installation) isUncertain(set mergedSet) bool {
	return set.hasSuspect && (set.hasLocalOnly || in.IsInexact) && (set.hasPeerOnly || in.start.IsInexact)
}

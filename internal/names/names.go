// Package names describes the superseded versions of a key. See docs/snapshots.md and docs/layers.md.
//
// A replica that lacks a version and counts its dot has normally superseded it. After a fork the count may stand for another
// block, so a merge needs more: the version's Name, or its Short name and the count, or a floor above it and the count.
package names

import (
	"cmp"
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// KeptCount is how many of the newest superseded versions of a key stay distinguishable from a fork's.
const KeptCount = 16

// Name identifies a superseded version among those of its key. The zero Name precedes that of every version.
type Name struct {
	Time uint64
	// Check is the first 4 bytes of the version's hash prefix.
	Check uint32
}

// Make returns the name of version.
func Make(version block.Version) Name { return Name{version.Time, uint32(version.HashPrefix >> 32)} }

// Compare orders names like their versions.
func (n Name) Compare(other Name) int {
	return cmp.Or(cmp.Compare(n.Time, other.Time), cmp.Compare(n.Check, other.Check))
}

// Short is 16 bits of a Name. It supersedes a version only together with a count of its dot, so a collision matters only after a fork.
type Short uint16

// Shorten returns the short form of n.
func (n Name) Shorten() Short { return Short(n.Check >> 16) }

// Group has the short names that one layer has brought.
type Group struct {
	// EndTime exceeds the time of each version of the group.
	EndTime uint64
	Shorts  []Short
}

// GetFloor returns the least floor that replaces g.
func (g Group) GetFloor() Name { return Name{max(g.EndTime, 1) - 1, math.MaxUint32} }

// Matches reports whether g may have name.
func (g Group) Matches(name Name) bool {
	return name.Time < g.EndTime && slices.Contains(g.Shorts, name.Shorten())
}

// Set describes the superseded versions of one key.
type Set struct {
	// Names ascend.
	Names []Name
	// Floor is the greatest name that may be missing from both Names and Groups, or zero.
	Floor Name
	// Groups ascend by EndTime.
	Groups []Group
}

// IsEmpty reports whether s describes no version.
func (s *Set) IsEmpty() bool { return len(s.Names)+len(s.Groups) == 0 && s.Floor == Name{} }

// GetLastTime returns the greatest time that a version of s may have.
func (s *Set) GetLastTime() uint64 {
	lastTime := s.Floor.Time
	if len(s.Names) > 0 {
		lastTime = max(lastTime, s.Names[len(s.Names)-1].Time)
	}
	if len(s.Groups) > 0 {
		lastTime = max(lastTime, s.Groups[len(s.Groups)-1].GetFloor().Time)
	}
	return lastTime
}

// Contains reports whether s has name in full.
func (s *Set) Contains(name Name) bool {
	_, found := slices.BinarySearchFunc(s.Names, name, Name.Compare)
	return found
}

// MatchesShort reports whether a group of s may have name.
func (s *Set) MatchesShort(name Name) bool {
	return slices.ContainsFunc(s.Groups, func(group Group) bool { return group.Matches(name) })
}

// Add replaces Names with a list that has name.
func (s *Set) Add(name Name) {
	s.Names = append(slices.Clone(s.Names), name)
	s.Sort()
}

// RaiseFloor sets Floor to floor if that is greater.
func (s *Set) RaiseFloor(floor Name) {
	if floor.Compare(s.Floor) > 0 {
		s.Floor = floor
	}
}

// Sort restores the order of Names and Groups, and removes duplicates.
func (s *Set) Sort() {
	slices.SortFunc(s.Names, Name.Compare)
	s.Names = slices.Compact(s.Names)
	compare := func(a, b Group) int {
		return cmp.Or(cmp.Compare(a.EndTime, b.EndTime), slices.Compare(a.Shorts, b.Shorts))
	}
	slices.SortFunc(s.Groups, compare)
	s.Groups = slices.CompactFunc(s.Groups, func(a, b Group) bool { return compare(a, b) == 0 })
}

// Join adds other to s. It appends to the slices of s, and shares the Shorts of other.
func (s *Set) Join(other Set) {
	s.Names, s.Groups = append(s.Names, other.Names...), append(s.Groups, other.Groups...)
	s.RaiseFloor(other.Floor)
	s.Sort()
}

// Trim replaces with the floor what KeptCount full names follow, and the groups that as many groups follow.
// It does not count short names, since the groups of different peers overlap.
func (s *Set) Trim() {
	if excessCount := len(s.Names) - KeptCount; excessCount > 0 {
		s.RaiseFloor(s.Names[excessCount-1])
		s.Names = s.Names[excessCount:]
	}
	for len(s.Groups) > KeptCount || len(s.Groups) > 0 && len(s.Names) == KeptCount && s.Groups[0].EndTime <= s.Names[0].Time {
		s.RaiseFloor(s.Groups[0].GetFloor())
		s.Groups = s.Groups[1:]
	}
}

package dag

import (
	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// Ancestors is the log positions that are known to hold some blocks or their ancestors.
type Ancestors struct {
	// Every position below floor is a member. A hole is either below floor, or has no member.
	floor  uint64
	others *roaring64.Bitmap
	// IsExact says that the log stores no other ancestor, and has none in a hole above floor.
	IsExact bool
}

// FindAncestors returns the given blocks and their ancestors, as far as the log's links show them.
func FindAncestors(log Log, refs []block.Ref) (*Ancestors, error) {
	ids := make([]block.ID, len(refs))
	for i, ref := range refs {
		ids[i] = ref.ID
	}
	p, err := NewPlan(log, Request{Have: ids, Complete: true})
	for done := false; err == nil && !done; {
		done, err = p.walk()
	}
	if err != nil {
		return nil, err
	}
	p.skipStored()
	ancestors := &Ancestors{p.cursor, p.stored, p.exact}
	for _, hole := range log.View().Holes {
		if hole.End > ancestors.floor {
			ancestors.excludeHole(hole)
		}
	}
	return ancestors, nil
}

// excludeHole removes a hole of which only some blocks may be ancestors. All versions
// that a state merge installed have the hole's Stamp as their position, so that goes too.
func (a *Ancestors) excludeHole(hole store.Hole) {
	a.floor = min(a.floor, hole.Stamp)
	if !a.others.IsEmpty() && a.others.Maximum() >= hole.First {
		a.IsExact = false
	}
	a.others.RemoveRange(hole.First, hole.End)
	a.others.Remove(hole.Stamp)
}

// Contains reports whether the block at position is a member.
func (a *Ancestors) Contains(position uint64) bool {
	return position < a.floor || a.others.Contains(position)
}

// Floor returns the length of a log prefix whose blocks are all members.
func (a *Ancestors) Floor() uint64 { return a.floor }

package frontier

import (
	"slices"

	"github.com/norvane/dagkv/internal/store/mergelog"
)

// AddHole returns the history without the blocks of prefix from position first on.
func (h History) AddHole(first uint64, prefix Prefix) History {
	added := Hole{Range: mergelog.Range{First: first, End: prefix.End}, Stamp: first}
	var earlier, later []Hole
	for _, hole := range h.Holes {
		switch {
		case hole.End <= first:
			earlier = append(earlier, hole)
		case hole.End > prefix.End:
			later = append(later, hole)
		default:
			added.First, added.Stamp = min(added.First, hole.First), min(added.Stamp, hole.Stamp)
		}
	}
	// A block's children follow it, so those that it has in prefix are in the hole too.
	added.Heads = slices.DeleteFunc(slices.Clone(prefix.Heads), func(head Head) bool { return head.Position < added.First })
	h.Holes = slices.Concat(earlier, []Hole{added}, later)
	if len(later) == 0 {
		h.Horizon = prefix
	}
	return h
}

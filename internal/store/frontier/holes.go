package frontier

import (
	"slices"
	"sort"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Prefix is the first End blocks of the merge log, which are closed under ancestors.
type Prefix struct {
	End uint64
	// Heads are in log order.
	Heads []Head
}

// Append appends the encoding of p to buffer.
func (p Prefix) Append(buffer []byte) []byte {
	return appendHeads(codec.AppendUints(buffer, p.End), p.Heads)
}

// ReadPrefix decodes the result of Prefix.Append.
func ReadPrefix(reader *codec.Reader) Prefix { return Prefix{reader.Uint(), readHeads(reader)} }

// Hole is log positions whose blocks are merged and not stored: they were pruned, or a state merge stood in for them.
type Hole struct {
	mergelog.Range
	// Heads are in the hole, in log order. Every other block of the hole is an ancestor of one, unless HasLateAncestors.
	Heads []Head
	// Stamp, at most First, is the log position of the versions and context entries that a state merge installed.
	// A prefix that ends after Stamp and before End would seem to include them, so no such prefix is ever used.
	Stamp uint64
	// HasLateAncestors says that the hole may have ancestors of earlier blocks of the log. A state merge
	// adds their versions to a replica whose context had counted other blocks in their place.
	HasLateAncestors bool
}

// EndsWithoutHead reports whether the last position of h is not a head. The log then had the same heads before and after
// a state merge, so heads cannot tell whether a reader has passed h.
func (h Hole) EndsWithoutHead() bool {
	return len(h.Heads) == 0 || h.Heads[len(h.Heads)-1].Position+1 < h.End
}

// EstimateMemory returns the bytes of h, and of its entries in Frontier.holeHeads.
func (h Hole) EstimateMemory() int {
	const entryBytes = 128
	return entryBytes * (1 + len(h.Heads))
}

// History says which merged blocks the log does not store. Views share it, so it is replaced, never modified.
type History struct {
	// Holes ascend. Only the first may start at position 0.
	Holes []Hole
	// Horizon is the prefix that ends with the last hole.
	Horizon Prefix
}

// FindNextHole returns the first hole that ends after position.
func (h *History) FindNextHole(position uint64) (Hole, bool) {
	index := sort.Search(len(h.Holes), func(i int) bool { return h.Holes[i].End > position })
	if index == len(h.Holes) {
		return Hole{}, false
	}
	return h.Holes[index], true
}

// IsInHole reports whether the block at position is merged and not stored.
func (h *History) IsInHole(position uint64) bool {
	hole, _ := h.FindNextHole(position)
	return hole.Contains(position)
}

// CoversZeroDot reports whether the replica drops the blocks with the zero dot. No context can tell whether a hole has such a block,
// so a replica with a hole gets their versions only as state, or from carriers.
func (h *History) CoversZeroDot() bool { return h.Horizon.End > 0 }

// GetPrunedEnd returns the end of the hole that starts the log, or 0.
func (h *History) GetPrunedEnd() uint64 {
	if hole, _ := h.FindNextHole(0); hole.First == 0 {
		return hole.End
	}
	return 0
}

// IsUsablePrefixEnd reports whether the positions below end are exactly those of a prefix's blocks and versions.
func (h *History) IsUsablePrefixEnd(end uint64) bool {
	// A hole that AddHole makes during an installation lies between the Stamp and the First of a later one.
	return !slices.ContainsFunc(h.Holes, func(hole Hole) bool { return hole.Stamp < end && end < hole.End })
}

// SplitsStateMerge reports whether end follows the Stamp of a hole and precedes its blocks. Unlike IsUsablePrefixEnd, it
// accepts a prefix that has been pruned since.
func (h *History) SplitsStateMerge(end uint64) bool {
	return slices.ContainsFunc(h.Holes, func(hole Hole) bool { return hole.Stamp < end && end <= hole.First })
}

// Prune returns the history without the blocks of prefix.
func (h History) Prune(prefix Prefix) History {
	later := slices.DeleteFunc(slices.Clone(h.Holes), func(hole Hole) bool { return hole.End <= prefix.End })
	h.Holes = append([]Hole{{Range: mergelog.Range{End: prefix.End}, Heads: prefix.Heads}}, later...)
	if len(later) == 0 {
		h.Horizon = prefix
	}
	return h
}

// unusedHistoryBytes is the size of the zero values of two flags, a number and a prefix. Store formats 2 and 3 have values
// there, and in the prefix after the horizon, which the records of a replay may still have.
const unusedHistoryBytes = 5

// MakeMutation returns the mutation that stores h. Version 1 of the value ends after the hashes of the horizon.
func (h *History) MakeMutation() mergelog.Mutation {
	value := appendHeadDots(appendHeadHashes(codec.AppendUints(nil, h.Horizon.End), h.Horizon.Heads), h.Horizon.Heads)
	value = codec.AppendUints(Prefix{}.Append(value), uint64(len(h.Holes)))
	for _, hole := range h.Holes {
		value = appendHeads(codec.AppendUints(value, hole.Stamp, hole.First, hole.End), hole.Heads)
	}
	value = append(value, make([]byte, unusedHistoryBytes)...)
	if slices.ContainsFunc(h.Holes, func(hole Hole) bool { return hole.HasLateAncestors }) {
		for _, hole := range h.Holes {
			value = codec.AppendBool(value, hole.HasLateAncestors)
		}
	}
	return mergelog.Mutation{Key: keyspace.History, Value: value}
}

func (f *Frontier) readHistory(reader *codec.Reader) {
	h := History{Horizon: Prefix{reader.Uint(), readHeadHashes(reader)}}
	f.HasVersion1Horizon = reader.Len() == 0
	if f.HasVersion1Horizon {
		h = h.Prune(h.Horizon)
	} else {
		readHeadDots(reader, h.Horizon.Heads)
		_ = ReadPrefix(reader)
		for range reader.Count(reader.Len()) {
			h.Holes = append(h.Holes, Hole{Stamp: reader.Uint(), Range: mergelog.Range{First: reader.Uint(), End: reader.Uint()}, Heads: readHeads(reader)})
		}
		_, _ = reader.Bool(), reader.Bool()
		if reader.Len() > 0 { // Version 2 ends here.
			_, _ = reader.Uint(), ReadPrefix(reader)
		}
		for i := 0; i < len(h.Holes) && reader.Len() > 0; i++ {
			h.Holes[i].HasLateAncestors = reader.Bool()
		}
	}
	f.History, f.holeHeads = h, make(map[block.ID]uint64)
	for _, hole := range h.Holes {
		for _, head := range hole.Heads {
			f.holeHeads[head.Hash.ID()] = head.Position
		}
	}
}

// FindHoleHead returns the log position of a head of a hole.
func (f *Frontier) FindHoleHead(id block.ID) (position uint64, found bool) {
	position, found = f.holeHeads[id]
	return position, found
}

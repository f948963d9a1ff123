package frontier

import (
	"cmp"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A filled block has a position beyond those of the log, made of filledBit, the last position of its hole, and an offset.
const (
	filledBit      = 1 << 63
	fillOffsetBits = 28
	// MaxFillBlocks limits the blocks of one fill.
	MaxFillBlocks = 1<<fillOffsetBits - 1
	// MaxMissingBlocks limits the growth of Fill.Missing, which is a cut through the DAG and may exceed any set of heads.
	MaxMissingBlocks = 1 << 16
)

// IsFilledPosition reports whether position belongs to a fill instead of the log.
func IsFilledPosition(position uint64) bool { return position >= filledBit }

// GetFilledHoleEnd returns the end of the hole whose fill contains position.
func GetFilledHoleEnd(position uint64) uint64 { return (position-filledBit)>>fillOffsetBits + 1 }

// ComparePositions orders the blocks of the log and of the fills, with each fill at the end of its hole.
func ComparePositions(a, b uint64) int { return cmp.Compare(getOrderKey(a), getOrderKey(b)) }

func getOrderKey(position uint64) uint64 {
	if IsFilledPosition(position) {
		return position - filledBit
	}
	return position<<fillOffsetBits | MaxFillBlocks
}

// Fill is the blocks of one hole that have been stored again without being merged again. Each was reached by hash from a merged block.
//
// A fill grows from the heads of its hole towards their ancestors, so Positions grows downward. A parent usually has a lower
// position than its child. It has a higher one if the child was unavailable when another child led to the parent.
type Fill struct {
	Hole      mergelog.Range
	Positions mergelog.Range
	ByteCount uint64
	// Missing are blocks that are not stored. Every other unstored block of the hole is an ancestor of one.
	Missing []block.Link
}

// CountUnstored estimates the blocks of the hole that are not stored. It is 0 exactly if none is missing.
func (f Fill) CountUnstored() uint64 {
	if len(f.Missing) == 0 {
		return 0
	}
	length := f.Hole.Len()
	return min(length, max(length-min(length, f.Positions.Len()), uint64(len(f.Missing))))
}

// MakeKey returns the index key of f.
func (f Fill) MakeKey() string {
	return keyspace.Fill + keyspace.MakeNumberKey(0, f.Hole.End)[1:]
}

// MakeMutation returns the mutation that stores f.
func (f Fill) MakeMutation() mergelog.Mutation {
	value := codec.AppendUints(nil, f.Hole.First, f.Hole.End, f.Positions.Len(), f.ByteCount, uint64(len(f.Missing)))
	for _, link := range f.Missing {
		value = link.Dot.Append(append(value, link.Hash[:]...))
	}
	return mergelog.Mutation{Key: f.MakeKey(), Value: value}
}

func newFill(hole mergelog.Range) Fill {
	end := filledBit | (hole.End-1)<<fillOffsetBits | MaxFillBlocks
	return Fill{Hole: hole, Positions: mergelog.Range{First: end, End: end}}
}

func decodeFill(value []byte) Fill {
	reader := codec.NewReader(value)
	f := newFill(mergelog.Range{First: reader.Uint(), End: reader.Uint()})
	f.Positions.First -= reader.Uint()
	f.ByteCount = reader.Uint()
	f.Missing = make([]block.Link, reader.Count(reader.Len()))
	for i := range f.Missing {
		reader.Fill(f.Missing[i].Hash[:])
		f.Missing[i].Dot = block.ReadDot(reader)
	}
	return f
}

// Fills are ordered by the ends of their holes. They include those whose hole has since become
// part of a larger one, until their blocks are removed. Views share the slice, so it is replaced, never modified.
type Fills []Fill

func (f Fills) search(holeEnd uint64) (index int, found bool) {
	return slices.BinarySearchFunc(f, holeEnd, func(fill Fill, end uint64) int { return cmp.Compare(fill.Hole.End, end) })
}

// apply returns f after a mutation of a result of Fill.MakeKey.
func (f Fills) apply(m mergelog.Mutation) Fills {
	next := slices.DeleteFunc(slices.Clone(f), func(fill Fill) bool { return fill.MakeKey() == m.Key })
	if m.Value == nil {
		return next
	}
	fill := decodeFill(m.Value)
	index, _ := next.search(fill.Hole.End)
	return slices.Insert(next, index, fill)
}

// FindFill returns the fill of hole. Without any stored block, it is empty and misses the heads of hole.
func (f Fills) FindFill(hole Hole) Fill {
	if index, found := f.search(hole.End); found && f[index].Hole == hole.Range {
		return f[index]
	}
	empty := newFill(hole.Range)
	empty.Missing = ListLinks(hole.Heads)
	return empty
}

// CountUnstored is FindFill(hole).CountUnstored() without a copy of the heads.
func (f Fills) CountUnstored(hole Hole) uint64 {
	if index, found := f.search(hole.End); found && f[index].Hole == hole.Range {
		return f[index].CountUnstored()
	}
	if len(hole.Heads) == 0 && !hole.HasLateAncestors {
		return 0
	}
	return hole.Len()
}

// ContainsFilled reports whether position holds a block in the fill of a hole of history.
func (f Fills) ContainsFilled(history *History, position uint64) bool {
	if !IsFilledPosition(position) {
		return false
	}
	index, found := f.search(GetFilledHoleEnd(position))
	return found && f[index].Positions.Contains(position) && history.hasHole(f[index].Hole)
}

// FindObsolete returns a fill whose hole is no longer one of history.
func (f Fills) FindObsolete(history *History) (Fill, bool) {
	for _, fill := range f {
		if !history.hasHole(fill.Hole) {
			return fill, true
		}
	}
	return Fill{}, false
}

func (h *History) hasHole(positions mergelog.Range) bool {
	hole, found := h.FindNextHole(positions.First)
	return found && hole.Range == positions
}

// FollowLinks finds the blocks of p that are among missing or are ancestors of those, not passing through a block for which isExcluded
// holds. It returns them as flags by block index, and what is missing once they are stored. p must have verified hashes.
func FollowLinks(missing []block.Link, p *pack.Pack, isExcluded func(tableIndex int) bool) ([]bool, []block.Link) {
	isMissing := make(map[block.Hash]bool, len(missing))
	for _, link := range missing {
		isMissing[link.Hash] = true
	}
	var parents []block.Link
	isSelected, isParent := make([]bool, p.Len()), make([]bool, len(p.Table))
	for i, hash := range slices.Backward(p.Table) {
		isExternal := i < p.ExternalCount
		if !isParent[i] && !isMissing[hash] || isExternal && isMissing[hash] {
			continue
		}
		delete(isMissing, hash)
		switch {
		case isExcluded(i):
		case isExternal:
			parents = append(parents, p.GetLink(i))
		default:
			isSelected[i-p.ExternalCount] = true
			for _, parent := range p.Parents(i - p.ExternalCount) {
				isParent[parent] = true
			}
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(missing), func(link block.Link) bool { return !isMissing[link.Hash] })
	return isSelected, append(remaining, parents...)
}

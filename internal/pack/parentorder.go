package pack

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

const (
	// minOrderedParents is the number of parents below which block.Encoder sorts them faster.
	minOrderedParents = 8
	// parentExpiryBlocks is how often parentOrder drops the parents that no block has had since the last time.
	parentExpiryBlocks = 16
)

// parentOrder lists the parents of successive blocks by hash prefix. Neighbours in a wide DAG
// share most of their parents, so it filters one sorted list instead of sorting for each block.
type parentOrder struct {
	// recent is sorted. An entry is a hash prefix of 48 bits over a table index.
	recent []uint64
	// lastChildren is indexed like the table: the last child's index plus one, or 0 outside recent.
	lastChildren []uint16
	ordered      [block.MaxParents + 1]uint16
}

// listParents returns the parents of block index, valid until the next call. Indexes must ascend.
func (o *parentOrder) listParents(p *Pack, index int) []uint16 {
	parents, child := p.Parents(index), uint16(index+1)
	if len(parents) < minOrderedParents {
		return parents
	}
	if o.lastChildren == nil {
		o.lastChildren = make([]uint16, len(p.Table))
	}
	if child%parentExpiryBlocks == 0 {
		o.removeExpired(child - parentExpiryBlocks)
	}
	lastChildren := o.lastChildren
	for _, parent := range parents {
		if lastChildren[parent] == 0 {
			entry := binary.BigEndian.Uint64(p.Table[parent][:])&^math.MaxUint16 | uint64(parent)
			position, _ := slices.BinarySearch(o.recent, entry)
			o.recent = slices.Insert(o.recent, position, entry)
		}
		lastChildren[parent] = child
	}
	var count uint32
	for _, entry := range o.recent {
		o.ordered[count] = uint16(entry)
		count += (uint32(lastChildren[uint16(entry)]^child) - 1) >> 31 // 1 if equal. A branch would be mispredicted.
	}
	return o.ordered[:count]
}

func (o *parentOrder) removeExpired(minChild uint16) {
	o.recent = slices.DeleteFunc(o.recent, func(entry uint64) bool {
		lastChild := &o.lastChildren[uint16(entry)]
		if *lastChild < minChild {
			*lastChild = 0
		}
		return *lastChild == 0
	})
}

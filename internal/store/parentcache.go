package store

import (
	"encoding/binary"

	"github.com/norvane/dagkv/internal/block"
)

// parentCacheSlots take 384 KiB.
const parentCacheSlots = 1 << 14

// parentCache has the log positions of parents that were read from the index. Writers that lag link
// blocks from before the last checkpoint, hundreds at a time, and each of those is a parent of many writes.
type parentCache [parentCacheSlots]cachedParent

type cachedParent struct {
	id       block.ID
	position uint64
}

func (c *parentCache) getSlot(id block.ID) *cachedParent {
	return &c[binary.LittleEndian.Uint16(id[:])%parentCacheSlots]
}

// findMergedParent is findMerged for a parent of a received block. The caller holds commitMutex.
func (s *Store) findMergedParent(ref block.Ref) (position uint64, found bool, err error) {
	// A stored block keeps its position until it is pruned, and so falls below the horizon.
	horizonEnd := s.frontier.Horizon.End
	if s.parents != nil {
		if slot := s.parents.getSlot(ref.ID); slot.id == ref.ID && slot.position > horizonEnd {
			return slot.position, true, nil
		}
	}
	position, found, err = s.findMerged(ref, 0)
	if found && err == nil && position > horizonEnd && position < s.state.GetCheckpointEnd() {
		if s.parents == nil {
			s.parents = new(parentCache)
		}
		*s.parents.getSlot(ref.ID) = cachedParent{ref.ID, position}
	}
	return position, found, err
}

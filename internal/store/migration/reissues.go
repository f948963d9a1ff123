package migration

import (
	"hash/maphash"

	"github.com/norvane/dagkv/internal/block"
)

// Reissues recognizes the blocks that format 2 has reissued: it wrote their operations again under new versions, and recorded nothing.
// A later rebuild finds the originals in the damaged log, and a carrier would add each value a second time.
type Reissues map[uint64]bool

var operationSeed = maphash.MakeSeed()

// digestOperation covers what a reissue has kept.
func digestOperation(content *block.Block, index int) uint64 {
	operation := &content.Operations[index]
	return maphash.Comparable(operationSeed, struct {
		key, value, time uint64
		isDeleted        bool
	}{maphash.Bytes(operationSeed, operation.Key), maphash.Bytes(operationSeed, operation.Value), max(content.Time, operation.Time), operation.Deleted})
}

// Add takes a merged local block.
func (r Reissues) Add(content *block.Block) {
	// Times stop growing at block.MaxTime, and then identify nothing.
	for i := range content.Operations {
		if !content.IsCarrier() && max(content.Time, content.Operations[i].Time) < block.MaxTime {
			r[digestOperation(content, i)] = true
		}
	}
}

// Repeat reports whether the added blocks repeat every operation of original.
func (r Reissues) Repeat(original *block.Block) bool {
	for i := range original.Operations {
		if !r[digestOperation(original, i)] {
			return false
		}
	}
	return true
}

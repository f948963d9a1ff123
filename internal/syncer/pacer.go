package syncer

import (
	"math/bits"
	"slices"
	"time"
)

// maxPacerBoundaries limits pacer.boundaries. A follower that is further behind gets backlog packs.
const maxPacerBoundaries = 1024

// pacer releases live blocks to a class of peers at common boundaries, so that they can share packs.
type pacer struct {
	interval time.Duration
	end      uint64
	next     time.Time
	// boundaries are the ends of the latest pushes, ascending. droppedCount earlier ones precede them.
	boundaries   []uint64
	droppedCount uint
}

func (p *pacer) releaseBlocks(now time.Time, end uint64) {
	p.end, p.next = end, now.Add(p.interval)
	if p.boundaries = append(p.boundaries, end); len(p.boundaries) > maxPacerBoundaries {
		p.boundaries, p.droppedCount = p.boundaries[1:], p.droppedCount+1
	}
}

// findSharedEnd returns where the next push to a follower at cursor ends, and whether it has missed a push.
//
// When a relay is short of CPU time, each follower misses other pushes. A pack for each would multiply
// the relay's work, and keep it overloaded. So missed pushes go in aligned groups of a power of two,
// which are the same for all followers, and a block is compressed once per group size.
func (p *pacer) findSharedEnd(cursor uint64) (end uint64, isLagging bool) {
	if cursor >= p.end {
		return p.end, false
	}
	index, isBoundary := slices.BinarySearch(p.boundaries, cursor)
	missedCount := uint(len(p.boundaries) - 1 - index)
	if !isBoundary {
		return p.boundaries[index], missedCount > 0
	}
	groupSize := 1 << min(bits.Len(missedCount)-1, bits.TrailingZeros(p.droppedCount+uint(index)))
	return p.boundaries[index+groupSize], missedCount > 1
}

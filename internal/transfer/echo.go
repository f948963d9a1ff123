package transfer

import (
	"math"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
)

// echoBudget counts the new blocks that a follow has pushed, and those that the peer had sent itself.
//
// In a burst every subscriber has blocks of its own in each push, and a pack for each would take dozens of
// cores. So they stay in a push that is late or large, while they are at most one in schedule.EchoRatio.
type echoBudget struct{ pushedCount, echoCount uint64 }

// maxPackEchoBlocks limits the peer's own blocks in one pack of a backlog. A longer run of them is cheaper to skip.
const maxPackEchoBlocks = backlogAlignment / 16

// fillHoles counts the blocks of all, and returns lacking with the holes that the peer gets too. It decides for each
// pack, so that the budget also holds for a transfer that is cut. mayEcho is asked about the holes of one pack.
func (b *echoBudget) fillHoles(all store.Range, lacking []store.Range, mayEcho func(holes []store.Range) bool) []store.Range {
	holes := subtractRanges([]store.Range{all}, lacking)
	var remaining []store.Range
	for part := (store.Range{End: all.First}); part.End < all.End; {
		if part = (store.Range{First: part.End, End: all.End}); all.Len() > backlogAlignment {
			part.End = min(all.End, (part.First/backlogAlignment+1)*backlogAlignment)
		}
		partHoles := subtractRanges(clipRanges(holes, part.End), []store.Range{{End: part.First}})
		holeCount := countPositions(partHoles)
		b.pushedCount += part.Len() - holeCount
		isAffordable := holeCount <= maxPackEchoBlocks && (b.echoCount+holeCount)*(schedule.EchoRatio-1) <= b.pushedCount
		if holeCount > 0 && holeCount < part.Len() && isAffordable && mayEcho(partHoles) {
			b.echoCount += holeCount
		} else {
			remaining = append(remaining, partHoles...)
		}
	}
	return subtractRanges([]store.Range{all}, remaining)
}

// isPeerAuthor reports whether the peer has written all blocks at positions. A new connection has no control.echo of those.
func (d *Sender) isPeerAuthor(positions []store.Range) bool {
	for _, part := range positions {
		for position := part.First; position < part.End; position++ {
			stored, _, err := d.server.getReader().readPack(position, store.DecodeValues)
			if err != nil || string(stored.Blocks[position-stored.First].Author) != d.peerName {
				return false
			}
		}
	}
	return true
}

// subtractRanges returns the parts of ranges outside removed. Both are ascending and disjoint.
func subtractRanges(ranges, removed []store.Range) []store.Range {
	var result []store.Range
	for _, positions := range ranges {
		for len(removed) > 0 && removed[0].End <= positions.First {
			removed = removed[1:]
		}
		for _, cut := range removed {
			if cut.First >= positions.End {
				break
			}
			if cut.First > positions.First {
				result = append(result, store.Range{First: positions.First, End: cut.First})
			}
			positions.First = min(cut.End, positions.End)
		}
		if positions.Len() > 0 {
			result = append(result, positions)
		}
	}
	return result
}

// clipRanges returns the parts of ranges below end.
func clipRanges(ranges []store.Range, end uint64) []store.Range {
	return subtractRanges(ranges, []store.Range{{First: end, End: math.MaxUint64}})
}

// takePositions returns the first count positions of ranges.
func takePositions(ranges []store.Range, count uint64) []store.Range {
	for _, positions := range ranges {
		if count < positions.Len() {
			return clipRanges(ranges, positions.First+count)
		}
		count -= positions.Len()
	}
	return ranges
}

func countPositions(ranges []store.Range) (count uint64) {
	for _, positions := range ranges {
		count += positions.Len()
	}
	return count
}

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

// spend counts a push, and reports whether the peer gets all of it instead of only lacking.
func (b *echoBudget) spend(all store.Range, lacking []store.Range, mayEcho bool) bool {
	echoCount := b.echoCount + all.Len()
	for _, positions := range lacking {
		echoCount -= positions.Len()
		b.pushedCount += positions.Len()
	}
	if !mayEcho || len(lacking) == 0 || echoCount*(schedule.EchoRatio-1) > b.pushedCount {
		return false
	}
	b.echoCount = echoCount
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

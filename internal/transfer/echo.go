package transfer

import (
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
)

// echoBudget counts the new blocks that a follow has pushed, and those that the peer had sent itself.
//
// In a burst every subscriber has blocks of its own in each push, and a pack for each would take dozens of
// cores. So they stay in a push that is late or large, while they are at most one in schedule.EchoRatio.
type echoBudget struct{ pushedCount, echoCount uint64 }

// spend counts a push, and reports whether the peer gets all of it instead of only lacking.
func (b *echoBudget) spend(all store.Range, lacking []store.Range, conditions Conditions) bool {
	echoCount := b.echoCount + all.Len()
	for _, positions := range lacking {
		echoCount -= positions.Len()
		b.pushedCount += positions.Len()
	}
	isCostly := all.Len() >= backlogAlignment || conditions.IsLagging
	if !conditions.MayEcho || !isCostly || len(lacking) == 0 || echoCount*(schedule.EchoRatio-1) > b.pushedCount {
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

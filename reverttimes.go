package dagkv

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// maxRaisedMillis is how far the releases caf0db8 and 10de175 raised the time of a block above the clock, to 1 ms after a
// version that it superseded. The first release had no limit. No block records its release, or whether its time was raised.
const maxRaisedMillis = 60_000

var errAmbiguousTime = errors.New("the result of the revert depends on a block that may have been written before Since")

// checkBlockTime adds a selected block to ambiguousPositions unless it, or an earlier block of its writer, proves that the clock had reached Since.
func (r *reverter) checkBlockTime(content *block.Block, position uint64, isSelected bool) {
	if r.hasReliableTimes[content.Dot.Writer] {
		return
	}
	mayBeRaised := slices.ContainsFunc(content.Operations, func(operation block.Operation) bool {
		return len(operation.Supersedes) > 0 && operation.Supersedes[len(operation.Supersedes)-1].Time+1 == content.Time
	})
	// An earlier release would have raised the block instead of such an operation.
	hasSmallLead := slices.ContainsFunc(content.Operations, func(operation block.Operation) bool {
		return operation.Time != 0 && operation.Time <= content.Time+maxRaisedMillis
	})
	minClock := convertBlockTime(content.Time - min(content.Time, maxRaisedMillis))
	if !mayBeRaised && (isSelected || hasSmallLead) {
		r.hasReliableTimes[content.Dot.Writer] = true
	} else if isSelected && (content.Dot.IsLegacy() || !r.isSelected(r.options.Author, minClock)) {
		r.ambiguousPositions.Add(position)
	}
}

package dagkv

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

var errAmbiguousTime = errors.New("the result of the revert depends on a block that may have been written before Since")

// checkBlockTime adds a selected block to ambiguousPositions unless it, or an earlier block of its writer, proves that the clock had reached Since.
func (r *reverter) checkBlockTime(content *block.Block, position uint64, isSelected bool) {
	// A reissue keeps the time of another writer's block, and may not name the version that raised it.
	mayBeReissue := content.Dot.Writer.IsCreatedAfter(content.Time)
	if r.hasReliableTimes[content.Dot.Writer] && !mayBeReissue {
		return
	}
	// An earlier release would have raised the block instead of such an operation.
	hasSmallLead := slices.ContainsFunc(content.Operations, func(operation block.Operation) bool {
		return operation.Time != 0 && operation.Time <= content.Time+block.MaxRaisedMillis
	})
	minClock := convertBlockTime(content.Time - min(content.Time, block.MaxRaisedMillis))
	if !content.MayHaveRaisedTime() && (isSelected && !mayBeReissue || hasSmallLead) {
		r.hasReliableTimes[content.Dot.Writer] = true
	} else if isSelected && (content.Dot.IsLegacy() || !r.isSelected(r.options.Author, minClock)) {
		r.ambiguousPositions.Add(position)
	}
}

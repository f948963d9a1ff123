package revert

import (
	"errors"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
)

var errAmbiguousTime = errors.New("the result of the revert depends on a block that may have been written before Since")

// mayPrecedeSince reports whether an earlier release may have written content, a selected block, before Since, and raised its time.
func (r *reverter) mayPrecedeSince(content *block.Block) bool {
	dot := content.Dot
	if content.Origin != nil {
		dot = content.Origin.Dot
	}
	if dot.Writer.HasUnraisedTimes() || !content.MayHaveRaisedTime() {
		return false
	}
	minClock := api.ConvertBlockTime(content.Time - min(content.Time, block.MaxRaisedMillis))
	return dot.IsLegacy() || !r.isSelected(r.options.Author, minClock)
}

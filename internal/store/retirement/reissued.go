package retirement

import (
	"fmt"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/block"
)

// Store formats 2 and 3 have reissued writes under new versions, so a carrier of such an original would revive it.
// Empty files beside the unreadable ones name the given-up blocks, and the lost ones among them, which were not reissued.
const givenUpPrefix, lostPrefix, unerasedPrefix = "givenup-", "lost-", "unerased-"

func isMarker(name string) bool {
	return strings.HasPrefix(name, givenUpPrefix) || strings.HasPrefix(name, lostPrefix) || strings.HasPrefix(name, unerasedPrefix)
}

// makeReissueFilter returns nil unless markers name reissued blocks.
func makeReissueFilter(markers []string) (isReissued func(*block.Block) bool) {
	if len(markers) == 0 {
		return nil
	}
	isGivenUp, isLost := parseDotRanges(markers, givenUpPrefix), parseDotRanges(markers, lostPrefix)
	return func(content *block.Block) bool { return isGivenUp(content.Dot) && !isLost(content.Dot) }
}

func parseDotRanges(markers []string, prefix string) (contains func(block.Dot) bool) {
	type dotRange struct {
		writer      block.Writer
		first, last uint64
	}
	var ranges []dotRange
	for _, name := range markers {
		var dots dotRange
		if _, err := fmt.Sscanf(name, prefix+"%x-%d-%d", &dots.writer, &dots.first, &dots.last); err == nil {
			ranges = append(ranges, dots)
		}
	}
	return func(dot block.Dot) bool {
		return slices.ContainsFunc(ranges, func(dots dotRange) bool {
			return dot.Writer == dots.writer && dots.first <= dot.Sequence && dot.Sequence <= dots.last
		})
	}
}

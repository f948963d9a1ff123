package recovery

import (
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// DotRange is the blocks of Writer with the sequence numbers from First to Last, inclusive.
type DotRange struct {
	Writer      block.Writer
	First, Last uint64
}

func (r DotRange) contains(dot block.Dot) bool {
	return dot.Writer == r.Writer && r.First <= dot.Sequence && dot.Sequence <= r.Last
}

// LostBlocks covers the local blocks that were given up without a carrier, and that a file with read errors may still hold.
type LostBlocks []DotRange

// Contains reports whether a range of l has dot.
func (l LostBlocks) Contains(dot block.Dot) bool {
	return slices.ContainsFunc(l, func(dots DotRange) bool { return dots.contains(dot) })
}

// Remove removes dot from every range of l.
func (l *LostBlocks) Remove(dot block.Dot) {
	for i, dots := range *l {
		if dots.contains(dot) {
			(*l)[i].Last = dot.Sequence - 1
			*l = append(*l, DotRange{dot.Writer, dot.Sequence + 1, dots.Last})
		}
	}
	*l = slices.DeleteFunc(*l, func(dots DotRange) bool { return dots.First > dots.Last })
}

// listFileNames returns the marker of each range of l that excluded lacks.
func (l LostBlocks) listFileNames(format string, excluded LostBlocks) (names []string) {
	for _, dots := range l {
		if !slices.Contains(excluded, dots) {
			names = append(names, fmt.Sprintf(format, uint64(dots.Writer), dots.First, dots.Last))
		}
	}
	return names
}

func (r *Rebuild) listDotRanges(format string) (ranges LostBlocks, err error) {
	names, err := r.listNames()
	for _, name := range names {
		var dots DotRange
		if _, err := fmt.Sscanf(name, format, &dots.Writer, &dots.First, &dots.Last); err == nil {
			ranges = append(ranges, dots)
		}
	}
	return ranges, err
}

// ListLostBlocks returns the last argument of SaveLostBlocks.
func (r *Rebuild) ListLostBlocks() (LostBlocks, error) { return r.listDotRanges(lostFileFormat) }

// SaveLostBlocks durably replaces the saved ranges with lost. After a failure, both may be saved.
func (r *Rebuild) SaveLostBlocks(lost LostBlocks) error {
	saved, err := r.ListLostBlocks()
	if err == nil {
		err = r.createMarkers(lost.listFileNames(lostFileFormat, saved))
	}
	if err != nil {
		return err
	}
	return r.removeMarkers(saved.listFileNames(lostFileFormat, lost))
}

// ListGivenUpBlocks returns the union of the arguments of AddGivenUpBlocks.
func (r *Rebuild) ListGivenUpBlocks() (LostBlocks, error) { return r.listDotRanges(givenUpFileFormat) }

// AddGivenUpBlocks durably saves ranges of blocks that were carried or reported as lost.
func (r *Rebuild) AddGivenUpBlocks(ranges LostBlocks) error {
	return r.createMarkers(ranges.listFileNames(givenUpFileFormat, nil))
}

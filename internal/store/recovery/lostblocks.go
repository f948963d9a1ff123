package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

// lostFileFormat names an empty file in layout.UnreadableDirectoryName. A name stays readable when reads of files fail.
const lostFileFormat = "lost-%x-%d-%d"

// DotRange is the blocks of Writer with the sequence numbers from First to Last, inclusive.
type DotRange struct {
	Writer      block.Writer
	First, Last uint64
}

func (r DotRange) contains(dot block.Dot) bool {
	return dot.Writer == r.Writer && r.First <= dot.Sequence && dot.Sequence <= r.Last
}

func (r DotRange) getFileName() string {
	return fmt.Sprintf(lostFileFormat, uint64(r.Writer), r.First, r.Last)
}

func parseLostFileName(name string) (dots DotRange, isValid bool) {
	_, err := fmt.Sscanf(name, lostFileFormat, &dots.Writer, &dots.First, &dots.Last)
	return dots, err == nil
}

// LostBlocks covers the local blocks that were given up without a reissue, and that a file with read errors may still hold.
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

// ListLostBlocks returns the last argument of SaveLostBlocks.
func (r *Rebuild) ListLostBlocks() (lost LostBlocks, err error) {
	if !r.hasUnreadable.Load() {
		return nil, nil
	}
	names, err := r.unreadable.List()
	for _, name := range names {
		if dots, isValid := parseLostFileName(name); isValid {
			lost = append(lost, dots)
		}
	}
	return lost, err
}

// SaveLostBlocks durably replaces the saved ranges with lost. After a failure, both may be saved.
func (r *Rebuild) SaveLostBlocks(lost LostBlocks) error {
	saved, err := r.ListLostBlocks()
	if err != nil || len(saved)+len(lost) == 0 {
		return err
	}
	r.hasUnreadable.Store(true)
	if err := r.unreadable.Create(); err != nil {
		return err
	}
	for _, dots := range lost {
		if slices.Contains(saved, dots) {
			continue
		}
		file, err := r.root.FS.Create(r.unreadable.Join(dots.getFileName()), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	err = r.unreadable.Sync()
	for _, dots := range saved {
		if err == nil && !slices.Contains(lost, dots) {
			err = r.root.FS.Remove(r.unreadable.Join(dots.getFileName()))
		}
	}
	return errors.Join(err, r.unreadable.Sync())
}

package snapshot

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// Two replicas that have each pruned one branch of a fork have no hash to compare, but their states differ in the versions that both count.
// A filter would omit exactly those. It therefore requests an overlap, without values, and the installation checks those versions.

// overlapBlockCount is the overlap of one writer. It ends at the target's count, since the branches differ there if they do anywhere.
const overlapBlockCount = 4

// addOverlap adds to filter, which describes the local context, each writer whose lower count in the target no local hash proves.
// It adds no writer beyond minFilterWriters, so that the request still fits into a short connection.
func (d *Download) addOverlap(filter *Filter) error {
	file, err := d.openContext(d.getPass())
	if err != nil {
		return err
	}
	err = file.Visit(func(theirs store.ContextEntry) error {
		if theirs.Writer >= filter.End || len(filter.Behind)+len(filter.Overlap) >= minFilterWriters {
			return nil
		}
		mine, err := d.destination.FindContextEntry(theirs.Writer)
		if err != nil || mine.Count <= theirs.Count {
			return err
		}
		isProven, err := d.destination.HasLastBlockByHash(theirs)
		if !isProven {
			filter.Overlap = append(filter.Overlap, block.Dot{Writer: theirs.Writer, Sequence: theirs.Count - min(theirs.Count, overlapBlockCount)})
		}
		return err
	})
	return err
}

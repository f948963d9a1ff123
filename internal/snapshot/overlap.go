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
	if isShared, err := d.areLocalPurgesShared(); !isShared {
		return err
	}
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

// areLocalPurgesShared reports whether no purge that this replica has merged can have superseded a live version of the target.
func (d *Download) areLocalPurgesShared() (bool, error) {
	purges := d.destination.View().Purges
	if purges.Exist() && !d.areStatesExact() {
		return false, nil
	}
	return d.includesWitness(d.getPass(), purges.Merged)
}

// areTargetPurgesShared reports whether no purge that the target has merged can have superseded a live version of this replica.
func (d *Download) areTargetPurgesShared() (bool, error) {
	purges := d.getPass().Target.Purges
	if purges.Exist() && !d.areStatesExact() {
		return false, nil
	}
	return d.destination.AreMerged(purges.Merged)
}

// areStatesExact is false if either side may show a version that its purges have superseded.
func (d *Download) areStatesExact() bool {
	view := d.destination.View()
	return !view.IsInexact() && d.getPass().Target.Lineage == view.Lineage
}

package snapshot

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// Two replicas that have each pruned one branch of a fork have no hash to compare, but their states differ in the versions that both count.
// A filter would omit exactly those. It therefore requests an overlap, without values, and the installation checks those versions.

// overlapBlockCount is the overlap of one writer. It ends at the lower count, since the branches differ there if they do anywhere.
const overlapBlockCount = 4

// maxOverlapKeys limits the keys of one block of the overlap that a request gets, since a batch can have thousands.
const maxOverlapKeys = 8

// admitOverlapKey reports whether a key is sent for its version with dot, which the receiver counts.
func (p *Producer) admitOverlapKey(dot block.Dot) bool {
	if !p.remaining.Filter.isInOverlap(dot) || p.overlapKeyCounts[dot] == maxOverlapKeys {
		return false
	}
	if p.overlapKeyCounts == nil {
		p.overlapKeyCounts = make(map[block.Dot]int)
	}
	p.overlapKeyCounts[dot]++
	return true
}

// visitUnprovenCounts calls visit with the lower count of each writer whose two counts differ, unless a local hash proves the target's.
func (d *Download) visitUnprovenCounts(visit func(lower block.Dot, isLocal bool)) error {
	file, err := d.openContext(d.getPass())
	if err != nil {
		return err
	}
	return file.Visit(func(theirs store.ContextEntry) error {
		mine, err := d.destination.FindContextEntry(theirs.Writer)
		isProven := mine.Count == 0 || mine.Count == theirs.Count
		if err == nil && mine.Count > theirs.Count {
			isProven, err = d.destination.HasLastBlockByHash(theirs)
		}
		if err == nil && !isProven {
			visit(block.Dot{Writer: theirs.Writer, Sequence: min(mine.Count, theirs.Count)}, mine.Count < theirs.Count)
		}
		return err
	})
}

// addOverlap adds to filter, which describes the local context, the writers of visitUnprovenCounts. It adds none beyond minFilterWriters,
// so that the request still fits into a short connection, and prefers those whose lower count is the target's.
func (d *Download) addOverlap(filter *Filter) error {
	var behind []block.Dot
	limit := minFilterWriters - len(filter.Behind)
	if limit <= 0 {
		return nil
	}
	err := d.visitUnprovenCounts(func(lower block.Dot, isLocal bool) {
		dots := &filter.Overlap
		if isLocal {
			dots = &behind
		}
		if lower.Writer < filter.End && len(*dots) < limit {
			*dots = append(*dots, block.Dot{Writer: lower.Writer, Sequence: lower.Sequence - min(lower.Sequence, overlapBlockCount)})
		}
	})
	filter.Overlap = append(filter.Overlap, behind[:min(len(behind), limit-len(filter.Overlap))]...)
	slices.SortFunc(filter.Overlap, block.Dot.Compare)
	return err
}

// compareHashes marks the writer of each version of chunk whose dot is that of a local version of another block.
func (d *Download) compareHashes(chunk *Chunk) error {
	for _, theirs := range chunk.Versions {
		if hashPrefix, found := d.hashPrefixes[theirs.Dot]; found && hashPrefix != theirs.Version.HashPrefix {
			if err := d.markFork(theirs.Dot.Writer); err != nil {
				return err
			}
		}
	}
	return nil
}

// areCollectedPurgesShared reports whether each local purge that can have superseded a live version of the target has a marker here.
func (d *Download) areCollectedPurgesShared() (bool, error) {
	purges := d.destination.View().Purges
	if purges.Exist() && !d.areStatesExact() {
		return false, nil
	}
	if hasAll, err := d.includesWitness(d.getPass(), purges.Merged); hasAll || err != nil {
		return hasAll, err
	}
	return d.includesWitness(d.getPass(), purges.Collected)
}

// compareTargetPurges reports whether no purge that the target has merged can have superseded a live version of this replica,
// and whether the target has the marker of each that can.
func (d *Download) compareTargetPurges() (areShared, hasMarkers bool, err error) {
	purges := d.getPass().Target.Purges
	if purges.Exist() && !d.areStatesExact() {
		return false, false, nil
	}
	if areShared, err = d.destination.AreMerged(purges.Merged); areShared || err != nil {
		return areShared, areShared, err
	}
	hasMarkers, err = d.destination.AreMerged(purges.Collected)
	return false, hasMarkers, err
}

// areStatesExact is false if either side may show a version that its purges have superseded.
func (d *Download) areStatesExact() bool {
	view := d.destination.View()
	return !view.IsInexact() && d.getPass().Target.Lineage == view.Lineage
}

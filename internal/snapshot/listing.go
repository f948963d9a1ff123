package snapshot

import (
	"bytes"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store"
)

// A difference shows a purge only through its marker. A receiver that may lack a purge whose marker the sender has collected
// requests a listing instead: every live version, with the contents of the new ones, and no marker. Absence then means superseded.

// listedInterval says that layer number Layer has every key of Interval that its target had, which voids the others in earlier layers.
type listedInterval struct {
	Interval
	Layer int
}

// needsListing decides once for each target. The keys of a listing omit markers, so every later target needs one too.
func (d *Download) needsListing(target *Target) (bool, error) {
	switch {
	case len(d.progress.Passes) > 0 && d.getPass().IsListing:
		return true, nil
	case !target.Purges.Exist(), defect.IsEnabled(defect.NoListing):
		return false, nil
	case d.progress.IsWhole, d.destination.View().End == 0 && !d.hasKeys():
		return true, nil // These receive every live version anyway, and are spared the markers.
	}
	hasCollected, err := d.destination.AreMerged(target.Purges.Collected)
	return !hasCollected, err
}

// isListingDue reports whether the request for a range that has reached pass number must be a listing. A difference to that pass
// suffices if it was a listing too, its target has the purges whose markers the current one lacks, and the current one has all of its.
func (d *Download) isListingDue(number int) (bool, error) {
	p := d.getPass()
	if !p.IsListing || number == 0 {
		return p.IsListing, nil
	}
	if isDue, isKnown := p.RepeatsListing[number]; isKnown {
		return isDue, nil
	}
	earlier := d.findPass(number)
	hasCollected, err := d.includesWitness(earlier, p.Target.Purges.Collected)
	if err != nil {
		return false, err
	}
	hasMerged, err := d.includesWitness(p, earlier.Target.Purges.Merged)
	if err != nil {
		return false, err
	}
	isDue := !earlier.IsListing || !hasCollected || !hasMerged && !p.Contains[number]
	if p.RepeatsListing == nil {
		p.RepeatsListing = make(map[int]bool)
	}
	// The stored chunks may lack the content of a version that the listing only names.
	p.RepeatsListing[number], d.progress.NeedsCheck, d.isSaved = isDue, d.progress.NeedsCheck || isDue, false
	return isDue, nil
}

// includesWitness is isInTarget with a shortcut for the blocks that a context cannot name.
func (d *Download) includesWitness(p *pass, witness []block.Ref) (bool, error) {
	if purges := &p.Target.Purges; slices.Equal(witness, purges.Merged) || slices.Equal(witness, purges.Collected) {
		return true, nil
	}
	return d.isInTarget(p, witness)
}

// recordListing notes that the last layer has gained the listing of finished.
func (l *layers) recordListing(finished Interval) {
	layer, last := len(l.Layers)-1, len(l.Listed)-1
	switch {
	case layer == 0:
	case last >= 0 && l.Listed[last].Layer == layer && bytes.Equal(l.Listed[last].Through, finished.After):
		l.Listed[last].Through = finished.Through
	default:
		l.Listed = append(l.Listed, listedInterval{finished, layer})
	}
}

// isVoided reports whether a listing after layer omits key.
func (l *layers) isVoided(key []byte, layer int) bool {
	return slices.ContainsFunc(l.Listed, func(listed listedInterval) bool { return listed.Layer > layer && listed.contains(key) })
}

// selectEntries returns the versions and markers of a key that the request needs, or none if it has not changed.
// Superseding a version writes a new one or a marker, so a key with none outside the base is unchanged.
func (p *Producer) selectEntries(entries []store.Entry, isInBase func(store.Entry) bool) []store.Entry {
	isRequested := func(entry store.Entry) bool { return !isInBase(entry) || p.admitOverlapKey(entry.Dot) }
	switch {
	case p.remaining.IsListing:
		return slices.DeleteFunc(entries, func(entry store.Entry) bool { return entry.Purged })
	case p.remaining.SkipThrough != block.Version{}, slices.ContainsFunc(entries, isRequested):
		return entries
	}
	return nil
}

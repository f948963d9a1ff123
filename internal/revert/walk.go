package revert

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/keyhistory"
	"github.com/norvane/dagkv/internal/store"
)

var errHistoryPruned = errors.New("the result of the revert depends on a block that is not stored")

// revertWalk yields the versions of one key that would be live without the selected writes, the greatest first.
// A version is greater than all that it supersedes, so every version that supersedes it has been read before it.
type revertWalk struct {
	*reverter
	// candidates are the pending versions that no unselected version is known to supersede.
	candidates map[block.Version]bool
	// hasPurgedCandidate says that the walk has started with a tombstone that a purge has removed.
	hasPurgedCandidate bool
	// followedTombstones are the purged ones that may be selected, and that an unselected write has followed.
	followedTombstones []block.Version
	// hasSelected says that a selected candidate has been passed.
	hasSelected bool
	// hasMissingBlock says that a version has been passed without its block, so it may supersede any later candidate.
	hasMissingBlock bool
	// isRetained, if set, accepts the selected versions that the walk yields like unselected ones.
	isRetained func(*keyhistory.Step) bool
}

// startWalk treats purged tombstones as live if one of the same purge may be selected, since that purge would not have happened,
// unless an unselected write has followed the purge. The others only supersede.
func (r *reverter) startWalk(key []byte, live []store.Entry) (*revertWalk, error) {
	w := &revertWalk{reverter: r, candidates: make(map[block.Version]bool)}
	r.walk.Start(r.table.Store, key, live)
	if mayLack, err := w.mayLackPurge(r.unselectedEnd, r.getSinceMillis()); mayLack || err != nil {
		return nil, cmp.Or(err, errHistoryPruned) // The purge may have removed a selected tombstone, which no later write names.
	}
	for _, purge := range r.purges[string(key)] {
		mayBeSelected := false
		for _, version := range purge.tombstones {
			step, err := r.readVersion(version)
			if err != nil {
				return nil, err
			}
			mayBeSelected = mayBeSelected || r.isSelected(step.Author, step.WriteTime) || !step.HasContent && r.isSelected(r.options.Author, step.WriteTime)
		}
		for _, version := range purge.tombstones {
			if mayBeSelected && !r.isSupersededAfterPurge(key, version) {
				w.candidates[version], w.hasPurgedCandidate = true, true
			} else if mayBeSelected {
				w.followedTombstones = append(w.followedTombstones, version)
			}
		}
		r.walk.AddPending(purge.tombstones)
	}
	if w.hasPurgedCandidate && r.gapEnd > r.unselectedEnd {
		return nil, errHistoryPruned // An unstored write may have followed the purge.
	}
	for _, entry := range live {
		w.candidates[entry.Version] = true
	}
	return w, nil
}

// findNext returns the next version, or nil. It lacks its content if that is pruned. isCertain is false if a block
// that is not stored may supersede it.
func (w *revertWalk) findNext() (next *keyhistory.Step, isCertain bool, err error) {
	for len(w.candidates) > 0 {
		version := w.walk.RemoveNext()
		step, err := w.readVersion(version)
		if err != nil {
			return nil, false, err
		}
		isCandidate := w.candidates[version]
		delete(w.candidates, version)
		if isCandidate && w.isSelected(step.Author, step.WriteTime) && (w.isRetained == nil || !w.isRetained(&step)) {
			if err := w.checkSelected(step); err != nil {
				return nil, false, err
			}
			w.hasSelected = true
			if w.isRetained == nil {
				step.SupersededVersions = w.getChainBases(w.walk.Key, version, step.SupersededVersions)
			}
			w.addCandidates(step.SupersededVersions)
			continue
		}
		mayLackPurge, err := w.mayLackPurge(step.Position, version.Time)
		if err != nil {
			return nil, false, err
		}
		isCertain = !w.hasMissingBlock && !mayLackPurge || w.walk.IsLive(version)
		w.hasMissingBlock = w.hasMissingBlock || !step.HasBlock
		w.walk.AddPending(step.SupersededVersions)
		for _, superseded := range step.SupersededVersions {
			delete(w.candidates, superseded)
		}
		if isCandidate {
			return &step, isCertain, nil
		}
	}
	return nil, true, nil
}

// addCandidates skips pending versions: one that is not a candidate yet is superseded.
func (w *revertWalk) addCandidates(versions []block.Version) {
	for _, version := range versions {
		if _, isPending := slices.BinarySearchFunc(w.walk.Pending, version, block.Version.Compare); !isPending {
			w.candidates[version] = true
		}
	}
	w.walk.AddPending(versions)
}

// hasRevertibleTombstone reports, for a key without a selected live version, whether it would have one without the purges.
// It does not advance the walk.
func (w *revertWalk) hasRevertibleTombstone() (bool, error) {
	probe, pending := *w, slices.Clone(w.walk.Pending)
	defer func() { w.walk.Pending = pending }()
	for probe.candidates = maps.Clone(w.candidates); w.hasPurgedCandidate && len(probe.candidates) > 0 && !probe.hasSelected; {
		if _, _, err := probe.findNext(); err != nil {
			return false, err
		}
	}
	return probe.hasSelected, nil
}

// findTarget returns the version that would win, or else a tombstone.
func (w *revertWalk) findTarget() (*keyhistory.Step, error) {
	target, isCertain, err := w.findNext()
	switch {
	case err != nil:
		return nil, err
	case target == nil:
		return &keyhistory.Step{KeyVersion: api.KeyVersion{Deleted: true}}, nil
	case !target.HasContent || !isCertain:
		return nil, errHistoryPruned
	}
	return target, nil
}

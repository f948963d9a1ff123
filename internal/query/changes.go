package query

import (
	"context"
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

// changedCandidates has the candidates, in one reader's view, of the keys that the blocks from log position first up to end have changed.
// It covers the selection of its page, so each changed key is read once for that part of the result, however far the index moves on.
type changedCandidates struct {
	page
	first, end uint64
}

// addChanges adds to result the candidates of the keys whose rows may differ in the scanner's view, if the index has the cursor current.
// It reports false if the log cannot tell those keys, or the index is too far behind.
func (r *Reader) addChanges(ctx context.Context, scanner *store.Scanner, current cursor, result *page) (isUsable bool, err error) {
	first, end := min(current.first, r.end), max(current.last, r.end)
	if first == end {
		return true, nil
	}
	changes := r.changes
	if changes == nil || first < changes.first || r.rest.lower >= changes.upper {
		changes = &changedCandidates{page{Selection: r.rest, maxBytes: indexPageBytes, maxCount: math.MaxInt32 / 2}, first, first}
	}
	for r.changes = nil; changes.end < end; {
		if isUsable, err = r.readChanges(ctx, scanner, changes, end); !isUsable || err != nil {
			return false, err
		}
	}
	r.changes = changes
	changes.trim()
	result.upper = min(result.upper, changes.upper)
	for _, changed := range changes.candidates {
		result.addCandidate(changed)
	}
	// An earlier trim may have kept candidates beyond the new bound.
	result.candidates = slices.DeleteFunc(result.candidates, func(kept candidate) bool { return !result.contains(kept.sortKey) })
	return true, nil
}

// readChanges extends changes by one list of keys, at most up to log position end.
func (r *Reader) readChanges(ctx context.Context, scanner *store.Scanner, changes *changedCandidates, end uint64) (isUsable bool, err error) {
	set := r.index.set
	if err := set.keyListSlots.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer set.keyListSlots.Release(1)
	keys, next, err := set.config.listChangedKeys(r.index.definition.Prefix, changes.end, end, math.MaxUint64)
	if err != nil || next < r.end {
		return false, nil //nolint:nilerr // The caller scans instead.
	}
	for _, key := range keys {
		match, found, err := r.readKey(ctx, scanner, key)
		if err != nil {
			return false, err
		} else if match.Key == "" || found.sortKey < r.rest.lower {
			continue
		}
		if changes.sizeBytes > indexPageBytes && r.acquireScanSlot() {
			changes.maxBytes = scanPageBytes
		}
		changes.addCandidate(found)
	}
	changes.end = next
	return true, nil
}

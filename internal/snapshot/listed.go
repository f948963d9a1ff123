package snapshot

import (
	"bytes"
	"context"
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

// fetchListedKeys requests, whole, the keys that a difference cannot bring up to date, and those that the verification has queued.
func (d *Download) fetchListedKeys(ctx context.Context) (_ *Step, err error) {
	p := &d.progress
	if len(d.listedKeys) == 0 && p.NeedsCheck {
		if d.listedKeys, err = d.findStaleKeys(ctx); err == nil && len(d.listedKeys) == 0 {
			p.NeedsCheck, p.ListedThrough, d.isSaved = false, nil, false
		}
	}
	if err != nil {
		d.listedKeys = nil
	}
	if len(d.listedKeys) == 0 {
		return nil, err
	}
	// A restart repeats the search, which may no longer find the partial key.
	first, isListed := slices.BinarySearchFunc(d.listedKeys, p.Partial.Key, bytes.Compare)
	if !isListed {
		first = 0
		d.dropPartialKey()
	}
	request, size := &Request{Interval: Interval{After: p.ListedThrough}, NeedsPlain: d.needsPlain, OmitsMarkers: p.OmitsMarkers}, 0
	for i := first; i < len(d.listedKeys) && size < maxListedBytes; i++ {
		request.Keys, request.Through, size = append(request.Keys, d.listedKeys[i]), d.listedKeys[i], size+len(d.listedKeys[i])+1
		if d.verifier != nil {
			held, err := d.listHeldNames(d.listedKeys[i])
			if err != nil {
				return nil, err
			}
			request.HeldNames, size = append(request.HeldNames, held), size+len(held)*heldNameBytes
		}
	}
	d.continuePartialKey(request)
	return &Step{Request: request}, nil
}

// heldNameBytes is the typical size of a name in a request.
const heldNameBytes = 11

// listHeldNames returns the names of the least live versions of key.
func (d *Download) listHeldNames(key []byte) (names []store.Name, err error) {
	live, err := d.destination.FindVersions(key)
	for _, entry := range live[max(0, len(live)-maxHeldNames):] {
		names = append(names, store.MakeName(entry.Version))
	}
	return names, err
}

// maxFoundBytes limits the keys that one search returns.
const maxFoundBytes, keyOverheadBytes = 2 << 20, 32

// findStaleKeys returns the next keys after ListedThrough whose stored versions are not those of the current target.
//
// A key that the target did not send has no version outside an earlier target. If the target also contains every stored
// version of it, both have the same live versions. Otherwise the key is stale, as is one that lacks a content that is needed.
func (d *Download) findStaleKeys(ctx context.Context) (keys [][]byte, err error) {
	p, size := d.getPass(), 0
	file, err := d.openContext(p)
	if err != nil {
		return nil, err
	}
	isStale := func(version store.SnapshotVersion) (bool, error) {
		if version.Dot.IsLegacy() {
			return version.Content == nil, nil // That includes a key without versions.
		}
		dot := version.Dot
		entry, err := file.Find(dot.Writer)
		if err != nil || entry.Count > 0 && !entry.Covers(dot) {
			return true, err
		}
		if entry.Count > 0 && version.Content != nil {
			return false, nil
		}
		// A writer that is absent from the target's entries has no block there outside the base.
		mine, err := d.destination.FindContextEntry(dot.Writer)
		return !mine.Covers(dot) || entry.Count == 0 && mine.Position >= p.BaseEnd, err
	}
	err = d.visitVersions(ctx, func(version store.SnapshotVersion) (bool, error) {
		if bytes.Compare(version.Key, d.progress.ListedThrough) <= 0 || len(keys) > 0 && bytes.Equal(version.Key, keys[len(keys)-1]) {
			return true, nil
		}
		isStale, err := isStale(version)
		if isStale {
			keys, size = append(keys, slices.Clone(version.Key)), size+len(version.Key)+keyOverheadBytes
		}
		return size < maxFoundBytes, err
	})
	return keys, err
}

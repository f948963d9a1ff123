package dagkv

import (
	"bytes"
	"slices"

	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

// A put of a value with stamps keeps them, so they do not show that it has replaced the whole document. Only the key's history does.

// putFinder searches the versions that a RaceGuard protects for one that is not a patch.
type putFinder struct {
	guard *store.RaceGuard
	// checked has, for each key, the live versions of the last search that found none. A further attempt of a batch stops at them.
	checked map[string][]store.Entry
}

// hasProtectedVersion reports whether findPut has a version to read.
func (f *putFinder) hasProtectedVersion(live []store.Entry) bool {
	return slices.ContainsFunc(live, func(entry store.Entry) bool { return f.guard.IsProtected(entry.Position, entry.Version.Time) })
}

// findPut reports whether a protected version that may not be a patch is among live, or is superseded by them.
func (f *putFinder) findPut(replicaStore *store.Store, key string, live []store.Entry) (found bool, err error) {
	var walk versionWalk
	for walk.start(replicaStore, []byte(key), live); len(walk.pending) > 0; {
		version := walk.removeNext()
		if !f.guard.IsProtectedTime(version.Time) {
			break
		}
		if slices.ContainsFunc(f.checked[key], func(entry store.Entry) bool { return entry.Version == version }) {
			continue
		}
		step, err := walk.readVersion(version)
		if err != nil {
			return false, err
		}
		if step.hasBlock && !f.guard.IsProtected(step.position, uint64(step.writeTime.UnixMilli())) {
			continue
		}
		if isPatch, err := walk.isPatch(step); err != nil || !isPatch {
			return true, err
		}
		walk.addPending(step.supersedes)
	}
	if f.checked == nil {
		f.checked = make(map[string][]store.Entry)
	}
	f.checked[key] = live
	return false, nil
}

// isPatch reports whether step has a stamp of the time of its block that no stored version which it supersedes has.
func (w *versionWalk) isPatch(step walkStep) (bool, error) {
	var written, superseded document.Document
	if isDocument := step.hasBlock && written.Parse(bytes.Clone(step.Value), step.version.Time) == nil; !isDocument {
		return false, nil
	}
	for _, version := range step.supersedes {
		base, err := w.readVersion(version)
		if err != nil {
			return false, err
		}
		if superseded.Parse(base.Value, version.Time) == nil {
			written.ClearKnownTimes(&superseded)
		}
	}
	// A batch may be dated store.MaxClockLead after its stamps.
	return int64(written.GetLatestTime()) >= step.writeTime.Add(-store.MaxClockLead).UnixMilli(), nil
}

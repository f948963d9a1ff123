package dagkv

import (
	"bytes"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

// A put of a value with stamps keeps them, so they do not show that it has replaced the whole document. Only the key's history does.

// putFinder searches the versions that a RaceGuard protects for one that is not a patch.
type putFinder struct {
	guard *store.RaceGuard
	queue *patchQueue
	// checked has, for each key, the live versions of the last search that found none. A further attempt of a batch stops at them.
	checked map[string][]store.Entry
}

// putSearch is a search from live that found no put which guard protects.
type putSearch struct {
	guard *store.RaceGuard
	live  []store.Entry
}

// listChecked returns the versions of key at which a search can stop.
func (f *putFinder) listChecked(key string) []store.Entry {
	f.queue.mutex.Lock()
	defer f.queue.mutex.Unlock()
	if search, found := f.queue.searches[key]; found && search.guard.Covers(f.guard) {
		return slices.Concat(f.checked[key], search.live)
	}
	return f.checked[key]
}

// recordSearch records that a search from live found no put.
func (f *putFinder) recordSearch(key string, live []store.Entry) {
	if f.checked == nil {
		f.checked = make(map[string][]store.Entry)
	}
	f.checked[key] = live
	f.queue.mutex.Lock()
	defer f.queue.mutex.Unlock()
	if f.queue.searches == nil {
		f.queue.searches = make(map[string]putSearch)
	}
	if f.queue.last[key] != nil {
		f.queue.searches[key] = putSearch{f.guard, live}
	}
}

// hasProtectedVersion reports whether findPut has a version to read.
func (f *putFinder) hasProtectedVersion(live []store.Entry) bool {
	return slices.ContainsFunc(live, func(entry store.Entry) bool { return f.guard.IsProtected(entry.Position, entry.Version.Time) })
}

// findPut reports whether a protected version that may not be a patch is among live, or is superseded by them.
func (f *putFinder) findPut(replicaStore *store.Store, key string, live []store.Entry) (found bool, err error) {
	var walk versionWalk
	checked := f.listChecked(key)
	for walk.start(replicaStore, []byte(key), live); len(walk.pending) > 0; {
		version := walk.removeNext()
		if !f.guard.IsProtectedTime(version.Time) {
			break
		}
		if slices.ContainsFunc(checked, func(entry store.Entry) bool { return entry.Version == version }) {
			continue
		}
		step, err := walk.readVersion(version)
		if err != nil {
			return false, err
		}
		if step.hasBlock && !f.guard.IsProtected(step.position, version.Time) {
			continue
		}
		// A block with an unprotected time can still supersede a protected put, after a delayed commit or with a slow clock.
		if f.guard.IsProtectedTime(uint64(step.writeTime.UnixMilli())) || !step.hasBlock {
			if isPatch, err := walk.isPatch(step); err != nil || !isPatch {
				return true, err
			}
		}
		walk.addPending(step.supersedes)
	}
	f.recordSearch(key, live)
	return false, nil
}

// isPatch reports whether step has the value that a patch at the time of its block makes of the versions that it supersedes.
// It reports false if one of those is not stored.
func (w *versionWalk) isPatch(step walkStep) (bool, error) {
	var written, base document.Document
	if isDocument := step.hasBlock && written.Parse(bytes.Clone(step.Value), step.version.Time) == nil; !isDocument {
		return false, nil
	}
	err := w.mergeSuperseded(&base, step)
	if errors.Is(err, store.ErrPruned) || errors.Is(err, document.ErrNotDocument) || errors.Is(err, document.ErrTooLarge) {
		return false, nil
	}
	return err == nil && written.IsPatchOf(&base, uint64(step.writeTime.UnixMilli()), uint64(store.MaxClockLead.Milliseconds())), err
}

// mergeSuperseded sets merged, which is empty, to the document of the versions that step supersedes.
func (w *versionWalk) mergeSuperseded(merged *document.Document, step walkStep) error {
	if len(step.supersedes) == 0 {
		return nil
	}
	entries := make([]store.Entry, 0, len(step.supersedes))
	for _, version := range slices.Backward(step.supersedes) {
		entries = append(entries, store.Entry{Version: version})
	}
	readStep := func(entry store.Entry) (walkStep, error) {
		superseded, err := w.readVersion(entry.Version)
		if err == nil && !superseded.hasContent {
			err = store.ErrPruned
		}
		return superseded, err
	}
	winner, err := readStep(entries[0])
	if err != nil || winner.Deleted {
		merged.Reset(winner.version.Time)
		return err
	}
	_, err = mergeVersions(merged, bytes.Clone(winner.Value), entries, func(entry store.Entry) (store.Content, error) {
		loser, err := readStep(entry)
		return store.Content{Value: loser.Value}, err
	})
	return err
}

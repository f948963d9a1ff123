package sim

import (
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

// A node that takes one branch of a fork for the other has ancestors of its heads whose versions it lacks. Its write descends
// from those blocks, but no client has seen their versions, so they must stay live on every node as concurrent edits do.

// shownVersions has the live versions that a node passed to the conditions of one write, by key, and its view before that write.
type shownVersions struct {
	view         *store.View
	entriesByKey map[string][]store.Entry
}

// recordShownVersions returns what the conditions of write will see, or nil if no writer of the run can fork.
func (n *node) recordShownVersions(write *store.Write) *shownVersions {
	if len(n.world.model.forks) == 0 {
		return nil
	}
	shown := &shownVersions{view: n.process.view, entriesByKey: make(map[string][]store.Entry)}
	for i := range write.Operations {
		key := string(write.Operations[i].Key)
		write.Operations[i].Condition = func(live []store.Entry) bool {
			shown.entriesByKey[key] = slices.Clone(live)
			return true
		}
	}
	return shown
}

// findUnseenWrites sets added.unseenByKey. The caller has not yet added the block to its own history.
func (m *model) findUnseenWrites(added *modelBlock) {
	if added.shown == nil {
		return
	}
	added.unseenByKey = make(map[string][]*modelBlock)
	for key, entries := range added.shown.entriesByKey {
		for _, live := range m.findLiveWrites(key, added.history) {
			version := live.findOperation(key).Version
			if !slices.ContainsFunc(entries, func(entry store.Entry) bool { return entry.Version == version }) {
				added.unseenByKey[key] = append(added.unseenByKey[key], live)
			}
		}
	}
	if len(added.unseenByKey) > 0 {
		m.uncheckedWrites = append(m.uncheckedWrites, added)
	}
}

// supersedes reports whether the write of key in b, which is not reissued, supersedes that in earlier.
func (b *modelBlock) supersedes(key string, earlier *modelBlock) bool {
	return b.history.Test(earlier.index) && !slices.Contains(b.unseenByKey[key], earlier)
}

// checkUnseenWrites requires that a write has seen every live version of its key, unless a hidden fork made that version
// doubtful on its node: a doubtful block has written or superseded it.
func (w *world) checkUnseenWrites() {
	m := w.model
	for _, b := range m.uncheckedWrites {
		doubtful := m.findDoubtfulBlocks(b.shown.view)
		for _, operation := range b.operations {
			key := string(operation.Key)
			for _, unseen := range b.unseenByKey[key] {
				isCause := func(writer *modelBlock) bool { return doubtful.Test(writer.index) && writer.history.Test(unseen.index) }
				if !slices.ContainsFunc(m.writers[key], isCause) {
					w.failf("I1: %s writes key %q in block %v without the live version of block %v", b.author, key, b, unseen)
				}
			}
		}
	}
	m.uncheckedWrites = nil
}

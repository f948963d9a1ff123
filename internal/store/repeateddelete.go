package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// A peer that has miscounted a delete keeps the value. Once the marker of its purge is collected, that value looks like a write that the others have miscounted.
// A relay that has merged the value's own block knows better. No name or count can tell that to the other nodes, so it supersedes the value again.

// maxRepeatedDeletes limits the blocks of one installation. The next verification finds the other versions.
const maxRepeatedDeletes = 1024

// isPurgedLocally reports whether this relay has merged the original of theirs, a value of the current key, and only later blocks have emptied that key.
func (in *Installation) isPurgedLocally(theirs Entry) bool {
	m, view := &in.keys, in.start
	if !in.store.options.IsRelay || theirs.Deleted || len(m.local.entries) > 0 || !m.local.purges.MayHaveSuperseded(theirs.Version) || view.CorrectionCount > 0 {
		return false
	}
	positions, err := in.store.state.FindPositionsByCheck(uint32(theirs.Version.HashPrefix >> 32))
	m.lookupError = cmp.Or(m.lookupError, err)
	return slices.ContainsFunc(positions, func(position uint64) bool {
		// A later state merge may have removed the version by a false count.
		if position >= view.End || slices.ContainsFunc(view.Holes, func(hole Hole) bool { return hole.End > position }) {
			return false
		}
		link, err := in.store.ReadLink(position)
		return err == nil && link.Hash.ID().HashPrefix() == theirs.Version.HashPrefix
	})
}

// addRepeatedDelete takes a version for which isPurgedLocally holds. Its tombstone has the earliest possible time,
// so that it wins against no write that the purged one would have lost to.
func (in *Installation) addRepeatedDelete(version block.Version) {
	if m := &in.keys; len(m.repeatedDeletes) < maxRepeatedDeletes {
		operation := block.Operation{Key: bytes.Clone(m.key), Deleted: true, Supersedes: []block.Version{version}}
		m.repeatedDeletes = append(m.repeatedDeletes, &block.Block{Time: version.Time + 1, Author: []byte(in.store.options.Author), Operations: []block.Operation{operation}})
	}
}

// commitRepeatedDeletes follows the switch. After a failure the states still differ, and the next verification repeats it.
func (in *Installation) commitRepeatedDeletes() {
	s, deletes := in.store, in.keys.repeatedDeletes
	if len(deletes) == 0 {
		return
	}
	var byteCount int64
	for _, content := range deletes {
		byteCount += int64(content.Size())
	}
	err := s.requireSpace(localCopyCount*byteCount, SpaceCritical)
	if err == nil {
		err = s.commitDurably(func() error { return s.commitAboveHeads(deletes...) })
	}
	s.options.Logger.Warn("a peer has values whose deletes are purged, as after a clone of a running node; they are deleted again", "count", len(deletes), "error", err)
}

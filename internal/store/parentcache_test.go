package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

func TestOldParentIsReadFromTheIndexOnceUntilItIsPruned(t *testing.T) {
	t.Parallel()
	const parentPosition = 10
	h := generateChain(t, 50, 10)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks, 10)
	requireNoError(t, s.flushToIndex())
	parent := h.blocks[parentPosition]
	s.deliver([]*testBlock{h.add(t, block.Block{Time: 1000}, parent.hash)}, 1)

	// Without its index entry, only the cache has the parent's position.
	run := s.index.NewRun("test")
	defer run.Discard()
	run.Put([]byte(keyspace.MakeIDKey(keyspace.Position, parent.hash.ID())), nil)
	requireNoError(t, run.Commit())
	requireParentAt := func(expected uint64) {
		t.Helper()
		if position, found, err := s.findMergedParent(parent.getRef()); err != nil || !found || position != expected {
			t.Fatalf("the parent has position %d, found %t, error %v; expected position %d", position, found, err, expected)
		}
	}
	requireParentAt(parentPosition)
	s.pruneAll()
	requireParentAt(unknownPosition)
}

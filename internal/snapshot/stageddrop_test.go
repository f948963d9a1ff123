package snapshot

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
)

// openAuthorReplica returns an empty replica of the author of makeFormat1Chain.
func openAuthorReplica(t *testing.T) *replica {
	authorStore, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "data", Author: "writer", Manual: true})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, authorStore.Close()) })
	author := *openReplica(t, "writer", vfs.NewMem())
	author.Store = authorStore
	return &author
}

// A wiped device has fetched its own earlier blocks without their ancestor, so they are in no orphan file.
func TestDropStagedKeepsOwnWritesFromAPeer(t *testing.T) {
	t.Parallel()
	for name, isUnplaced := range map[string]bool{"staged": false, "unplaced": true} {
		t.Run(name, func(t *testing.T) {
			chain := makeFormat1Chain(t)
			origin, source := openReplica(t, "origin", vfs.NewMem()), openReplica(t, "source", vfs.NewMem())
			origin.ingestBlocks(t, chain[:6])
			source.mergeState(origin, true)
			author := openAuthorReplica(t)
			if author.ingestBlocks(t, chain[8:]); isUnplaced {
				author.mergeState(source, true)
			} else {
				author.ingestBlocks(t, chain[:6])
			}
			author.finishMaintenance()
			kept := buildPack(t, chain[8:]).Hashes()
			requireDropped := func(expectedCount uint64) {
				t.Helper()
				if droppedCount, err := author.DropStaged(); droppedCount != expectedCount || err != nil {
					t.Fatalf("DropStaged = %d, %v, expected %d blocks", droppedCount, err, expectedCount)
				}
				author.finishMaintenance()
				kept = kept[expectedCount:]
				author.requireExported(t, kept)
			}
			requireDropped(0)
			// A block can be dropped once the device has written its keys again, as by an import.
			for _, key := range []string{"1", "2"} {
				requireNoError(t, author.Write(&store.Write{Author: "writer", Now: time.UnixMilli(1000), Operations: []store.Operation{{Key: []byte(key)}}}))
				requireDropped(1)
			}
		})
	}
}

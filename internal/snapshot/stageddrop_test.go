package snapshot

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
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

// openDropFixture returns a chain, and a replica of its author that has merged chain[:6] and staged chain[8:], which write the keys "1" and "2".
func openDropFixture(t *testing.T) ([]*oracleBlock, *replica) {
	chain, author := makeFormat1Chain(t), openAuthorReplica(t)
	author.ingestBlocks(t, chain[:6])
	author.ingestBlocks(t, chain[8:])
	return chain, author
}

func (r *replica) writeKey(t *testing.T, author, key string, timeMillis int64) {
	t.Helper()
	requireNoError(t, r.Write(&store.Write{Author: author, Now: time.UnixMilli(timeMillis), Operations: []store.Operation{{Key: []byte(key)}}}))
}

func (r *replica) requireDropped(t *testing.T, expectedCount uint64) {
	t.Helper()
	if droppedCount, err := r.DropStaged(); droppedCount != expectedCount || err != nil {
		t.Fatalf("DropStaged = %d, %v, expected %d blocks", droppedCount, err, expectedCount)
	}
	r.finishMaintenance()
}

func TestDropStagedRemovesAWriteWhoseReplacementIsSuperseded(t *testing.T) {
	t.Parallel()
	chain, author := openDropFixture(t)
	author.writeKey(t, "writer", "1", 1000)
	for _, key := range []string{"1", "1", "2"} {
		author.writeKey(t, "other", key, 2000)
	}
	author.requireDropped(t, 1)
	author.requireExported(t, buildPack(t, chain[9:]).Hashes())
}

func TestDropStagedRemovesAWriteWhoseReplacementIsPruned(t *testing.T) {
	t.Parallel()
	chain, author := openDropFixture(t)
	author.writeKey(t, "writer", "1", 1000)
	author.writeKey(t, "other", "1", 2000)
	author.writeKey(t, "other", "2", 2000)
	author.pruneBelow(author.View().End)
	author.requireDropped(t, 1)
	author.requireExported(t, buildPack(t, chain[9:]).Hashes())
}

// stageOwnWrite returns a replica that has staged a write of its own author at timeMillis, above a gap.
func stageOwnWrite(t *testing.T, timeMillis uint64, value string, merged ...block.Operation) *replica {
	o := oracle{t: t, byHash: make(map[block.Hash]*oracleBlock)}
	chain := []*oracleBlock{o.add(block.Block{Time: 1, Author: []byte("founder")}, nil)}
	for _, operations := range [][]block.Operation{
		append([]block.Operation{{Key: []byte("first")}}, merged...), {{Key: []byte("gap")}}, {{Key: []byte("key"), Value: []byte(value)}},
	} {
		chain = append(chain, o.add(block.Block{Time: timeMillis, Author: []byte("writer"), Operations: operations}, chain[len(chain)-1:]))
	}
	author := openAuthorReplica(t)
	author.ingestBlocks(t, chain[:2])
	author.ingestBlocks(t, chain[3:])
	return author
}

func TestDropStagedRemovesAWriteThatWasImportedWithASlowClock(t *testing.T) {
	t.Parallel()
	author := stageOwnWrite(t, 5000, "")
	author.writeKey(t, "writer", "key", 1000)
	author.requireDropped(t, 1)
}

func TestDropStagedKeepsAWriteAtTheMaximumTime(t *testing.T) {
	t.Parallel()
	stageOwnWrite(t, block.MaxTime, "new", block.Operation{Key: []byte("key"), Value: []byte("old")}).requireDropped(t, 0)
}

// The kept blocks have dots, so no format 1 block starts the pass over them.
func TestKeptBlocksMergeWhenTheirParentsDo(t *testing.T) {
	t.Parallel()
	origin, author := openFounder(t, "origin"), openAuthorReplica(t)
	author.pull(origin)
	for index, name := range []string{"other", "writer", "other", "writer", "writer"} {
		origin.writeKey(t, name, strconv.Itoa(index), 1000)
	}
	for _, positions := range []store.Range{{First: 4, End: 6}, {First: 2, End: 4}} {
		author.pullRange(origin, positions)
	}
	author.requireDropped(t, 1)
	if view := author.View(); view.StagedCount != 0 || view.MissingCount != 0 {
		t.Fatalf("%d blocks are staged and %d missing, expected none", view.StagedCount, view.MissingCount)
	}
	for _, position := range []uint64{1, 3} {
		author.pullRange(origin, store.Range{First: position, End: position + 1})
		author.finishMaintenance()
	}
	requireNoError(t, author.Sync())
	requireEqualLines(t, "author", author.listVersions(), origin.listVersions())
	author.requireExported(t, nil)
}

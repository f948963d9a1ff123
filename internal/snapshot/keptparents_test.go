package snapshot

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/staging"
)

// The first staging.MaxMissing kept blocks each wait for a parent that never arrives.
func TestKeptBlockMergesAboveTheLimitOfMissingBlocks(t *testing.T) {
	t.Parallel()
	origin, author := openFounder(t, "origin"), openAuthorReplica(t)
	author.pull(origin)
	o := oracle{t: t, byHash: make(map[block.Hash]*oracleBlock)}
	for len(o.blocks) < staging.MaxMissing {
		for range 1024 {
			key := fmt.Append(nil, len(o.blocks))
			parent := &oracleBlock{link: block.Link{Hash: sha256.Sum256(key)}, history: &blockSet{}}
			o.add(block.Block{Time: 1, Author: []byte("writer"), Operations: []block.Operation{{Key: key}}}, []*oracleBlock{parent})
		}
		author.ingestBlocks(t, o.blocks[len(o.blocks)-1024:])
		if len(o.blocks)%8192 == 0 {
			author.requireDropped(t, 0)
		}
	}
	origin.writeKey(t, "other", "parent", 1000)
	origin.writeKey(t, "writer", "child", 1000)
	author.pullRange(origin, store.Range{First: 2, End: 3})
	author.requireDropped(t, 0)
	author.pullRange(origin, store.Range{First: 1, End: 2})
	author.finishMaintenance()
	requireNoError(t, author.Sync())
	requireEqualLines(t, "author", author.describe(), origin.describe())
}

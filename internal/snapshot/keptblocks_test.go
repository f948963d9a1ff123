package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// openKeptFixture returns a replica that has kept chain[first:] in a drop. With hasLegacyHorizon, it has taken chain[:2] as state before.
func openKeptFixture(t *testing.T, chain []*oracleBlock, first int, hasLegacyHorizon bool) *replica {
	author := openAuthorReplica(t)
	if hasLegacyHorizon {
		author.mergeState(openChainReplica(t, chain[:2]), true)
	}
	// The newest block comes first, as in a walk from the heads.
	for index := len(chain) - 1; index >= first; index-- {
		_, err := author.IngestAbove(author.View().LegacyHorizon.End, buildPack(t, chain[index:index+1]), nil, time.Time{})
		requireNoError(t, err)
	}
	requireNoError(t, author.Sync())
	author.requireDropped(t, 0)
	return author
}

func openChainReplica(t *testing.T, blocks []*oracleBlock) *replica {
	r := openReplica(t, "origin", vfs.NewMem())
	r.ingestBlocks(t, blocks)
	return r
}

// Each snapshot ends at chain[end-1]. The kept chain[5] and chain[6] have no live version in the whole chain.
func TestSnapshotDecidesKeptFormat1Blocks(t *testing.T) {
	t.Parallel()
	chain := makeFormat1Chain(t)
	for _, ends := range [][]int{{10}, {5}, {3, 5}, {7}} {
		for _, hasLegacyHorizon := range []bool{false, true} {
			author, source := openKeptFixture(t, chain, 5, hasLegacyHorizon), openChainReplica(t, chain[:1])
			for _, end := range ends {
				source.ingestBlocks(t, chain[:end])
				source.writeKey(t, "other", "above", 1000) // The parent of a kept block is then no head.
				author.mergeState(source, true)
				author.finishMaintenance()
			}
			requireNoError(t, author.Sync())
			author.requireExported(t, nil)
			source.ingestBlocks(t, chain)
			requireEqualLines(t, "author", author.describe(), source.describe())
		}
	}
}

// The first snapshot contains the kept blocks, and its sender cannot tell. The sender of the second one lacks them.
func TestDenialDoesNotMergeAKeptBlockOfAnEarlierHole(t *testing.T) {
	t.Parallel()
	chain := makeFormat1Chain(t)
	author, pruned := openKeptFixture(t, chain[:6], 4, false), openReplica(t, "pruned", vfs.NewMem())
	pruned.mergeState(openChainReplica(t, chain), true)
	author.mergeState(pruned, true)
	author.finishMaintenance()
	stale := openChainReplica(t, chain[:4])
	stale.writeKey(t, "other", "above", 1000)
	c := stale.openSender().connect(author.startDownload())
	c.isExclusive = true
	c.download.SetPolicy(Policy{AllowsInexact: true})
	requireNoError(t, c.run())
	author.install(c.download)
	author.finishMaintenance()
	author.requireExported(t, slices.Concat(buildPack(t, chain[5:6]).Hashes(), buildPack(t, chain[4:5]).Hashes()))
}

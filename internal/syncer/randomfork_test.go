package syncer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

var forkSeedCount = flag.Uint64("fork-seeds", 20, "the number of histories of TestRandomForksConverge")

// Two authors share a writer, and three nodes take arbitrary blocks of their logs and prune. Two of those then sync alone.
func TestRandomForksConverge(t *testing.T) {
	t.Parallel()
	keys := []string{"a", "b", "c", "d", "e", "f"}
	for seed := range *forkSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			network, random := newTestNetwork(t), rand.New(rand.NewPCG(seed, 0))
			authors := []*testNode{network.addNode("author0", false), network.addNode("author1", false)}
			nodes := []*testNode{network.addNode("relay", true), network.addNode("tablet", false)}
			var forkedCounts, ownCounts [2]uint64
			for step := range uint64(40) {
				index, node := random.IntN(2), nodes[random.IntN(2)]
				author := authors[index]
				switch end := author.store.View().End; random.IntN(10) {
				case 0, 1:
					forkedCounts[index]++
					author.writeBlock(block.Dot{Writer: forkedWriter, Sequence: forkedCounts[index]}, 10+step, keys[random.IntN(len(keys))])
				case 2, 3:
					ownCounts[index]++
					author.writeBlock(block.Dot{Writer: block.Writer(2+index) * forkedWriter, Sequence: ownCounts[index]}, 10+step, keys[random.IntN(len(keys))])
				case 4:
					node.pruneLog()
				case 5:
					node.copyLog(author)
				default:
					first := end - 1 - random.Uint64N(min(end, 4))
					node.copyBlocks(author, store.Range{First: first, End: first + 1})
				}
				network.step()
			}
			network.nodes = nodes
			network.connect(nodes[1], nodes[0])
			network.maintainUntil(backoff.ConvergenceTime, "both nodes have the same heads and versions", func() bool {
				return nodes[0].store.View().Digest() == nodes[1].store.View().Digest() &&
					!slices.ContainsFunc(keys, func(key string) bool { return !slices.Equal(nodes[0].listVersions(key), nodes[1].listVersions(key)) })
			})
		})
	}
}

package snapshot

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/journal"
)

// inflateBlockCount makes the sender count excessCount blocks that it lacks.
func (c *connection) inflateBlockCount(excessCount uint64) {
	c.onChunk = func(chunk *Chunk) error {
		if chunk.Target != nil {
			chunk.Target.BlockCount += excessCount
		}
		return nil
	}
}

// The block counts reveal a false base only if both are exact, and the second release may have inflated the sender's.
func TestPruneDuringDownloadLosesNoVersionInTheNextMerge(t *testing.T) {
	t.Parallel()
	const keyCount, holeLength = 16, 300
	for name, test := range map[string]struct {
		excessCount uint64
	}{"exact count": {}, "inflated count": {holeLength}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random, first := rand.New(rand.NewPCG(1, 0)), openFounder(t, "relay-a")
			second, tablet := openReplica(t, "relay-b", vfs.NewMem()), openReplica(t, "tablet", vfs.NewMem())
			tablet.pull(first)
			first.writeRandom(random, keyCount, holeLength)
			c := first.openSender().connect(tablet.startDownload())
			c.isExclusive, c.remainingChunks = true, 1
			if err := c.run(); !errors.Is(err, errDisconnected) {
				t.Fatalf("the first connection ended with %v, expected errDisconnected", err)
			}
			tablet.writeRandom(random, keyCount, 2)
			second.pull(tablet)
			_, err := tablet.Confirm(journal.Peer{Name: "relay", IsRelay: true}, []journal.Count{journal.MakeCount(tablet.View().Replication.Last)})
			requireNoError(t, err)
			tablet.pruneBelow(tablet.View().End)
			c.remainingChunks = math.MaxInt
			requireNoError(t, c.run())
			tablet.install(c.download)
			if view := tablet.View(); view.GetPrunedEnd() <= view.Holes[1].Stamp {
				t.Fatalf("the pruned prefix ends at %d, expected a position after the Stamp %d", view.GetPrunedEnd(), view.Holes[1].Stamp)
			}

			second.writeRandom(random, keyCount, 3*holeLength)
			c = second.openSender().connect(tablet.startDownload())
			c.inflateBlockCount(test.excessCount)
			requireNoError(t, c.run())
			tablet.install(c.download)
			first.pull(second)
			requireEqualLines(t, tablet.name, tablet.listVersions(), first.listVersions())
		})
	}
}

package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// Each state of the peer has headsPerHole new heads, and the tablet merges a block of its own before it.
func TestPruningLimitsTheMemoryOfHoles(t *testing.T) {
	t.Parallel()
	const headsPerHole = 250
	for name, test := range map[string]struct {
		isPeerRelay bool
		limit       int
	}{"with a relay": {true, holeBudgetBytes}, "without one": {false, unconfirmedBudgetFactor * holeBudgetBytes}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t)
			tablet, peer := network.addNode("tablet", false), network.addNode("peer", test.isPeerRelay)
			tablet.config.RetentionBytes = DefaultRetentionBytes
			genesis := peer.readLink(0)
			roundCount := uint64(test.limit/(headsPerHole*128) + 4)
			for round := range int(roundCount) {
				tablet.write(fmt.Sprint("stored-", round), 1)
				peer.writeBlock(block.Dot{Writer: forkedWriter - 1, Sequence: uint64(round + 1)}, uint64(round+10), "linked")
				for index := range headsPerHole {
					content := makeWriteBlock(fmt.Sprint(round, "/", index))
					content.Author, content.Dot = []byte("writer"), block.Dot{Writer: forkedWriter + block.Writer(round*headsPerHole+index), Sequence: 1}
					peer.ingest([]block.Link{genesis}, content)
				}
				peer.pruneLog()
				link := network.connect(peer, tablet)
				network.converge(time.Minute)
				network.maintainUntil(time.Minute, "the holes are within their budget", func() bool {
					holes, byteCount := tablet.store.View().Holes, 0
					for _, hole := range holes[min(1, len(holes)-1) : len(holes)-1] {
						byteCount += hole.EstimateMemory()
					}
					return byteCount <= test.limit
				})
				link.close(nil)
			}
			requireSnapshotCount(t, tablet, roundCount)
			if view := tablet.store.View(); view.GetPrunedEnd() == 0 || len(view.Holes) < 4 || !tablet.hasKey("stored-0/0") {
				t.Errorf("the tablet has pruned %d blocks and has %d holes, expected the newest holes and every key", view.GetPrunedEnd(), len(view.Holes))
			}
		})
	}
}

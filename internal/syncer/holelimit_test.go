package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

func TestKnownFaultTabletHasNoLimitOnNeededHoles(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, peer := network.addNode("tablet", false), network.addNode("peer", false)
	for index := range uint64(maxOptionalHoles + 2) {
		tablet.write(fmt.Sprint("stored-", index), 1)
		peer.writeBlock(block.Dot{Writer: forkedWriter, Sequence: index + 1}, index+10, "pruned")
		peer.pruneLog()
		link := network.connect(peer, tablet)
		network.converge(time.Minute)
		link.close(nil)
	}
	holeCount := len(tablet.store.View().Holes)
	expectFailure(t, holeCount <= maxOptionalHoles, fmt.Sprintf("the tablet lists %d holes", holeCount))
}

// The simulator's check of I6 allows 64 entries on an idle node, and Frontier.holeHeads has one for each head of a hole.
func TestKnownFaultHeadsOfOptionalHolesExceedTheIdleLimit(t *testing.T) {
	t.Parallel()
	const maxIdleEntries, headsPerHole = 64, 3
	network := newTestNetwork(t)
	tablet, relay := network.addNode("tablet", false), network.addNode("relay", true)
	relay.config.SnapshotMinBytes = 1
	writers := make([]*testNode, headsPerHole)
	for index := range writers {
		writers[index] = network.addNode(fmt.Sprint("writer-", index), false)
	}
	synchronizeWithRelay := func(node *testNode) {
		link := network.connect(node, relay)
		network.maintainUntil(time.Minute, "the node has the relay's heads", func() bool { return node.store.View().Digest() == relay.store.View().Digest() })
		link.close(nil)
	}
	for range maxOptionalHoles {
		for index, writer := range writers {
			for range 4 {
				writer.write(fmt.Sprint("key-", index), 20)
			}
		}
		for _, writer := range writers {
			synchronizeWithRelay(writer)
		}
		synchronizeWithRelay(tablet)
	}
	headCount := 0
	for _, hole := range tablet.store.View().Holes {
		headCount += len(hole.Heads)
	}
	expectFailure(t, headCount <= maxIdleEntries, fmt.Sprintf("the tablet's holes have %d heads", headCount))
}

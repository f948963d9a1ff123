package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// The tablet's only peer has the format 1 parent of the staged block in a hole too, so neither can recognize that parent.
func TestKnownFaultMergedFormat1BlockCountsAsMissing(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, peer, _ := startUpgradedSite(network)
	_, err := peer.FinishUpgrade()
	requireNoError(t, err)
	network.maintainUntil(time.Minute, "the peer merges the state", func() bool { return peer.hasKey("later") })
	tablet := network.addNode("tablet", false)
	child := &block.Block{Dot: block.Dot{Writer: forkedWriter, Sequence: 1}, Time: 20, Author: []byte("writer")}
	child.Operations = []block.Operation{{Key: []byte("child")}}
	tablet.ingest([]block.Link{relay.readLink(relay.store.View().End - 1)}, child)
	network.connect(tablet, peer)
	if network.maintainFor(3 * time.Minute); !tablet.hasKey("later") {
		t.Fatal("the tablet lacks the write of the staged block's parent")
	}
	expectFailure(t, tablet.store.View().MissingCount == 0 && tablet.hasKey("child"), "a staged block waits for a parent that a snapshot has merged")
}

package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// mergeChildOfLegacyBlock reports whether a tablet merges a staged block whose format 1 parent is the last block of the relay but parentDepth.
// The tablet's only peer has that parent in a hole too.
func mergeChildOfLegacyBlock(t *testing.T, parentDepth uint64) bool {
	network := newTestNetwork(t)
	relay, peer, _ := startUpgradedSite(network)
	_, err := peer.FinishUpgrade()
	requireNoError(t, err)
	network.maintainUntil(time.Minute, "the peer merges the state", func() bool { return peer.hasKey("later") })
	tablet := network.addNode("tablet", false)
	child := &block.Block{Dot: block.Dot{Writer: forkedWriter, Sequence: 1}, Time: 20, Author: []byte("writer")}
	child.Operations = []block.Operation{{Key: []byte("child")}}
	tablet.ingest([]block.Link{relay.readLink(relay.store.View().End - 1 - parentDepth)}, child)
	network.connect(tablet, peer)
	if network.maintainFor(3 * time.Minute); !tablet.hasKey("later") {
		t.Fatal("the tablet lacks the write of the staged block's parent")
	}
	return tablet.store.View().MissingCount == 0 && tablet.hasKey("child")
}

func TestHeadOfASendersLegacyHorizonIsNotMissing(t *testing.T) {
	t.Parallel()
	if !mergeChildOfLegacyBlock(t, 0) {
		t.Error("a staged block waits for a parent that a snapshot has merged")
	}
}

// No snapshot has named the parent, so neither node can recognize it.
func TestKnownFaultMergedFormat1BlockCountsAsMissing(t *testing.T) {
	t.Parallel()
	expectFailure(t, mergeChildOfLegacyBlock(t, 1), "a staged block waits for a parent that a snapshot has merged")
}

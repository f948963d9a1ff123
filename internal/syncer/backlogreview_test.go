package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/wire"
)

// newFollower returns a current tablet, and the end of its relay, which delivers bytesPerStep.
func newFollower(t *testing.T, bytesPerStep int) (network *testNetwork, relay, tablet *testNode, downlink *testEnd) {
	t.Helper()
	network, relay, tablet, uplink := newConnectedPair(t)
	relay.config.SnapshotMinBytes = 100 << 10
	uplink.peer.bytesPerStep, uplink.peer.reportsPartialFrames = bytesPerStep, true
	return network, relay, tablet, uplink.peer
}

// writeRevisions overwrites the same 20 keys revisionCount times, with 20 kB each time.
func (n *testNode) writeRevisions(revisionCount int) {
	for range revisionCount {
		n.writeRandom(20, 1000)
		requireNoError(n.network.t, n.store.Sync())
	}
}

func TestFollowerThatFallsFarBehindTakesASnapshot(t *testing.T) {
	t.Parallel()
	network, relay, tablet, downlink := newFollower(t, 300)
	relay.writeRevisions(200)
	network.converge(backoff.ConvergenceTime / 2)
	if requireSnapshotCount(t, tablet, 1); downlink.isClosed || tablet.Counters().BlocksDuplicate > 0 {
		t.Errorf("the connection has ended with %v after %d duplicate blocks, expected neither", downlink.err, tablet.Counters().BlocksDuplicate)
	}
}

func TestFollowerThatIsSoonCurrentKeepsItsFetch(t *testing.T) {
	t.Parallel()
	network, relay, tablet, downlink := newFollower(t, 1600)
	fetchCount := downlink.peer.countSent(&wire.Fetch{})
	relay.writeRevisions(200)
	network.converge(backoff.ConvergenceTime)
	if requireSnapshotCount(t, tablet, 0); downlink.peer.countSent(&wire.Fetch{}) != fetchCount {
		t.Errorf("the tablet has sent %d further fetches, expected 0", downlink.peer.countSent(&wire.Fetch{})-fetchCount)
	}
}

// All values of the backlog are live, so the relay proposes no snapshot.
func TestUnchangedBacklogIsReviewedOnce(t *testing.T) {
	t.Parallel()
	network, relay, tablet, downlink := newFollower(t, 300)
	fetchCount := downlink.peer.countSent(&wire.Fetch{})
	relay.writeRandom(3000, 1000)
	network.converge(2 * backoff.ConvergenceTime)
	requireSnapshotCount(t, tablet, 0)
	if count := downlink.peer.countSent(&wire.Fetch{}) - fetchCount; count != 1 || tablet.Counters().BlocksDuplicate > 0 {
		t.Errorf("the tablet has sent %d further fetches and received %d duplicate blocks, expected 1 and 0", count, tablet.Counters().BlocksDuplicate)
	}
}

func TestFollowerThatFallsFarBehindTakesLayers(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	downlink := f.connect(f.tablet, f.relays[0])
	f.finish(1)
	downlink.bytesPerStep, downlink.reportsPartialFrames = 100, true
	for cut := range 60 {
		f.relays[0].writeRecords(cut*layerCutBlocks, layerCutBlocks, 100+cut)
		f.maintainFor(100 * time.Millisecond)
	}
	f.maintainUntil(backoff.ConvergenceTime, "the tablet is current", f.isCurrent)
	if count := f.tablet.CountLayerInstallations(); count != 2 || f.tablet.Counters().SnapshotsInstalled != 2 || downlink.isClosed {
		t.Errorf("the tablet has installed %d plans among %d snapshots, and its connection has the error %v, expected 2, 2 and none",
			count, f.tablet.Counters().SnapshotsInstalled, downlink.err)
	}
}

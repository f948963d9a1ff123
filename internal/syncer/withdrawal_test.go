package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// waitForConfirmation connects the node to peer until that has confirmed all its writes.
func (n *testNode) waitForConfirmation(peer *testNode) {
	link := n.network.connect(n, peer)
	n.network.maintainUntil(time.Minute, "the writes are confirmed", func() bool { return n.countUnreplicated() == 0 })
	link.close(nil)
}

// withholdFrom keeps peers from merging the node's blocks from position on.
func (n *testNode) withholdFrom(position uint64) {
	n.SetFaults([]block.Hash{n.readLink(position).Hash}, false)
}

func (n *testNode) requireUnreplicated(expected uint64) {
	n.network.t.Helper()
	if _, upload := n.GetBacklogs(n.network.now); upload.BlockCount != expected || upload.IsInFlight() != (expected == 0) {
		n.network.t.Fatalf("the upload backlog of %s = %+v, expected %d blocks, and none in flight", n.name, upload, expected)
	}
}

func TestWipeOfTheConfirmingPeerMakesWritesUnreplicated(t *testing.T) {
	t.Parallel()
	for _, isRelay := range []bool{true, false} {
		network := newTestNetwork(t)
		peer, tablet := network.addNode("peer", isRelay), network.addNode("tablet", false)
		for _, prefix := range []string{"first-run", "second-run"} {
			tablet.write(prefix, 20)
			tablet.waitForConfirmation(peer)
			requireNoError(t, tablet.store.Checkpoint())
			tablet.restart()
		}
		tablet.write("third-run", 1)
		peer.replaceDisk(StateReady)
		tablet.withholdFrom(6)
		link := network.connect(tablet, peer)
		network.maintainFor(4 * time.Second)
		link.close(nil)
		tablet.requireUnreplicated(36)
		if isRelay && peer.getReport("tablet").UnreplicatedBlocks != 36 {
			t.Fatalf("the fleet view has %+v, expected 36 unreplicated blocks", peer.getReport("tablet"))
		}
		for _, restart := range []func(){func() {}, tablet.restart, tablet.restartWithoutIndex} {
			restart()
			requireNoError(t, tablet.store.Checkpoint())
			tablet.requireUnreplicated(36)
			prefix, err := tablet.store.ProposePrune(1)
			if copies, _ := tablet.fs.List("data/copies"); err != nil || prefix.End > 6 || len(copies) == 0 || tablet.store.View().Replication.RelayEnd > 6 {
				t.Fatalf("ProposePrune = %d, %v with the copy files %v and %+v, expected protection from position 6", prefix.End, err, copies, tablet.store.View().Replication)
			}
		}
		tablet.waitForConfirmation(peer)
		if tablet.requireUnreplicated(0); !peer.hasKey("third-run/0") {
			t.Fatal("the peer lacks a confirmed write")
		}
	}
}

func TestPrunedWritesOfAWipedRelayAreUnreplicated(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("key", 20)
	tablet.waitForConfirmation(relay)
	tablet.withholdFrom(1)
	tablet.pruneLog()
	relay.replaceDisk(StateReady)
	network.connect(tablet, relay)
	network.maintainFor(time.Second)
	tablet.restart()
	tablet.requireUnreplicated(20)
	tablet.waitForConfirmation(relay)
	tablet.requireUnreplicated(0)
}

func TestLagOfAnotherPeerWithdrawsNoConfirmation(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, lagging, tablet := network.addNode("relay", true), network.addNode("lagging", true), network.addNode("tablet", false)
	tablet.write("key", 20)
	tablet.waitForConfirmation(relay)
	requireNoError(t, tablet.store.Checkpoint())
	tablet.restart()
	tablet.withholdFrom(1)
	network.connect(tablet, lagging)
	network.maintainFor(3 * time.Second)
	tablet.requireUnreplicated(0)
}

func TestConnectedPeerTakesOverAConfirmationUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second, tablet := network.addNode("first", true), network.addNode("second", true), network.addNode("tablet", false)
	tablet.write("key", 20)
	tablet.waitForConfirmation(first)
	second.copyLog(tablet)
	tablet.withholdFrom(1)
	network.connect(tablet, second)
	network.maintainFor(time.Second)
	first.replaceDisk(StateReady)
	network.connect(tablet, first)
	for range 3 * time.Second / stepInterval {
		network.stepWithMaintenance()
		tablet.requireUnreplicated(0)
	}
	network.revoked = []string{"second"}
	network.maintainFor(time.Second)
	tablet.requireUnreplicated(20)
}

func TestCopiesOfWithdrawnWritesWaitForFreeSpace(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("key", 20)
	tablet.waitForConfirmation(relay)
	requireNoError(t, tablet.store.Checkpoint())
	network.revoked = []string{"relay"}
	for expectedCount, availableBytes := range []uint64{100 << 20, 1 << 40} {
		tablet.setAvailableBytes(availableBytes)
		requireNoError(t, tablet.withdrawVoidConfirmations(network.now))
		_, err := tablet.store.Maintain()
		if copies, _ := tablet.fs.List("data/copies"); err != nil || len(copies) != expectedCount {
			t.Fatalf("Maintain = %v with the copy files %v at %d free bytes, expected %d files", err, copies, availableBytes, expectedCount)
		}
	}
}

// The outbox keeps the last 17 confirmed writers.
func TestKnownFaultWithdrawalOmitsEvictedWriters(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	for range 20 {
		tablet.restart()
		tablet.write("key", 1)
	}
	tablet.waitForConfirmation(relay)
	relay.replaceDisk(StateReady)
	tablet.withholdFrom(1)
	network.connect(tablet, relay)
	network.maintainFor(10 * time.Second)
	tablet.requireUnreplicated(17)
}

package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// The relay has pruned a longer branch of the cloned writer, so its count covers the tablet's write, with or without a descendant.
func TestWriteThatACountCoversReachesAPrunedRelay(t *testing.T) {
	t.Parallel()
	for _, hasDescendant := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, tablet, other := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("other", false)
		relay.writeBranch("long", 5)
		other.copyLog(relay)
		relay.pruneLog()
		other.pruneLog()
		if tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 3, "covered"); hasDescendant {
			tablet.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 4, "descendant")
		}
		network.connect(tablet, relay)
		network.connect(other, relay)
		network.maintainUntil(backoff.ConvergenceTime, "every node has the covered write", func() bool { return relay.hasKey("covered") && other.hasKey("covered") })
	}
}

// countOpenings returns the number of snapshots that either end of each connection has opened.
func countOpenings(ends ...*testEnd) (count int) {
	for _, end := range ends {
		count += end.countSent(&wire.SnapshotOpen{}) + end.peer.countSent(&wire.SnapshotOpen{})
	}
	return count
}

// Equal state digests stand for a verification, also for the daily one.
func TestIdleFleetOpensNoSnapshot(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	network.now = network.now.Add(verificationInterval - 30*time.Second)
	relay := network.addNode("relay", true)
	relay.write("key", 100)
	var ends []*testEnd
	for index := range 3 {
		ends = append(ends, network.connect(network.addNode(fmt.Sprint("tablet", index), false), relay))
	}
	network.maintainFor(10 * time.Second)
	announcementCount := ends[0].countSent(&wire.Announce{})
	if network.maintainFor(time.Minute); countOpenings(ends...) > 0 || ends[0].countSent(&wire.Announce{}) > announcementCount {
		t.Errorf("the idle fleet has opened %d snapshots and sent %d announcements, expected none",
			countOpenings(ends...), ends[0].countSent(&wire.Announce{})-announcementCount)
	}
	if verification := ends[0].peer.node.GetVerification("relay"); verification.End != relay.store.View().End {
		t.Errorf("GetVerification = %+v, expected the end %d", verification, relay.store.View().End)
	}
}

// mergeAboveACoveredBranch returns a relay with both branches of a fork, and a verified tablet that has merged a child of the shorter one by its count.
// The relay has merged that branch forkAge ago, without a subscriber.
func mergeAboveACoveredBranch(network *testNetwork, forkAge time.Duration) (relay, tablet *testNode) {
	network.now = network.now.Add(-forkAge)
	relay, tablet = network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeBranch("long", 5)
	tablet.copyLog(relay)
	tablet.pruneLog()
	short := network.addNode("short", false)
	short.writeBranch("short", 2)
	relay.copyLog(short)
	end := relay.store.View().End
	relay.write("above", 1)
	tablet.copyBlocks(relay, store.Range{First: end, End: end + 1})
	network.maintainFor(time.Second)
	network.now = network.now.Add(forkAge)
	record, err := tablet.store.ReadVerificationRecord()
	requireNoError(network.t, errors.Join(err, tablet.store.RecordVerification(record, network.now)))
	network.maintainFor(time.Second)
	return relay, tablet
}

// writeConstantly keeps the state from becoming quiet, so that no state digest is announced.
func (n *testNode) writeConstantly(duration time.Duration) {
	for range duration / time.Second {
		n.write("load", 1)
		n.network.maintainFor(time.Second)
	}
}

// Each tablet verifies once when the day changes, and the relay not at all.
func TestDailyVerificationRepairsAStateUnderConstantWrites(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	network.now = network.now.Add(verificationInterval - 20*time.Second)
	relay, tablet := mergeAboveACoveredBranch(network, verificationInterval)
	end := network.connect(tablet, relay)
	if relay.writeConstantly(15 * time.Second); tablet.hasKey("short/0") || countOpenings(end) > 0 {
		t.Fatal("the tablet has verified its state before the day has changed")
	}
	if relay.writeConstantly(time.Minute); !tablet.hasKey("short/0") || end.countSent(&wire.SnapshotOpen{}) > 0 || countOpenings(end) > 3 {
		t.Errorf("hasKey(short/0) = %t after %d snapshots, of which the relay has opened %d, expected true, at most 3 and 0",
			tablet.hasKey("short/0"), countOpenings(end), end.countSent(&wire.SnapshotOpen{}))
	}
}

func TestLateSubscriberVerifiesAfterAFork(t *testing.T) {
	t.Parallel()
	for _, hasRestart := range []bool{false, true} {
		network := newTestNetwork(t)
		network.now = network.now.Add(verificationInterval / 2)
		relay, tablet := mergeAboveACoveredBranch(network, time.Hour)
		if hasRestart {
			relay.close()
			relay.open()
		}
		end := network.connect(tablet, relay)
		if relay.writeConstantly(15 * time.Second); !tablet.hasKey("short/0") || end.countSent(&wire.VerifyRequest{}) != 1 {
			t.Errorf("with hasRestart = %t, hasKey(short/0) = %t after %d requests, expected true and 1", hasRestart, tablet.hasKey("short/0"), end.countSent(&wire.VerifyRequest{}))
		}
	}
}

// The tablet's own write makes the relay ask which blocks it has, and its count covers those of the clone.
func TestReconnectionSkipsNoBlockOfAClone(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet, short := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("short", false)
	relay.writeBranch("long", 5)
	tablet.copyLog(relay)
	tablet.pruneLog()
	tablet.write("unsent", 1)
	short.writeBranch("short", 2)
	relay.copyLog(short)
	relay.write("above", 1)
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has the relay's write", func() bool { return tablet.hasKey("above/0") })
	if !tablet.hasKey("short/0") || !tablet.hasKey("short/1") {
		t.Error("the tablet shows a write without its ancestors")
	}
}

// The sender stores only the branch that the tablet's count covers, so it has no reason to ask by hash.
func TestKnownFaultSenderWithOneBranchSkipsABlockOfAClone(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, sender := network.addNode("tablet", false), network.addNode("sender", false)
	tablet.writeBranch("long", 5)
	tablet.pruneLog()
	tablet.write("unsent", 1)
	sender.writeBranch("short", 2)
	sender.write("above", 1)
	network.connect(tablet, sender)
	network.maintainUntil(time.Minute, "the tablet has the sender's write", func() bool { return tablet.hasKey("above/0") })
	hasAncestors := tablet.hasKey("short/0") && tablet.hasKey("short/1")
	network.maintainUntil(time.Minute, "a verification adds the ancestors", func() bool { return tablet.hasKey("short/0") && tablet.hasKey("short/1") })
	expectFailure(t, hasAncestors, "the tablet has shown a write without its ancestors")
}

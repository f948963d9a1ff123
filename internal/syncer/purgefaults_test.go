package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// This is a limit of the design: a purged key and an unseen one leave the same bytes, and a saved write must not be dropped.
func TestEditThatArrivesAfterThePurgeIsTheValueOnEveryNode(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("deleted", 1) // Its time precedes that of the delete.
	relay.deleteKey("deleted/0")
	if network.runPurgers(testTombstoneRetention + time.Minute); relay.hasKey("deleted/0") {
		t.Fatal("the relay has not purged the tombstone")
	}
	network.connect(tablet, relay)
	network.converge(time.Minute)
	live, err := relay.store.FindVersions([]byte("deleted/0"))
	if requireNoError(t, err); len(live) != 1 || live[0].Deleted {
		t.Errorf("the relay has the versions %v, expected the edit", live)
	}
	tablet.requireVersionsOf(relay, "deleted/0")
}

func TestCarrierRevivesNoPurgedValue(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addAuthor()
	relay.writeForeign("parent")
	tablet.copyLog(relay)
	tablet.pruneLog()
	tablet.write("deleted", 1)
	relay.copyBlocks(tablet, store.Range{First: 2, End: 3})
	relay.deleteKey("deleted/0")
	if network.runPurgers(testTombstoneRetention + time.Minute); relay.hasKey("deleted/0") {
		t.Fatal("the relay has not purged the tombstone")
	}
	tablet.restartWithoutIndex()
	network.connect(tablet, network.addNode("neighbor", false))
	tablet.waitUntilReady()
	network.connect(tablet, relay)
	network.converge(time.Minute)
	if relay.hasKey("deleted/0") || tablet.hasKey("deleted/0") {
		t.Error("a purged key has its deleted value again")
	}
}

func TestPurgedValueOfAClonedWriterStaysDeleted(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet, clone := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("clone", false)
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, "deleted")
	clone.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 1000, "cloned")
	relay.copyLog(tablet)
	relay.deleteKey("deleted")
	network.runPurgers(testTombstoneRetention + time.Minute)
	relay.pruneLog()
	network.connect(tablet, relay)
	network.connect(clone, tablet)
	network.maintainFor(time.Minute)
	for _, node := range network.nodes {
		if node.hasKey("deleted") || !node.hasKey("cloned") {
			t.Errorf("%s has the deleted key: %t, and the clone's: %t", node.name, node.hasKey("deleted"), node.hasKey("cloned"))
		}
	}
}

// Each relay counts the other's version, and lacks it. A purge would remove it for good.
func TestPurgeWaitsForAVerificationWithTheRelays(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second := network.addNode("first", true), network.addNode("second", true)
	for index, relay := range network.nodes {
		// Each has the longer branch of one writer, so no hash of its context denies the other's head.
		long, short := block.Writer(1+index)*forkedWriter, block.Writer(2-index)*forkedWriter
		relay.writeBlock(block.Dot{Writer: long, Sequence: 1}, 2, "long")
		relay.writeBlock(block.Dot{Writer: long, Sequence: 2}, 3, "long")
		relay.writeBlock(block.Dot{Writer: short, Sequence: 1}, 4, relay.name)
		relay.pruneLog()
		relay.snapshotClient.RecordFailure(network.now.Add(2 * testTombstoneRetention))
	}
	first.deleteKey("deleted")
	network.connect(first, second)
	if network.runPurgers(testTombstoneRetention + time.Minute); !first.hasKey("deleted") || !second.hasKey("deleted") || first.hasKey("second") {
		t.Fatal("expected the tombstone on both relays, and no verification")
	}
	network.runPurgers(2 * testTombstoneRetention)
	for _, relay := range network.nodes {
		if relay.hasKey("deleted") || !relay.hasKey("first") || !relay.hasKey("second") {
			t.Errorf("%s has the tombstone, or lacks the version of one relay", relay.name)
		}
	}
}

// A modified device could otherwise make a relay sign a time limit above every version.
func TestTombstoneFromTheFutureIsNotPurged(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, operations := network.addNode("relay", true), []store.Operation{{Key: []byte("future"), Deleted: true}}
	requireNoError(t, relay.store.Write(&store.Write{Author: "tablet", Now: network.now.Add(time.Hour), Operations: operations}))
	relay.deleteKey("past")
	network.runPurgers(testTombstoneRetention + time.Minute)
	if limit := relay.store.View().Purges.Claims.GetTimeLimit(); !relay.hasKey("future") || relay.hasKey("past") || limit > uint64(network.now.UnixMilli()) {
		t.Errorf("the time limit is %d, expected only the past tombstone to be purged", limit)
	}
}

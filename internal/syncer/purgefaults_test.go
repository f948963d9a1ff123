package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// A purged key and an unseen one leave the same bytes, and a saved write must not be dropped.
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
	if requireNoError(t, err); len(live) == 0 || live[len(live)-1].Deleted || len(live) > 1 && !live[0].Deleted {
		t.Fatalf("the relay has the versions %v, expected the edit, alone or below a tombstone", live)
	}
	tablet.requireVersionsOf(relay, "deleted/0")
	knownfault.ExpectFailure(t, live[0].Deleted, "the edit is the value, expected a conflict of the later delete")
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

// miscountPurgedDelete returns a holder that counts the delete of the key "deleted" for a block of a clone, and has merged the purge.
// It and the relay have collected the marker. The bystander has the log of the relay.
func miscountPurgedDelete(network *testNetwork) (relay, holder, bystander *testNode) {
	t := network.t
	relay, holder, bystander = network.addNode("relay", true), network.addNode("holder", false), network.addNode("bystander", false)
	relay.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, "deleted")
	holder.copyLog(relay)
	relay.deleteKey("deleted")
	deleter := relay.store.View().Heads[0].Dot.Writer
	relay.restart()
	relay.writePurge("deleted", purgeprooftest.Signer{IsRelay: true})
	view := relay.store.View()
	requireNoError(t, relay.store.CollectMarkers(store.Prefix{End: view.End, Heads: view.Heads}))
	bystander.copyLog(relay)
	holder.writeBlock(block.Dot{Writer: deleter, Sequence: 1}, 3, "unseen")
	holder.writeBlock(block.Dot{Writer: deleter, Sequence: 2}, 4, "unseen")
	holder.pruneLog()
	if holder.copyBlocks(relay, store.Range{First: view.End - 1, End: view.End}); !holder.store.View().Purges.Exist() || !holder.hasKey("deleted") {
		t.Fatal("expected that the holder merges the purge without the delete")
	}
	holder.pruneLog()
	network.maintainUntil(time.Minute, "the holder collects the marker", func() bool { return holder.store.View().Purges.CollectedEnd > 0 })
	return relay, holder, bystander
}

func TestMiscountedDeleteRevivesNoValueOnARelayWithAllHistory(t *testing.T) {
	t.Parallel()
	for _, hasGateway := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, holder, bystander := miscountPurgedDelete(network)
		network.connect(bystander, relay)
		if hasGateway {
			network.connect(holder, bystander)
		} else {
			network.connect(holder, relay)
		}
		network.maintainFor(30 * time.Second)
		for _, node := range network.nodes {
			live, err := node.store.FindVersions([]byte("deleted"))
			if requireNoError(t, err); len(live) > 0 && !live[0].Deleted || !node.hasKey("unseen") {
				t.Errorf("hasGateway = %t: %s has the versions %v of the deleted key, and unseen: %t, expected no value and true", hasGateway, node.name, live, node.hasKey("unseen"))
			}
		}
	}
}

func TestKnownFaultMiscountedDeleteRevivesAValueOnAPrunedRelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, holder, bystander := miscountPurgedDelete(network)
	relay.pruneLog()
	network.connect(bystander, relay)
	network.connect(holder, bystander)
	network.maintainUntil(time.Minute, "the relay has the state of the holder", func() bool { return relay.hasKey("unseen") })
	network.maintainFor(30 * time.Second)
	live, err := relay.store.FindVersions([]byte("deleted"))
	requireNoError(t, err)
	expectFailure(t, len(live) == 0 || live[0].Deleted, "the deleted value has returned on the relay")
}

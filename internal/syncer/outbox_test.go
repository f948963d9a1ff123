package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
)

// addAuthor returns a tablet that regards the blocks of testNode.write as its own.
func (n *testNetwork) addAuthor() *testNode {
	tablet := n.addNode("tablet", false)
	tablet.close()
	tablet.author = "writer"
	tablet.open()
	return tablet
}

// writeForeign is write for a device other than that of addAuthor.
func (n *testNode) writeForeign(key string) {
	operations := []store.Operation{{Key: []byte(key), Value: []byte("foreign")}}
	requireNoError(n.network.t, n.store.Write(&store.Write{Author: "other", Now: time.UnixMilli(3), Operations: operations}))
}

func (n *testNode) waitUntilReady() {
	n.network.t.Helper()
	n.network.maintainUntil(time.Minute, n.name+" is ready", func() bool { return n.State() == StateReady })
}

func TestDestroyedLastWriteIsReportedUnlessARelayHasIt(t *testing.T) {
	t.Parallel()
	for isOnRelay, expected := range map[bool]store.Loss{false: {LostCount: 1}, true: {}} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addAuthor()
		tablet.write("intact", 1)
		if tablet.write("last", 1); isOnRelay {
			relay.copyLog(tablet)
		}
		tablet.damageLog(2)
		tablet.restartWithRebuild()
		network.connect(tablet, relay)
		tablet.waitUntilReady()
		tablet.requireLoss(expected)
		network.maintainUntil(5*time.Second, "the intact write is confirmed", func() bool {
			return relay.hasKey("intact/0") && tablet.countUnreplicated() == 0 && !tablet.hasRetiredStore()
		})
	}
}

// The pruned parent is intact on the holder, which is out of reach when the index is lost.
func TestParentThatNoPeerInReachHasIsALoss(t *testing.T) {
	t.Parallel()
	for _, hasRelay := range []bool{false, true} {
		expected := store.Loss{LostCount: 1, ReissuedCount: 5}
		network := newTestNetwork(t)
		holder, peer, tablet := network.addNode("holder", false), network.addNode("peer", hasRelay), network.addAuthor()
		holder.writeForeign("parent")
		tablet.copyLog(holder)
		tablet.pruneLog()
		tablet.write("own", 5)
		tablet.restartWithoutIndex()
		network.connect(tablet, peer)
		tablet.waitUntilReady()
		if tablet.requireLoss(expected); !tablet.hasKey("own/4") {
			t.Fatal("the tablet serves without its writes")
		}
	}
}

// A state has brought the forked writes before the fork was known, so the rebuilt tablet cannot recognise them in its hole.
func TestForkedWritesInAStateAreNotReissued(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addAuthor()
	clone, neighbor := network.addNode("clone", false), network.addNode("neighbor", false)
	relay.writeForeign("parent")
	tablet.copyLog(relay)
	tablet.pruneLog()
	tablet.writeAsClone("own", 5)
	clone.writeAsClone("other-branch", 1)
	// The relay's confirmation and a later writer remove the forked writer from the outbox.
	network.connect(tablet, relay)
	network.runFor(time.Second)
	tablet.close()
	tablet.open()
	tablet.write("later", 1)
	link := network.connect(tablet, relay)
	network.runFor(time.Second)
	link.close(nil)
	requireNoError(t, tablet.store.Checkpoint())
	relay.writeForeign("own/0")
	neighbor.copyLog(relay)
	neighbor.pruneLog()
	relay.copyLog(clone)
	tablet.restartWithoutIndex()
	link = network.connect(tablet, neighbor)
	network.maintainUntil(time.Minute, "the tablet has the state", func() bool { return tablet.hasKey("own/4") })
	network.maintainFor(time.Second)
	link.close(nil)
	network.connect(tablet, relay)
	network.runFor(time.Second)
	tablet.waitUntilReady()
	network.maintainFor(5 * time.Second)
	tablet.requireLoss(store.Loss{})
	live, err := tablet.store.FindVersions([]byte("own/0"))
	if view := tablet.store.View(); err != nil || len(live) != 1 || !tablet.hasKey("own/4") {
		t.Fatalf("own/0 has the versions %v, %v in the view %+v, expected only the relay's", live, err, view)
	}
}

func TestSalvagedWritesHaveTheirOwnUploadAge(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addAuthor()
	tablet.write("earlier", 1)
	relay.writeForeign("parent")
	tablet.copyLog(relay)
	tablet.write("staged", 1)
	tablet.damageLog(2)
	tablet.restartWithRebuild()
	tablet.copyLog(relay)
	network.maintainFor(2 * readiness.MaxInFlightAge)
	// The relay confirms only the earlier write, and then a new one follows.
	relay.copyBlocks(tablet, store.Range{First: 1, End: 2})
	tablet.SetFaults([]block.Hash{tablet.readLink(3).Hash}, false)
	tablet.write("new", 1)
	network.connect(tablet, relay)
	network.runFor(time.Second)
	if _, upload := tablet.GetBacklogs(network.now); upload.BlockCount != 2 || upload.Age < 2*readiness.MaxInFlightAge {
		t.Errorf("upload = %+v, expected 2 blocks, of which the salvaged one has waited since it merged", upload)
	}
}

func TestSecondRebuildDoesNotReissueAgain(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addAuthor()
	tablet.write("lost", 1)
	tablet.write("later", 1)
	tablet.damageLog(1)
	tablet.close()
	tablet.open()
	tablet.SetSeedsTried()
	network.connect(tablet, relay)
	tablet.waitUntilReady()
	network.runUntil(time.Second, "the relay has the reissued write", func() bool { return relay.hasKey("later/0") })
	relay.writeForeign("later/0")
	requireNoError(t, tablet.store.AcknowledgeLoss())
	tablet.restartWithoutIndex()
	network.connect(tablet, relay)
	tablet.waitUntilReady()
	tablet.requireLoss(store.Loss{})
	if live, err := tablet.store.FindVersions([]byte("later/0")); err != nil || len(live) != 1 || tablet.store.View().StagedCount > 0 {
		t.Fatalf("later/0 has the versions %v, %v, and %d blocks are staged, expected one and none", live, err, tablet.store.View().StagedCount)
	}
}

// Neither the rebuilt tablet nor its peer can name a format 1 block in its hole.
func TestFormat1WriteBelowAMergedWriteIsNotReissued(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	holder, peer, tablet := network.addNode("holder", false), network.addNode("peer", false), network.addAuthor()
	holder.writeForeign("parent")
	tablet.copyLog(holder)
	tablet.pruneLog()
	tablet.writeLegacy("key", 5)
	tablet.writeLegacy("head", 6)
	tablet.write("later", 1)
	holder.copyLog(tablet)
	holder.writeForeign("key")
	holder.pruneLog()
	link := network.connect(peer, holder)
	network.maintainUntil(time.Minute, "the peer has the state", func() bool { return peer.hasKey("later/0") })
	link.close(nil)
	tablet.restartWithoutIndex()
	tablet.restartWithoutIndex()
	network.connect(tablet, peer)
	tablet.waitUntilReady()
	network.maintainFor(time.Minute)
	if count := tablet.countVersions("key"); count != 1 || tablet.hasRetiredStore() {
		t.Errorf("key has %d versions and hasRetiredStore = %t, expected 1 and false", count, tablet.hasRetiredStore())
	}
}

func TestSalvagedRelayWaitsForItsOwnBlocksBehindATabletsGap(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, relay := network.addNode("tablet", false), network.addNode("relay", true)
	relay.close()
	relay.author = "writer"
	relay.open()
	network.connect(tablet, relay)
	relay.write("intact", 1)
	relay.write("destroyed", 1)
	relay.write("later", 1)
	network.maintainUntil(10*time.Second, "the tablet confirms the writes", func() bool { return relay.countUnreplicated() == 0 })
	withheld, err := tablet.store.ReadLink(2)
	requireNoError(t, err)
	tablet.SetLostBlocks([]block.Hash{withheld.Hash})
	relay.damageLog(2)
	relay.damageLog(3)
	relay.restartWithRebuild()
	other := network.addNode("other", false)
	other.write("other", 10) // These blocks make up the count of the relay's mark.
	network.connect(other, relay)
	network.connect(tablet, relay)
	if relay.waitUntilReady(); !relay.hasKey("destroyed/0") || !relay.hasKey("later/0") {
		t.Fatal("the relay serves without its acknowledged writes, which the connected tablet has")
	}
}

func TestUploadBacklogIncludesSalvagedWrites(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("pruned", 10)
	uplink := network.connect(tablet, relay)
	network.maintainFor(10 * time.Second)
	uplink.close(errors.New("cut"))
	tablet.pruneLog()
	tablet.write("offline", 1)
	network.maintainFor(time.Second)
	if _, upload := tablet.GetBacklogs(network.now); upload.ByteCount == 0 {
		t.Fatalf("the upload backlog is %+v before the rebuild, expected the offline write", upload)
	}
	tablet.restartWithRebuild()
	network.maintainFor(time.Second)
	if count := tablet.store.View().Replication.UnreplicatedCount; count != 1 {
		t.Fatalf("CountUnconfirmed = %d, expected 1", count)
	}
	if _, upload := tablet.GetBacklogs(network.now); upload.ByteCount == 0 {
		t.Fatal("unreplicated_bytes is 0 with the only copy of a write")
	}
	relay.withholdFrom(1)
	network.connect(tablet, relay)
	network.maintainFor(2 * time.Second)
	if report := relay.getReport("tablet"); report.UnreplicatedBlocks != 1 || relay.hasKey("offline/0") {
		t.Fatalf("the fleet view has %+v, expected 1 unreplicated block that the relay lacks", report)
	}
	relay.SetFaults(nil, false)
	network.maintainUntil(2*time.Minute, "the fleet view has no unreplicated block", func() bool { return relay.getReport("tablet").UnreplicatedBlocks == 0 })
	if !relay.hasKey("offline/0") {
		t.Fatal("the relay lacks the salvaged write")
	}
}

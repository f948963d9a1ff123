package syncer

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// These tests show bugs of docs/known-issues.md that give a wrong answer. A failed set-up is still an error.

func TestKnownFaultDeviceForgesAnAuthor(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, modified := network.addNode("relay", true), network.addNode("modified", false)
	requireNoError(t, modified.store.Write(&store.Write{Author: "other-tablet", Now: network.now, Operations: []store.Operation{{Key: []byte("forged")}}}))
	network.connect(modified, relay)
	network.maintainFor(5 * time.Second)
	expectFailure(t, !relay.hasKey("forged"), "the relay has merged a write under the name of another device")
}

// The modified device counts the blocks of another writer without having their versions. Its purge of another key makes that plausible.
func TestKnownFaultInflatedContextErasesAKey(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, modified := network.addNode("tablet", false), network.addNode("modified", true)
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, "erased")
	tablet.pruneLog()
	for sequence := uint64(1); sequence <= 3; sequence++ {
		modified.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 10+sequence, "other")
	}
	modified.deleteKey("purged")
	network.runPurgers(testTombstoneRetention + time.Minute)
	modified.pruneLog()
	modified.disableDownloads()
	network.connect(tablet, modified)
	network.maintainFor(time.Minute)
	expectFailure(t, tablet.hasKey("erased"), "a key that no block has deleted has no version")
}

func TestKnownFaultEqualDigestsHideFalseConflictsAfterFinishUpgrade(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, behind, ahead := startUpgradedSite(network)
	relay.copyLog(behind)
	relay.copyLog(ahead)
	_, err := behind.FinishUpgrade()
	requireNoError(t, err)
	network.maintainUntil(time.Minute, "the tablet has the relay's heads", func() bool {
		return behind.hasKey("later") && behind.store.View().Digest() == relay.store.View().Digest()
	})
	expectFailure(t, slices.Equal(behind.listVersions("key"), relay.listVersions("key")), "an inexact node shows a superseded version as a conflict")
}

// The relay has pruned a longer branch of the cloned writer, so it takes the parent of the tablet's write for merged.
func TestKnownFaultHiddenForkShowsAWriteWithoutItsAncestor(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeBranch("long", 5)
	relay.pruneLog()
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 3, "ancestor")
	tablet.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 4, "descendant")
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the relay has the tablet's write", func() bool { return relay.hasKey("descendant") })
	expectFailure(t, relay.hasKey("ancestor"), "a write is visible without its ancestor")
}

func TestKnownFaultLateEditRevivesAPurgedKey(t *testing.T) {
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
	requireNoError(t, err)
	expectFailure(t, len(live) == 0 || live[0].Deleted, "a deleted key has a value that is older than its delete")
}

// The relay takes the tablet's head for merged, since it has pruned a longer branch of that writer.
func TestKnownFaultNodeIsCurrentUnderAHiddenFork(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeBranch("long", 5)
	relay.pruneLog()
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 3, "short")
	tablet.disableDownloads() // Its merge of the relay's state would detect the fork.
	network.connect(tablet, relay)
	network.maintainFor(time.Minute)
	download, _ := relay.GetBacklogs(network.now)
	expectFailure(t, relay.hasKey("short") || !download.IsInFlight(), "the relay is current without a write of its peer")
}

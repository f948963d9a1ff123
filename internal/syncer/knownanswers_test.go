package syncer

import (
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

package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// A wiped relay of release 10de175 sends no count of 0.
func TestKnownFaultWipeOfAnEarlierPeerIsNotNoticed(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("key", 20)
	tablet.waitForConfirmation(relay)
	relay.replaceDisk(StateReady)
	tablet.withholdFrom(1)
	relayEnd := network.connect(tablet, relay)
	relayEnd.holdsFrame = func(frame []byte) bool {
		if frame[0] == wire.GetKind(&wire.Counts{}) {
			relayEnd.sent[0] = wire.Encode(&wire.Keepalive{})
		}
		return false
	}
	if network.maintainFor(time.Minute); relayEnd.isClosed || relay.hasKey("key/0") {
		t.Fatal("expected an open connection to a relay without the writes")
	}
	_, upload := tablet.GetBacklogs(network.now)
	expectFailure(t, upload.BlockCount == 20, "the only copy of 20 writes counts as replicated")
}

// A rebuild under release ca10ffe or an earlier one has left no trace of the evicted writers either.
func TestKnownFaultWithdrawalOmitsPrunedWritesWithoutTheEvictedFile(t *testing.T) {
	t.Parallel()
	count := countWithdrawnWritesAfterARebuild(t, func(tablet *testNode) { requireNoError(t, tablet.fs.RemoveAll("data/EVICTED")) })
	if count < 17 {
		t.Fatalf("the upload backlog has %d blocks, expected at least the 17 of the outbox", count)
	}
	expectFailure(t, count == 21, "the only copy of 3 writes counts as replicated")
}

// The salvage returns evicted writers to the end of the outbox, where they displace later ones.
func TestKnownFaultRebuildReordersTheOutbox(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.author, tablet.skipsGenesis = "writer", true
	for run := range 20 {
		tablet.restart()
		if tablet.write("key", 1); run == 0 {
			requireNoError(t, tablet.store.Checkpoint())
		}
	}
	tablet.waitForConfirmation(relay)
	tablet.store.SaveOutbox()
	tablet.restartWithRebuild()
	link := network.connect(tablet, relay)
	tablet.waitUntilReady()
	network.maintainFor(3 * time.Second)
	link.close(nil)
	relay.replaceDisk(StateReady)
	tablet.withholdFrom(1)
	network.connect(tablet, relay)
	network.maintainFor(5 * time.Second)
	_, upload := tablet.GetBacklogs(network.now)
	if upload.BlockCount == 0 {
		t.Fatal("the tablet has not noticed the wipe")
	}
	expectFailure(t, upload.BlockCount == 20, "the only copy of 4 writes counts as replicated")
}

package syncer

import (
	"testing"
	"time"
)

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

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

// Only the index has the entries of the evicted writers.
func TestKnownFaultWithdrawalOmitsPrunedWritesWithoutAnEntry(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.author = "writer"
	for range 20 {
		tablet.restart()
		tablet.write("key", 1)
	}
	tablet.waitForConfirmation(relay)
	tablet.pruneLog()
	tablet.restartWithRebuild()
	link := network.connect(tablet, relay)
	tablet.waitUntilReady()
	link.close(nil)
	network.revoked = []string{"relay"}
	network.maintainFor(10 * time.Second)
	_, upload := tablet.GetBacklogs(network.now)
	if upload.BlockCount < 17 {
		t.Fatalf("the upload backlog has %d blocks, expected at least the 17 of the outbox", upload.BlockCount)
	}
	expectFailure(t, upload.BlockCount == 20, "the only copy of 3 writes counts as replicated")
}

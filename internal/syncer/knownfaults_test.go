package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// These tests show bugs of docs/known-issues.md. A failed set-up is still an error.

var expectFailure = knownfault.ExpectFailure

// This is TestRebuiltTabletDoesNotReissueAPurgedWrite with a tablet that knows no relay, and first meets a neighbour that lacks its parent block.
func TestKnownFaultReissueRevivesAPurgedValue(t *testing.T) {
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
	expectFailure(t, !relay.hasKey("deleted/0"), "a purged key has its deleted value again")
}

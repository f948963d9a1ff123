package syncer

import (
	"testing"
	"time"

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

// The tablet's own write makes the relay ask which blocks it has, and a count answers for those of the clone.
func TestKnownFaultReconnectionSkipsABlockOfAClone(t *testing.T) {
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
	hasAncestor := tablet.hasKey("short/0")
	network.maintainUntil(10*time.Second, "the tablet has the clone's write", func() bool { return tablet.hasKey("short/0") })
	expectFailure(t, hasAncestor, "the tablet has shown a write without its ancestor until a verification")
}

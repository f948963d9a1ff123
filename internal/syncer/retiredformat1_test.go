package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// The neighbour has the tablet's format 1 writes behind its legacy horizon, so only the relay behind it recognises them.
func TestSalvagedTabletDoesNotReissueFormat1WritesThatARelayHas(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeLegacy("pruned", 9)
	tablet.copyLog(relay)
	tablet.pruneLog()
	for index := range 10 {
		relay.writeLegacy(fmt.Sprint("key/", index), 10)
		tablet.writeLegacy(fmt.Sprint("key/", index), 10)
	}
	requireNoError(t, relay.store.Write(&store.Write{Author: "office", Now: network.now, Operations: []store.Operation{{Key: []byte("key/9"), Value: []byte("done")}}}))
	neighbour := network.addNodeFromState("neighbour", relay)
	network.connect(neighbour, relay)
	tablet.author = "writer"
	tablet.restartWithRebuild()
	network.connect(tablet, neighbour)
	tablet.waitUntilReady()
	network.maintainUntil(time.Minute, "the tablet has no orphans", func() bool { return !tablet.hasRetiredStore() })
	if versions := tablet.listVersions("key/9"); len(versions) != 1 {
		t.Errorf("the overwritten key has the versions %v, expected one", versions)
	}
}

// The relay next to the tablet, or next to its neighbour, has the tablet's format 1 writes behind its legacy horizon.
func TestPrunedRelayAsksOtherRelaysAboutFormat1Orphans(t *testing.T) {
	t.Parallel()
	for _, hasNeighbour := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		relay.writeLegacy("pruned", 9)
		tablet.copyLog(relay)
		tablet.pruneLog()
		for index := range 10 {
			relay.writeLegacy(fmt.Sprint("key/", index), 10)
			tablet.writeLegacy(fmt.Sprint("key/", index), 10)
		}
		requireNoError(t, relay.store.Write(&store.Write{Author: "office", Now: network.now, Operations: []store.Operation{{Key: []byte("key/9"), Value: []byte("done")}}}))
		witness := network.addNodeFromStateWithRole("witness", true, relay)
		witness.config.RetentionBytes = unlimitedRetentionBytes // With a limit, it fills no holes.
		network.connect(witness, relay)
		if hasNeighbour {
			neighbour := network.addNodeFromState("neighbour", relay)
			network.connect(neighbour, witness)
			witness = neighbour
		}
		tablet.author = "writer"
		tablet.restartWithRebuild()
		network.connect(tablet, witness)
		tablet.waitUntilReady()
		network.maintainUntil(time.Minute, "the tablet has no orphans", func() bool { return !tablet.hasRetiredStore() })
		if versions := tablet.listVersions("key/9"); len(versions) != 1 {
			t.Errorf("with hasNeighbour = %t, the overwritten key has the versions %v, expected one", hasNeighbour, versions)
		}
	}
}

package syncer

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// The neighbour has pruned a format 1 block above the tablet's legacy horizon, so it cannot verify that horizon.
func TestSalvagedTabletSettlesFormat1OrphansWithoutAVerifiedHorizon(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	neighbour, tablet := network.addNode("neighbour", false), network.addNode("tablet", false)
	for index := range 20 {
		neighbour.writeLegacy(fmt.Sprint("key/", index), 10)
	}
	tablet.copyLog(neighbour)
	tablet.damageLog(1)
	neighbour.pruneLog()
	tablet.restartWithRebuild()
	tablet.restartWithRebuild()
	link := network.connect(tablet, neighbour)
	network.maintainUntil(time.Minute, "the tablet has the state", func() bool { return tablet.hasKey("key/19") })
	network.maintainFor(time.Second)
	neighbour.writeLegacy("key/19", 11)
	neighbour.write("later", 1)
	network.maintainUntil(time.Minute, "the tablet has the later blocks", func() bool { return tablet.hasKey("later/0") })
	link.close(io.EOF)
	neighbour.pruneLog()
	network.connect(tablet, neighbour)
	tablet.waitUntilReady()
	tablet.requireStateOf(neighbour, "key/0", "key/19")
	if view := tablet.store.View(); view.End != neighbour.store.View().End || view.StagedCount > 0 {
		t.Errorf("the tablet has %d merged and %d staged blocks, expected %d and 0", view.End, view.StagedCount, neighbour.store.View().End)
	}
}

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

func TestLiveVersionKeepsEarlierFormat1WritesFromAReissue(t *testing.T) {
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
	requireNoError(t, relay.store.Write(&store.Write{Author: "office", Now: network.now, Operations: []store.Operation{{Key: []byte("key/5"), Value: []byte("done")}}}))
	witness := network.addNodeFromStateWithRole("witness", true, relay)
	tablet.writeLegacy("unsent", 11)
	tablet.author = "writer"
	tablet.restartWithRebuild()
	network.connect(tablet, witness)
	tablet.waitUntilReady()
	network.maintainUntil(time.Minute, "the tablet has no orphans", func() bool { return !tablet.hasRetiredStore() })
	if versions := tablet.listVersions("key/5"); len(versions) != 1 || !tablet.hasKey("unsent") {
		t.Errorf("the overwritten key has the versions %v, expected one, and the unsent write", versions)
	}
}

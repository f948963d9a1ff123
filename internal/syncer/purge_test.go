package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

const testTombstoneRetention = 4 * time.Minute

func (n *testNode) deleteKey(key string) {
	operations := []store.Operation{{Key: []byte(key), Deleted: true}}
	requireNoError(n.network.t, n.store.Write(&store.Write{Author: n.name, Now: time.UnixMilli(100), Operations: operations}))
}

// runPurgers steps the network, and calls Maintain once a second.
func (n *testNetwork) runPurgers(duration time.Duration) {
	for range duration / time.Second {
		n.runFor(time.Second)
		for _, node := range n.nodes {
			if node.isRelay {
				node.config.TombstoneRetention = testTombstoneRetention
			}
			for more := true; more; {
				more = node.Maintain(n.t.Context(), n.now)
			}
		}
	}
}

func TestTombstoneAgesOnlyWhileTheRelayServes(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	relay.deleteKey("key") // Its own time is decades old.
	network.runPurgers(90 * time.Second)
	relay.close()
	network.now = network.now.Add(365 * 24 * time.Hour)
	relay.open()
	network.runPurgers(30 * time.Second)
	network.now = network.now.Add(365 * 24 * time.Hour) // This jump counts as maxAgeStep.
	if network.runPurgers(55 * time.Second); !relay.hasKey("key") {
		t.Fatal("the tombstone is purged before the retention has passed")
	}
	if network.runPurgers(15 * time.Second); relay.hasKey("key") {
		t.Fatal("the tombstone has outlasted the retention")
	}
	if network.runPurgers(testTombstoneRetention - 15*time.Second); relay.store.View().Purges.CollectedEnd > 0 {
		t.Fatal("the marker is collected before a second retention has passed")
	}
	if network.runPurgers(20 * time.Second); relay.store.View().Purges.CollectedEnd == 0 {
		t.Fatal("the marker has outlasted a second retention")
	}
}

func TestOnlyTheRootPurges(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second := network.addNode("first", true), network.addNode("second", true)
	network.connect(first, second)
	first.deleteKey("key")
	network.runPurgers(testTombstoneRetention + 10*time.Second)
	if first.hasKey("key") || second.hasKey("key") || first.store.View().End != 3 {
		t.Fatalf("the log has %d blocks, expected the genesis block, the delete and one purge on both relays", first.store.View().End)
	}
}

func TestPurgeWaitsForAnAnnouncedEdit(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.deleteKey("edited/0")
	relay.deleteKey("closed")
	network.runPurgers(testTombstoneRetention - 2*time.Second)

	// The edit loses to the tombstone. The tablet announces it, and cannot send it.
	tablet.write("edited", 1)
	tablet.SetFaults(store.ListHashes(tablet.store.View().Heads), true)
	network.connect(tablet, relay)
	if network.runPurgers(15 * time.Second); !relay.hasKey("closed") {
		t.Fatal("the relay has purged while it lacks an announced block")
	}
	tablet.SetFaults(nil, false)
	network.connect(tablet, relay)
	network.runPurgers(time.Minute)
	live, err := relay.store.FindVersions([]byte("edited/0"))
	if requireNoError(t, err); len(live) != 2 || !live[0].Deleted || relay.hasKey("closed") {
		t.Fatalf("the edited key has %+v, expected the tombstone and its conflict, and the other key purged", live)
	}
}

// The tablet has no confirmation of its write, and the relay has neither the block, the tombstone nor the marker.
func TestRebuiltTabletDoesNotReissueAPurgedWrite(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addAuthor()
	relay.writeForeign("parent")
	tablet.copyLog(relay)
	tablet.pruneLog()
	tablet.write("deleted", 1)
	relay.copyBlocks(tablet, store.Range{First: 2, End: 3})
	tablet.write("unreplicated", 1)
	relay.deleteKey("deleted/0")
	if network.runPurgers(2*testTombstoneRetention + time.Minute); relay.hasKey("deleted/0") || relay.store.View().Purges.CollectedEnd == 0 {
		t.Fatal("the relay has the tombstone or its marker, expected neither")
	}
	relay.pruneLog()
	if tablet.restartWithoutIndex(); !tablet.hasRetiredStore() {
		t.Fatal("hasRetiredStore = false, expected that the rebuild cannot merge the writes")
	}
	network.connect(tablet, relay)
	tablet.waitUntilReady()
	network.maintainFor(2 * unreadableGracePeriod)
	tablet.requireLoss(store.Loss{})
	for _, node := range network.nodes {
		if node.hasKey("deleted/0") || !node.hasKey("unreplicated/0") {
			t.Errorf("%s has deleted/0: %t and unreplicated/0: %t, expected only the latter", node.name, node.hasKey("deleted/0"), node.hasKey("unreplicated/0"))
		}
	}
}

// No context counts the dot of the lost block, so only that of its carrier shows that the relay has purged the version.
func TestRebuildCarriesNoPurgedVersionOfALostBlock(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"own carrier", "retired index"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t)
			relay, tablet := network.addNode("relay", true), network.addAuthor()
			relay.writeForeign("parent")
			if source == "retired index" {
				relay.carryLostVersion()
			}
			tablet.copyLog(relay)
			if tablet.pruneLog(); source == "own carrier" {
				tablet.carryLostVersion()
				relay.copyBlocks(tablet, store.Range{First: 2, End: 3})
			}
			tablet.write("unreplicated", 1)
			relay.purgeKey("key")
			relay.pruneLog()
			network.maintainUntil(time.Minute, "the relay collects the marker", func() bool { return relay.store.View().Purges.CollectedEnd > 0 })
			tablet.restartWithRebuild()
			network.connect(tablet, relay)
			network.maintainUntil(time.Minute, "the tablet has carried its retired store", func() bool { return !tablet.hasRetiredStore() })
			if tablet.hasKey("key") || !tablet.hasKey("unreplicated/0") {
				t.Errorf("the tablet has key: %t and unreplicated/0: %t, expected only the latter", tablet.hasKey("key"), tablet.hasKey("unreplicated/0"))
			}
		})
	}
}

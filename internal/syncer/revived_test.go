package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// reissueAfterPurge returns a relay that has deleted and purged the keys deleted/0 and deleted/1, and a tablet that has reissued
// its writes of them, of kept/0, which the relay has too, and of unsent/0. The tablet knows no relay, and its neighbor lacks its parent block.
func reissueAfterPurge(network *testNetwork) (relay, tablet *testNode) {
	relay, tablet = network.addNode("relay", true), network.addAuthor()
	relay.writeForeign("parent")
	tablet.copyLog(relay)
	tablet.pruneLog()
	tablet.write("deleted", 2)
	tablet.write("kept", 1)
	relay.copyBlocks(tablet, store.Range{First: 2, End: 5})
	tablet.write("unsent", 1)
	relay.deleteKey("deleted/0")
	relay.deleteKey("deleted/1")
	if network.runPurgers(testTombstoneRetention + time.Minute); relay.hasKey("deleted/0") {
		network.t.Fatal("the relay has not purged the tombstone")
	}
	tablet.restartWithoutIndex()
	link := network.connect(tablet, network.addNode("neighbor", false))
	tablet.waitUntilReady()
	link.close(nil)
	return relay, tablet
}

func (n *testNode) hasValue(key string) bool {
	live, err := n.store.FindVersions([]byte(key))
	requireNoError(n.network.t, err)
	return len(live) > 0 && !live[0].Deleted
}

func TestAuthorDeletesTheReissueOfAPurgedValue(t *testing.T) {
	t.Parallel()
	for _, isPruned := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, tablet := reissueAfterPurge(network)
		laterTime := time.UnixMilli(int64(tablet.listVersions("deleted/1")[0].Time) + 2)
		requireNoError(t, relay.store.Write(&store.Write{Author: relay.name, Now: laterTime, Operations: []store.Operation{{Key: []byte("deleted/1")}}}))
		if isPruned {
			relay.pruneLog()
		}
		tablet.close()
		tablet.open()
		network.connect(tablet, relay)
		network.maintainFor(time.Minute)
		for _, node := range []*testNode{relay, tablet} {
			for _, key := range []string{"deleted/0", "deleted/1", "kept/0", "unsent/0"} {
				if expected := key != "deleted/0"; node.hasValue(key) != expected {
					t.Errorf("with isPruned = %t, hasValue(%s) = %t on %s, expected %t", isPruned, key, !expected, node.name, expected)
				}
			}
		}
	}
}

func TestKnownFaultReissueShowsAPurgedValueUntilItsDelete(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := reissueAfterPurge(network)
	network.connect(tablet, relay)
	network.runUntil(time.Minute, "the relay merges the reissues", func() bool { return relay.hasKey("unsent/0") })
	expectFailure(t, !relay.hasValue("deleted/0"), "a purged key has its deleted value until the author deletes it again")
}

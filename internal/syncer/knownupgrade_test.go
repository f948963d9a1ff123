package syncer

import (
	"testing"
	"time"
)

// The pruned tablet cannot recognize the other's format 1 head in its hole, and must not count it again. A block count never decreases.
func TestPeerOfAForcedMergeCountsNoBlockTwice(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, behind := network.addNode("relay", true), network.addNode("behind", false)
	relay.writeLegacy("key", 10)
	behind.copyLog(relay)
	relay.writeLegacy("key", 11)
	relay.writeLegacy("later", 12)
	ahead := network.addNodeFromState("ahead", relay)
	network.connect(behind, ahead)
	network.maintainUntil(time.Minute, "the tablet refuses the state", func() bool { return len(behind.Status(0).UnmergeablePeers) > 0 })
	_, err := behind.FinishUpgrade()
	requireNoError(t, err)
	network.maintainFor(time.Minute)
	network.connect(ahead, relay)
	network.maintainFor(time.Minute)
	ahead.requireStateOf(relay, "key", "later")
	for _, tablet := range []*testNode{ahead, behind} {
		if actual, expected := tablet.store.View().End, relay.store.View().End; actual != expected {
			t.Errorf("%s counts %d blocks, expected %d", tablet.name, actual, expected)
		}
	}
}

// The sender is exact, so it writes no join block. One of its two format 1 heads is in the hole of the tablet that forces the merge.
func TestKnownFaultFinishUpgradeCountsABlockTwice(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, sender, offline := network.addNode("relay", true), network.addNode("sender", false), network.addNode("offline", false)
	relay.writeLegacy("key", 10)
	offline.copyLog(relay)
	relay.writeLegacy("key", 11)
	sender.copyLog(relay)
	relay.writeLegacy("later", 12)
	tablet := network.addNodeFromState("tablet", relay)
	offline.writeLegacy("unsent", 13)
	sender.copyLog(offline)
	relay.copyLog(offline)
	sender.disableDownloads()
	link := network.connect(tablet, sender)
	network.maintainUntil(time.Minute, "the tablet refuses the state", func() bool { return len(tablet.Status(0).UnmergeablePeers) > 0 })
	_, err := tablet.FinishUpgrade()
	requireNoError(t, err)
	network.maintainUntil(time.Minute, "the tablet merges the state", func() bool { return tablet.hasKey("unsent") })
	link.close(nil)
	network.connect(tablet, relay)
	network.maintainFor(time.Minute)
	tablet.requireStateOf(relay, "key", "later", "unsent")
	expectFailure(t, tablet.store.View().End <= relay.store.View().End, "an exact tablet counts more blocks than the history has")
}

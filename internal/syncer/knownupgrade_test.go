package syncer

import (
	"testing"
	"time"
)

// The pruned tablet cannot recognize the other's head in its hole, and counts it again. A block count never decreases.
func TestKnownFaultFinishUpgradeCountsABlockTwice(t *testing.T) {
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
	expectFailure(t, ahead.store.View().End <= relay.store.View().End, "an exact tablet counts more blocks than the history has")
}

package syncer

import (
	"fmt"
	"testing"
	"time"
)

// A count that is too low would keep the tablet from ever being current while the fleet writes.
func TestStateMergeCountsUnsentFormat1Blocks(t *testing.T) {
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	for index := range 20 {
		relay.writeLegacy(fmt.Sprint("relay/", index), 10)
		tablet.writeLegacy(fmt.Sprint("tablet/", index), 10)
	}
	relay.pruneLog()
	relay.scheduler.PauseUntil(network.now.Add(time.Hour))
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has the relay's state", func() bool { return tablet.hasKey("relay/19") })
	if end := tablet.store.View().End; end != 41 {
		t.Errorf("the tablet counts %d merged blocks, expected 41", end)
	}
}

func TestStateMergeDoesNotReviveAVersionWhoseBlockIsKnown(t *testing.T) {
	network := newTestNetwork(t)
	relay, stale := network.addNode("relay", true), network.addNode("stale", false)
	relay.writeLegacy("key", 10)
	stale.copyLog(relay)
	relay.writeLegacy("key", 11)
	stale.writeLegacy("other", 12)
	stale.pruneLog()
	relay.pruneLog()
	stale.snapshotClient.backoff.notBefore = network.now.Add(time.Hour)
	network.connect(stale, relay)
	network.maintainUntil(time.Minute, "the relay has the state", func() bool { return relay.hasKey("other") })
	live, err := relay.store.FindVersions([]byte("key"))
	if requireNoError(t, err); len(live) != 1 {
		t.Errorf("the key has %d live versions, expected 1", len(live))
	}
}

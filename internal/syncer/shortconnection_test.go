package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// The tablet has nothing to send, and needs many queries to learn that. They must not take a share of each connection.
func TestFinishedDiscoveryIsNotRepeatedDuringTheOppositeCatchUp(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.addHeads(1000)
	tablet.copyLog(relay)
	relay.writeRandom(500, 1<<10)
	requireNoError(t, errors.Join(relay.store.Sync(), tablet.store.Sync()))
	var queryCounts []int
	for range 2 {
		end := network.connect(tablet, relay)
		end.bytesPerStep = 1000
		network.runUntil(10*time.Second, "the tablet ends its plan", func() bool { return end.peer.countSent(&wire.CaughtUp{}) > 0 })
		end.close(errors.New("cut"))
		queryCounts = append(queryCounts, end.peer.sentPredicates[wire.PredicateStored])
	}
	if tablet.hasKey("random/499") || queryCounts[0] < 3 || queryCounts[1] != 0 {
		t.Errorf("the query counts are %v, expected several and then 0 during an unfinished catch-up", queryCounts)
	}
}

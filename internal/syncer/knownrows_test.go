package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// Each start in a recovery draws an incarnation, whose entries only a ready device removes.
func TestKnownFaultRestartLoopOverflowsTheRowsOfARecovery(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, van, cart := network.addNode("relay", true), network.addNode("van", false), network.addNode("cart", false)
	network.connect(van, relay)
	van.leaveOrderOnHolder(cart, relay)
	van.replaceDisk(StateJoining)
	neighbour := network.addNode("neighbour", false)
	for range 520 {
		network.connect(van, neighbour)
		network.runFor(50 * time.Millisecond)
		van.restoreImage(van.fs)
	}
	for _, tablet := range []*testNode{van, cart, neighbour} {
		network.connect(tablet, relay)
	}
	if van.servesWithoutKey("order/0") {
		t.Fatal("the tablet serves without order/0, which its holder has")
	}
	knownfault.ExpectFailure(t, van.State() == StateReady, "the tablet waits for unknown tablets, although every peer is connected")
}

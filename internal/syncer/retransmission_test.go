package syncer

import (
	"testing"
	"time"
)

// After an outage of 1 s, the standby's connection retransmits first, and the upstream's a doubled timeout later.
func TestShortOutageStartsNoSecondCatchUp(t *testing.T) {
	t.Parallel()
	const blockCount = 6000
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	relays[0].write("backlog", blockCount)
	network.runFor(time.Second)
	upstreamEnd := network.connect(tablet, relays[0])
	upstreamEnd.bytesPerStep = 500
	network.runUntil(time.Second, "the catch-up starts", func() bool { return tablet.hasKey("backlog/0") })
	standbyEnd := network.connect(tablet, relays[1])
	network.runUntil(time.Second, "the first pong", func() bool { return standbyEnd.peer.edge.GetRoundTrip() > 0 })
	tablet.silence()
	network.runFor(1200 * time.Millisecond)
	standbyEnd.bytesPerStep, standbyEnd.peer.bytesPerStep = 0, 0
	network.runFor(900 * time.Millisecond)
	upstreamEnd.bytesPerStep, upstreamEnd.peer.bytesPerStep = 0, 0
	network.runFor(5 * time.Second)
	requireNoDuplicates(t, tablet, blockCount)
}

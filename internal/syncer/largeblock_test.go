package syncer

import (
	"testing"
	"time"
)

// The block takes 40 s, which exceeds the time for which the trial of the standby waits.
func TestTrialOfAnotherRelayResumesALargeBlock(t *testing.T) {
	t.Parallel()
	const valueBytes, bytesPerStep = 1_000_000, 250
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	relays[0].writeRandom(1, valueBytes)
	network.runFor(time.Second)
	receivedBytes := uint64(0)
	network.onMessage = func(receiver *testEnd, m *Message) {
		if receiver.node == tablet && m.fragment != nil {
			receivedBytes += m.fragment.FrameSize
		}
	}
	ends := make([]*testEnd, len(relays))
	network.runUntil(time.Minute, "the block arrives", func() bool {
		for index, relay := range relays {
			if ends[index] == nil || ends[index].isClosed {
				ends[index] = network.connect(tablet, relay)
				ends[index].bytesPerStep = bytesPerStep
			}
		}
		return tablet.hasKey("random/0")
	})
	if network.runFor(time.Minute); receivedBytes > valueBytes*102/100 {
		t.Errorf("the tablet received %d bytes for a value of %d", receivedBytes, valueBytes)
	}
}

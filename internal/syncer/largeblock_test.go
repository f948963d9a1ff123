package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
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

// The first sender resumes once the second is delivering the same block.
func TestResumedSenderDoesNotRepeatALargeBlock(t *testing.T) {
	t.Parallel()
	const valueBytes, bytesPerStep = 1_000_000, 2000
	for _, test := range []struct {
		name        string
		isUpload    bool
		stallOffset uint64
	}{{"a relay stalls in the first fragment", false, 0}, {"a tablet stalls in the first fragment", true, 0}, {"a tablet stalls later", true, 20_000}} {
		t.Run(test.name, func(t *testing.T) {
			network := newTestNetwork(t)
			reader, first, second := network.addNode("reader", test.isUpload), network.addNode("first", !test.isUpload), network.addNode("second", !test.isUpload)
			first.writeRandom(1, valueBytes)
			first.write("later", 2*wire.MaxQueryCount)
			second.copyLog(first)
			receivedBytes, hasStalled := uint64(0), false
			stalled := network.connect(reader, first)
			stalled.bytesPerStep = bytesPerStep
			network.onMessage = func(receiver *testEnd, m *Message) {
				if receiver.node == reader && m.fragment != nil && m.fragment.ResumableBytes > 0 {
					receivedBytes += m.fragment.FrameSize
				}
			}
			stalled.holdsFrame = func(frame []byte) bool {
				isFragment := frame[0] == wire.GetKind(&wire.PackStart{}) || frame[0] == wire.GetKind(&wire.Fragment{})
				hasStalled = hasStalled || isFragment && receivedBytes >= test.stallOffset
				return hasStalled && receivedBytes < valueBytes/10
			}
			network.runUntil(time.Minute, "the first sender stalls", func() bool { return hasStalled })
			network.connect(reader, second).bytesPerStep = bytesPerStep
			network.runUntil(time.Minute, "the block arrives", func() bool { return reader.hasKey("random/0") })
			if network.runFor(10 * time.Second); receivedBytes > valueBytes*105/100 {
				t.Errorf("the reader received %d bytes for a value of %d", receivedBytes, valueBytes)
			}
		})
	}
}

package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// These tests show bugs of docs/known-issues.md that stall a node or exceed a limit. A failed set-up is still an error.

// The new values are smaller than the deleted ones.
func TestKnownFaultFullTabletMissesDeletionsBehindNewValues(t *testing.T) {
	t.Parallel()
	if !receivesDeletionsOnAFullDisk(t, 0) {
		t.Fatal("the tablet misses the deletions even without new values")
	}
	expectFailure(t, receivesDeletionsOnAFullDisk(t, 60), "a full tablet does not get the deletions that would make room")
}

func receivesDeletionsOnAFullDisk(t *testing.T, newValueCount int) bool {
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	disk := tablet.moveToSmallDisk()
	const keyCount = 80
	relay.writeRandom(keyCount, 10<<10)
	link := network.connect(tablet, relay)
	network.converge(time.Minute, "random/0")
	link.close(nil)
	tablet.pruneLog()
	disk.fill(smallReserveBytes * 7 / 8)
	for index := range newValueCount {
		value := make([]byte, 10<<10)
		for offset := range value {
			value[offset] = byte(network.random.Uint32())
		}
		requireNoError(t, relay.store.Write(&store.Write{Author: "writer", Now: network.now, Operations: []store.Operation{{Key: fmt.Append(nil, "new/", index), Value: value}}}))
	}
	for index := range keyCount {
		relay.deleteKey(fmt.Sprint("random/", index))
	}
	network.redialFor(2*time.Minute, tablet, relay)
	live, err := tablet.store.FindVersions([]byte("random/0"))
	requireNoError(t, err)
	return live[0].Deleted
}

func TestKnownFaultRelayHasNoLimitOnHoles(t *testing.T) {
	t.Parallel()
	const tabletHoleLimit = 32
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	for index := range tabletHoleLimit + 2 {
		relay.write(fmt.Sprint("stored-", index), 1)
		tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: uint64(index + 1)}, uint64(index+10), "pruned")
		tablet.pruneLog()
		link := network.connect(tablet, relay)
		network.converge(time.Minute)
		link.close(nil)
	}
	holeCount := len(relay.store.View().Holes)
	expectFailure(t, holeCount <= tabletHoleLimit, fmt.Sprintf("the relay lists %d holes", holeCount))
}

func TestKnownFaultFullDiskFetchesStagedBlocksAgain(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	peer, tablet := network.addNode("peer", false), network.addNode("tablet", false)
	disk := tablet.moveToSmallDisk()
	peer.writeRandom(20, 20<<10)
	stageAboveGap(tablet, peer)
	requireNoError(t, tablet.store.Checkpoint())
	disk.fill(smallReserveBytes * 7 / 8)
	network.maintainFor(time.Second)
	network.redialFor(20*time.Second, tablet, peer)
	disk.foreignBytes = 0
	network.converge(time.Minute, "random/19")
	receivedCount := tablet.Counters().BlocksReceived
	expectFailure(t, receivedCount == 1, fmt.Sprintf("the tablet lacked 1 block and has received %d", receivedCount))
}

func TestNewTabletJoinsBesideAFullRecoveringRelay(t *testing.T) {
	t.Parallel()
	if !joinsBesideAFullRecoveringRelay(t, false) {
		t.Fatal("the tablet stays joining even if the other relays are ready before it connects")
	}
	if !joinsBesideAFullRecoveringRelay(t, true) {
		t.Fatal("a new tablet stays joining with every block of two ready relays")
	}
}

func joinsBesideAFullRecoveringRelay(t *testing.T, connectsDuringRecovery bool) bool {
	network := newTestNetwork(t)
	writer, tablet := network.addNode("writer", false), network.addNode("tablet", false)
	relays := []*testNode{network.addNode("full", true), network.addNode("relay-1", true), network.addNode("relay-2", true)}
	full := relays[0]
	writer.write("order", 1)
	for _, relay := range relays {
		relay.restartInState(StateRecovering)
	}
	full.setAvailableBytes(0)
	for _, relay := range relays {
		network.connect(writer, relay)
	}
	if !connectsDuringRecovery {
		relays[1].waitUntilReady()
		relays[2].waitUntilReady()
	}
	tablet.restartEmpty()
	for _, relay := range relays {
		network.connect(tablet, relay)
	}
	network.maintainFor(2 * time.Minute)
	for _, relay := range relays[1:] {
		if relay.State() != StateReady || !slices.Equal(relay.store.View().Heads, tablet.store.View().Heads) {
			t.Fatalf("%s is %v, expected it to be ready with the tablet's heads", relay.name, relay.State())
		}
	}
	if full.State() != StateRecovering || full.hasKey("order/0") {
		t.Fatalf("the full relay is %v, expected it to be recovering without order/0", full.State())
	}
	isReady := tablet.State() == StateReady
	full.setAvailableBytes(1 << 39)
	tablet.waitUntilReady()
	return isReady
}

func TestKnownFaultPeerThatNeverAnswersKeepsACarrierStaged(t *testing.T) {
	t.Parallel()
	_, holder, tablet := carryOverwrittenVersion(t, true)
	network := tablet.network
	link := network.connect(tablet, network.addNode("modified", false))
	network.maintainFor(20 * time.Second)
	link.holdsFrame = func(frame []byte) bool { return frame[0] == wire.GetKind(&wire.Answer{}) }
	network.connect(tablet, holder)
	for range time.Minute / stepInterval {
		link.sent = slices.DeleteFunc(link.sent, link.holdsFrame)
		network.stepWithMaintenance()
	}
	expectFailure(t, tablet.hasKey("marker/0"), "the carrier stays staged")
	link.close(nil)
	network.maintainUntil(time.Minute, "the carrier merges without that peer", func() bool { return tablet.hasKey("marker/0") })
}

package syncer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
)

// writeRandom commits count blocks whose values are incompressible.
func (n *testNode) writeRandom(count, valueBytes int) {
	random := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, n.store.View().End)))
	for i := range count {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		operations := []store.Operation{{Key: fmt.Appendf(nil, "random/%d", i), Value: value}}
		requireNoError(n.network.t, n.store.Write(&store.Write{Author: n.name, Now: n.network.now, Operations: operations}))
	}
}

func (n *testNode) expectInFlight(expectedDownload, expectedUpload bool) {
	n.network.t.Helper()
	if download, upload := n.GetBacklogs(n.network.now); download.IsInFlight() != expectedDownload || upload.IsInFlight() != expectedUpload {
		n.network.t.Fatalf("%s has the backlogs %+v and %+v, expected in flight: %v and %v", n.name, download, upload, expectedDownload, expectedUpload)
	}
}

func newConnectedPair(t *testing.T) (network *testNetwork, relay, tablet *testNode, uplink *testEnd) {
	network = newTestNetwork(t)
	relay, tablet = network.addNode("relay", true), network.addNode("tablet", false)
	uplink = network.connect(tablet, relay).peer
	network.runFor(2 * time.Second)
	return network, relay, tablet, uplink
}

func TestFewLargeBlocksAreNotInFlight(t *testing.T) {
	network, relay, tablet, uplink := newConnectedPair(t)
	uplink.bytesPerStep = 5000
	tablet.writeRandom(8, 512<<10)
	tablet.expectInFlight(true, false)
	network.runFor(3 * time.Second)
	relay.expectInFlight(false, true)

	// Neither side can measure a backlog that predates its process or its connection.
	tablet.restartInState(StateReady)
	tablet.expectInFlight(true, false)
	uplink = network.connect(tablet, relay).peer
	uplink.bytesPerStep = 1000
	network.runFor(time.Second)
	relay.expectInFlight(false, true)

	uplink.bytesPerStep = 0
	network.runFor(5 * time.Second)
	tablet.expectInFlight(true, true)
	relay.expectInFlight(true, true)
}

func TestStuckTransferIsNotInFlight(t *testing.T) {
	network, relay, tablet, uplink := newConnectedPair(t)
	// The announcement gets through, and the block takes a minute.
	uplink.bytesPerStep = 20
	tablet.writeRandom(1, 100<<10)
	network.runFor(time.Second)
	tablet.expectInFlight(true, true)
	network.runUntil(time.Minute, "the announcement arrives", func() bool { return relay.Status(0).LagBlocks == 1 })
	network.runFor(readiness.MaxInFlightAge + time.Second)
	requireNoError(t, uplink.err)
	tablet.expectInFlight(true, false)
	relay.expectInFlight(false, true)
}

func TestLiveLoadIsInFlight(t *testing.T) {
	network, relay, tablet, _ := newConnectedPair(t)
	for i := range 200 {
		relay.write(fmt.Sprint("down", i), 20)
		tablet.write(fmt.Sprint("up", i), 5)
		network.runFor(100 * time.Millisecond)
		tablet.expectInFlight(true, true)
		relay.expectInFlight(true, true)
	}
}

func TestUnsentWritesDoNotHideTheOwnLag(t *testing.T) {
	network, relay, tablet, uplink := newConnectedPair(t)
	uplink.close(errors.New("cut"))
	relay.write("lacked", 920)
	tablet.write("unsent", 1500)
	downlink := network.connect(tablet, relay)
	downlink.bytesPerStep, downlink.peer.bytesPerStep = 5, -1
	if network.runFor(time.Second); tablet.Status(0).LagBlocks != 920 {
		t.Errorf("lag = %d blocks, expected 920", tablet.Status(0).LagBlocks)
	}
}

func TestRelayThatTrailsATabletStillConfirms(t *testing.T) {
	network, relay, _, _ := newConnectedPair(t)
	link := network.connect(network.addNode("other", true), relay)
	network.runFor(2 * time.Second)
	// The other relay stays 2 MB behind, so it has never been sent the write that the tablet confirmed last.
	link.bytesPerStep = 2000
	relay.writeRandom(100, 20_000)
	network.runFor(time.Second)
	backlogEnd := relay.store.View().End
	for range 300 {
		relay.writeRandom(1, 20_000)
		network.runFor(100 * time.Millisecond)
	}
	if end := relay.store.View().Replication.RelayEnd; end < backlogEnd {
		t.Errorf("RelayEnd = %d, expected at least the %d blocks of the backlog", end, backlogEnd)
	}
}

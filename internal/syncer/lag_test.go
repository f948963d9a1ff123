package syncer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	if end := relay.store.View().Replication.ReplicatedEnd; end < backlogEnd {
		t.Errorf("ReplicatedEnd = %d, expected at least the %d blocks of the backlog", end, backlogEnd)
	}
}

// The tablet has the relay's heads, but not the branch below one of them.
func TestNodeIsNotCurrentWithAnotherStateDigest(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, long, short := startHiddenFork(network)
	relay := network.addNode("relay", true)
	relay.copyLog(long)
	relay.copyLog(short)
	network.connect(relay, tablet)
	network.maintainUntil(time.Minute, "the tablet is not current", func() bool {
		download, _ := tablet.GetBacklogs(network.now)
		return len(tablet.sessions) > 0 && tablet.sessions[0].offer.hasAnnouncement && !download.IsInFlight()
	})
	network.maintainUntil(time.Minute, "the tablet is current", func() bool {
		download, _ := tablet.GetBacklogs(network.now)
		return download.IsInFlight()
	})
	if !tablet.hasKey("short/0") {
		t.Error("the tablet is current without the short branch")
	}
}

func TestSampleOfMergedHeadsDoesNotHideAnUnmergedOne(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	relay.write("own", 2)
	end := relay.addEnd(Peer{Name: "tablet"})
	announce := func(a wire.Announce) {
		end.handleAnnouncement(network.now, &a)
	}
	announce(wire.Announce{End: 2, HeadCount: 1, Heads: []block.Ref{makeUnknownRef(1)}})
	announce(wire.Announce{End: 3, HeadCount: 2, Heads: []block.Ref{relay.readLink(1).Ref()}})
	if download, _ := relay.GetBacklogs(network.now.Add(time.Minute)); download.Age != time.Minute {
		t.Errorf("the backlog is %+v, expected the age of the first announcement", download)
	}
}

func TestSampleOfMergedHeadsDoesNotHideAReportedGap(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	relay.write("own", 2)
	end := relay.addEnd(Peer{Name: "tablet"})
	end.recordGaps(network.now, []block.Ref{makeUnknownRef(1)}, false)
	end.handleAnnouncement(network.now, &wire.Announce{End: 3, HeadCount: 2, Heads: []block.Ref{relay.readLink(1).Ref()}})
	if download, _ := relay.GetBacklogs(network.now.Add(time.Minute)); download.Age != time.Minute {
		t.Errorf("the backlog is %+v, expected the age of the announcement", download)
	}
}

func TestGapThatIsReportedAfterAMergedSampleCountsAsBacklog(t *testing.T) {
	t.Parallel()
	for _, isPruned := range []bool{false, true} {
		network := newTestNetwork(t)
		relay := network.addNode("relay", true)
		relay.write("own", 2)
		end := relay.addEnd(Peer{Name: "tablet"})
		end.handleAnnouncement(network.now, &wire.Announce{End: 3, HeadCount: 2, Heads: []block.Ref{relay.readLink(1).Ref()}})
		end.recordGaps(network.now, []block.Ref{makeUnknownRef(1)}, isPruned)
		end.updateLag()
		if download, _ := relay.GetBacklogs(network.now.Add(time.Minute)); download.Age != time.Minute {
			t.Errorf("with isPruned=%t the backlog is %+v, expected the age of the announcement", isPruned, download)
		}
	}
}

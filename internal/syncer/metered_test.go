package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

func connectMeteredTablet(network *testNetwork, relay *testNode) (tablet *testNode, relayEnd *testEnd) {
	tablet = network.addNode("tablet", false)
	tablet.SetMetered(true)
	relayEnd = network.connect(tablet, relay)
	network.runFor(5 * time.Second)
	return tablet, relayEnd
}

func TestMeteredTabletGetsEveryWriteInBatches(t *testing.T) {
	t.Parallel()
	const duration, maxDelay = time.Minute, 5 * time.Second
	for _, test := range []struct {
		interval   time.Duration
		writeCount int
	}{{250 * time.Millisecond, 1}, {100 * time.Millisecond, 25}} {
		network := newTestNetwork(t)
		relay := network.addNode("relay", true)
		tablet, end := connectMeteredTablet(network, relay)
		frameCount, fetchCount := end.countFrames(), end.peer.countSent(&wire.Fetch{})
		for index := range int(duration / test.interval) {
			relay.write(fmt.Sprint(index), test.writeCount)
			network.runFor(test.interval)
			if due := index + 1 - int(maxDelay/test.interval); due >= 0 && !tablet.hasKey(fmt.Sprint(due, "/0")) {
				t.Fatalf("write %d has not arrived after %v", due, maxDelay)
			}
			if download, _ := tablet.GetBacklogs(network.now); !download.IsInFlight() {
				t.Fatalf("the tablet reports the backlog %+v, expected it to be current", download)
			}
		}
		if end.isClosed || end.peer.sentReport.IsSuspect || end.peer.countSent(&wire.Fetch{}) != fetchCount {
			t.Errorf("the connection has the error %v and the report %+v, expected one undisturbed fetch", end.err, end.peer.sentReport)
		}
		// A batch has a pack, its confirmation, and an announcement in each direction. The rest are pings.
		if count, limit := end.countFrames()-frameCount, 4*int(duration/tree.MeteredInterval)+15; test.writeCount == 1 && count > limit {
			t.Errorf("the connection carried %d frames, expected at most %d", count, limit)
		}
	}
}

func TestMeteredTabletUploadsAtOnce(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	tablet, _ := connectMeteredTablet(network, relay)
	for index := range 5 {
		relay.write(fmt.Sprint("relay", index), 1)
		tablet.write(fmt.Sprint("own", index), 1)
		network.runUntil(200*time.Millisecond, "the confirmation", func() bool {
			return relay.hasKey(fmt.Sprint("own", index, "/0")) && tablet.store.View().Replication.UnreplicatedCount == 0
		})
	}
}

func TestMeteredTabletFindsASilentRelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	_, end := connectMeteredTablet(network, network.addNode("relay", true))
	end.bytesPerStep = -1
	network.runUntil(tree.FailoverTimeout+tree.MeteredInterval+time.Second, "a suspect relay", func() bool { return end.peer.sentReport.IsSuspect })
}

func TestRelayTellsAMeteredTabletThatItIsLate(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(relays []*testNode, tablet *testNode){
		"another relay's write": func(relays []*testNode, _ *testNode) { relays[0].isSyncStalled = true; relays[1].write("key", 1) },
		"the tablet's write":    func(relays []*testNode, tablet *testNode) { relays[0].isSyncStalled = true; tablet.write("key", 1) },
		"partition":             func(relays []*testNode, _ *testNode) { relays[1].disconnect() },
	} {
		network := newTestNetwork(t)
		relays := newRelayMesh(network, 2)
		tablet, end := connectMeteredTablet(network, relays[0])
		if end.peer.sentReport.IsLate {
			t.Fatalf("%s: the relay is late before the fault", name)
		}
		startFault(relays, tablet)
		network.runUntil(2*lateRelayAge, name+" makes the relay late", func() bool { return end.peer.sentReport.IsLate })
		relays[0].isSyncStalled = false
		if name == "partition" {
			network.connect(relays[0], relays[1])
		}
		network.runUntil(lateRelayAge, "the relay recovers from "+name, func() bool { return !end.peer.sentReport.IsLate })
	}
}

func TestMeteredTabletAnnouncesItsWritesOncePerBatch(t *testing.T) {
	t.Parallel()
	const writeCount, interval = 40, 1500 * time.Millisecond
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	tablet, end := connectMeteredTablet(network, relay)
	end.peer.sentKinds = [256]int{}
	for index := range writeCount {
		relay.write(fmt.Sprint("relay", index), 1)
		tablet.write(fmt.Sprint("own", index), 1)
		expected := tablet.store.View().BlockCount
		network.runUntil(200*time.Millisecond, "the mark has the write", func() bool { return relay.devices.table.GetMark("tablet").MergedCount >= expected })
		network.runFor(interval)
	}
	if count, limit := end.peer.countSent(&wire.Announce{}), int(writeCount*interval/tree.MeteredInterval)+5; count > limit {
		t.Errorf("the tablet sent %d announcements, expected at most %d", count, limit)
	}
	network.runUntil(2*tree.MeteredInterval, "the last announcement", func() bool { return end.offer.latest.Digest == relay.store.View().Digest() })
}

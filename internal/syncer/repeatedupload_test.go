package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/schedule"
)

var errUploadCut = errors.New("the test has cut the upload")

// The tree delivers the writes a second after the next relay has requested them.
func TestUploadToTheNextRelayWaitsForTheTree(t *testing.T) {
	t.Parallel()
	const blockCount = 100
	for name, isConfirmed := range map[string]bool{"confirmed": true, "unconfirmed": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t)
			relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
			downlink := network.connect(tablet, relays[0])
			network.runFor(2 * time.Second)
			treeLink := network.findEnd(relays[0], relays[1])
			if treeLink.bytesPerStep = -1; !isConfirmed {
				downlink.bytesPerStep = -1
			}
			tablet.write("own", blockCount)
			network.runFor(200 * time.Millisecond)
			downlink.close(errUploadCut)
			network.connect(tablet, relays[1])
			network.runFor(time.Second)
			treeLink.bytesPerStep, treeLink.credit = 0, 0
			network.runFor(3 * time.Second)
			for _, relay := range relays {
				requireNoDuplicates(t, relay, blockCount)
			}
		})
	}
}

func TestUploadThatNoRelayHasReceivedIsRepeated(t *testing.T) {
	t.Parallel()
	const blockCount = 100
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	downlink := network.connect(tablet, relays[0])
	network.runFor(2 * time.Second)
	downlink.peer.bytesPerStep = -1
	tablet.write("own", blockCount)
	network.runFor(200 * time.Millisecond)
	downlink.close(errUploadCut)
	network.connect(tablet, relays[1])
	network.runFor(schedule.AntiEntropyDelay + 3*checkInterval)
	requireNoDuplicates(t, relays[1], blockCount)
}

// The relay whose fetch was cut returns as the standby, while the upstream fetches the same backlog.
func TestStandbyLeavesACutUploadToTheUpstream(t *testing.T) {
	t.Parallel()
	const blockCount = 1000
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	network.runFor(2 * schedule.CrossRoleAntiEntropyDelay)
	tablet.write("own", blockCount)
	downlink := network.connect(tablet, relays[0])
	downlink.peer.remainingBytes = 12_000
	network.runUntil(5*time.Second, "the upload is cut", func() bool { return downlink.isClosed })
	network.runFor(schedule.CrossRoleAntiEntropyDelay - 2*checkInterval)
	network.connect(tablet, relays[1]).peer.bytesPerStep = 200
	network.runFor(5 * stepInterval)
	network.connect(tablet, relays[0]).peer.bytesPerStep = 200
	network.runFor(3 * schedule.CrossRoleAntiEntropyDelay)
	for _, relay := range relays {
		requireNoDuplicates(t, relay, blockCount)
	}
}

// The request of the previous upstream arrives after the next one has been sent the writes.
func TestLateRequestOfThePreviousUpstreamRepeatsNoUpload(t *testing.T) {
	t.Parallel()
	const blockCount = 100
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	tablet.write("own", blockCount)
	previous := network.connect(tablet, relays[0])
	previous.bytesPerStep = 1
	network.runUntil(3*time.Second, "the route arrives", func() bool { return tablet.tree.ReachesRelay() })
	previous.bytesPerStep, previous.peer.bytesPerStep = -1, -1
	network.connect(tablet, relays[1])
	network.runUntil(5*time.Second, "the upstream changes", func() bool { return tablet.upstream.peer.Name == relays[1].name })
	treeLink := network.findEnd(relays[1], relays[0])
	treeLink.bytesPerStep = -1
	network.runUntil(5*time.Second, "the next relay has the writes", func() bool { return relays[1].hasKey("own/0") })
	previous.bytesPerStep, previous.credit = 0, 0
	network.runFor(stepInterval)
	previous.peer.bytesPerStep, previous.peer.credit = 0, 0
	network.runFor(checkInterval)
	treeLink.bytesPerStep, treeLink.credit = 0, 0
	network.runFor(3 * time.Second)
	for _, relay := range relays {
		requireNoDuplicates(t, relay, blockCount)
	}
}

// Each short connection to the previous relay renews the reason to wait for the tree.
func TestWaitForTheTreeEndsOverShortConnections(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	downlink := network.connect(tablet, relays[0])
	network.runFor(2 * time.Second)
	downlink.peer.bytesPerStep = -1
	tablet.write("own", 100)
	network.runFor(200 * time.Millisecond)
	downlink.close(errUploadCut)
	for range 10 {
		previous := network.connect(tablet, relays[0])
		previous.peer.bytesPerStep = -1
		network.runFor(2 * stepInterval)
		previous.close(errUploadCut)
		next := network.connect(tablet, relays[1])
		network.runFor(schedule.AntiEntropyDelay / 2)
		next.close(errUploadCut)
	}
	if !relays[1].hasKey("own/0") {
		t.Fatal("ten connections have uploaded no write")
	}
}

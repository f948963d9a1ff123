package syncer

import (
	"fmt"
	"testing"
	"time"
)

// addGateway returns a tablet that forwards the log of writer.
func (n *testNetwork) addGateway(name string, writer *testNode) *testNode {
	gateway := n.addNode(name, false)
	gateway.copyLog(writer)
	return gateway
}

func newBacklogWriter(t *testing.T, name string, blockCount, valueBytes int) *testNode {
	writer := newTestNetwork(t).addNode(name, false)
	writer.writeRandom(blockCount, valueBytes)
	return writer
}

// requirePromptWrites writes on each of two relays in turn, and gives each write 2 s to reach the other.
func (n *testNetwork) requirePromptWrites(relays []*testNode) {
	n.t.Helper()
	for index := range 40 {
		prefix := fmt.Sprint("live", index)
		relays[index%2].write(prefix, 1)
		n.runUntil(2*time.Second, prefix+" reaches the other relay", func() bool { return relays[1-index%2].hasKey(prefix + "/0") })
		n.runFor(300 * time.Millisecond)
	}
}

func TestSlowUploadDelaysNoWriteBetweenRelays(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                           string
		blockCount, secondBytesPerStep int
		isSameBacklog                  bool
	}{{"different backlogs", 1500, 200, false}, {"the same backlog", 1500, 300, true}, {"the same claimed blocks", 1000, 0, true}} {
		t.Run(test.name, func(t *testing.T) {
			network := newTestNetwork(t)
			relays, writer := newRelayMesh(network, 2), newBacklogWriter(t, "writer", test.blockCount, 1000)
			network.connect(relays[0], network.addGateway("first", writer)).bytesPerStep = 200
			network.runFor(200 * time.Millisecond)
			if !test.isSameBacklog {
				writer = newBacklogWriter(t, "other", test.blockCount, 1000)
			}
			network.connect(relays[1], network.addGateway("second", writer)).bytesPerStep = test.secondBytesPerStep
			network.requirePromptWrites(relays)
		})
	}
}

// countRepeatedUploadBlocks returns the root's duplicates after a relay with bytesPerStep connects during an upload of its backlog.
func countRepeatedUploadBlocks(t *testing.T, laterBlockCount, bytesPerStep int) uint64 {
	network := newTestNetwork(t)
	root, site := newRelayMesh(network, 2)[0], network.addSite(1000, laterBlockCount == 0)
	network.connect(root, network.addGateway("tablet", site)).bytesPerStep = 2000
	network.runUntil(5*time.Second, "the upload starts", func() bool { return root.hasKey("random/0") })
	if laterBlockCount > 0 {
		site.write("later", laterBlockCount)
	}
	network.connect(root, site).bytesPerStep = bytesPerStep
	network.runUntil(20*time.Second, "the backlog arrives", func() bool { return root.hasKey("random/999") })
	network.runFor(5 * time.Second)
	return root.Counters().BlocksDuplicate
}

// Only merged blocks show the overlap, so one pack may arrive twice.
func TestCatchUpOfARelayEndsTheSameClaimedUpload(t *testing.T) {
	t.Parallel()
	const maxDuplicates = 64
	if count := countRepeatedUploadBlocks(t, minRelayBacklogBlocks, 0); count > maxDuplicates {
		t.Errorf("the root received %d blocks twice, expected at most %d", count, maxDuplicates)
	}
}

func TestReturningRelayDoesNotRepeatAClaimedUpload(t *testing.T) {
	t.Parallel()
	slowCount, fastCount := countRepeatedUploadBlocks(t, 0, 2000), countRepeatedUploadBlocks(t, 0, 0)
	if slowCount+fastCount > 0 {
		t.Errorf("the root received %d of 1000 blocks twice, and %d with a fast relay", slowCount, fastCount)
	}
}

func TestFastUploadAndTheRootDeliverABacklogOnce(t *testing.T) {
	t.Parallel()
	const blockCount = 1200
	network := newTestNetwork(t)
	relays, site := newRelayMesh(network, 2), network.addSite(blockCount, true)
	network.connect(relays[1], network.addGateway("tablet", site)).bytesPerStep = 15_000
	network.connect(relays[0], site).bytesPerStep = 25_000
	network.converge(10*time.Second, fmt.Sprint("random/", blockCount-1))
	network.runFor(5 * time.Second)
	requireNoDuplicates(t, relays[1], blockCount)
}

func TestBacklogThatSlowTabletsUploadToTwoRelaysArrivesAboutOnce(t *testing.T) {
	t.Parallel()
	const blockCount = 1500
	network := newTestNetwork(t)
	relays, writer := newRelayMesh(network, 2), newBacklogWriter(t, "writer", blockCount, 1000)
	for index, relay := range relays {
		network.connect(relay, network.addGateway(fmt.Sprint("tablet", index), writer)).bytesPerStep = 1000 + 100*index
	}
	network.converge(time.Minute, fmt.Sprint("random/", blockCount-1))
	count := max(relays[0].Counters().BlocksDuplicate, relays[1].Counters().BlocksDuplicate)
	if count > blockCount/10 {
		t.Errorf("a relay received %d of %d blocks twice", count, blockCount)
	}
}

func TestUploadOfTheSameLargeBlockCutsNoRelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	root, relay, writer := network.addNode("relay0", true), network.addNode("relay1", true), newBacklogWriter(t, "writer", 1, 1_000_000)
	relayEnd := network.connect(root, relay)
	relayEnd.bytesPerStep = 1000
	network.connect(root, network.addGateway("first", writer)).bytesPerStep = 200
	network.runFor(10 * time.Second)
	network.connect(relay, network.addGateway("second", writer))
	network.runUntil(time.Minute, "the block arrives", func() bool { return root.hasKey("random/0") })
	if relayEnd.isClosed {
		t.Errorf("the connection between the relays ended with %v, expected it to stay open", relayEnd.peer.err)
	}
}

// With hasConcurrentBlock, the slow relay begins with the block with which the upload ends.
func TestSlowRelayDoesNotEndAFastUpload(t *testing.T) {
	t.Parallel()
	for _, hasConcurrentBlock := range []bool{false, true} {
		t.Run(fmt.Sprint("hasConcurrentBlock=", hasConcurrentBlock), func(t *testing.T) {
			network := newTestNetwork(t)
			root, writer := newRelayMesh(network, 2)[0], newBacklogWriter(t, "writer", 300, 20_000)
			site, tablet := network.addNode("site", true), network.addGateway("tablet", writer)
			if hasConcurrentBlock {
				other := newTestNetwork(t).addNode("other", false)
				other.write("concurrent", 1)
				site.copyLog(other)
				tablet.copyLog(other)
			}
			site.copyLog(writer)
			requireNoError(t, site.store.Sync())
			tabletEnd := network.connect(root, tablet)
			tabletEnd.bytesPerStep = 5000
			network.runUntil(5*time.Second, "the upload starts", func() bool { return root.hasKey("random/0") })
			network.connect(root, site).bytesPerStep = 200
			network.runUntil(20*time.Second, "the backlog arrives", func() bool { return root.hasKey("random/299") })
		})
	}
}

// The backlog is too large for claims, so the upload has the lease until the root tries the relay.
func TestLeaseReturnsToAFastUploadAfterTheTrialOfASlowRelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	root, writer := newRelayMesh(network, 2)[0], newBacklogWriter(t, "writer", 3000, 4000)
	site := network.addNode("site", true)
	site.copyLog(writer)
	requireNoError(t, site.store.Sync())
	network.connect(root, network.addGateway("tablet", writer)).bytesPerStep = 5000
	network.runUntil(5*time.Second, "the upload starts", func() bool { return root.hasKey("random/0") })
	link := network.connect(root, site)
	link.bytesPerStep, link.reportsPartialFrames = 200, true
	network.runUntil(time.Minute, "the backlog arrives", func() bool { return root.hasKey("random/2999") })
}

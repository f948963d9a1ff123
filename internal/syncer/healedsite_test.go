package syncer

import (
	"fmt"
	"testing"
	"time"
)

// addSite returns a relay with blockCount new blocks, which are its unreplicated writes if isWriter.
func (n *testNetwork) addSite(blockCount int, isWriter bool) *testNode {
	site := n.addNode("site", true)
	writer := site
	if !isWriter {
		writer = newTestNetwork(n.t).addNode("site", true)
	}
	writer.writeRandom(blockCount, 1000)
	site.copyLog(writer)
	requireNoError(n.t, site.store.Sync())
	return site
}

// The site reaches the other relay before the root, so both relays catch up with it.
func TestOwnBacklogOfARelayIsClaimedBeforeItIsPushed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		blockCount    int
		isWriter      bool
		maxDuplicates uint64
	}{{1000, true, 0}, {3000, true, 0}, {1000, false, minRelayBacklogBlocks}, {3000, false, 0}} {
		blockCount, maxDuplicates := test.blockCount, test.maxDuplicates
		network := newTestNetwork(t)
		relays := newRelayMesh(network, 2)
		site := network.addSite(blockCount, test.isWriter)
		network.connect(relays[1], site).bytesPerStep = 10_000
		network.runUntil(time.Second, "the first catch-up starts", func() bool { return relays[1].hasKey("random/0") })
		network.connect(relays[0], site).bytesPerStep = 30_000
		network.converge(time.Minute, fmt.Sprint("random/", blockCount-1))
		network.runFor(5 * time.Second)
		for _, relay := range relays {
			if count := relay.Counters().BlocksDuplicate; count > maxDuplicates {
				t.Errorf("%s received %d of %d blocks twice, expected at most %d", relay.name, count, blockCount, maxDuplicates)
			}
		}
	}
}

// The rest of the backlog fits one claim when the site connects, to the tablet's relay or to the root.
func TestBacklogOfARelayWaitsForTheSameUpload(t *testing.T) {
	t.Parallel()
	const blockCount = 1200
	for _, test := range []struct {
		isWriter   bool
		relayIndex int
	}{{true, 0}, {true, 1}, {false, 0}, {false, 1}} {
		network := newTestNetwork(t)
		relays := newRelayMesh(network, 2)
		site, tablet := network.addSite(blockCount, test.isWriter), network.addNode("tablet", false)
		tablet.copyLog(site)
		network.connect(relays[1], tablet).bytesPerStep = 2000
		network.runUntil(5*time.Second, "a part of the upload arrives", func() bool { return relays[1].hasKey("random/250") })
		network.connect(relays[test.relayIndex], site)
		network.converge(10*time.Second, fmt.Sprint("random/", blockCount-1))
		network.runFor(5 * time.Second)
		requireNoDuplicates(t, relays[0], blockCount)
		requireNoDuplicates(t, relays[1], blockCount)
	}
}

// The tree counts the time between two checks as lag of the upstream, so an offer that it has just delivered must not outlast a sleep.
func TestOfferOfAStandbyPreventsTheIdleSleep(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays := newRelayMesh(network, 2)
	root, relay, site := relays[0], relays[1], network.addNode("site", true)
	site.writeRandom(100, 1000)
	backlogEnd := network.connect(root, site)
	backlogEnd.holdsFrame = func(frame []byte) bool { return len(frame) > 1000 }
	network.runFor(checkInterval)
	standby := network.connect(site, relay)
	network.runUntil(time.Second, "the site's offer arrives", func() bool { return standby.fetch.Offer.HasNewBlocks })
	for range 5 {
		network.runFor(checkInterval)
		if delay := relay.extendSleep(relay.nextCheck).Sub(relay.nextCheck); delay > 0 {
			t.Fatalf("the relay postpones its next check by %v, expected 0", delay)
		}
	}
}

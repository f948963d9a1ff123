package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

// A partition ends. The eastern relay joins the western tree through a tablet,
// while its backlog reaches the western relay by another path.
func TestTabletFetchesTheBacklogOfASubscribedRelayOnce(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{900, 3000} {
		t.Run(fmt.Sprint(blockCount, " blocks"), func(t *testing.T) {
			network := newTestNetwork(t)
			west, tablet := network.addNode("west", true), network.addNode("tablet", false)
			network.connect(tablet, west)
			network.runFor(5 * time.Second)
			east := network.addNode("east", true)
			east.write("backlog", blockCount)
			eastEnd := network.connect(tablet, east)
			network.runUntil(4*time.Second, "the eastern relay follows the tablet", func() bool { return east.upstream != nil })
			eastEnd.bytesPerStep = 1000
			network.runUntil(time.Second, "the tablet fetches from it", func() bool { return eastEnd.peer.fetch.Phase() != schedule.PhaseIdle })
			network.runFor(50 * time.Millisecond)
			west.copyLog(east)
			network.runFor(10 * time.Second)
			requireNoDuplicates(t, tablet, uint64(blockCount))
			west.write("live", 1)
			network.runUntil(time.Second, "a later write crosses the tablet", func() bool { return east.hasKey("live/0") })
		})
	}
}

// The tablet has left a slow relay, loses its connections, and reaches that relay a moment before the other.
func TestReturningTabletUploadsItsOfflineWritesToOneRelay(t *testing.T) {
	f := newLoadedFleet(t)
	slow, other, tablet := f.relays[1], f.relays[2], f.tablets[1]
	slow.isSyncStalled = true
	f.runLoad(5 * time.Second)
	slow.isSyncStalled = false
	f.runFor(5 * time.Second)
	for _, end := range f.ends {
		if end.node == tablet {
			end.close(fmt.Errorf("%s is offline", tablet.name))
		}
	}
	tablet.write("offline", 1000)
	f.runFor(time.Second)
	countDuplicates := func() (count uint64) {
		for _, relay := range f.relays {
			count += relay.Counters().BlocksDuplicate
		}
		return count
	}
	expectedCount := countDuplicates()

	// The first messages of both relays take 100 ms.
	slowEnd, otherEnd := f.connect(tablet, slow), f.connect(tablet, other)
	if !slowEnd.peer.edge.IsLagging() {
		t.Fatal("the tablet does not avoid the slow relay")
	}
	slowEnd.bytesPerStep, otherEnd.bytesPerStep = -1, -1
	f.runFor(100 * time.Millisecond)
	slowEnd.bytesPerStep, otherEnd.bytesPerStep = 0, 0
	f.runUntil(tree.FailoverTimeout, "the writes arrive", func() bool { return slow.hasKey("offline/999") && other.hasKey("offline/999") })
	if f.runFor(time.Second); countDuplicates() != expectedCount {
		t.Errorf("the relays received %d duplicates, expected 0", countDuplicates()-expectedCount)
	}
}

// The tablet's relay is cut off from the others, and the tablet's standby is further behind. Both then get the same backlog.
func TestTabletStopsAQuietUpstreamForASlowStandby(t *testing.T) {
	t.Parallel()
	const blockCount = 900
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	upstream, standby, other := relays[0], relays[1], network.addNode("other", true)
	tablet.preferredRelay = upstream.name
	network.connect(tablet, upstream)
	standbyEnd := network.connect(tablet, standby)
	network.runFor(2 * time.Second)
	// The relays keep their connection, and pass on no blocks.
	stalledEnds := []*testEnd{network.findEnd(upstream, standby), network.findEnd(standby, upstream)}
	stalledEnds[0].bytesPerStep, stalledEnds[1].bytesPerStep = -1, -1
	upstream.write("upstream", 2*tree.LagMarginBlocks)
	standby.write("standby", 1)
	other.write("backlog", blockCount)
	network.onMessage = func(receiver *testEnd, m *Message) {
		if _, isFetch := m.control.(*wire.Fetch); isFetch && receiver == standbyEnd && !standby.hasKey("backlog/0") {
			standby.copyLog(other)
			standbyEnd.bytesPerStep = 1000
		}
	}
	network.runUntil(10*time.Second, "a fetch from the standby", func() bool {
		for _, end := range stalledEnds {
			end.recordReceived(network.now)
		}
		return standbyEnd.peer.fetch.Phase() != schedule.PhaseIdle
	})
	if !standbyEnd.peer.fetch.IsSlow {
		t.Fatal("the standby does not count as slow")
	}
	network.runFor(100 * time.Millisecond)
	upstream.copyLog(other)
	network.runFor(5 * time.Second)
	requireNoDuplicates(t, tablet, 2*tree.LagMarginBlocks+1+blockCount)
}

// A stall of the tablet's own link delays every connection. The standby's resumes first.
func TestStalledLinkStartsNoSecondCatchUp(t *testing.T) {
	t.Parallel()
	// An earlier stall inflates the standby's round trip, and with it the time for which the standby counts as responsive.
	for _, firstPongDelay := range []time.Duration{0, time.Second} {
		t.Run(fmt.Sprint("first pong after ", firstPongDelay), func(t *testing.T) {
			const blockCount = 6000
			network := newTestNetwork(t)
			relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
			relays[0].write("backlog", blockCount)
			network.runFor(time.Second)
			upstreamEnd := network.connect(tablet, relays[0])
			upstreamEnd.bytesPerStep = 500
			network.runUntil(time.Second, "the catch-up starts", func() bool { return tablet.hasKey("backlog/0") })
			standbyEnd := network.connect(tablet, relays[1])
			standbyEnd.bytesPerStep = -1
			network.runFor(firstPongDelay)
			standbyEnd.bytesPerStep = 0
			network.runUntil(time.Second, "the first pong", func() bool { return standbyEnd.peer.edge.GetRoundTrip() > 0 })
			tablet.silence()
			network.runFor(2500 * time.Millisecond)
			standbyEnd.bytesPerStep, standbyEnd.peer.bytesPerStep = 0, 0
			network.runFor(100 * time.Millisecond)
			upstreamEnd.bytesPerStep, upstreamEnd.peer.bytesPerStep = 0, 0
			network.runFor(5 * time.Second)
			requireNoDuplicates(t, tablet, blockCount)
		})
	}
}

// The stall outlasts the failover timeout, so the standby becomes the upstream while the packs of the previous one are in flight.
func TestFailoverAfterAStallOfTheOwnLinkRepeatsNoPack(t *testing.T) {
	t.Parallel()
	for name, resume := range map[string]func(network *testNetwork, standbyEnd *testEnd){
		"the standby resumes first": func(network *testNetwork, standbyEnd *testEnd) {
			network.runFor(tree.FailoverTimeout + time.Second/2)
			standbyEnd.bytesPerStep, standbyEnd.peer.bytesPerStep = 0, 0
			network.runFor(100 * time.Millisecond)
		},
		"a second stall follows": func(network *testNetwork, standbyEnd *testEnd) {
			network.runFor(tree.FailoverTimeout - time.Second/4)
			standbyEnd.peer.receive(&wire.Keepalive{})
			network.runFor(1800 * time.Millisecond)
			standbyEnd.bytesPerStep, standbyEnd.peer.bytesPerStep = 0, 0
			network.runFor(100 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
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
			resume(network, standbyEnd)
			upstreamEnd.bytesPerStep, upstreamEnd.peer.bytesPerStep = 0, 0
			network.runFor(5 * time.Second)
			requireNoDuplicates(t, tablet, blockCount)
		})
	}
}

// A tablet changes its upstream while one direction of a connection stalls. Each relay gets the same blocks through the tree.
func TestTabletDoesNotPushOneRelaysBlocksToTheOther(t *testing.T) {
	t.Parallel()
	const blockCount = minBacklogBlocks / 2
	for _, isFromPreviousUpstream := range []bool{false, true} {
		t.Run(fmt.Sprint("from the previous upstream=", isFromPreviousUpstream), func(t *testing.T) {
			network := newTestNetwork(t)
			relays, tablet, writer := newRelayMesh(network, 2), network.addNode("tablet", false), network.addNode("writer", false)
			previous, next := relays[0], relays[1]
			tablet.preferredRelay = previous.name
			previousEnd, nextEnd := network.connect(tablet, previous), network.connect(tablet, next)
			network.connect(writer, previous)
			network.runFor(2 * time.Second)
			// The previous upstream does not learn of the change, so both of its streams go on.
			previousEnd.peer.bytesPerStep, tablet.preferredRelay = -1, next.name
			if isFromPreviousUpstream {
				nextEnd.peer.fetch.DelayUntil(network.now.Add(time.Minute))
			} else {
				previousEnd.bytesPerStep = -1
			}
			network.runUntil(2*time.Second, "the next upstream follows the tablet", func() bool {
				return nextEnd.fetch.Phase() == schedule.PhaseFollowing &&
					(isFromPreviousUpstream || nextEnd.peer.fetch.Phase() == schedule.PhaseFollowing)
			})
			writer.write("key", blockCount)
			network.runFor(300 * time.Millisecond)
			if !tablet.hasKey("key/0") {
				t.Fatal("the tablet has not received the blocks")
			}
			previousEnd.bytesPerStep, previousEnd.peer.bytesPerStep = 0, 0
			network.runFor(time.Second)
			for _, relay := range relays {
				requireNoDuplicates(t, relay, blockCount)
			}
		})
	}
}

// The fetch from the standby ends before the staged blocks are durable.
func TestUpstreamLearnsOfStagedBlocksThatAreNotYetDurable(t *testing.T) {
	network := newTestNetwork(t)
	upstream, tablet := network.addNode("upstream", true), network.addNode("tablet", false)
	tabletEnd := network.connect(tablet, upstream).peer
	network.runFor(time.Second)
	peer := network.addNode("peer", false)
	peer.write("gap", 1)
	peer.SetFaults(store.ListHashes(peer.store.View().Heads), false)
	peer.write("above", 10)
	network.runFor(time.Second)
	expectedCount := tabletEnd.countSent(&wire.Fetch{}) + 1
	tablet.isSyncStalled = true
	network.connect(tablet, peer)
	network.runUntil(time.Second, "the blocks are staged", func() bool { return len(tablet.store.Tips().Staged) > 0 })
	network.runFor(100 * time.Millisecond)
	tablet.isSyncStalled = false
	if network.runFor(time.Second); tabletEnd.countSent(&wire.Fetch{}) != expectedCount {
		t.Errorf("the tablet has sent its upstream %d fetches, expected %d", tabletEnd.countSent(&wire.Fetch{}), expectedCount)
	}
}

func TestRelayIsNotSlowBeforeItsFirstAnnouncement(t *testing.T) {
	network := newTestNetwork(t)
	tablet := network.addNode("tablet", false)
	tablet.write("history", 2*tree.LagMarginBlocks)
	network.runFor(2 * slowPeerDelay)
	end := tablet.addEnd(Peer{Name: "relay", IsRelay: true})
	if network.runFor(2 * checkInterval); end.fetch.IsSlow {
		t.Error("the relay counts as slow, so another fetch would not wait for its catch-up")
	}
}

// The tablet changes its upstream while its writes are in a stalled connection, which resumes a moment later.
func TestChangeOfUpstreamRepeatsNoUploadInFlight(t *testing.T) {
	t.Parallel()
	const blockCount = 100
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	previous, next := relays[0], relays[1]
	tablet.preferredRelay = previous.name
	uplink := network.connect(tablet, previous).peer
	network.connect(tablet, next)
	network.runFor(2 * time.Second)
	uplink.bytesPerStep = -1
	tablet.write("own", blockCount)
	network.runFor(100 * time.Millisecond)
	tablet.preferredRelay = next.name
	network.runUntil(2*time.Second, "the upstream changes", func() bool { return tablet.upstream != nil && tablet.upstream.peer.Name == next.name })
	network.runFor(150 * time.Millisecond)
	uplink.bytesPerStep, uplink.credit = 0, 0
	network.runFor(3 * time.Second)
	for _, relay := range relays {
		requireNoDuplicates(t, relay, blockCount)
	}
}

// The connection is cut before the confirmation. The next relay gets the writes through the tree just after it has sent its request.
func TestUnconfirmedUploadIsClaimedAtTheNextRelay(t *testing.T) {
	t.Parallel()
	const blockCount = 100
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	previous, next := relays[0], relays[1]
	downlink := network.connect(tablet, previous)
	network.runFor(2 * time.Second)
	treeLink := network.findEnd(previous, next)
	downlink.bytesPerStep, treeLink.bytesPerStep = -1, -1
	tablet.write("own", blockCount)
	network.runFor(200 * time.Millisecond)
	downlink.close(fmt.Errorf("%s is offline", tablet.name))
	nextEnd := network.connect(tablet, next)
	network.onMessage = func(receiver *testEnd, _ *Message) {
		if receiver == nextEnd && nextEnd.fetch.Phase() != schedule.PhaseIdle && treeLink.bytesPerStep < 0 {
			treeLink.bytesPerStep, treeLink.credit = 0, 0
			treeLink.step()
		}
	}
	network.runFor(3 * time.Second)
	requireNoDuplicates(t, next, blockCount)
}

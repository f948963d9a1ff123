package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

// findEnd returns the end with which sender sends to receiver.
func (n *testNetwork) findEnd(sender, receiver *testNode) *testEnd {
	return n.ends[slices.IndexFunc(n.ends, func(end *testEnd) bool { return end.node == sender && end.peer.node == receiver })]
}

// stallWithKeepalives lets nothing but keepalives pass from any of senders to any of receivers.
func (f *loadedFleet) stallWithKeepalives(senders, receivers []*testNode) {
	for _, end := range f.ends {
		if slices.Contains(senders, end.node) && slices.Contains(receivers, end.peer.node) {
			end.bytesPerStep = -1
		}
	}
	f.beforeRound = func() {
		for _, end := range f.ends {
			if end.bytesPerStep < 0 {
				end.peer.recordReceived(f.now)
			}
		}
	}
}

// The judgement of an upstream starts over whenever its stream counts as not drained.
func TestRestartedStreamCountsAsDrained(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	root := relay.addEnd(Peer{Name: "root", IsRelay: true})
	for index, step := range []struct {
		messages      []wire.Message
		expectedPhase schedule.Phase
		isDrained     bool
	}{
		{[]wire.Message{&wire.Hello{RunID: 1}, &wire.Route{Path: []uint64{1}}}, schedule.PhaseCatchingUp, false},
		{[]wire.Message{&wire.CaughtUp{}}, schedule.PhaseFollowing, true},
		{[]wire.Message{&wire.End{Reason: wire.EndDone}}, schedule.PhaseCatchingUp, true},
		{[]wire.Message{&wire.Route{Path: []uint64{1 << 63}}, &wire.Keepalive{}}, schedule.PhaseCatchingUp, false},
	} {
		root.receive(step.messages...)
		network.runFor(2 * checkInterval)
		if root.fetch.Phase() != step.expectedPhase || root.edge.IsStreamDrained != step.isDrained {
			t.Errorf("after step %d the fetch is %v with IsStreamDrained=%v, expected %v with %v",
				index, root.fetch.Phase(), root.edge.IsStreamDrained, step.expectedPhase, step.isDrained)
		}
	}
}

func TestFormerUpstreamGetsNoPushBeforeItsStopArrives(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays := newRelayMesh(network, 3)
	root, nextRoot, relay := relays[0], relays[1], relays[2]
	network.findEnd(root, relay).bytesPerStep = -1
	nextRoot.tree.RenewRank(network.now.Add(-time.Hour))
	network.runUntil(2*time.Second, "a stream from the new root", func() bool {
		return network.findEnd(relay, nextRoot).fetch.Phase() == schedule.PhaseFollowing
	})
	nextRoot.write("new", 10)
	network.runFor(checkInterval)
	if count := network.findEnd(relay, root).countSent(&wire.PackStart{}); count != 0 || !relay.hasKey("new/9") {
		t.Errorf("the relay has pushed %d packs to its former upstream, expected none, and the blocks from the new root", count)
	}
}

// The first relay to leave the root follows another, which must not push what the root has received and not yet passed on.
func TestRootGetsNoCopiesThroughARelayThatHasLeftIt(t *testing.T) {
	f := newLoadedFleet(t)
	root := f.relays[0]
	f.stallWithKeepalives([]*testNode{root}, f.relays[1:2])
	f.runLoad(time.Second)
	root.isSyncStalled = true
	if f.runLoad(5 * time.Second); root.totals.blocksDuplicate.Load() != 0 {
		t.Errorf("the root has received %d duplicates, expected none", root.totals.blocksDuplicate.Load())
	}
}

func TestFailoverStartsNoFetchFromAStandby(t *testing.T) {
	for _, earlyStall := range []time.Duration{0, time.Second} {
		t.Run(fmt.Sprint("one relay stalls ", earlyStall, " earlier"), func(t *testing.T) {
			f := newLoadedFleet(t)
			root, others := f.relays[:1], f.relays[1:]
			fetchCount := 0
			f.onMessage = func(receiver *testEnd, m *Message) {
				sender := receiver.peer
				isStandby := sender.fetch.Relation == RelationStandby && f.now.Sub(sender.edge.GetRelationTime()) > checkInterval
				if _, isFetch := m.control.(*wire.Fetch); isFetch && isStandby && slices.Contains(others, sender.node) {
					fetchCount++
				}
			}
			f.stallWithKeepalives(root, others[:1])
			f.stallWithKeepalives(others[:1], root)
			f.runLoad(earlyStall)
			f.stallWithKeepalives(others, root)
			if f.runLoad(4 * time.Second); fetchCount != 0 || others[1].tree.GetRoute().Path[0] == root[0].tree.GetRoute().Path[0] {
				t.Errorf("the relays have started %d fetches from standbys, expected none, and another root", fetchCount)
			}
		})
	}
}

// The slow root announces as many blocks as the relay has, so only the votes show that it is slow.
func TestStandbysDuringAVoteDoNotInterruptTheUpstream(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	var ends []*testEnd
	for _, name := range []string{"root", "first", "second"} {
		end := relay.addEnd(Peer{Name: name, IsRelay: true})
		end.receive(&wire.Hello{RunID: 1})
		ends = append(ends, end)
	}
	root, first, second := ends[0], ends[1], ends[2]
	const identityMask = 1<<31 - 1
	rootRank := tree.ComputeRank("root", true) & identityMask
	root.receive(&wire.Route{Path: []uint64{rootRank}})
	vote := &wire.Route{Path: []uint64{identityMask + 1}, Avoided: []uint64{rootRank}}
	if first.receive(vote); relay.upstream != root.Session || !first.fetch.SharesRoot {
		t.Errorf("after one vote the root is the %v and the voter has SharesRoot=%v, expected the source and true",
			root.fetch.Relation, first.fetch.SharesRoot)
	}
	second.receive(&wire.Route{Path: []uint64{identityMask + 2}, Avoided: vote.Avoided})
	if relay.upstream != first.Session || !root.fetch.IsSlow {
		t.Errorf("after two votes the root is the %v with IsSlow=%v, expected a slow standby", root.fetch.Relation, root.fetch.IsSlow)
	}
}

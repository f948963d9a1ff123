package tree

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// runLagging reports standby for every standby of tablet, and returns the times at which the upstream changed.
func runLagging(tablet *Tree, duration time.Duration, upstream, standby Delivery, isLinkUp bool) (changeTimes []time.Duration) {
	for elapsed := 100 * time.Millisecond; elapsed <= duration; elapsed += 100 * time.Millisecond {
		now, previous := startTime.Add(elapsed), tablet.upstream
		for _, e := range tablet.edges {
			if e.Delivery = standby; e == previous {
				e.Delivery = upstream
			}
			if isLinkUp {
				e.LastReceived = now
			}
		}
		tablet.checkLag(now)
		if tablet.Update(now); tablet.upstream != previous {
			changeTimes = append(changeTimes, elapsed.Round(time.Second))
		}
	}
	return changeTimes
}

func TestTabletLeavesOnlyAnUpstreamThatIsToBlame(t *testing.T) {
	drained, ahead := Delivery{IsStreamDrained: true}, Delivery{OfferAge: lagTolerance, LeadBlocks: 500}
	for name, test := range map[string]struct {
		upstream, standby Delivery
		isLinkUp, moves   bool
	}{
		"the standby is ahead":           {drained, ahead, true, true},
		"its lead is small, and old":     {drained, Delivery{OfferAge: 2 * lagTolerance, LeadBlocks: 1}, true, true},
		"both wait for the root":         {drained, Delivery{OfferAge: lagTolerance, LeadBlocks: LagMarginBlocks}, true, false},
		"its blocks are recent":          {drained, Delivery{OfferAge: lagTolerance / 4, LeadBlocks: 500}, true, false},
		"the tablet has its own backlog": {Delivery{}, ahead, true, false},
		"the tablet's link has stalled":  {drained, ahead, false, false},
	} {
		tablet := New(startTime, "tablet", false)
		first, _ := addRelay(tablet, "first", time.Millisecond), addRelay(tablet, "second", time.Millisecond)
		changeTimes := runLagging(tablet, lagTolerance, test.upstream, test.standby, test.isLinkUp)
		if (len(changeTimes) > 0) != test.moves || first.GetReport(startTime).IsUnfit != test.moves {
			t.Errorf("%s: the upstream changed at %v, expected moves=%v", name, changeTimes, test.moves)
		}
	}
}

func TestTabletLeavesAtOnceARelayThatItsStandbyAvoids(t *testing.T) {
	tablet := New(startTime, "tablet", false)
	first, second := addRelay(tablet, "first", time.Millisecond), addRelay(tablet, "second", time.Millisecond)
	second.peerAvoided = []uint64{first.identity}
	runLagging(tablet, lagTolerance/10, Delivery{}, Delivery{OfferAge: time.Millisecond, LeadBlocks: 500}, true)
	if tablet.upstream != second {
		t.Errorf("the standby is the %v, expected the upstream", second.GetRelation())
	}
}

func TestTabletNeedsNoLeadToLeaveAnOutvotedRelay(t *testing.T) {
	for name, test := range map[string]struct {
		offerAge                 time.Duration
		isStandbyOutvoted, moves bool
	}{
		"the standby has a new block": {time.Millisecond, false, true},
		"it has none":                 {0, false, true},
		"it is outvoted too":          {time.Millisecond, true, false},
	} {
		tablet := New(startTime, "tablet", false)
		first, second := addRelay(tablet, "first", time.Millisecond), addRelay(tablet, "second", time.Millisecond)
		if second.peerAvoided = []uint64{first.identity}; test.isStandbyOutvoted {
			second.peerAvoided = append(second.peerAvoided, second.identity)
		}
		runLagging(tablet, lagTolerance/10, Delivery{}, Delivery{OfferAge: test.offerAge}, true)
		if (tablet.upstream == second) != test.moves {
			t.Errorf("%s: the standby is the %v, expected moves=%v", name, second.GetRelation(), test.moves)
		}
	}
}

func TestDoubledToleranceKeepsATabletOnAnOutvotedRelayOnlyIfItsStandbyLagsToo(t *testing.T) {
	for name, test := range map[string]struct{ isStandbyOutvoted, hasLeftStandby, moves bool }{
		"the standby is sound":   {false, false, true},
		"it is outvoted too":     {true, false, false},
		"the tablet has left it": {false, true, false},
	} {
		tablet := New(startTime, "tablet", false)
		first, second := addRelay(tablet, "first", time.Millisecond), addRelay(tablet, "second", time.Millisecond)
		tablet.lag.doublings, tablet.lag.lastLag = 1, startTime
		if second.peerAvoided = []uint64{first.identity}; test.isStandbyOutvoted {
			second.peerAvoided = append(second.peerAvoided, second.identity)
		}
		if test.hasLeftStandby {
			tablet.lag.avoided = []uint64{second.identity}
		}
		runLagging(tablet, lagTolerance/10, Delivery{}, Delivery{OfferAge: lagTolerance}, true)
		if (tablet.upstream == second) != test.moves {
			t.Errorf("%s: the standby is the %v, expected moves=%v", name, second.GetRelation(), test.moves)
		}
	}
}

func TestTabletDoesNotJoinARootThatTheRelaysHaveLeft(t *testing.T) {
	for _, isOutvoted := range []bool{false, true} {
		tablet := New(startTime, "tablet", false)
		first, slow := addRelay(tablet, "first", time.Millisecond), addRelay(tablet, "slow", time.Millisecond)
		route := wire.Route{Path: []uint64{1<<rankTimeShift | first.identity}}
		if isOutvoted {
			route.Avoided = []uint64{slow.identity}
		}
		first.HandleRoute(startTime, &route)
		slow.HandleRoute(startTime, &wire.Route{Path: []uint64{slow.identity}})
		tablet.Update(startTime)
		slow.HandleRoute(startTime, &wire.Route{Path: []uint64{slow.identity}, Sequence: 1})
		if runLagging(tablet, 2*rootSettleTime, Delivery{}, Delivery{}, true); (tablet.upstream == first) != isOutvoted {
			t.Errorf("with isOutvoted=%v the other root is the %v", isOutvoted, slow.GetRelation())
		}
	}
}

// addSubscribedRelay returns a relay that has followed the root for rootAge, and its 9 standbys.
func addSubscribedRelay(rootAge time.Duration) (relay *Tree, standbys []*Edge) {
	connectTime := startTime.Add(-rootAge)
	relay = New(connectTime, "relay", true)
	root := relay.AddEdge(connectTime, "root", true, 0)
	root.HandleRoute(connectTime, &wire.Route{Path: []uint64{root.identity}})
	for index := range 9 {
		e := relay.AddEdge(connectTime, fmt.Sprint("standby-", index), true, 0)
		e.HandleRoute(connectTime, &wire.Route{Path: []uint64{root.identity, e.identity}, Cost: 1})
		standbys = append(standbys, e)
	}
	relay.Update(connectTime)
	return relay, standbys
}

func TestTimeAfterWhichARelayLeavesItsRoot(t *testing.T) {
	for name, test := range map[string]struct {
		rootAge, offerAge time.Duration
		voteCount         int
		expected          []time.Duration
	}{
		"the offers are old":       {time.Minute, lagTolerance, 0, []time.Duration{0}},
		"one other relay has left": {time.Minute, lagTolerance / 2, 1, []time.Duration{lagTolerance / 2}},
		"two have left":            {time.Minute, lagTolerance / 2, 2, []time.Duration{0}},
		"two, but nothing is late": {time.Minute, lagTolerance / 4, 2, nil},
		"the root is new":          {0, lagTolerance, 0, []time.Duration{lagTolerance}},
	} {
		relay, standbys := addSubscribedRelay(test.rootAge)
		for _, e := range standbys[:test.voteCount] {
			e.peerAvoided = []uint64{relay.upstream.identity}
		}
		changeTimes := runLagging(relay, 3*lagTolerance/2, Delivery{IsStreamDrained: true}, Delivery{OfferAge: test.offerAge, IsAnnouncing: true}, true)
		if !slices.Equal(changeTimes, test.expected) {
			t.Errorf("%s: the upstream changed at %v, expected %v", name, changeTimes, test.expected)
		}
	}
}

// A standby whose blocks are always late must not halve the tolerance for the root.
func TestOldOffersConfirmALagOnlyIfSeveralStandbysHaveThem(t *testing.T) {
	for oldCount, expectedToLeave := range []bool{false, false, true} {
		relay, standbys := addSubscribedRelay(time.Minute)
		root := relay.upstream
		root.IsStreamDrained = true
		for checkIndex := range 2 {
			now := startTime.Add(time.Duration(checkIndex) * time.Millisecond)
			root.LastReceived = now
			for index, e := range standbys {
				if e.LastReceived, e.OfferAge = now, lagTolerance/2; index < oldCount {
					e.OfferAge = time.Minute
				}
			}
			if relay.checkLag(now); root.IsLagging() != (expectedToLeave && checkIndex > 0) {
				t.Errorf("with %d old offers the root has IsLagging=%v after check %d", oldCount, root.IsLagging(), checkIndex)
			}
		}
	}
}

// A slow root passes on blocks in bursts, each of which would restart a confirmation.
func TestVoteAndOldOfferOfAnotherRelayConfirmALag(t *testing.T) {
	for name, test := range map[string]struct {
		voterAge, otherAge       time.Duration
		hasVote, expectedToLeave bool
	}{
		"a vote and an old offer":       {0, lagTolerance, true, true},
		"the voter has a recent offer":  {lagTolerance / 2, lagTolerance, true, true},
		"there is no vote":              {lagTolerance / 2, lagTolerance, false, false},
		"only the voter's offer is old": {time.Minute, lagTolerance / 2, true, false},
		"only the voter has an offer":   {time.Minute, 0, true, false},
	} {
		relay, standbys := addSubscribedRelay(time.Minute)
		root := relay.upstream
		root.IsStreamDrained, standbys[0].OfferAge, standbys[1].OfferAge = true, test.voterAge, test.otherAge
		if test.hasVote {
			standbys[0].peerAvoided = []uint64{root.identity}
		}
		for checkIndex := range 2 {
			now := startTime.Add(time.Duration(checkIndex) * time.Millisecond)
			for _, e := range relay.edges {
				e.LastReceived = now
			}
			relay.checkLag(now)
		}
		if root.IsLagging() != test.expectedToLeave {
			t.Errorf("%s: the root has IsLagging=%v, expected %v", name, root.IsLagging(), test.expectedToLeave)
		}
	}
}

// Neither node has voted itself.
func TestRelayVotesAgainstASilentRootOnlyIfItHearsOthers(t *testing.T) {
	for _, hearsOthers := range []bool{true, false} {
		relay, standbys := addSubscribedRelay(time.Minute)
		root := relay.upstream
		root.LastReceived = startTime
		for _, silence := range []time.Duration{lagTolerance - time.Millisecond, lagTolerance} {
			if standbys[0].LastReceived = startTime; hearsOthers {
				standbys[0].LastReceived = startTime.Add(silence)
			}
			if relay.checkLag(startTime.Add(silence)); root.IsLagging() != (hearsOthers && silence == lagTolerance) {
				t.Errorf("after %v of silence with hearsOthers=%v the root has IsLagging=%v", silence, hearsOthers, root.IsLagging())
			}
		}
	}
}

func TestElectionDoublesTheLagTolerance(t *testing.T) {
	const previousRoot = 1
	relay, standbys := addSubscribedRelay(0)
	relay.lag.outvoted = []uint64{previousRoot}
	for _, e := range standbys {
		e.peerAvoided = relay.lag.outvoted
	}
	tablet := New(startTime, "tablet", false)
	addRelay(tablet, "first", time.Millisecond).peerAvoided = relay.lag.outvoted
	addRelay(tablet, "second", time.Millisecond)
	for node, expected := range map[*Tree]time.Duration{relay: 2 * lagTolerance, tablet: 3 * lagTolerance / 2} {
		changeTimes := runLagging(node, 5*lagTolerance/2, Delivery{IsStreamDrained: true}, Delivery{OfferAge: lagTolerance, LeadBlocks: 500}, true)
		if !slices.Equal(changeTimes, []time.Duration{expected}) {
			t.Errorf("the %s changed its upstream at %v, expected once at %v", node.name, changeTimes, expected)
		}
	}
}

func TestTabletsAreNotToldOfASingleVote(t *testing.T) {
	relay, standbys := addSubscribedRelay(time.Minute)
	tablet := relay.AddEdge(startTime, "tablet", false, 0)
	relay.lag.avoided = []uint64{relay.upstream.identity}
	if relay.Update(startTime); len(tablet.listAvoided()) != 0 || len(standbys[0].listAvoided()) != 1 {
		t.Errorf("a tablet is told %v and a relay %v, expected the vote only for the relay", tablet.listAvoided(), standbys[0].listAvoided())
	}
}

func TestLagToleranceDoublesWhileEveryUpstreamLags(t *testing.T) {
	tablet := New(startTime, "tablet", false)
	addRelay(tablet, "first", time.Millisecond)
	addRelay(tablet, "second", time.Millisecond)
	ahead := Delivery{OfferAge: lagTolerance, LeadBlocks: 500}
	changeTimes := runLagging(tablet, 80*time.Second, Delivery{IsStreamDrained: true}, ahead, true)
	expected := []time.Duration{time.Second, 4 * time.Second, 11 * time.Second, 26 * time.Second, 58 * time.Second}
	if !slices.Equal(changeTimes, expected) {
		t.Errorf("the upstream changed at %v, expected %v", changeTimes, expected)
	}
}

func TestRootWithASlowClockResignsWhenMostRelaysAvoidIt(t *testing.T) {
	g := newGraph(1, 5, 0)
	g.connectRandomly(g.nodes, len(g.nodes))
	root := g.nodes[0]
	root.RenewRank(startTime.Add(-time.Hour))
	for index, relay := range g.nodes[1:4] {
		if g.runFor(5*time.Second, nil); g.findRoot() != root {
			t.Fatalf("the root has resigned while %d of 4 relays avoid it", index)
		}
		g.requireStableForest(t, "with a minority that avoids the root")
		relay.lag.avoided = []uint64{root.rank & rankIdentityMask}
	}
	if g.runFor(5*time.Second, nil); g.findRoot() == root {
		t.Error("the root has kept its rank")
	}
	g.requireStableForest(t, "after the root has resigned")
}

func TestRelaysElectAnotherRootWithoutTheSlowOne(t *testing.T) {
	g := newGraph(1, 6, 0)
	g.connectRandomly(g.nodes, len(g.nodes))
	g.runFor(5*time.Second, nil)
	slow := g.findRoot()
	slow.busyUntil = g.now.Add(time.Hour)
	others := slices.DeleteFunc(slices.Clone(g.nodes), func(node *graphNode) bool { return node == slow })
	for _, relay := range others[:3] {
		relay.lag.avoided = []uint64{slow.rank & rankIdentityMask}
	}
	g.runFor(time.Second, nil)
	for _, relay := range others {
		if root := relay.route.Path[0]; root == slow.rank || root != others[0].route.Path[0] {
			t.Errorf("%s has the path %v, expected one root other than %d", relay.name, relay.route.Path, slow.rank)
		}
	}
	g.kill(slow, graphStep)
	if g.runFor(time.Second, nil); len(others[4].lag.outvoted) != 1 {
		t.Error("a relay that has not voted itself has forgotten the majority with its connection, and cannot tell its tablets")
	}
}

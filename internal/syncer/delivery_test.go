package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// loadedFleet is a mesh of relays, the root first.
// Tablet i follows relay i, has the next relay as its standby, and writes 20 blocks a second.
type loadedFleet struct {
	*testNetwork
	relays, tablets []*testNode
	roundCount      int
	// beforeRound, if set, is called every 100 ms.
	beforeRound func()
}

func newLoadedFleet(t *testing.T) *loadedFleet {
	t.Parallel()
	f := &loadedFleet{testNetwork: newTestNetwork(t)}
	f.relays = newRelayMesh(f.testNetwork, 4)
	for index := range f.relays {
		f.tablets = append(f.tablets, f.addNode(fmt.Sprint("tablet-", index), false))
	}
	for offset := range 2 {
		for index, tablet := range f.tablets {
			f.connect(tablet, f.relays[(index+offset)%len(f.relays)])
		}
		f.runLoad(2 * time.Second)
	}
	return f
}

// runLoad returns the longest time that a write took to reach all tablets, of those that did or that are still on their way.
func (f *loadedFleet) runLoad(duration time.Duration) (maxLatency time.Duration) {
	const roundInterval = 100 * time.Millisecond
	isVisible := func(round int) bool {
		return !slices.ContainsFunc(f.tablets, func(reader *testNode) bool {
			return slices.ContainsFunc(f.tablets, func(writer *testNode) bool {
				return !reader.hasKey(fmt.Sprint(writer.name, "/", round, "/1"))
			})
		})
	}
	for oldest, end := f.roundCount, f.now.Add(duration); f.now.Before(end); {
		if f.beforeRound != nil {
			f.beforeRound()
		}
		for _, tablet := range f.tablets {
			tablet.write(fmt.Sprint(tablet.name, "/", f.roundCount), 2)
		}
		f.runFor(roundInterval)
		f.roundCount++
		maxLatency = max(maxLatency, time.Duration(f.roundCount-oldest)*roundInterval)
		for oldest < f.roundCount && isVisible(oldest) {
			oldest++
		}
	}
	return maxLatency
}

// delayPushes makes the nodes merge and announce on time, and push only once per interval.
func delayPushes(interval time.Duration, nodes ...*testNode) {
	for _, node := range nodes {
		for _, p := range []*pacer{&node.pacers.upstream, &node.pacers.relay, &node.pacers.tablet} {
			p.interval = interval
		}
	}
}

func TestNodesLeaveASlowRelay(t *testing.T) {
	for name, slowDown := range map[string]func(*testNode){
		"stalled fsync": func(relay *testNode) { relay.isSyncStalled = true },
		"slow to send":  func(relay *testNode) { delayPushes(10*time.Second, relay) },
	} {
		for index, role := range []string{"root", "leaf"} {
			t.Run(name+" on a "+role, func(t *testing.T) {
				f := newLoadedFleet(t)
				slow := f.relays[index]
				slowDown(slow)
				if latency := f.runLoad(8 * time.Second); latency > 4*time.Second {
					t.Errorf("a write took %v to reach all tablets, expected at most 4s", latency)
				}
				// This outlasts the time for which the relay is avoided, and the delay of a fetch from a standby.
				if latency := f.runLoad(40 * time.Second); latency > time.Second {
					t.Errorf("a later write took %v to reach all tablets, expected at most 1s", latency)
				}
				for _, node := range f.nodes {
					if node != slow && node.upstream != nil && node.upstream.peer.Name == slow.name {
						t.Errorf("%s follows the slow relay", node.name)
					}
				}
			})
		}
	}
}

func TestRelaysLeaveASlowRootIfOnlyOneOfThemHasWriters(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, writer := newRelayMesh(network, 4), network.addNode("writer", false)
	network.connect(writer, relays[1])
	network.runFor(5 * time.Second)
	relays[0].isSyncStalled = true
	for round := 0; !relays[2].hasKey("0/0") || !relays[3].hasKey("0/0"); round++ {
		if round == 35 {
			t.Fatal("the first write has not reached the other relays after 3.5 s")
		}
		writer.write(fmt.Sprint(round), 8)
		network.runFor(100 * time.Millisecond)
	}
	if relays[2].upstream != nil && relays[2].upstream.peer.Name == relays[0].name {
		t.Error("the write has arrived, but the relay still follows the slow root")
	}
}

func TestOwnWritesDoNotKeepATabletAtASlowRelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 3), network.addNode("tablet", false)
	for _, relay := range relays[1:] {
		network.connect(tablet, relay)
		network.runFor(5 * time.Second)
	}
	relays[1].isSyncStalled = true
	for round := 0; !relays[2].hasKey("own0/0"); round++ {
		if round == 35 {
			t.Fatal("the tablet's first write has not reached its standby after 3.5 s")
		}
		tablet.write(fmt.Sprint("own", round), 10)
		relays[0].write(fmt.Sprint(round), 8)
		network.runFor(100 * time.Millisecond)
	}
}

func TestRelaysWithoutWritersDoNotKeepASlowRoot(t *testing.T) {
	f := newLoadedFleet(t)
	for index := range 4 {
		idle := f.addNode(fmt.Sprint("idle-", index), true)
		for _, relay := range f.relays {
			f.connect(idle, relay)
		}
		f.relays = append(f.relays, idle)
	}
	f.runLoad(3 * time.Second)
	f.relays[0].isSyncStalled = true
	if latency := f.runLoad(8 * time.Second); latency > 4*time.Second {
		t.Errorf("a write took %v to reach all tablets, expected at most 4s", latency)
	}
}

func TestSecondSlowRootIsLeftAsSoonAsTheFirst(t *testing.T) {
	f := newLoadedFleet(t)
	for round := range 2 {
		root := f.relays[slices.IndexFunc(f.relays, func(relay *testNode) bool { return relay.upstream == nil })]
		root.isSyncStalled = true
		if latency := f.runLoad(8 * time.Second); latency > 4*time.Second {
			t.Errorf("with slow root %d a write took %v to reach all tablets, expected at most 4s", round, latency)
		}
		root.isSyncStalled = false
		f.runLoad(10 * time.Second)
	}
}

// The root reads nothing, so it stops none of its fetches.
func TestAvoidedRootGetsNoCopiesOfTheNewTree(t *testing.T) {
	f := newLoadedFleet(t)
	root := f.relays[0]
	root.isSyncStalled = true
	for _, end := range f.ends {
		if end.peer.node == root {
			end.bytesPerStep = -1
		}
	}
	countPacks := func() (count int) {
		for _, end := range f.ends {
			if end.peer.node == root && end.node.isRelay {
				count += end.countSent(&wire.PackStart{})
			}
		}
		return count
	}
	f.beforeRound = func() {
		for _, s := range root.sessions {
			s.recordReceived(f.now)
		}
	}
	f.runLoad(4 * time.Second)
	expectedCount := countPacks()
	if f.runLoad(time.Second); countPacks() != expectedCount || expectedCount == 0 {
		t.Errorf("the relays have sent the avoided root %d packs, expected them to stay at %d", countPacks(), expectedCount)
	}
}

func TestSlowStandbyStopsNoStream(t *testing.T) {
	f := newLoadedFleet(t)
	slow, others := f.relays[3], []*testNode{f.relays[1], f.relays[2], f.tablets[2]}
	f.tablets = f.tablets[:3]
	// The relay announces its own writes to its standbys, and exchanges next to nothing with the root.
	f.beforeRound = func() { slow.write(fmt.Sprint("late/", f.roundCount), 1) }
	for _, end := range f.ends {
		if end.Session == slow.upstream {
			end.bytesPerStep, end.peer.bytesPerStep = 1, 1
		}
	}
	slow.scheduler.PauseUntil(f.now.Add(time.Hour))
	countStops := func() (count int) {
		for _, end := range f.ends {
			if slices.Contains(others, end.node) && end.Session == end.node.upstream {
				count += end.countSent(&wire.Stop{})
			}
		}
		return count
	}
	expectedCount := countStops()
	if f.runLoad(30 * time.Second); countStops() != expectedCount || !f.relays[1].hasKey("late/50/0") {
		t.Errorf("%d streams were stopped, expected none, and the slow relay's writes", countStops()-expectedCount)
	}
}

// No change of upstream helps while every relay is slow.
func TestBusyFleetChangesItsUpstreamsRarely(t *testing.T) {
	const maxChangesPerNode = 8
	f := newLoadedFleet(t)
	delayPushes(3*time.Second, f.relays...)
	f.runLoad(2 * time.Minute)
	for _, node := range f.nodes {
		if count := node.Counters().SourceChanges; count > maxChangesPerNode {
			t.Errorf("%s has changed its upstream %d times, expected at most %d", node.name, count, maxChangesPerNode)
		}
	}
}

func TestUnsentRouteIsReplaced(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	upstream, stalled := relay.addEnd(Peer{Name: "upstream", IsRelay: true}), relay.addEnd(Peer{Name: "stalled"})
	upstream.receive(&wire.Hello{RunID: 1})
	for root := range uint64(100) {
		upstream.receive(&wire.Route{Path: []uint64{100 - root}})
	}
	stalled.step()
	index := slices.IndexFunc(stalled.sent, func(frame []byte) bool { return frame[0] == wire.GetKind(&wire.Route{}) })
	route, err := wire.Decode(stalled.sent[index])
	if requireNoError(t, err); stalled.countSent(&wire.Route{}) != 1 || route.(*wire.Route).Path[0] != 1 {
		t.Errorf("the relay sent %d routes, first %+v, expected one to root 1", stalled.countSent(&wire.Route{}), route)
	}
}

func TestRoutesShareOneUpdateAmongManySessions(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	var ends []*testEnd
	for index := range 2 * minCoalescedSessions {
		ends = append(ends, relay.addEnd(Peer{Name: fmt.Sprint("peer-", index), IsRelay: true}))
		ends[index].receive(&wire.Hello{RunID: 1})
	}
	for index, end := range ends {
		end.receive(&wire.Route{Path: []uint64{uint64(len(ends) - index)}})
	}
	if network.step(); relay.Counters().SourceChanges != 1 || relay.upstream != ends[len(ends)-1].Session {
		t.Errorf("the relay has changed its upstream %d times, expected once, to the best root", relay.Counters().SourceChanges)
	}
}

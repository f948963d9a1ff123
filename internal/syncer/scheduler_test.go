package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

// makeGreeting is how a ready peer with the given heads starts a session. It follows the receiver if isSubscriber.
func makeGreeting(name string, end uint64, isSubscriber bool, heads ...block.Ref) []wire.Message {
	return []wire.Message{
		&wire.Hello{RunID: 1},
		&wire.Announce{Digest: digestPayload([]byte(name)), State: StateReady, End: end, HeadCount: uint64(len(heads)), Heads: heads},
		&wire.Route{Path: []uint64{tree.ComputeRank(name, false)}, IsSubscribed: isSubscriber},
	}
}

func requireNoDuplicates(t *testing.T, node *testNode, expectedCount uint64) {
	t.Helper()
	if counters := node.Counters(); counters.BlocksReceived != expectedCount || counters.BlocksDuplicate != 0 {
		t.Errorf("%s has counters %+v, expected %d blocks and no duplicate", node.name, counters, expectedCount)
	}
}

func TestOverlappingAnnouncementsStartOneFetch(t *testing.T) {
	t.Parallel()
	const peerCount, blockCount = 500, 3000
	for _, isSubscriber := range []bool{false, true} {
		t.Run(fmt.Sprintf("subscribers=%v", isSubscriber), func(t *testing.T) {
			network := newTestNetwork(t)
			client, server := network.addNode("client", true), network.addNode("server", true)
			server.write("history", blockCount)
			network.connect(client, server).bytesPerStep = 1000
			network.runUntil(time.Second, "the catch-up starts", func() bool { return client.hasKey("history/0") })
			var ends []*testEnd
			for i := range peerCount {
				head := server.readLink(blockCount - uint64(i))
				name := fmt.Sprint("peer-", i)
				ends = append(ends, client.addEnd(Peer{Name: name}))
				ends[i].receive(makeGreeting(name, blockCount-uint64(i), isSubscriber, head.Ref())...)
			}
			countFetches := func() (count int) {
				for _, end := range ends {
					// A subscriber's standing fetch is shared: it delivers only the blocks that it has claimed.
					if !isSubscriber || end.fetch.IsExclusive() {
						count += end.countSent(&wire.Fetch{})
					}
				}
				return count
			}
			network.runUntil(10*time.Second, "the catch-up ends", func() bool {
				isDone := client.store.View().End == blockCount+1
				if count := countFetches(); count > 0 && !isDone {
					t.Fatalf("%d fetches started beside the first", count)
				}
				return isDone
			})
			network.runFor(3 * time.Second)
			if count := countFetches(); count > 0 {
				t.Errorf("%d fetches started for heads that had arrived", count)
			}
			requireNoDuplicates(t, client, blockCount)
		})
	}
}

// startCatchUp returns a tablet that has started to fetch from the first of two relays with the same history, and that relay's end.
func startCatchUp(t *testing.T, blockCount, bytesPerStep int) (*testNetwork, *testNode, *testEnd) {
	t.Helper()
	network := newTestNetwork(t)
	tablet, first, second := network.addNode("tablet", false), network.addNode("first", true), network.addNode("second", true)
	first.write("history", blockCount)
	second.copyLog(first)
	network.connect(first, second)
	network.runFor(time.Second)
	tablet.preferredRelay = "first"
	end := network.connect(tablet, first)
	end.bytesPerStep = bytesPerStep
	network.runUntil(5*time.Second, "the catch-up starts", func() bool { return tablet.hasKey("history/0") })
	network.connect(tablet, second)
	return network, tablet, end
}

func TestStalledPeerIsLeft(t *testing.T) {
	t.Parallel()
	network, tablet, stalled := startCatchUp(t, 20_000, 2000)
	stalled.bytesPerStep = -1
	network.runUntil(3*time.Second, "the other relay delivers the rest", func() bool { return tablet.hasKey("history/19999") })
	requireNoDuplicates(t, tablet, 20_000)

	backlog := len(stalled.sent)
	stalled.bytesPerStep = 0
	network.step()
	if !errors.Is(stalled.peer.err, ErrPreempted) {
		t.Errorf("the stream that resumed with %d frames ended with %v, expected ErrPreempted", backlog, stalled.peer.err)
	}
}

func TestSlowPeerIsLeft(t *testing.T) {
	t.Parallel()
	// The slow relay alone would take 40 s.
	network, tablet, _ := startCatchUp(t, 30_000, 200)
	network.runUntil(15*time.Second, "the other relay delivers the rest", func() bool { return tablet.hasKey("history/29999") })
	network.runFor(5 * time.Second)
	requireNoDuplicates(t, tablet, 30_000)
}

func TestSlowOnlySourceStillDelivers(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, relay, slow := network.addNode("tablet", false), network.addNode("relay", true), network.addNode("slow", false)
	slow.write("branch", 2000)
	network.connect(tablet, relay)
	// Each fragment takes longer than stallTimeout, so the fetch is preempted again and again.
	end := network.connect(tablet, slow)
	end.bytesPerStep = 30
	network.runUntil(60*time.Second, "the slow branch arrives", func() bool { return tablet.hasKey("branch/1999") })
	requireNoDuplicates(t, tablet, 2000)
}

func TestUnservedHeadDoesNotDelayOthers(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name string
		// respond runs in each step after the fetch has arrived.
		respond func(end *testEnd, stepIndex int)
	}{
		{"no reply", func(end *testEnd, _ int) { end.receive(&wire.Keepalive{}) }},
		{"endless work", func(end *testEnd, _ int) { end.receive(&wire.Working{}) }},
		{"endless discovery", func(end *testEnd, _ int) {
			end.receive(&wire.Query{Predicate: wire.PredicateStored, Refs: []block.Ref{makeUnknownRef(1)}})
		}},
		{"endless claims", func(end *testEnd, stepIndex int) {
			end.receive(&wire.Query{Predicate: wire.PredicateClaim, Refs: []block.Ref{makeUnknownRef(2 + uint64(stepIndex%256))}})
		}},
		{"endless pack", func(end *testEnd, stepIndex int) {
			if stepIndex == 0 {
				end.receiveFrame(makePackStart(100, 1<<20, 1))
			}
			end.receiveFrame(wire.Encode(&wire.Fragment{Data: []byte{0}}))
		}},
		{"empty fetches", func(end *testEnd, _ int) {
			if end.fetch.Phase() != schedule.PhaseIdle {
				end.receive(&wire.End{})
			}
		}},
	} {
		for _, end := range []uint64{10, 1_000_000} {
			t.Run(fmt.Sprintf("%s/blocks=%d", test.name, end), func(t *testing.T) {
				network := newTestNetwork(t)
				receiver, follower, late := network.addNode("receiver", true), network.addNode("follower", false), network.addNode("late", true)
				network.connect(follower, receiver)
				network.runFor(time.Second)
				faulty := receiver.addEnd(Peer{Name: "faulty"})
				faulty.receive(makeGreeting("faulty", end, true, makeUnknownRef(0xff))...)
				network.runUntil(time.Second, "the head is requested", func() bool { return faulty.countSent(&wire.Fetch{}) > 0 })
				stepIndex := 0
				waitForKey := func(timeout time.Duration, node *testNode, key string) {
					t.Helper()
					network.runUntil(timeout, node.name+" has "+key, func() bool {
						test.respond(faulty, stepIndex)
						stepIndex++
						return node.hasKey(key)
					})
				}
				follower.write("live", 1)
				waitForKey(200*time.Millisecond, receiver, "live/0")
				receiver.write("own", 1)
				waitForKey(200*time.Millisecond, follower, "own/0")
				// A catch-up that may overlap waits for one time slice and one drain.
				late.write("bulk", 3000)
				network.connect(receiver, late)
				waitForKey(schedule.MeasurementPeriod+schedule.DrainTimeout+time.Second, receiver, "bulk/2999")
			})
		}
	}
}

func TestOwnWritesDoNotComeBack(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, first, second := network.addNode("writer", false), network.addNode("first", true), network.addNode("second", true)
	network.connect(first, second)
	tablet.preferredRelay = "first"
	toFirst := network.connect(tablet, first).peer
	network.connect(tablet, second)
	network.runFor(5 * time.Second)
	// The first relay goes on pushing, since it does not hear of the change.
	toFirst.bytesPerStep = -1
	tablet.preferredRelay = "second"
	tablet.write("own", 5)
	network.runUntil(time.Second, "the writes reach the first relay", func() bool { return first.hasKey("own/4") })
	network.runFor(500 * time.Millisecond)
	requireNoDuplicates(t, tablet, 0)
}

func TestShortConnectionsToAStandbyDeliverItsBranch(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, source := network.addNode("tablet", false), network.addNode("source", true)
	network.connect(tablet, source)
	network.runFor(10 * time.Second)
	isolated := network.addNode("isolated", true)
	isolated.write("branch", 10)
	for range 4 {
		end := network.connect(tablet, isolated)
		network.runFor(schedule.CrossRoleAntiEntropyDelay / 2)
		end.close(errors.New("cut"))
	}
	if !source.hasKey("branch/9") {
		t.Error("the branch did not arrive over 4 connections that each lasted half of the repair delay")
	}
}

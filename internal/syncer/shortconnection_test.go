package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// The tablet has nothing to send, and needs many queries to learn that. They must not take a share of each connection.
func TestFinishedDiscoveryIsNotRepeatedDuringTheOppositeCatchUp(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.addHeads(1000)
	tablet.copyLog(relay)
	relay.writeRandom(500, 1<<10)
	requireNoError(t, errors.Join(relay.store.Sync(), tablet.store.Sync()))
	var queryCounts []int
	for range 2 {
		end := network.connect(tablet, relay)
		end.bytesPerStep = 1000
		network.runUntil(10*time.Second, "the tablet ends its plan", func() bool { return end.peer.countSent(&wire.CaughtUp{}) > 0 })
		end.close(errors.New("cut"))
		queryCounts = append(queryCounts, end.peer.sentPredicates[wire.PredicateStored])
	}
	if tablet.hasKey("random/499") || queryCounts[0] < 3 || queryCounts[1] != 0 {
		t.Errorf("the query counts are %v, expected several and then 0 during an unfinished catch-up", queryCounts)
	}
}

// runShortConnection connects tablet to relay until connectionBytes have passed in one direction, or for a second.
func (n *testNetwork) runShortConnection(tablet, relay *testNode, connectionBytes int) {
	link := n.connect(tablet, relay)
	link.remainingBytes, link.peer.remainingBytes = connectionBytes, connectionBytes
	for step := 0; step < int(time.Second/stepInterval) && !link.isClosed; step++ {
		n.stepWithMaintenance()
	}
	link.close(nil)
}

// countShortConnections repeats runShortConnection until the tablet has a further block or maxCount is reached.
func (n *testNetwork) countShortConnections(tablet, relay *testNode, connectionBytes, maxCount int) (count int) {
	n.step()
	for end := tablet.store.View().End; count < maxCount && tablet.store.View().End == end; count++ {
		n.runShortConnection(tablet, relay, connectionBytes)
	}
	return count
}

func TestShortConnectionsMakeProgress(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeRandom(50, 1<<10)
	if count := network.countShortConnections(tablet, relay, 3000, 60); count > 2 {
		t.Errorf("the first block of 1 kB takes %d connections of 3 kB, expected at most 2", count)
	}
}

// The links of such a block take about 9 kB.
func TestLinksOfABlockAreResumed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isUpload                              bool
		valueBytes, connectionBytes, maxCount int
	}{{false, 10, 6000, 6}, {true, 10, 6000, 6}, {false, 10, 3000, 19}, {false, 20 << 10, 6000, 19}, {true, 1 << 20, 30_000, 60}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t)
			relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
			relay.addHeads(block.MaxParents)
			tablet.copyLog(relay)
			writer := relay
			if test.isUpload {
				writer = tablet
			}
			writer.writeRandom(1, test.valueBytes)
			network.step()
			count := 0
			for ; !tablet.hasKey("random/0") || !relay.hasKey("random/0"); count++ {
				if count == test.maxCount {
					t.Fatalf("%d connections deliver no block with %d parents", count, block.MaxParents)
				}
				network.runShortConnection(tablet, relay, test.connectionBytes)
			}
			t.Log("connections:", count)
		})
	}
}

func TestThousandsOfHeadsTakeOneConnection(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.addHeads(3000)
	tablet.copyLog(relay)
	relay.write("relay", 1)
	tablet.write("tablet", 1)
	if count := network.countShortConnections(tablet, relay, 50_000, 2); count != 1 {
		t.Errorf("the first block takes at least %d connections of 50 kB, expected 1", count)
	}
}

// Each case has a message that would exceed the connection at its ordinary size.
var shortConnectionCases = map[string]func(relay, tablet *testNode){
	"download":     func(relay, _ *testNode) { relay.writeRandom(50, 1<<10) },
	"upload":       func(_, tablet *testNode) { tablet.writeRandom(50, 1<<10) },
	"block of 6kB": func(relay, tablet *testNode) { relay.writeRandom(4, 6<<10); tablet.writeLarge("large", 30<<10) },
	"small blocks": func(relay, tablet *testNode) { relay.write("relay", 900); tablet.write("tablet", 900) },
	"heads":        func(relay, _ *testNode) { relay.addHeads(600) },
	"carried blocks": func(relay, tablet *testNode) {
		other := relay.network.addNode("other", false)
		other.write("other", 600)
		tablet.copyLog(other)
	},
	"snapshot": func(relay, _ *testNode) { relay.writeRandom(50, 1<<10); relay.pruneLog() },
}

func TestReplicasConvergeOverShortConnections(t *testing.T) {
	t.Parallel()
	for name, prepare := range shortConnectionCases {
		for _, connectionBytes := range []int{3000, 12_000} {
			t.Run(fmt.Sprint(name, "/", connectionBytes), func(t *testing.T) {
				t.Parallel()
				network := newTestNetwork(t)
				relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
				prepare(relay, tablet)
				network.step()
				// No case has over 70 kB of blocks in one direction.
				maxCount, count := 4*70_000/connectionBytes, 0
				for ; tablet.store.View().Digest() != relay.store.View().Digest(); count++ {
					if count == maxCount {
						t.Fatalf("the tablet has %d blocks and the relay %d after %d connections", tablet.store.View().End, relay.store.View().End, count)
					}
					network.runShortConnection(tablet, relay, connectionBytes)
				}
				t.Log("connections:", count)
				if count := tablet.Counters().BlocksDuplicate + relay.Counters().BlocksDuplicate; count > 0 {
					t.Errorf("%d blocks have arrived twice", count)
				}
			})
		}
	}
}

// The tablet has a prefix of the relay's log, which the relay has since joined.
func TestHeadDigestsReplaceTheQuestionsAboutAPrefix(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.addHeads(3000)
	tablet.copyLog(relay)
	relay.write("relay", 1)
	network.step()
	askedCount := 0
	network.onMessage = func(receiver *testEnd, m *Message) {
		if query, isQuery := m.control.(*wire.Query); isQuery && receiver.node == tablet && query.Predicate == wire.PredicateStored {
			askedCount += len(query.Refs)
		}
	}
	network.connect(tablet, relay)
	network.converge(time.Minute, "relay/0")
	if askedCount > 20 {
		t.Errorf("the relay has asked about %d blocks, expected only its 13 newest", askedCount)
	}
}

func TestOpenQueryKeepsTheSizeOfALongDownload(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeRandom(400, 1<<10)
	end := network.connect(tablet, relay)
	network.converge(time.Minute, "random/399")
	network.runFor(time.Second)
	senderHost{end.Session}.SendQuery(wire.PredicateStored, []block.Ref{relay.store.View().Heads[0].Ref()})
	end.close(errors.New("cut"))
	if size := relay.connectionSizes[tablet.name]; size != 0 {
		t.Errorf("the relay expects connections of %d bytes after one that carried 400 kB", size)
	}
}

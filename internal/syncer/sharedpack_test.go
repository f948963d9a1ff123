package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// addIdleTablets brings relay to minEchoSessions.
func (n *testNetwork) addIdleTablets(relay *testNode) {
	for index := range minEchoSessions {
		n.connect(n.addNode(fmt.Sprint("idle-", index), false), relay)
	}
}

// Tablets that see nothing new for a while write one key, so each write supersedes all versions of an earlier round.
func TestLaggingWritesCostNoMoreBytes(t *testing.T) {
	t.Parallel()
	const writerCount, roundCount, maxBytesPerBlock = 64, 40, 100
	network := newTestNetwork(t)
	relay, reader := network.addNode("relay", true), network.addNode("reader", false)
	end := network.connect(reader, relay)
	var writers []*testNode
	for index := range writerCount {
		writers = append(writers, network.addNode(fmt.Sprint("writer-", index), false))
	}
	network.runFor(time.Second)
	for round := range roundCount {
		for index, writer := range writers {
			operation := store.Operation{Key: []byte("key"), Value: fmt.Appendf(nil, "%d of %d", round, index)}
			requireNoError(t, writer.store.Write(&store.Write{Author: writer.name, Now: network.now, Operations: []store.Operation{operation}}))
			requireNoError(t, writer.store.Sync())
			relay.copyBlocks(writer, store.Range{First: writer.store.View().End - 1, End: writer.store.View().End})
		}
		requireNoError(t, relay.store.Sync())
		for _, writer := range writers {
			writer.copyBlocks(relay, store.Range{First: relay.store.View().End - writerCount, End: relay.store.View().End})
		}
		network.runFor(tabletPushInterval)
	}
	network.runUntil(5*time.Second, "the reader is current", func() bool { return reader.store.View().End == relay.store.View().End })
	if size := end.sender.CountConsumedBytes() / (writerCount * roundCount); size > maxBytesPerBlock {
		t.Errorf("a write that supersedes %d versions takes %d bytes, expected at most %d", writerCount, size, maxBytesPerBlock)
	}
}

// The tablet's own block lies in the middle of its backlog, and would cut that into packs for this tablet alone.
func TestBacklogReturnsOnlyOwnBlocks(t *testing.T) {
	t.Parallel()
	for _, isOwn := range []bool{true, false} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		network.addIdleTablets(relay)
		end := network.connect(tablet, relay)
		network.runFor(time.Second)
		relay.write("before", 500)
		writer := tablet
		if !isOwn {
			writer = network.addNode("writer", false)
		}
		operations := []store.Operation{{Key: []byte("key")}}
		requireNoError(t, writer.store.Write(&store.Write{Author: writer.name, Now: network.now, Operations: operations}))
		if relay.copyLog(writer); !isOwn {
			tablet.copyLog(writer)
		}
		relay.write("after", 500)
		end.peer.fetch.MarkOutdated()
		end.sender.HandleStop()
		network.runUntil(5*time.Second, "the tablet is current", func() bool { return tablet.hasKey("after/499") })
		if count := tablet.totals.blocksDuplicate.Load(); count > 1 || (count == 1) != isOwn {
			t.Errorf("with isOwn %t the tablet has received %d duplicates", isOwn, count)
		}
	}
}

// A new connection has no record of the blocks that the tablet has sent.
func TestBacklogOfANewConnectionReturnsOwnBlocks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	for index := range minBacklogEchoSessions {
		relay.addEnd(Peer{Name: fmt.Sprint("idle-", index)})
	}
	tablet.copyLog(relay)
	relay.write("before", 400)
	tablet.writeDocuments(1, 0)
	requireNoError(t, tablet.store.Sync())
	relay.copyLog(tablet)
	relay.write("after", 400)
	network.step()
	network.connect(tablet, relay)
	network.runUntil(5*time.Second, "the tablet is current", func() bool { return tablet.hasKey("after/399") })
	if count := tablet.totals.blocksDuplicate.Load(); count != 1 {
		t.Errorf("the tablet has received %d duplicates, expected its own block", count)
	}
}

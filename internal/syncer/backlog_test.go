package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// writeSmallPacks commits count blocks one by one, as live traffic does.
func (n *testNode) writeSmallPacks(prefix string, count int) {
	for i := range count {
		n.write(fmt.Sprint(prefix, i), 1)
	}
	requireNoError(n.network.t, n.store.Sync())
}

func TestBacklogPacksHoldExactlyThePendingPositions(t *testing.T) {
	relay := newTestNetwork(t).addNode("relay", true)
	relay.writeSmallPacks("key", 3*backlogAlignment)
	for _, test := range []struct {
		name        string
		pending     []store.Range
		sizeLimit   int
		isFollowing bool
		// expectedEnd is 0 if no pack is shared.
		expectedEnd uint64
	}{
		{"unaligned start", []store.Range{{First: 10, End: 600}}, pack.TargetBytes, false, 256},
		{"aligned start", []store.Range{{First: 256, End: 600}}, pack.TargetBytes, false, 512},
		{"tail of a catch-up", []store.Range{{First: 512, End: 600}}, pack.TargetBytes, false, 0},
		{"tail of a push", []store.Range{{First: 512, End: 600}}, pack.TargetBytes, true, 600},
		{"hole", []store.Range{{First: 256, End: 300}, {First: 301, End: 600}}, pack.TargetBytes, true, 0},
		{"new connection", []store.Range{{First: 256, End: 600}}, firstPackBytes, false, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			take := func() (*pack.Pack, []store.Range) {
				p := packer{reader: &relay.reader, pending: slices.Clone(test.pending)}
				return relay.backlogPacks.take(&p, test.sizeLimit, test.isFollowing), p.pending
			}
			shared, pending := take()
			first := test.pending[0].First
			if expected := subtractRanges(test.pending, []store.Range{{End: test.expectedEnd}}); !slices.Equal(pending, expected) {
				t.Fatalf("pending is %v, expected %v", pending, expected)
			}
			if (shared == nil) != (test.expectedEnd == 0) {
				t.Fatalf("shared is %v, expected the positions up to %d", shared, test.expectedEnd)
			}
			for position := first; position < test.expectedEnd; position++ {
				expected, err := relay.store.ReadHash(position)
				if requireNoError(t, err); shared.Hashes()[position-first] != expected {
					t.Fatalf("the pack has another block at position %d", position)
				}
			}
			if again, _ := take(); again != shared {
				t.Error("a second peer got a pack of its own")
			}
		})
	}
}

func TestRelayEchoesOnlyASmallShareOfABurst(t *testing.T) {
	for _, test := range []struct{ tabletCount, ownCount, otherCount, expectedDuplicates int }{
		{minEchoSessions, 2, 1000, 2},
		{minEchoSessions, 100, 1000, 0},
		{minEchoSessions, 1, 100, 0},
		{2, 2, 1000, 0},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			network := newTestNetwork(t)
			relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
			relayEnd := network.connect(tablet, relay)
			for i := range test.tabletCount - 1 {
				relay.addEnd(Peer{Name: fmt.Sprint("idle-", i)})
			}
			network.runFor(time.Second)
			// Only the tablet's side runs, so that the relay pushes both branches together.
			tablet.write("own", test.ownCount)
			requireNoError(t, tablet.store.Sync())
			tablet.Tick(network.now)
			relayEnd.peer.step()
			relay.write("other", test.otherCount)
			network.runUntil(5*time.Second, "the heads are equal", func() bool { return tablet.store.View().Digest() == relay.store.View().Digest() })
			if count := tablet.blocksDuplicate.Load(); count != uint64(test.expectedDuplicates) {
				t.Errorf("the tablet received %d duplicates, expected %d", count, test.expectedDuplicates)
			}
		})
	}
}

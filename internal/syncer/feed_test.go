package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/store"
)

// listGapEnds returns the ends of the holes that are gaps for a reader with heads and reportedEnd.
func (n *testNode) listGapEnds(heads []block.Ref, reportedEnd uint64) (ends []uint64) {
	t := n.network.t
	t.Helper()
	traversal, err := dag.ResumeTraversal(n.store, heads, reportedEnd)
	for requireNoError(t, err); ; {
		visit, err := traversal.Next(n.store.View().End)
		if requireNoError(t, err); visit.Hole == nil && visit.Source == nil {
			return ends
		}
		if visit.Hole == nil {
			continue
		}
		if _, hasGap := traversal.EnterHole(*visit.Hole); hasGap {
			ends = append(ends, visit.Hole.End)
		}
	}
}

func TestLateAncestorsAreAGapOnATablet(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, long, short := startHiddenFork(network)
	cursor := store.ListRefs(tablet.store.View().Heads)
	relay := network.addNode("relay", true)
	relay.copyLog(long)
	relay.copyLog(short)
	end := network.connect(relay, tablet)
	network.maintainUntil(time.Minute, "the tablet has the short branch", func() bool { return tablet.hasKey("short/0") })
	network.maintainFor(time.Minute)
	end.close(nil)
	for _, stage := range []string{"the whole merge", "pruning"} {
		logEnd := tablet.store.View().End
		if count := tablet.store.View().CountUnstored(); count < 7 {
			t.Errorf("after %s %d blocks are unstored, expected at least 7: the genesis block, the long branch and one for the repair", stage, count)
		}
		if ends := tablet.listGapEnds(cursor, 0); !slices.Equal(ends, []uint64{logEnd}) {
			t.Errorf("after %s the gaps end at %v, expected %d", stage, ends, logEnd)
		}
		if ends := tablet.listGapEnds(cursor, logEnd); len(ends) > 0 {
			t.Errorf("after %s a reader that has had the gap gets gaps that end at %v, expected none", stage, ends)
		}
		tablet.pruneLog()
	}
}

func TestRelayFillsLateAncestors(t *testing.T) {
	t.Parallel()
	for _, laterCount := range []int{0, 1} {
		t.Run(fmt.Sprint("laterCount=", laterCount), func(t *testing.T) {
			network := newTestNetwork(t)
			relay, long, short := network.addNode("relay", true), network.addNode("long", false), network.addNode("short", false)
			long.writeBranch("long", 5)
			short.writeBranch("short", 2)
			short.write("above", 1)
			relay.takeStateOf(long)
			relay.copyBlocks(short, store.Range{First: short.store.View().End - 1, End: short.store.View().End})
			cursor := store.ListRefs(relay.store.View().Heads)
			source := network.addNode("source", true)
			source.copyLog(long)
			source.copyLog(short)
			for range laterCount {
				source.write("later", 1)
			}
			requireNoError(t, source.store.Sync())
			relay.takeStateOf(source)
			relay.close()
			relay.open()
			network.connect(relay, source)
			network.maintainUntil(time.Minute, "the history is complete", func() bool { return relay.hasKey("short/0") && relay.hasCompleteHistory() })
			if hashes := relay.listHistory(nil); len(hashes) != 9+laterCount || len(relay.listGapEnds(nil, 0)) > 0 {
				t.Errorf("the relay lists %d blocks and the gaps %v, expected %d and none", len(hashes), relay.listGapEnds(nil, 0), 9+laterCount)
			}
			if hashes := relay.listHistory(cursor); len(hashes) != 2+laterCount && len(relay.listGapEnds(cursor, 0)) == 0 {
				t.Errorf("the relay lists %d blocks after the cursor and no gap, expected %d", len(hashes), 2+laterCount)
			}
		})
	}
}

func TestFullDiskDropsTheFillsOfAPruningNode(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	author, carrier := network.addNode("author", false), network.addNode("carrier", false)
	disk := carrier.moveToSmallDisk()
	author.write("pruned", 10)
	author.pruneLog()
	author.writeRandom(10, 10<<10)
	author.write("last", 1)
	link := network.connect(carrier, author)
	network.maintainUntil(time.Minute, "the blocks are carried", func() bool { return carrier.store.View().CountFilledBytes(0) > 100<<10 })
	link.close(nil)
	if network.maintainFor(time.Minute); carrier.store.View().CountFilledBytes(0) == 0 {
		t.Fatal("the fill was dropped while the disk had room")
	}
	disk.fill(smallReserveBytes / 2)
	network.maintainUntil(time.Minute, "the fill is dropped", func() bool { return len(carrier.store.View().Fills) == 0 })
	if count := carrier.store.View().CountUnstored(); count != 21 || !carrier.hasKey("last/0") {
		t.Errorf("%d blocks are unstored, expected all 21 of the hole and an unchanged state", count)
	}
}

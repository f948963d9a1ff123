package syncer

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

func TestOtherWaitersDoNotKeepABlockFromTheHorizonCheck(t *testing.T) {
	t.Parallel()
	f := newSnapshotFleet(t, 0)
	f.runTabletUntil(time.Minute, "the tablet has a horizon", func(Status) bool { return f.tablet.store.View().Horizon.End > 0 })
	stored, repeated, last := block.Ref{ID: f.tablet.store.View().Heads[0].Hash.ID()}, block.Ref{ID: block.ID{1}}, block.Ref{ID: block.ID{2}}
	for range maxAwaitedBlocks {
		t.Cleanup(f.tablet.AwaitBlock(stored, nil))
		t.Cleanup(f.tablet.AwaitBlock(repeated, nil))
	}
	cancel := f.tablet.AwaitBlock(last, nil)
	if ids := f.tablet.listUnidentified(); !slices.Contains(ids, last) {
		t.Fatalf("the %d listed blocks lack the last awaited one", len(ids))
	}
	if cancel(); slices.Contains(f.tablet.listUnidentified(), last) {
		t.Fatal("a canceled wait is still listed")
	}
}

// Under constant writes, the relay's newest heads wait for its next push. Only an answer that travels with a push awaits another.
func TestPrunedBlockIsIdentifiedInOneRoundTrip(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("old", 100)
	tablet.copyLog(relay)
	tablet.pruneLog()
	network.connect(tablet, relay)
	network.runFor(2 * time.Second)
	const waitCount = 10
	delayedCount := 0
	for position := uint64(1); position <= waitCount; position++ {
		link, err := relay.store.ReadLink(position)
		requireNoError(t, err)
		ref, deadline := block.Ref{ID: link.Hash.ID()}, network.now.Add(5*stepInterval)
		cancel := tablet.AwaitBlock(ref, nil)
		network.runUntil(2*tabletPushInterval, "the tablet has identified the block", func() bool {
			relay.write("live", 1)
			return tablet.isMergedByHash(ref)
		})
		if cancel(); network.now.After(deadline) {
			delayedCount++
		}
	}
	if delayedCount > waitCount/3 {
		t.Errorf("%d of %d waits took over one round trip, expected at most a third", delayedCount, waitCount)
	}
}

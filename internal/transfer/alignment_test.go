package transfer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
	"github.com/norvane/dagkv/internal/workload"
)

// discardingHost implements only Queue.
type discardingHost struct{ Host }

func (discardingHost) Queue(wire.Message) {}

// newBacklogSender returns the sender of a new connection to a cellular tablet that lacks pending.
func (s *Server) newBacklogSender(pending ...store.Range) *Sender {
	d := s.NewSender(discardingHost{}, "tablet", false)
	d.phase, d.fetch = PhasePlanning, servedFetch{request: new(wire.Fetch), packer: packer{server: s, pending: pending}}
	d.SetWindow(maxWindowBytes)
	return d
}

// sendNextPack reports false if the sender must wait.
func (d *Sender) sendNextPack(t *testing.T) bool {
	t.Helper()
	requireNoError(t, d.startPack(time.Now(), &wire.Deltas{IsAccepted: true}))
	isStarted := d.IsSending()
	for d.IsSending() {
		d.TakeFragments(time.Now())
	}
	return isStarted
}

func TestBacklogIsEncodedOncePerPackSize(t *testing.T) {
	const blockCount, connectionCount = 2048, 40
	relay, random := newTestServer(t), rand.New(rand.NewPCG(1, 2))
	relay.writeWorkload(workload.GenerateOrders(1, blockCount, 200))
	for range connectionCount {
		d := relay.newBacklogSender(store.Range{First: 300 + random.Uint64N(blockCount/2), End: blockCount})
		for len(d.fetch.packer.pending) > 0 {
			d.sendNextPack(t)
		}
	}
	encodedCount := 0
	for _, entry := range relay.cache.entries.Values() {
		if entry.compact.Compact != nil {
			encodedCount += entry.compact.table.Len()
		}
	}
	// A connection has a first pack of its own, with 32 blocks on average.
	if maxCount := 2*blockCount + 64*connectionCount; encodedCount < blockCount/2 || encodedCount > maxCount {
		t.Errorf("%d blocks were encoded for a backlog of %d, expected at most %d", encodedCount, blockCount, maxCount)
	}
}

func TestCatchUpReusesThePacksOfMissedPushes(t *testing.T) {
	const pushBlocks, pushCount = 40, 20
	relay, missed := newTestServer(t), store.Range{First: 300, End: 300 + pushBlocks*pushCount}
	relay.writeWorkload(workload.GenerateOrders(1, int(missed.End), 200))
	for first := missed.First; first < missed.End; first += pushBlocks {
		relay.newBacklogSender(store.Range{First: first, End: first + pushBlocks}).sendNextPack(t)
	}
	encodedCount := relay.CountCompactPacks()
	for d := relay.newBacklogSender(missed); len(d.fetch.packer.pending) > 0; {
		d.sendNextPack(t)
	}
	if count := relay.CountCompactPacks(); encodedCount != pushCount || count != encodedCount {
		t.Errorf("%d packs were encoded for the pushes and %d for the catch-up, expected %d and 0", encodedCount, count-encodedCount, pushCount)
	}
}

func TestCachedPackNeedsNoBulkSlot(t *testing.T) {
	relay, backlog := newTestServer(t), store.Range{First: 300, End: 2048}
	relay.writeWorkload(workload.GenerateOrders(1, int(backlog.End), 200))
	relay.newBacklogSender(backlog).sendNextPack(t)
	for range cap(relay.bulkSlots) {
		relay.bulkSlots <- struct{}{}
	}
	if !relay.newBacklogSender(backlog).sendNextPack(t) {
		t.Error("a cached pack waits for a slot")
	}
}

func TestBurstWaitsForItsEditsUntilTheEditorStalls(t *testing.T) {
	relay := newTestServer(t)
	relay.writeWorkload(workload.GenerateOrders(1, 1000, 200))
	server := newAsynchronousServer(relay)
	d := server.newBacklogSender(store.Range{First: 210, End: 256}, store.Range{First: 300, End: 1000})
	if d.sendNextPack(t) {
		t.Fatal("a pack was sent before its edits were computed")
	}
	if server.extendOpenSegment(t.Context(), relay.store.View()); !d.sendNextPack(t) || len(d.sentCompact.packs) != 1 {
		t.Fatal("no compact pack was sent after the editor's step")
	}
	// One step does not make up for such a wait.
	server.segments.stalledFor, d.fetch.packer.pending[0].First = editStallTimeout+editStepBlocks*editBlockTime, 2*editStepBlocks
	if server.extendOpenSegment(t.Context(), relay.store.View()); !d.sendNextPack(t) {
		t.Error("no pack was sent after editStallTimeout")
	}
}

func TestSealingWaitsForTheEditsOfABurst(t *testing.T) {
	relay := newTestServer(t)
	relay.writeWorkload(workload.GenerateOrders(1, defaultSegmentBlocks+2*editStepBlocks, 200))
	for _, end := range []uint64{defaultSegmentBlocks, relay.store.View().End} {
		for relay.segments.open.positions.End < end {
			relay.extendOpenSegment(t.Context(), relay.store.View())
		}
		if isSealed, err := relay.sealMissingSegment(t.Context()); err != nil || isSealed != (end > defaultSegmentBlocks) {
			t.Errorf("with the edits up to %d, isSealed is %t and the error %v", end, isSealed, err)
		}
	}
}

func TestEchoFillsTheHolesOfEachPackWithinItsBudget(t *testing.T) {
	all := store.Range{End: 8 * backlogAlignment}
	// The first hole exceeds the budget so far, the second is refused, and the last is a long run.
	kept := []store.Range{{First: 10, End: 15}, {First: 300, End: 301}, {First: 2000, End: 2001 + maxPackEchoBlocks}}
	lacking := subtractRanges(subtractRanges([]store.Range{all}, kept), []store.Range{{First: 600, End: 603}, {First: 767, End: 769}})
	filled := new(echoBudget).fillHoles(all, lacking, func(holes []store.Range) bool { return holes[0] != kept[1] })
	if expected := subtractRanges([]store.Range{all}, kept); !slices.Equal(filled, expected) {
		t.Errorf("the positions are %v, expected %v", filled, expected)
	}
}

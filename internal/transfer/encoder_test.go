package transfer

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
	"github.com/norvane/dagkv/internal/workload"
)

func (s *testServer) writeWorkload(writes iter.Seq[workload.Write]) {
	var batch []*store.Write
	for write := range writes {
		operation := store.Operation{Key: []byte(write.Key), Value: slices.Clone(write.Value), Deleted: write.Value == nil}
		batch = append(batch, &store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{operation}})
	}
	requireNoError(s.t, s.store.Write(batch...))
	requireNoError(s.t, s.store.Sync())
}

func TestLocalPeerGetsOnlyEditsWithALargeGain(t *testing.T) {
	for name, test := range map[string]struct {
		writes        iter.Seq[workload.Write]
		isUsedLocally bool
	}{
		"orders":   {workload.GenerateOrders(1, defaultSegmentBlocks, 1000), true},
		"rewrites": {workload.GenerateWrites(1, defaultSegmentBlocks, 1000), false},
	} {
		relay := newTestServer(t)
		relay.writeWorkload(test.writes)
		relay.StepEncoder(t.Context())
		for _, roundTrip := range []time.Duration{0, time.Millisecond, 50 * time.Millisecond} {
			sender := relay.NewSender(nil, "tablet", false)
			if roundTrip > 0 {
				sender.RecordRoundTrip(roundTrip)
			}
			sender.fetch.request, sender.fetch.packer.pending = new(wire.Fetch), []store.Range{{First: 300, End: 310}}
			expected := test.isUsedLocally || roundTrip != time.Millisecond
			if isUsed := sender.startCompactPack(sender.fetch.packer.pending, nil); isUsed != expected {
				t.Errorf("%s with a round trip of %v: the use of edits is %t, expected %t", name, roundTrip, isUsed, expected)
			}
		}
	}
}

func newAsynchronousServer(relay *testServer) *Server {
	return NewServer(Config{Store: relay.store, IsRelay: true, FS: vfs.NewMem(), SegmentDirectory: "edits", Logger: slog.New(slog.DiscardHandler)})
}

func TestEncoderSealsSegmentsWithoutAPeer(t *testing.T) {
	const segmentCount = 4
	relay := newTestServer(t)
	server := newAsynchronousServer(relay)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { server.RunEncoder(ctx) })
	relay.writeWorkload(workload.GenerateOrders(1, segmentCount*defaultSegmentBlocks, 1000))
	for position := uint64(0); position < segmentCount*defaultSegmentBlocks; {
		if file, found := server.segments.findFile(position, gainLarge); found && server.loadSegment(file) != nil {
			position += defaultSegmentBlocks
		} else if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("position %d has no segment", position)
		}
	}
}

func TestStalledEncoderDelaysOnlyOnePack(t *testing.T) {
	relay := newTestServer(t)
	relay.writeSmallPacks(10)
	server, view := newAsynchronousServer(relay), relay.store.View()
	if server.waitForEdits(view.End, gainSmall); server.segments.stalledFor == 0 {
		t.Fatal("stalledFor is 0 after a timeout, so the next pack would wait too")
	}
	if server.extendOpenSegment(t.Context(), view); server.segments.stalledFor != 0 {
		t.Error("stalledFor is not 0 after a step of the encoder")
	}
}

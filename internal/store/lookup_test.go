package store

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

// A block can commit between the two lookups of its CID. No call of Sync follows here, so none is durable.
func TestPrunedStoreReportsNoBlockAsMergedBeforeItsFsync(t *testing.T) {
	const blockCount, readerCount = 2000, 3
	h := newHistory(t)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 100*blockCount))
	last := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "key", h.blocks[0].hash)
	s.deliver(h.blocks, 1)
	s.pruneAll()
	var awaited atomic.Pointer[block.Ref]
	var earlyCount atomic.Int64
	var readers sync.WaitGroup
	awaited.Store(&block.Ref{})
	for range readerCount {
		readers.Go(func() {
			for ref := awaited.Load(); ref != nil; ref = awaited.Load() {
				if isMerged, _ := s.IsMerged(*ref); isMerged {
					earlyCount.Add(1)
				}
			}
		})
	}
	var err error
	for i := 0; i < blockCount && err == nil; i++ {
		last = h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: last.Dot.Sequence + 1}, "key", last.hash)
		awaited.Store(&block.Ref{ID: last.hash.ID()})
		_, err = s.Ingest(buildPack(t, []*testBlock{last}), nil, testTime)
	}
	awaited.Store(nil)
	readers.Wait()
	if requireNoError(t, err); earlyCount.Load() > 0 {
		t.Errorf("IsMerged was true %d times before an fsync, expected 0", earlyCount.Load())
	}
}

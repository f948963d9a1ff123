package dagkv

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

func TestMemoryLimitFollowsCollectionRate(t *testing.T) {
	now := time.Now()
	limiter := &memoryLimiter{limitBytes: lowMemoryLimitBytes, lastCollection: now}
	for _, phase := range []struct {
		name            string
		collectionCount int
		interval        time.Duration
		receivedBytes   uint64
		expectedBytes   int64
	}{
		{"live writes", 100, 20 * time.Second, 2 << 20, lowMemoryLimitBytes},
		{"checkpoint", maxCollectionBurst / 2, 20 * time.Millisecond, 0, lowMemoryLimitBytes},
		{"import", 1000, 300 * time.Millisecond, 0, TabletMemoryLimitBytes},
		{"reconnection", 1, 5 * time.Second, 0, TabletMemoryLimitBytes},
		{"live writes again", 10, 20 * time.Second, 0, lowMemoryLimitBytes},
		{"catch-up", 1, time.Second, 3 << 20, TabletMemoryLimitBytes},
	} {
		for range phase.collectionCount {
			now = now.Add(phase.interval)
			limiter.recordCollection(now, limiter.receivedBytes+phase.receivedBytes, 0)
		}
		if limiter.limitBytes != phase.expectedBytes {
			t.Fatalf("after %s the limit is %d bytes, expected %d", phase.name, limiter.limitBytes, phase.expectedBytes)
		}
	}
}

func TestSnapshotRaisesTheMemoryLimit(t *testing.T) {
	now := time.Now()
	limiter := &memoryLimiter{limitBytes: lowMemoryLimitBytes, lastCollection: now}
	if limiter.recordCollection(now.Add(time.Minute), 0, 1); limiter.limitBytes != TabletMemoryLimitBytes {
		t.Fatalf("after a chunk the limit is %d bytes, expected %d", limiter.limitBytes, TabletMemoryLimitBytes)
	}
}

func TestLargeReadsCollectGarbageAboveTheHeapLimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // As when the runtime has capped the collector.
	defer isTabletProcess.Store(isTabletProcess.Swap(true))
	runtime.GC()
	const heapMetric = "/memory/classes/heap/objects:bytes"
	limitBytes, content := max(readMetric(heapMetric), maxHeapBytes)+8<<20, store.Content{Value: make([]byte, MaxValueBytes)}
	for range 200 {
		if value := copyValue(store.Entry{}, content); readMetric(heapMetric) > limitBytes {
			t.Fatalf("the heap has %d bytes after a read of %d, expected at most %d", readMetric(heapMetric), len(value), limitBytes)
		}
	}
}

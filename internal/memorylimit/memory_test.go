package memorylimit

import (
	"testing"
	"time"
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

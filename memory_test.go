package dagkv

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
		expectedBytes   int64
	}{
		{"live writes", 100, 3 * time.Second, lowMemoryLimitBytes},
		{"checkpoint", maxCollectionBurst / 2, 20 * time.Millisecond, lowMemoryLimitBytes},
		{"catch-up", 1000, 300 * time.Millisecond, TabletMemoryLimitBytes},
		{"reconnection", 1, 5 * time.Second, TabletMemoryLimitBytes},
		{"live writes again", 3, 20 * time.Second, lowMemoryLimitBytes},
	} {
		for range phase.collectionCount {
			now = now.Add(phase.interval)
			limiter.recordCollection(now)
		}
		if limiter.limitBytes != phase.expectedBytes {
			t.Fatalf("after %s the limit is %d bytes, expected %d", phase.name, limiter.limitBytes, phase.expectedBytes)
		}
	}
}

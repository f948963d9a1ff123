package dagkv

import (
	"testing"
	"time"
)

func TestRepeatedRebuildsBackOff(t *testing.T) {
	var backoff rebuildBackoff
	now := time.Now()
	for i, step := range []struct{ indexLifetime, expectedDelay time.Duration }{
		{0, 0}, {0, 30 * time.Second}, {time.Minute, time.Minute}, {time.Hour, 0}, {0, 32 * time.Minute},
		{0, 128 * time.Minute}, {0, 6 * time.Hour}, {0, 6 * time.Hour}, {24 * time.Hour, 0}, {0, 30 * time.Second},
	} {
		now = now.Add(step.indexLifetime)
		delay := backoff.takeDelay(now)
		if delay != step.expectedDelay {
			t.Fatalf("rebuild %d waits %v, expected %v", i, delay, step.expectedDelay)
		}
		now = now.Add(delay)
		backoff.lastEnd = now
	}
}

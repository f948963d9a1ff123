package store

import (
	"testing"
	"time"
)

func TestMergeMeterTellsACatchUpFromLiveWrites(t *testing.T) {
	var meter mergeMeter
	now := time.Now()
	addPacks := func(count, byteCount int, interval time.Duration) (catchUpCount int) {
		for range count {
			if now = now.Add(interval); meter.addBytes(now, byteCount) {
				catchUpCount++
			}
		}
		return catchUpCount
	}
	// These are the pushes of 250 work orders a second, in the modes full and metered.
	if count := addPacks(100, 90_000, 300*time.Millisecond) + addPacks(100, 480_000, 1600*time.Millisecond); count > 0 {
		t.Errorf("%d live pushes count as a catch-up", count)
	}
	if count := addPacks(100, 300_000, 50*time.Millisecond); count < 95 {
		t.Errorf("%d of 100 packs count as a catch-up", count)
	}
	if !meter.isCatchingUp(now.Add(maxCatchUpPause/2)) || meter.isCatchingUp(now.Add(maxCatchUpPause)) {
		t.Errorf("the catch-up does not end after %v", maxCatchUpPause)
	}
}

package transfer

import (
	"testing"
	"time"
)

// Orders and Rewrites as a gainMeter measures them, per thousand writes.
var (
	ordersGain   = editGain{plainBytes: 300_000, savedBytes: 270_000, cost: 170 * time.Millisecond}
	rewritesGain = editGain{plainBytes: 85_000, savedBytes: 30_000, cost: 230 * time.Millisecond}
)

func TestLivePacksUseEditsThatPay(t *testing.T) {
	if !ordersGain.paysForLive() || !(editGain{}).paysForLive() || rewritesGain.paysForLive() {
		t.Error("expected edits for Orders and for unknown data, and none for Rewrites")
	}
}

func TestBurstIsNoLiveTraffic(t *testing.T) {
	for rate, expected := range map[int]bool{250: true, 2500: false} {
		var choice encodingChoice
		now, isAlwaysLive := time.Unix(1, 0), true
		for range 100 {
			now = now.Add(100 * time.Millisecond)
			isAlwaysLive = isAlwaysLive && choice.isLive(now, uint64(rate/10))
			choice.recordLivePack(rate / 10)
		}
		if isAlwaysLive != expected {
			t.Errorf("%d writes a second: live is %v, expected %v", rate, isAlwaysLive, expected)
		}
	}
}

func TestBacklogTakesTheFasterEncoding(t *testing.T) {
	const packBlocks, blockCount = 200, 1_000_000
	for name, test := range map[string]struct {
		gain      editGain
		megabits  float64
		roundTrip time.Duration
		// editedBlockCost is the time of the slowest stage with edits.
		editedBlockCost time.Duration
	}{
		"cellular":                     {ordersGain, 10, 100 * time.Millisecond, 130 * time.Microsecond},
		"slow link":                    {ordersGain, 2, 300 * time.Millisecond, 60 * time.Microsecond},
		"slow link with no delay":      {ordersGain, 2, time.Millisecond, 60 * time.Microsecond},
		"local network":                {ordersGain, 1000, time.Millisecond, 60 * time.Microsecond},
		"fast cellular":                {ordersGain, 100, 40 * time.Millisecond, 60 * time.Microsecond},
		"slow receiver":                {ordersGain, 10, 100 * time.Millisecond, 400 * time.Microsecond},
		"data that gains little":       {rewritesGain, 20, 100 * time.Millisecond, 130 * time.Microsecond},
		"the same on a very slow link": {rewritesGain, 1, 300 * time.Millisecond, 130 * time.Microsecond},
	} {
		plainBytes := test.gain.plainBytes / 1000 * packBlocks
		getLinkTime := func(size float64) time.Duration { return time.Duration(8 * size / test.megabits * 1000) }
		plainTime := getLinkTime(plainBytes)
		editedTime := max(getLinkTime(plainBytes-test.gain.savedBytes/1000*packBlocks), packBlocks*test.editedBlockCost)
		var choice encodingChoice
		start := time.Unix(1000, 0)
		state := backlogState{now: start, roundTrip: test.roundTrip, gain: test.gain}
		for state.remainingCount = blockCount; state.remainingCount > 0; state.remainingCount -= packBlocks {
			usesEdits := choice.usesEdits(&state)
			choice.recordBacklogPack(int(plainBytes))
			// In the slow start, a round trip carries as much as all earlier ones.
			slowStartTime := time.Duration(float64(test.roundTrip) * plainBytes / float64(state.ackedBytes+creditBytes))
			state.now = state.now.Add(max(slowStartTime, map[bool]time.Duration{false: plainTime, true: editedTime}[usesEdits]))
			state.ackedBytes += uint64(plainBytes)
		}
		if ratio := state.now.Sub(start).Seconds() / (min(plainTime, editedTime) * blockCount / packBlocks).Seconds(); ratio > 1.1 {
			t.Errorf("%s: %.2f times as long as the faster encoding, expected at most 1.1", name, ratio)
		}
	}
}

func TestNodeLimitsItsEncoding(t *testing.T) {
	budget, now := editBudget{maxLeaseCount: 2}, time.Unix(1000, 0)
	countLeases := func(connectionCount uint64) (count int) {
		now = now.Add(time.Minute)
		for range 2 {
			count = 0
			for connection := range connectionCount {
				if budget.recordBacklog(now, connection, true) {
					count++
				}
			}
		}
		return count
	}
	if few, storm, one := countLeases(5), countLeases(200), countLeases(1); few != 2 || storm != 0 || one != 1 {
		t.Errorf("%d of 5, %d of 200 and %d of 1 backlogs use edits, expected 2, 0 and 1", few, storm, one)
	}
	countLeases(200)
	if now = now.Add(stormHoldTime / 2); budget.allowsLivePack(now) || budget.recordBacklog(now, 1, true) {
		t.Error("a pack uses edits in a lull of a storm")
	}
	now = now.Add(stormHoldTime)
	encodedCount := 0
	for range 10_000 {
		if now = now.Add(time.Millisecond); budget.allowsLivePack(now) {
			budget.recordLiveEncoding(100)
			encodedCount += 100
		}
	}
	if encodedCount > 12*nodeLiveBlocksPerSecond || encodedCount < 10*nodeLiveBlocksPerSecond {
		t.Errorf("%d live blocks were encoded in 10 s, expected %d a second", encodedCount, nodeLiveBlocksPerSecond)
	}
}

package progress

import (
	"math"
	"testing"
	"time"
)

func TestEstimateMatchesTheRealFinish(t *testing.T) {
	for name, test := range map[string]struct {
		getBacklog    func(second int) Backlog
		finishSeconds int
	}{
		"an upload outlasts the download": {func(second int) Backlog {
			return Backlog{DownloadBlocks: uint64(max(0, 9000-3000*second)), UploadBlocks: uint64(2000 - 50*second)}
		}, 40},
		"the fleet keeps writing": {func(second int) Backlog { return Backlog{DownloadBlocks: uint64(75000 + (250-1500)*second)} }, 60},
		"a snapshot":              {func(second int) Backlog { return Backlog{SnapshotFraction: 1 - float64(second)/100} }, 100},
	} {
		var estimator Estimator
		for second := range test.finishSeconds {
			estimate := estimator.Update(time.Unix(int64(second), 0), test.getBacklog(second), true)
			expectedFraction := float64(second) / float64(test.finishSeconds)
			if estimate.HasTimeLeft != (second >= 2) || math.Abs(estimate.Fraction-expectedFraction) > 0.01 ||
				estimate.HasTimeLeft && math.Abs(estimate.TimeLeft.Seconds()-float64(test.finishSeconds-second)) > 0.5 {
				t.Fatalf("%s: after %d of %d s the estimate is %+v", name, second, test.finishSeconds, estimate)
			}
		}
	}
}

func TestEstimateIsUnknownWhileAPartDoesNotProgress(t *testing.T) {
	var estimator Estimator
	for second := range 10 {
		backlog := Backlog{DownloadBlocks: uint64(1000 - 100*second), UploadBlocks: 2000}
		if estimate := estimator.Update(time.Unix(int64(second), 0), backlog, true); estimate.HasTimeLeft || estimate.Fraction != 0 {
			t.Fatalf("after %d s without an upload the estimate is %+v", second, estimate)
		}
	}
}

func TestOutageAndEarlierCatchUpDoNotChangeTheRate(t *testing.T) {
	var estimator Estimator
	update := func(second int64, blockCount uint64, isConnected bool) Estimate {
		return estimator.Update(time.Unix(second, 0), Backlog{UploadBlocks: blockCount}, isConnected)
	}
	update(0, 90000, true)
	update(1, 0, true)
	update(10, 1000, true)
	update(15, 500, true)
	if estimate := update(600, 500, false); estimate.HasTimeLeft {
		t.Errorf("the estimate without a connection is %+v", estimate)
	}
	if estimate, expected := update(601, 400, true), (Estimate{0.6, 4 * time.Second, true}); estimate != expected {
		t.Errorf("the estimate is %+v, expected %+v", estimate, expected)
	}
}

func TestFurtherBacklogKeepsTheRate(t *testing.T) {
	var estimator Estimator
	for second := range 50 {
		// At 10 s another tablet's 3,000 blocks arrive at the relay.
		blockCount := 2000 - 100*second + 3000*min(second/10, 1)
		estimate := estimator.Update(time.Unix(int64(second), 0), Backlog{DownloadBlocks: uint64(blockCount)}, true)
		if expected := float64(blockCount) / 100; second >= 2 && (!estimate.HasTimeLeft || math.Abs(estimate.TimeLeft.Seconds()/expected-1) > 0.15) {
			t.Fatalf("after %d s the estimate is %+v, expected %.0f s", second, estimate, expected)
		}
	}
}

func TestEstimateWeighsBlocksByTheirSize(t *testing.T) {
	var estimator Estimator
	for second := range 20 {
		// Each second delivers 5 of 100 blocks of 100 kB. 3,000 blocks of 10 B follow them.
		largeCount := uint64(100 - 5*second)
		backlog := Backlog{DownloadBlocks: largeCount + 3000, BlockBytes: (largeCount*100_000 + 30_000) / (largeCount + 3000)}
		estimate := estimator.Update(time.Unix(int64(second), 0), backlog, true)
		if math.Abs(estimate.Fraction-float64(second)/20) > 0.01 || second >= 2 && math.Abs(estimate.TimeLeft.Seconds()-float64(20-second)) > 0.5 {
			t.Fatalf("after %d of 20 s the estimate is %+v", second, estimate)
		}
	}
}

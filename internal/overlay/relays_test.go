package overlay

import (
	"testing"
	"time"
)

func TestRelayShedsOnlyALastingExcess(t *testing.T) {
	const tabletCount, lowMean = 100, 60
	tablets := make([]*Link, tabletCount)
	for i := range tablets {
		tablets[i] = new(Link)
	}
	relay, start := new(Overlay), time.Unix(1000, 0)
	for _, step := range []struct {
		elapsed       time.Duration
		mean          float64
		expectedCount int
	}{
		{0, lowMean, 0},
		{time.Second, tabletCount, 0},
		{time.Minute, lowMean, 0},
		{time.Minute + minExcessDuration, lowMean, tabletCount - lowMean - 1},
	} {
		relay.shedExcess(append([]*Link(nil), tablets...), step.mean, &relay.planner.followerExcessTime, start.Add(step.elapsed))
		if count := countMatching(tablets, func(link *Link) bool { return !link.rebalanceTime.IsZero() }); count != step.expectedCount {
			t.Fatalf("%d tablets were asked to move, expected %+v", count, step)
		}
	}
}

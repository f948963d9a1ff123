package tree

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

var startTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func TestStalledPingAtMostDoublesTheRoundTrip(t *testing.T) {
	e := New(startTime, "tablet", false).AddEdge(startTime, "relay", true)
	now := startTime
	for _, step := range []struct {
		sample, expected time.Duration
		needsReping      bool
	}{
		{4 * time.Second, 4 * time.Second, true},
		{100 * time.Millisecond, 100 * time.Millisecond, false},
		{4 * time.Second, 200 * time.Millisecond, true},
		{700 * time.Millisecond, 400 * time.Millisecond, true},
		{700 * time.Millisecond, 700 * time.Millisecond, false},
	} {
		now = now.Add(step.sample)
		e.HandlePong(now, &wire.Pong{Number: e.liveness.pingNumber})
		if e.GetRoundTrip() != step.expected || e.liveness.needsReping != step.needsReping {
			t.Fatalf("the round trip is %v with needsReping=%v, expected %+v", e.GetRoundTrip(), e.liveness.needsReping, step)
		}
		e.sendPing(now)
	}
}

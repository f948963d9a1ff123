package dataset

import (
	"testing"
	"time"
)

func TestTurnsFollowThePriorities(t *testing.T) {
	progresses := map[rune]Progress{'-': {}, 'b': {HasPeer: true}, 'c': {HasPeer: true, IsCurrent: true}}
	now := time.Now()
	turns := []*turn{{isWaiting: true}, {isWaiting: true}, {isWaiting: true}}
	// A dataset is offline, behind or current. It is paused or may download.
	for _, step := range []struct {
		name             string
		elapsed          time.Duration
		states, expected string
	}{
		{"start", 0, "---", "dpp"},
		{"later ones connect first", time.Second, "-bb", "dpp"},
		{"the first one has no peer", connectGracePeriod, "-bb", "ddp"},
		{"the first one connects", time.Second, "bbb", "ddp"},
		{"the second one is current", time.Second, "bcb", "ddp"},
		{"the first turn ends", turnDuration, "bcb", "ddd"},
		{"all are current", time.Second, "ccc", "ddd"},
		{"a short outage", longOutage / 2, "---", "ddd"},
		{"after it", time.Second, "bbb", "ddd"},
		{"a long outage", longOutage, "---", "dpp"},
		{"the last one has missed nothing", time.Second, "bbc", "dpd"},
		{"the first one is current", time.Second, "cbc", "ddd"},
		{"another long outage", longOutage, "---", "dpp"},
		{"all connect", time.Second, "bbb", "dpp"},
		{"half of the first turn", turnDuration / 2, "bbb", "dpp"},
		{"a cut", time.Second, "---", "dpp"},
		{"all connect again", time.Second, "bbb", "dpp"},
		{"the other half of the first turn", turnDuration / 2, "bbb", "ddp"},
	} {
		for index, state := range step.states {
			turns[index].progress = progresses[state]
		}
		now = now.Add(step.elapsed)
		assignTurns(turns, 1, now)
		for index, expected := range step.expected {
			if turns[index].isPaused != (expected == 'p') {
				t.Fatalf("%s: dataset %d has isPaused = %t, expected %q", step.name, index, turns[index].isPaused, step.expected)
			}
		}
	}
}

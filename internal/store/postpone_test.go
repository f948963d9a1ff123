package store

import (
	"testing"
	"time"
)

func TestPostponementNeverStarvesMaintenance(t *testing.T) {
	const duration = 20 * MaxPostponement
	for _, test := range []struct {
		name                       string
		isBehind                   func(second int) bool
		hasSpace                   bool
		minPostponed, maxPostponed time.Duration
	}{
		{"always behind", func(int) bool { return true }, true, MaxPostponement, MaxPostponement},
		{"current for one second in ten", func(second int) bool { return second%10 > 0 }, true, MaxPostponement, MaxPostponement + duration/10},
		{"behind for one minute in four", func(second int) bool { return second/60%4 == 0 }, true, duration / 4, duration / 4},
		{"low disk", func(int) bool { return true }, false, 0, 0},
	} {
		var p postponement
		var postponed time.Duration
		for second := range int(duration / time.Second) {
			if p.update(time.Unix(int64(second), 0), test.isBehind(second), test.hasSpace) {
				postponed += time.Second
			}
		}
		if postponed < test.minPostponed || postponed > test.maxPostponed {
			t.Errorf("%s: maintenance waited for %v of %v, expected %v to %v", test.name, postponed, duration, test.minPostponed, test.maxPostponed)
		}
	}
}

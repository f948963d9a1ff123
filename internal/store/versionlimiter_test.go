package store

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// Otherwise clients that time out and retry would prolong the delay without bound.
func TestReleasedReservationsDelayNoWrite(t *testing.T) {
	var s Store
	_, releaseFirst := s.ReserveVersions([]string{"key"})
	_, releaseCanceled := s.ReserveVersions(slices.Repeat([]string{"key"}, 60000))
	releaseCanceled()
	commitTime, releaseLast := s.ReserveVersions([]string{"key"})
	if delay := time.Until(commitTime); delay > 0 {
		t.Errorf("the second write in progress is delayed by %v, expected no delay", delay)
	}
	releaseFirst()
	if releaseLast(); len(s.writes.limiter.keys) > 0 {
		t.Error("the limiter has kept a key without reservations")
	}
}

func TestRaceGuardDatesAQueuedPutByItsStart(t *testing.T) {
	for name, test := range map[string]struct {
		startOffset   time.Duration
		condition     func([]Entry) bool
		expectedError error
	}{
		"in the grace period":    {-time.Millisecond, nil, nil},
		"after the grace period": {0, nil, ErrNewerVersion},
		"conditional":            {-time.Millisecond, func([]Entry) bool { return true }, ErrNewerVersion},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newSwitchedFixture(t)
			guard := NewRaceGuard(f.store.View().End, time.Now().Add(time.Second-time.Minute))
			_, release := f.store.ReserveVersions([]string{"key"})
			defer release()
			for range 3 {
				queued := makePut("key", "queued")
				queued.Now, queued.Operations[0].Condition = guard.protectedFrom.Add(test.startOffset), test.condition
				requireNoError(t, f.store.Write(queued))
			}
			guarded := makePut("key", "guarded")
			guarded.RaceGuard = guard
			if err := f.store.Write(guarded); !errors.Is(err, test.expectedError) {
				t.Errorf("Write = %v, expected %v", err, test.expectedError)
			}
		})
	}
}

func TestRaceGuardCoversNoEarlierGuard(t *testing.T) {
	guard := &RaceGuard{startPosition: 2, protectedFrom: time.UnixMilli(2)}
	for _, earlier := range []*RaceGuard{{startPosition: 1, protectedFrom: time.UnixMilli(2)}, {startPosition: 2, protectedFrom: time.UnixMilli(1)}} {
		if guard.Covers(earlier) || !earlier.Covers(guard) {
			t.Errorf("expected only %+v to cover %+v", earlier, guard)
		}
	}
}

package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRaceGuardProtectsOnlyVersionsWrittenAfterItsStart(t *testing.T) {
	t.Parallel()
	s, err := Open(Options{FS: vfs.NewMem(), Directory: "data"})
	requireNoError(t, err)
	defer func() { requireNoError(t, s.Close()) }()
	start := time.Now().Add(-time.Minute)
	makeWrite := func(key string, offset time.Duration, guard *RaceGuard) *Write {
		write := makePut(key, "value")
		write.Now, write.RaceGuard = start.Add(offset), guard
		return write
	}
	requireNoError(t, s.Write(&Write{Author: "writer", Now: start}, makeWrite("fast clock", time.Hour, nil)))
	guard := NewRaceGuard(s.View().End, start.Add(time.Second))
	requireNoError(t, s.Write(makeWrite("own", time.Second, guard), makeWrite("own", time.Second, guard), makeWrite("older", -time.Hour, nil),
		makeWrite("within grace period", 0, nil), makeWrite("newer", time.Second, nil)))
	for _, key := range []string{"fast clock", "own", "older", "within grace period", "own"} {
		requireNoError(t, s.Write(makeWrite(key, time.Second, guard)))
	}
	for _, writes := range [][]*Write{
		{makeWrite("newer", 0, guard)},
		{makeWrite("same commit", time.Second, nil), makeWrite("same commit", 0, guard)},
	} {
		if err := s.Write(writes...); !errors.Is(err, ErrNewerVersion) {
			t.Errorf("the write of key %q returned %v, expected ErrNewerVersion", writes[0].Operations[0].Key, err)
		}
	}
	conditional := makeWrite("newer", 0, guard)
	conditional.Operations[0].Condition = func([]Entry) bool { return true }
	requireNoError(t, s.Write(conditional))
}

func TestRaceGuardWithoutGracePeriodProtectsEveryLaterVersion(t *testing.T) {
	for name, timeOffset := range map[string]time.Duration{"within one second": time.Second / 2, "from a slow clock": -time.Minute} {
		t.Run(name, func(t *testing.T) {
			s, startTime := newSectorFixture(t).store, time.Now().Add(-time.Minute)
			abandoned, newer := makePut("key", "abandoned"), makePut("key", "newer")
			abandoned.RaceGuard, newer.Now = NewRaceGuard(s.View().End, EarliestVersionTime), startTime.Add(timeOffset)
			requireNoError(t, s.Write(newer))
			if err := s.Write(abandoned); !errors.Is(err, ErrNewerVersion) {
				t.Errorf("Write = %v, expected ErrNewerVersion", err)
			}
		})
	}
}

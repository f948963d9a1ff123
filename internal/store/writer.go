package store

import (
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// maxClockStep is the longest time between two calls of ObserveClock that is not a jump of the clock.
const maxClockStep = 5 * time.Second

// chooseWriter draws a new writer unless the last block of this run is the last one of its writer here. So a dot
// is repeated neither after a restart, a restore or a discarded commit, nor once a clone's blocks have arrived.
func (s *Store) chooseWriter(now time.Time) error {
	last := s.lastLocal
	entry, err := s.FindContextEntry(last.Dot.Writer)
	if err != nil {
		return err
	}
	s.CountClockJumps()
	if s.hasClockJumped.Swap(false) || !entry.EndsWith(last.Ref()) || last.Dot.Sequence == block.MaxSequence {
		s.drawWriter(now)
	}
	return nil
}

func (s *Store) drawWriter(creationTime time.Time) {
	s.lastLocal = block.Link{Dot: block.Dot{Writer: block.NewWriter(creationTime, s.options.Random()).MarkUnraisedTimes()}}
	s.localWriter.Store(uint64(s.lastLocal.Dot.Writer))
	s.own.clones.addDrawnWriter(s.lastLocal.Dot.Writer)
}

// ObserveClock makes the next write draw a new writer if the wall clock has jumped since the last call. A virtual machine
// that was reverted with its memory sees such a jump, and would otherwise repeat dots. A relay calls it at least once a second.
// A tablet never does, since each sleep would add a writer.
func (s *Store) ObserveClock() {
	now := s.options.Now().UnixMilli()
	if previous := s.observedClock.Swap(now); previous != 0 && max(now-previous, previous-now) > maxClockStep.Milliseconds() {
		s.hasClockJumped.Store(true)
		s.clockJumpCount.Add(1)
		s.localWriter.Store(0)
	}
}

// CountClockJumps repeats ObserveClock if that was ever called, and returns the number of jumps that it has found.
func (s *Store) CountClockJumps() uint64 {
	if s.observedClock.Load() != 0 {
		s.ObserveClock()
	}
	return s.clockJumpCount.Load()
}

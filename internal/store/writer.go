package store

import (
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// maxClockStep is the longest time between two calls of ObserveClock that is not a jump of the clock.
const maxClockStep = 5 * time.Second

// maxWritersPerHour limits the writers that chooseWriter adds while writes alternate with the batches of a reissue.
// It is below half of the confirmed entries that the outbox keeps, since those include the writers of the reissue.
const maxWritersPerHour = 6

// chooseWriter is replaceEndedWriter, and also replaces a writer of a later hour than now: that of a reissue,
// or one from before the clock was set back. A revert would take its next block for a reissue.
func (s *Store) chooseWriter(now time.Time) error {
	if err := s.replaceEndedWriter(now); err != nil {
		return err
	}
	if hour := block.NewWriter(now, 0).GetHour(); s.lastLocal.Dot.Writer.GetHour() > hour && s.countWritersOfHour(hour) < maxWritersPerHour {
		s.drawWriter(now)
	}
	return nil
}

// countWritersOfHour counts only the writers of the outbox. The caller holds commitMutex.
func (s *Store) countWritersOfHour(hour uint64) (count int) {
	for _, entry := range s.frontier.Replication.Outbox {
		if entry.GetWriter().GetHour() == hour {
			count++
		}
	}
	return count
}

// replaceEndedWriter draws a new writer unless the last block of this run is the last one of its writer here. So a dot
// is repeated neither after a restart, a restore or a discarded commit, nor once a clone's blocks have arrived.
func (s *Store) replaceEndedWriter(now time.Time) error {
	last := s.lastLocal
	entry, err := s.FindContextEntry(last.Dot.Writer)
	if err != nil {
		return err
	}
	if s.observedClock.Load() != 0 {
		s.ObserveClock()
	}
	isLast := entry.Count == last.Dot.Sequence && entry.Covers(last.Dot, last.Hash.ID().HashPrefix())
	if s.hasClockJumped.Swap(false) || !isLast || last.Dot.Sequence >= s.frontier.Forks.FindLimit(last.Dot.Writer) {
		s.drawWriter(now)
	}
	return nil
}

func (s *Store) drawWriter(creationTime time.Time) {
	s.lastLocal = block.Link{Dot: block.Dot{Writer: block.NewWriter(creationTime, s.options.Random())}}
	s.localWriter.Store(uint64(s.lastLocal.Dot.Writer))
}

// chooseReissueWriter is replaceEndedWriter, but its writer is created after each time of originals that may be raised. A revert recognizes
// the reissues by that, since they may not name the versions that raised those times. It dates no writer after a wrong clock.
func (s *Store) chooseReissueWriter(now time.Time, originals []block.Block) error {
	if err := s.replaceEndedWriter(now); err != nil {
		return err
	}
	maxTime := now.UnixMilli() + block.MaxRaisedMillis
	for i := range originals {
		original := &originals[i]
		mayBeRaised := original.MayHaveRaisedTime() || original.Dot.Writer.IsCreatedAfter(original.Time)
		if mayBeRaised && int64(original.Time) <= maxTime && !s.lastLocal.Dot.Writer.IsCreatedAfter(original.Time) {
			s.drawWriter(time.UnixMilli(int64(original.Time)).Add(time.Hour))
		}
	}
	return nil
}

// retireReissueWriter makes the next write draw a new writer if chooseReissueWriter has drawn one of a later hour,
// even beyond maxWritersPerHour. It follows only a complete reissue, so that neither batches nor retries fill the outbox with writers.
func (s *Store) retireReissueWriter() {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.lastLocal.Dot.Writer.IsCreatedAfter(uint64(max(0, s.options.Now().UnixMilli()))) {
		s.lastLocal = block.Link{}
	}
}

// ObserveClock makes the next write draw a new writer if the wall clock has jumped since the last call. A virtual machine
// that was reverted with its memory sees such a jump, and would otherwise repeat dots. A relay calls it at least once a second.
// A tablet never does, since each sleep would add a writer.
func (s *Store) ObserveClock() {
	now := s.options.Now().UnixMilli()
	if previous := s.observedClock.Swap(now); previous != 0 && max(now-previous, previous-now) > maxClockStep.Milliseconds() {
		s.hasClockJumped.Store(true)
		s.localWriter.Store(0)
	}
}

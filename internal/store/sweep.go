package store

import (
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/staging"
)

func (s *Store) getStagingReader() staging.Reader {
	return staging.Reader{GetValue: s.state.GetLatest, FindMerged: s.findMerged}
}

// sweepStaging examines one staged pack, and merges its ready blocks. It reports false if no sweep is due. The caller holds commitMutex.
func (s *Store) sweepStaging() (bool, error) {
	area := s.frontier.Staging
	if !area.IsSweepDue() {
		return false, nil
	}
	record, err := s.sweeper.Step(area, s.getStagingReader(), s.frontier.End)
	if err != nil {
		return false, err
	}
	if record != nil {
		return true, s.commit(record, nil)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	area.SkipPack()
	return true, nil
}

// ReadStaged returns the unmerged blocks of the first staged pack numbered *cursor or
// higher, decoded, and advances the cursor. It returns nil at the end.
func (s *Store) ReadStaged(cursor *uint64) (*pack.Pack, error) {
	s.mutex.RLock()
	counters := s.frontier.Staging.GetCounters()
	s.mutex.RUnlock()
	return s.getStagingReader().ReadNext(counters, cursor)
}

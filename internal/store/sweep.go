package store

import (
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/staging"
)

func (s *Store) getStagingReader() staging.Reader {
	return staging.Reader{GetValue: s.state.GetLatest, FindParent: func(ref block.Ref) (uint64, bool, error) { return s.findMerged(ref, 0) }}
}

// sweepStaging examines one staged pack, and merges its ready blocks. It reports false if no sweep is due. The caller holds commitMutex.
func (s *Store) sweepStaging() (bool, error) {
	area := s.frontier.Staging
	if !area.IsSweepDue() {
		return false, nil
	}
	if area.IsRestaging() {
		return true, s.restagePack()
	}
	record, err := s.sweeper.Step(area, s.getStagingReader(), s.frontier.End)
	if err != nil {
		return false, err
	}
	if record != nil {
		return true, s.commitMerge(record, nil)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	area.SkipPack()
	return true, nil
}

// restagePack ingests one pack from before a state merge again.
func (s *Store) restagePack() error {
	record := &mergelog.Record{}
	change := s.frontier.Staging.StartChange(record)
	p, err := change.TakeOldPack(s.getStagingReader())
	var result IngestResult
	if p != nil && err == nil {
		if err = p.DecodeKeys(); err == nil {
			result, err = s.prepareIngest(record, &change, p, 0, s.options.Now())
		}
	}
	if err != nil {
		return fmt.Errorf("ingest a staged pack after a snapshot: %w", err)
	}
	change.Finish()
	if err = s.commitMerge(record, nil); err == nil {
		s.stagedSkippedCount.Add(uint64(result.Duplicates + result.Unplaced))
	}
	return err
}

// CountStagedSkipped returns how many staged blocks snapshots have stood in for since Open.
func (s *Store) CountStagedSkipped() uint64 { return s.stagedSkippedCount.Load() }

// ReadStaged returns the unmerged blocks of the first staged pack numbered *cursor or
// higher, decoded, and advances the cursor. It returns nil at the end.
func (s *Store) ReadStaged(cursor *uint64) (*pack.Pack, error) {
	s.mutex.RLock()
	counters := s.frontier.Staging.GetCounters()
	s.mutex.RUnlock()
	return s.getStagingReader().ReadNext(counters, cursor)
}

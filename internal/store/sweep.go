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
		if hasFilled, err := s.fillFromStaging(); hasFilled || err != nil {
			return true, err
		}
		return true, s.restagePack()
	}
	reader := s.getStagingReader()
	var committed committedKeys
	reader.HasHole = s.frontier.CoversZeroDot()
	reader.IsUndecided = func(p *pack.Pack, index int) (bool, error) { return s.isBlockUndecided(p, index, &committed) }
	record, err := s.sweeper.Step(area, reader, s.frontier.End)
	if committed.close(); err != nil {
		return false, err
	}
	// The merge writes the blocks a second time.
	if record != nil && record.Merged != nil {
		if err := s.AdmitRemoteBytes(int64(len(record.Merged.Payload)), 0, SpaceCritical); err != nil {
			return false, fmt.Errorf("merge staged blocks: %w", err)
		}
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
	if s.frontier.DotlessEnd > 0 && s.frontier.CoversZeroDot() {
		if err := s.sweeper.VisitOldPacksOnce(s.frontier.Staging, s.getStagingReader(), s.markKnownAncestors); err != nil {
			return fmt.Errorf("find the staged blocks of format 1 that a snapshot has covered: %w", err)
		}
	}
	record := &mergelog.Record{}
	change := s.frontier.Staging.StartChange(record)
	p, err := change.TakeOldPack(s.getStagingReader())
	var result IngestResult
	if p != nil && err == nil {
		// A commit outdates change, so the next step takes the pack again.
		if hasCommitted, err := s.resolveDotless(p); hasCommitted || err != nil {
			return err
		}
		var classes *classification
		if classes, err = s.classify(p, true); err == nil {
			classes.replaceState(stateCovered, stateToStage)
			result, err = s.prepareIngest(record, &change, p, classes, s.options.Now())
		}
	}
	if err != nil {
		return fmt.Errorf("ingest a staged pack after a snapshot: %w", err)
	}
	change.Finish()
	if err = s.commitMerge(record, nil); err == nil {
		s.stagedSkippedCount.Add(uint64(result.Duplicates))
	}
	return err
}

// CountStagedSkipped returns how many staged blocks snapshots have stood in for since Open.
func (s *Store) CountStagedSkipped() uint64 { return s.stagedSkippedCount.Load() }

// ReadStaged returns the unmerged blocks of the first staged pack numbered *cursor or
// higher, decoded, and advances the cursor. It returns nil at the end.
func (s *Store) ReadStaged(cursor *uint64) (*pack.Pack, error) {
	return s.getStagingReader().ReadNext(s.getStagingCounters(), cursor)
}

func (s *Store) getStagingCounters() staging.Counters {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.frontier.Staging.GetCounters()
}

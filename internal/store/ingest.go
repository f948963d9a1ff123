package store

import (
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// IngestResult counts what became of the blocks of a pack. Blocks that are in
// none of the counts were dropped because the staging area is at its limits.
type IngestResult struct {
	Merged, Staged, Duplicates int
}

// blockState classifies one table entry of a pack that is being ingested.
type blockState uint8

const (
	stateAbsent blockState = iota
	stateMerged
	stateStaged
	stateToMerge
	stateToStage
)

// classification is indexed like the pack's table.
type classification struct {
	states    []blockState
	positions []uint64
	// childless marks blocks that are new here and were not missing, so that no stored block has them as a parent.
	childless []bool
	// allMerged holds while every entry so far is merged or will be.
	allMerged bool
}

// Ingest stores the new blocks of p in one commit: it merges those whose parents
// are all merged, and stages the others. p must have verified hashes. The commit
// becomes durable and visible with the next Sync. source goes to the merge hook.
func (s *Store) Ingest(p *pack.Pack, source any, now time.Time) (IngestResult, error) {
	return s.IngestAbove(0, p, source, now)
}

// IngestAbove is Ingest for a pack that has no block behind the horizon that ended
// at verifiedEnd. Under any other horizon, blocks that may be pruned ones count as duplicates.
func (s *Store) IngestAbove(verifiedEnd uint64, p *pack.Pack, source any, now time.Time) (result IngestResult, err error) {
	s.waitForMemtable()
	p.YieldIfLarge()
	err = s.withCommitLock(func() error {
		result, err = s.ingest(p, ingestOrigin{source: source, mayBePruned: verifiedEnd != s.frontier.Horizon.End}, now)
		return err
	})
	return result, err
}

type ingestOrigin struct {
	source             any
	local, mayBePruned bool
}

func (s *Store) ingest(p *pack.Pack, origin ingestOrigin, now time.Time) (IngestResult, error) {
	var result IngestResult
	classes, err := s.classify(p, origin.mayBePruned)
	if err != nil {
		return result, err
	}
	states := classes.states[p.ExternalCount:]
	toMerge, err := p.Select(func(i int) bool { return states[i] == stateToMerge })
	if err != nil {
		return result, err
	}
	toStage, err := p.Select(func(i int) bool { return states[i] == stateToStage })
	if err != nil {
		return result, err
	}
	result.Duplicates = p.Len()
	record := &mergelog.Record{IsLocal: origin.local}
	change := s.frontier.Staging.StartChange(record)
	if toMerge != nil {
		record.Merged = &LogPack{Pack: toMerge, First: s.frontier.End, ExternalPositions: mergelog.SelectExternals(p, toMerge, classes.positions)}
		change.Merge(toMerge)
		result.Merged = toMerge.Len()
		result.Duplicates -= toMerge.Len()
	}
	if toStage != nil {
		result.Duplicates -= toStage.Len()
		externalStates := mergelog.SelectExternals(p, toStage, classes.states)
		if change.Stage(toStage, func(i int) bool { return externalStates[i] == stateAbsent }, now) {
			result.Staged = toStage.Len()
		}
	}
	change.Finish()
	if defect.IsEnabled(defect.DropPacksDuringGap) && s.frontier.Staging.CountMissing() > 0 && len(record.Mutations) == 0 && !origin.local {
		return result, nil
	}
	if result.Merged+result.Staged == 0 {
		return result, nil
	}
	return result, s.commit(record, origin.source)
}

func (s *Store) classify(p *pack.Pack, mayBePruned bool) (*classification, error) {
	classes := &classification{make([]blockState, len(p.Table)), make([]uint64, len(p.Table)), make([]bool, len(p.Table)), true}
	nextPosition := s.frontier.End
	for i, hash := range p.Table {
		var err error
		if i < p.ExternalCount {
			classes.states[i], classes.positions[i], err = s.locate(hash.ID(), true, 0)
			if defect.IsEnabled(defect.MergeAboveGap) && classes.states[i] == stateAbsent && s.frontier.End > 0 {
				classes.states[i], classes.positions[i] = stateMerged, s.frontier.End-1
			}
		} else if !mayBePruned || s.isAboveHorizon(classes, p, i) {
			err = s.classifyBlock(classes, p, i)
		}
		if err != nil {
			return nil, err
		}
		switch classes.states[i] {
		case stateToMerge:
			if nextPosition > 0 && len(p.Parents(i-p.ExternalCount)) == 0 {
				return nil, fmt.Errorf("%w: %s is a second genesis block", ErrForeignDataset, hash)
			}
			classes.positions[i] = nextPosition
			nextPosition++
		case stateMerged:
		default:
			classes.allMerged = false
		}
	}
	return classes, nil
}

// classifyBlock is the exact duplicate check that blind merges need. It reads
// the index only for a block without a new or recent parent.
func (s *Store) classifyBlock(classes *classification, p *pack.Pack, tableIndex int) error {
	mergeable, isNew, minPosition := true, false, uint64(0)
	for _, parent := range p.Parents(tableIndex - p.ExternalCount) {
		if isNew = isNew || classes.childless[parent]; isNew && classes.allMerged {
			break
		}
		state := classes.states[parent]
		mergeable = mergeable && (state == stateMerged || state == stateToMerge)
		minPosition = max(minPosition, classes.positions[parent])
	}
	hash, state := p.Table[tableIndex], stateAbsent
	if !isNew && (!defect.IsEnabled(defect.NoDuplicateCheck) || !mergeable || minPosition == 0) {
		var err error
		state, classes.positions[tableIndex], err = s.locate(hash.ID(), mergeable, minPosition)
		if err != nil {
			return err
		}
	}
	if state == stateAbsent {
		classes.childless[tableIndex] = !s.frontier.Staging.IsMissing(hash)
		if state = stateToStage; mergeable {
			state = stateToMerge
		}
	}
	classes.states[tableIndex] = state
	return nil
}

// locate finds a block in the log at or above minPosition, if it may be merged, or else in staging.
func (s *Store) locate(id block.ID, mayBeMerged bool, minPosition uint64) (blockState, uint64, error) {
	if mayBeMerged {
		if position, found, err := s.findMerged(id, minPosition); found || err != nil {
			return stateMerged, position, err
		}
	}
	if staged, err := s.isStaged(id); staged || err != nil {
		return stateStaged, 0, err
	}
	return stateAbsent, 0, nil
}

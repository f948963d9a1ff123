package store

import (
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/staging"
)

// IngestResult counts what became of the blocks of a pack. Blocks that are in
// none of the counts were dropped instead of being staged.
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
	// stateCovered is an unknown block of format 1, which a hole may have. It is dropped, and its children lack it.
	stateCovered
)

// classification is indexed like the pack's table.
type classification struct {
	states    []blockState
	positions []uint64
	// childless marks blocks that are new here and were not missing, so that no stored block has them as a parent.
	childless []bool
	// miscounted is the result of findMiscounted.
	miscounted []bool
	// allMerged holds while every entry so far is merged or will be.
	allMerged bool
	// counts has the context's count of each of writers.
	writers block.WriterIndex
	counts  []uint64
}

func (c *classification) replaceState(old, next blockState) {
	for i, state := range c.states {
		if state == old {
			c.states[i] = next
		}
	}
}

func (c *classification) findCount(s *Store, writer block.Writer) (uint64, error) {
	index, isNew := c.writers.Add(writer)
	if !isNew {
		return c.counts[index], nil
	}
	entry, err := s.state.FindLatestEntry(writer)
	c.counts = append(c.counts, entry.Count)
	return entry.Count, err
}

// Ingest stores the new blocks of p in one commit: it merges those whose parents
// are all merged, and stages the others. p must have verified hashes. The commit
// becomes durable and visible with the next Sync. source goes to the merge hook.
func (s *Store) Ingest(p *pack.Pack, source any, now time.Time) (IngestResult, error) {
	return s.ingestRemote(p, ingestOrigin{source: source}, now)
}

func (s *Store) ingestRemote(p *pack.Pack, origin ingestOrigin, now time.Time) (result IngestResult, err error) {
	if err := s.AdmitRemoteBytes(int64(len(p.Payload)), 0, SpaceCritical); err != nil {
		return result, err
	}
	s.waitForMemtable()
	p.YieldIfLarge()
	err = s.withCommitLock(func() error {
		result, err = s.ingest(p, origin, now)
		return err
	})
	return result, err
}

type ingestOrigin struct {
	source any
	local  bool
	// skipsStaging drops the blocks that cannot merge.
	skipsStaging bool
	// stagesDotless keeps the blocks of format 1 that a hole may have.
	stagesDotless bool
}

func (s *Store) ingest(p *pack.Pack, origin ingestOrigin, now time.Time) (IngestResult, error) {
	record := &mergelog.Record{IsLocal: origin.local}
	change := s.frontier.Staging.StartChange(record)
	classes, err := s.classify(p, !origin.local && !origin.skipsStaging)
	if err != nil {
		return IngestResult{}, err
	}
	if origin.stagesDotless {
		classes.replaceState(stateCovered, stateToStage)
	}
	if origin.skipsStaging {
		classes.replaceState(stateToStage, stateAbsent)
	}
	result, err := s.prepareIngest(record, &change, p, classes, now)
	if err != nil || result.Merged+result.Staged == 0 {
		return result, err
	}
	change.Finish()
	if defect.IsEnabled(defect.DropPacksDuringGap) && s.frontier.Staging.CountMissing() > 0 && len(record.Mutations) == 0 && !origin.local {
		return result, nil
	}
	return result, s.commitMerge(record, origin.source)
}

// commitMerge is commit for a record that may merge blocks.
func (s *Store) commitMerge(record *mergelog.Record, source any) error {
	if record.Merged != nil {
		repeated, err := s.countBlocks(record)
		if record.Merged.HasRepeatedDot = len(repeated) > 0; err == nil {
			err = s.addCarryOutcomes(record, repeated)
		}
		if err != nil {
			return err
		}
	}
	err := s.commit(record, source)
	if err == nil && record.Merged != nil && !record.IsLocal {
		s.writes.confirmations.addForeignBlocks(record.Merged.Blocks)
	}
	return err
}

// prepareIngest adds the merging and staging of the new blocks of p to record and change.
func (s *Store) prepareIngest(record *mergelog.Record, change *staging.Change, p *pack.Pack, classes *classification, now time.Time) (IngestResult, error) {
	var result IngestResult
	states := classes.states[p.ExternalCount:]
	toMerge, err := p.Select(func(i int) bool { return states[i] == stateToMerge })
	if err != nil {
		return result, err
	}
	toStage, err := p.Select(func(i int) bool { return states[i] == stateToStage })
	if err != nil {
		return result, err
	}
	for _, state := range states {
		if state == stateMerged || state == stateStaged || state == stateCovered {
			result.Duplicates++
		}
	}
	if toMerge != nil {
		record.Merged = &LogPack{Pack: toMerge, First: s.frontier.End, ExternalPositions: mergelog.SelectExternals(p, toMerge, classes.positions)}
		change.Merge(toMerge)
		result.Merged = toMerge.Len()
	}
	if toStage != nil {
		externalStates := mergelog.SelectExternals(p, toStage, classes.states)
		if change.Stage(toStage, func(i int) bool { return externalStates[i] == stateAbsent || externalStates[i] == stateCovered }, now) {
			result.Staged, err = toStage.Len(), s.copyOwnStaged(toStage)
		}
	}
	return result, err
}

func (s *Store) classify(p *pack.Pack, stagesUndecided bool) (*classification, error) {
	classes := &classification{
		states: make([]blockState, len(p.Table)), positions: make([]uint64, len(p.Table)), childless: make([]bool, len(p.Table)), allMerged: true,
	}
	var err error
	if classes.miscounted, err = s.findMiscounted(p, classes); err != nil {
		return nil, err
	}
	var committed committedKeys
	defer committed.close()
	nextPosition := s.frontier.End
	for i, hash := range p.Table {
		if i < p.ExternalCount {
			err = s.classifyExternal(classes, p, i)
		} else {
			err = s.classifyBlock(classes, p, i)
		}
		// The versions of the carriers behind an undecided one join its query.
		if state := classes.states[i]; err == nil && stagesUndecided && (state == stateToMerge || state == stateToStage && len(s.ListUndecided()) > 0) {
			var isUndecided bool
			if isUndecided, err = s.isBlockUndecided(p, i-p.ExternalCount, &committed); isUndecided {
				classes.states[i] = stateToStage
			}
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

func (s *Store) classifyExternal(classes *classification, p *pack.Pack, tableIndex int) error {
	ref := p.GetLink(tableIndex).Ref()
	position, isMerged, err := s.findMergedParent(ref)
	if err != nil {
		return err
	}
	classes.positions[tableIndex] = position
	classes.states[tableIndex], err = s.findState(ref.ID, isMerged)
	if defect.IsEnabled(defect.MergeAboveGap) && classes.states[tableIndex] == stateAbsent && s.frontier.End > 0 {
		classes.states[tableIndex], classes.positions[tableIndex] = stateMerged, s.frontier.End-1
	}
	return err
}

func (s *Store) findState(id block.ID, isMerged bool) (blockState, error) {
	if isMerged {
		return stateMerged, nil
	}
	if isStaged, err := s.isStaged(id); !isStaged {
		return stateAbsent, err
	}
	return stateStaged, nil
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
	ref, state, isMiscounted := p.GetLink(tableIndex).Ref(), stateAbsent, classes.miscounted != nil && classes.miscounted[tableIndex]
	if !isMiscounted && (!isNew || ref.Dot.IsLegacy() && s.frontier.CoversZeroDot()) && (!defect.IsEnabled(defect.NoDuplicateCheck) || !mergeable || minPosition == 0) {
		var isMerged bool
		var err error
		if mergeable || len(s.frontier.Holes) > 0 {
			classes.positions[tableIndex], isMerged, err = s.findMerged(ref, minPosition)
		}
		if err == nil {
			state, err = s.findState(ref.ID, isMerged)
		}
		if err != nil {
			return err
		}
	}
	// A block can merge without an ancestor that a count covers. It then precedes that ancestor, so its parents prove nothing.
	if state == stateAbsent && !isMiscounted && len(s.frontier.Holes) > 0 && (isNew || minPosition > 0) && !ref.Dot.IsLegacy() {
		count, err := classes.findCount(s, ref.Dot.Writer)
		isMerged := false
		if err == nil && count >= ref.Dot.Sequence {
			classes.positions[tableIndex], isMerged, err = s.findMerged(ref, 0)
		}
		if err != nil {
			return err
		}
		if isMerged {
			state = stateMerged
		}
	}
	switch {
	case state != stateAbsent:
	case ref.Dot.IsLegacy() && s.frontier.CoversZeroDot():
		state = stateCovered
	case mergeable:
		state = stateToMerge
	default:
		state = stateToStage
	}
	isAdded := state == stateToMerge || state == stateToStage
	classes.states[tableIndex], classes.childless[tableIndex] = state, isAdded && !s.frontier.Staging.IsMissing(p.Table[tableIndex])
	return nil
}

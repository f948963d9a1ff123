package store

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/pack"
)

// A peer's count of a writer may stand for the blocks of a clone, and a peer with a hole then drops this device's blocks with those dots.
// So a count that no hash verifies confirms nothing. The device carries its blocks under a new writer, whose confirmation stands for theirs.

// CarryUnverifiable ends the writer of span, a result of Confirm, and durably carries its blocks from span.First on.
func (s *Store) CarryUnverifiable(span journal.Span) error {
	s.carryMutex.Lock()
	defer s.carryMutex.Unlock()
	var generation uint64
	if err := s.commitDurably(func() error {
		if s.lastLocal.Dot.Writer == span.Writer {
			s.drawWriter(s.options.Now())
		}
		generation = s.latest.Generation
		return nil
	}); err != nil {
		return err
	}
	run, found := s.journal.FindRun(span.Writer)
	if !found || run.CarriedEnd > 0 {
		return nil
	}
	// After a rebuild, repeatMerged needs the versions of the journal to be live.
	if !s.own.areMerged.Load() {
		if err := s.MergeJournal(); err != nil {
			return err
		}
	}
	entry, err := s.FindContextEntry(span.Writer)
	compared, _, compareError := s.compareRun(run)
	// CarryJournal has the runs that are not merged, and reports their destroyed blocks.
	if span.Last, err = run.Last.Dot.Sequence, errors.Join(err, compareError); entry.Count < span.Last || compared.destroyed == run.Last || err != nil {
		return err
	}
	// The blocks above a destroyed one do not wait for CarryJournal, since a floor may pass their counted versions meanwhile.
	if compared.hasDestroyedBlock() {
		if err := s.recordLoss(Loss{LostCount: 1}); err != nil {
			return err
		}
	}
	var byteCount int64
	if err = s.refillJournal(SpaceCritical); err == nil {
		err = s.visitSpan(span, func(p *pack.Pack) error {
			byteCount += int64(journal.EstimateFrameBytes(p) + p.Len()*block.OriginBytes)
			return nil
		})
	}
	// The blocks take their space until their carriers are confirmed. Without room for both, a verification supplies what they supersede.
	hasRoom := s.requireSpace(localCopyCount*byteCount, SpaceCritical) == nil
	if err == nil && hasRoom {
		err = s.carrySpan(span, generation, s.repeatMerged)
	}
	if err == nil && (!hasRoom || s.journal.CountStored(span) < span.Len()) {
		err = s.carryLiveVersions(span.Contains, func(carrier *block.Block) error {
			if err := s.requireSpace(localCopyCount*int64(carrier.Size()), SpaceCritical); err != nil {
				return err
			}
			if s.isFalselyPurgeable(carrier.GetVersion(0, nil), carrier.Origin.Dot) {
				carrier.Origin.Dot = block.Dot{}
			}
			return s.withGeneration(generation, func() error { return s.commitAboveHeads(carrier) })
		})
	}
	if err == nil {
		err = s.markCarried(generation, span.Writer)
	}
	if err == nil {
		s.options.Logger.Warn("a peer counts blocks of this device that it has not written, as after a clone or a rollback; its unconfirmed writes were written again",
			"first", block.Dot{Writer: span.Writer, Sequence: span.First}.String())
	}
	return err
}

// repeatMerged commits carriers of merged blocks. No count would stop one whose original is lost or has no dot from adding a version
// that is purged, or whose name is forgotten. So such an operation only removes what it supersedes.
// A live version for which isFalselyPurgeable holds gets no origin dot. The caller holds commitMutex.
func (s *Store) repeatMerged(carriers []*block.Block) error {
	var selected []*block.Block
	for _, carrier := range carriers {
		adding, removing, dotless := *carrier, *carrier, *carrier
		adding.Operations, removing.Operations, dotless.Operations = nil, nil, nil
		dotless.Origin = &block.Origin{HashPrefix: carrier.Origin.HashPrefix}
		removing.Origin = &block.Origin{HashPrefix: carrier.Origin.HashPrefix, IsAncestor: true}
		for i, operation := range carrier.Operations {
			part, version := &adding, carrier.GetVersion(i, nil)
			isCounted, isFalselyPurgeable := s.countsDot(carrier.Origin.Dot), s.isFalselyPurgeable(version, carrier.Origin.Dot)
			if !isCounted || isFalselyPurgeable {
				live, err := s.state.FindCommittedVersions(operation.Key)
				switch isLive := hasVersion(live, version); {
				case err != nil:
					return err
				case isLive && isFalselyPurgeable:
					part = &dotless
				case !isLive && !isCounted:
					part = &removing
				}
			}
			part.Operations = append(part.Operations, operation)
		}
		selected = append(selected, slices.DeleteFunc([]*block.Block{&removing, &adding, &dotless}, func(part *block.Block) bool { return len(part.Operations) == 0 })...)
	}
	return s.commitAboveHeads(selected...)
}

// carryLiveVersions passes a carrier for each selected live version whose block is not stored to commit.
func (s *Store) carryLiveVersions(isSelected func(block.Dot) bool, commit func(*block.Block) error) (err error) {
	scanner, err := s.NewScanner(nil, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	for {
		key, live, err := scanner.Next()
		if key == nil || err != nil {
			return err
		}
		for _, entry := range slices.Backward(live) {
			// A carrier of a stored block has given its version another dot.
			if !isSelected(entry.Dot) {
				continue
			}
			content, err := scanner.ReadContent(entry)
			if err == nil {
				err = commit(makeEntryCarrier(key, entry, content))
			}
			if err != nil {
				return err
			}
		}
	}
}

// makeEntryCarrier returns a carrier for one version whose block is gone. It aliases key and content, and has the dot of that block until its commit.
func makeEntryCarrier(key []byte, entry Entry, content Content) *block.Block {
	origin := &block.Origin{HashPrefix: entry.Version.HashPrefix, Dot: entry.Dot}
	if !entry.Origin.IsLegacy() {
		origin.Dot = entry.Origin
	}
	return &block.Block{
		Dot: entry.Dot, Time: entry.Version.Time, Author: content.Author, Origin: origin,
		Operations: []block.Operation{{Key: key, Value: content.Value, Deleted: entry.Deleted}},
	}
}

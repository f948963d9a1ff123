package store

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/journal"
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
	entry, err := s.FindContextEntry(span.Writer)
	// CarryJournal has the runs that are not merged.
	if span.Last = run.Last.Dot.Sequence; !found || run.CarriedEnd > 0 || entry.Count < span.Last || err != nil {
		return err
	}
	commitCarriers := func(carriers []*block.Block) error { return s.commitAboveHeads(carriers...) }
	if err = s.refillJournal(SpaceCritical); err == nil {
		err = s.carrySpan(span, generation, commitCarriers)
	}
	if err == nil && s.journal.CountStored(span) < span.Len() {
		err = s.carryLiveVersions(span.Contains, func(carrier *block.Block) error {
			if err := s.requireSpace(localCopyCount*int64(carrier.Size()), SpaceCritical); err != nil {
				return err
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

// makeEntryCarrier returns a carrier for one version whose block is gone. It aliases key and content.
func makeEntryCarrier(key []byte, entry Entry, content Content) *block.Block {
	origin := &block.Origin{HashPrefix: entry.Version.HashPrefix, Dot: entry.Dot}
	if !entry.Origin.IsLegacy() {
		origin.Dot = entry.Origin
	}
	return &block.Block{
		Time: entry.Version.Time, Author: content.Author, Origin: origin,
		Operations: []block.Operation{{Key: key, Value: content.Value, Deleted: entry.Deleted}},
	}
}

package store

import (
	"errors"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A peer's count of a writer may stand for the blocks of a clone, and a peer with a hole then drops this device's blocks with those dots.
// So a count that no hash verifies confirms nothing. The device carries its blocks under a new writer, whose confirmation stands for theirs.

// carriedWriter says that last, a join block, follows the carriers of the blocks of a writer from firstSequence on.
type carriedWriter struct {
	firstSequence uint64
	last          block.Ref
}

// carriedWriters has a carriedWriter for each block.Writer with an unverifiable count in this run. It is zero until the carriers are durable.
type carriedWriters struct{ sync.Map }

// FindLastCarrier returns the block whose confirmation stands for that of the blocks of writer, if a count of writer was unverifiable.
func (s *Store) FindLastCarrier(writer block.Writer) (last block.Ref, found bool) {
	carried, found := s.findCarriedWriter(writer)
	return carried.last, found
}

func (s *Store) findCarriedWriter(writer block.Writer) (carriedWriter, bool) {
	value, _ := s.carriedWriters.Load(writer)
	carried, found := value.(carriedWriter)
	return carried, found && carried.firstSequence > 0
}

// carryWriter ends writer, and durably carries its blocks from firstSequence on, unless this run has done so.
func (s *Store) carryWriter(writer block.Writer, firstSequence uint64) error {
	s.carryMutex.Lock()
	defer s.carryMutex.Unlock()
	return s.carryWriterLocked(writer, firstSequence)
}

// carryBranchedWriters carries each of entries whose stored blocks repeat a sequence number. After a salvage the outbox takes
// a clone's blocks for its own, and a truncation may end the entry on that branch. The caller holds carryMutex.
func (s *Store) carryBranchedWriters(entries []OutboxEntry) error {
	for _, entry := range entries {
		lastSequence, hasBranch := uint64(0), false
		_, err := s.carryStoredBlocks(entry.Positions, func(dot block.Dot) bool {
			if dot.Writer == entry.GetWriter() {
				lastSequence, hasBranch = dot.Sequence, hasBranch || dot.Sequence <= lastSequence
			}
			return false
		}, nil)
		if hasBranch && err == nil {
			err = s.carryWriterLocked(entry.GetWriter(), entry.Relay.Count+1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) carryWriterLocked(writer block.Writer, firstSequence uint64) error {
	if carried, found := s.findCarriedWriter(writer); found && carried.firstSequence <= firstSequence {
		return nil
	}
	s.carriedWriters.Store(writer, carriedWriter{})
	var entry OutboxEntry
	var generation uint64
	if err := s.commitDurably(func() error {
		if s.lastLocal.Dot.Writer == writer {
			s.drawWriter(s.options.Now())
		}
		entry, _ = s.frontier.Replication.Outbox.Find(writer)
		generation = s.latest.Generation
		return nil
	}); err != nil {
		return err
	}
	isSelected := func(dot block.Dot) bool { return dot.Writer == writer && dot.Sequence >= firstSequence }
	commitCarriers := func(carriers ...*block.Block) error {
		size := 0
		for _, carrier := range carriers {
			size += carrier.Size()
		}
		if err := s.requireSpace(int64(size), SpaceCritical); err != nil {
			return err
		}
		return s.withGeneration(generation, func() error { return s.commitAboveHeads(carriers...) })
	}
	hasUnreadable, err := s.carryStoredBlocks(entry.Positions, isSelected, commitCarriers)
	if hasUnreadable && err == nil {
		err = s.carryLiveVersions(isSelected, commitCarriers)
	}
	var last block.Ref
	if err == nil {
		err = s.withGeneration(generation, func() error {
			defer func() { last = s.lastLocal.Ref() }()
			return s.commitAboveHeads(&block.Block{})
		})
	}
	if err = errors.Join(err, s.syncGeneration(generation)); err != nil {
		return err
	}
	s.carriedWriters.Store(writer, carriedWriter{firstSequence, last})
	s.options.Logger.Warn("a peer counts blocks of this device that it has not written, as after a clone or a rollback; its unconfirmed writes were written again",
		"first", block.Dot{Writer: writer, Sequence: firstSequence}.String())
	return nil
}

// carryStoredBlocks passes carriers for the selected blocks in positions to commit, and reports whether a block there is pruned or damaged.
func (s *Store) carryStoredBlocks(positions Range, isSelected func(block.Dot) bool, commit func(...*block.Block) error) (hasUnreadable bool, err error) {
	for position := positions.First; position < positions.End; {
		source, err := s.ReadPack(position, mergelog.DecodeKeys)
		if unreadable, isSkipped := mergelog.FindUnreadable(err); isSkipped {
			position, hasUnreadable = unreadable.End, true
			continue
		}
		if err != nil {
			return false, err
		}
		carriers, err := source.ListCarriers(func(i int) bool { return isSelected(source.Blocks[i].Dot) })
		if len(carriers) > 0 && err == nil {
			err = commit(carriers...)
		}
		if err != nil {
			return false, err
		}
		position = source.Range().End
	}
	return hasUnreadable, nil
}

// carryLiveVersions passes a carrier for each selected live version whose block is not stored to commit.
func (s *Store) carryLiveVersions(isSelected func(block.Dot) bool, commit func(...*block.Block) error) (err error) {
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

package store

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// The earlier writes of a device are those without an entry in the outbox: of evicted writers, and of earlier store formats.
// They are ancestors of the outbox's blocks, so they are replicated for as long as any of those is confirmed.

// WithdrawEarlierWrites durably makes the earlier writes unreplicated, if Replication.NeedsEarlierWithdrawal holds.
func (s *Store) WithdrawEarlierWrites() error {
	view := s.View()
	// An orphan may still merge, and would have no range.
	if !view.Replication.NeedsEarlierWithdrawal() || s.HasOrphans() {
		return nil
	}
	ranges, count, err := s.findEarlierWrites(view.Replication)
	if err != nil {
		return err
	}
	var isCommitted bool
	err = s.withGeneration(view.Generation, func() error {
		if isCommitted = s.frontier.Replication.NeedsEarlierWithdrawal(); !isCommitted {
			return nil
		}
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{frontier.MakeEarlierWritesMutation(count), frontier.MakeWithdrawnMutation(ranges)}}, nil)
	})
	if err = errors.Join(err, s.syncGeneration(view.Generation)); err == nil && isCommitted {
		s.protectWithdrawnWrites()
	}
	return err
}

// findEarlierWrites returns the log positions of the readable local writes up to the oldest withdrawn writer, and the number of earlier writes.
// Only its author identifies a write whose writer is not among the evicted ones either, so count omits such a write once it is pruned.
func (s *Store) findEarlierWrites(replication Replication) (ranges []Range, count uint64, err error) {
	lastSequences, count, err := s.listOwnWriters(replication.Outbox)
	if err != nil {
		return nil, 0, err
	}
	var end uint64
	for _, entry := range replication.Outbox {
		if entry.Revision > 0 && !entry.IsTruncated && entry.Positions.End > 0 && (end == 0 || entry.Positions.End < end) {
			end = entry.Positions.End
		}
	}
	err = s.visitLogBackward(Range{First: 1, End: end}, mergelog.DecodeKeys, func(source *LogPack, index int) bool {
		dot, position := source.GetBlockLink(index).Dot, source.First+uint64(index)
		if lastSequence, isListed := lastSequences[dot.Writer]; isListed && dot.Sequence <= lastSequence {
			ranges = prependPosition(ranges, position)
		} else if !isListed && s.hasOwnAuthor(&source.Blocks[index]) && !replication.IsUnreplicated(position) {
			ranges, count = prependPosition(ranges, position), count+1
		}
		// A confirmation makes the result obsolete. Only the caller's goroutine withdraws one, so it also prevents the commit.
		return index > 0 || s.View().Replication.NeedsEarlierWithdrawal()
	})
	slices.Reverse(ranges)
	return ranges, count, err
}

func (s *Store) hasOwnAuthor(content *block.Block) bool {
	return len(content.Author) > 0 && string(content.Author) == s.options.Author
}

// listOwnWriters returns the last sequence number of each writer of outbox and of each evicted writer, and the block count of the evicted ones.
func (s *Store) listOwnWriters(outbox Outbox) (lastSequences map[block.Writer]uint64, evictedCount uint64, err error) {
	writers, _, err := s.listEvictedWriters()
	if err != nil {
		return nil, 0, err
	}
	lastSequences = make(map[block.Writer]uint64)
	for _, entry := range outbox {
		lastSequences[entry.GetWriter()] = entry.Last.Dot.Sequence
	}
	for writer, evicted := range writers {
		if _, isListed := lastSequences[writer]; isListed {
			continue
		}
		lastSequences[writer] = evicted.lastSequence
		if evictedCount += evicted.lastSequence; evicted.hasGenesis {
			evictedCount--
		}
	}
	delete(lastSequences, 0)
	return lastSequences, evictedCount, nil
}

// MigrateConfirmation gives the last write that a peer has confirmed in store format 2 an entry, so that its confirmation can be withdrawn.
// That format has saved only the write's log position. The store must not be a restored copy that has yet to catch up with its peers.
func (s *Store) MigrateConfirmation() error {
	view := s.View()
	replication := &view.Replication
	end := replication.PeerEnd
	hasPendingRanges := func(entry OutboxEntry) bool { return entry.GetWriter() == 0 && !entry.IsConfirmed(false) }
	if end <= 1 || end == s.migratedPeerEnd.Load() || replication.Outbox.FindNewestConfirmed() >= 0 || replication.Outbox.HasWithdrawal() ||
		slices.ContainsFunc(replication.Outbox, hasPendingRanges) || view.IsInHole(end-1) {
		return nil
	}
	source, err := s.ReadPack(end-1, mergelog.DecodeKeys)
	if err != nil {
		return err
	}
	index := int(end - 1 - source.First)
	last := source.GetBlockLink(index).Ref()
	if last.Dot.IsLegacy() || !s.hasOwnAuthor(&source.Blocks[index]) {
		s.migratedPeerEnd.Store(end)
		return nil
	}
	entry := ConfirmEntry(OutboxEntry{Last: last, Positions: Range{First: 1, End: end}, HasLastBlock: true}, replication.RelayEnd >= end)
	err = s.withGeneration(view.Generation, func() error {
		// The outbox is ordered oldest first, so the entry must not follow that of a later writer.
		outbox := s.frontier.Replication.Outbox
		known, isListed := outbox.Find(last.Dot.Writer)
		if known.IsTruncated || !isListed && slices.ContainsFunc(outbox, func(later OutboxEntry) bool { return later.GetWriter() != 0 }) {
			s.migratedPeerEnd.Store(end)
			return nil
		}
		return s.commitOutbox(entry)
	})
	return errors.Join(err, s.syncGeneration(view.Generation))
}

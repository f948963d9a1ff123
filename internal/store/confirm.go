package store

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/frontier"
)

// FindWriterCount returns the context entry of writer for a peer's ConfirmCounts. It may be sent once View.End exceeds its Position.
func (s *Store) FindWriterCount(writer block.Writer) (ContextEntry, error) {
	s.LockPositions()
	defer s.UnlockPositions()
	return s.FindContextEntry(writer)
}

// VerifyCount compares a peer's count of one writer of the outbox with the blocks that this device has written. It returns the entry
// with what that count confirms, which is nothing unless this device has the counted block. If the count stands for
// another block, it durably carries the unconfirmed ones, and from then on only FindLastCarrier confirms the writer.
func (s *Store) VerifyCount(entry OutboxEntry, remote ContextEntry, byRelay bool) (OutboxEntry, error) {
	last, confirmedCount := entry.Last, entry.GetConfirmation(byRelay).Count
	if remote.Count <= confirmedCount || entry.IsConfirmed(byRelay) {
		return entry, nil
	}
	if _, isUnverifiable := s.carriedWriters.Load(last.Dot.Writer); isUnverifiable {
		return entry, s.carryWriter(last.Dot.Writer, confirmedCount+1)
	}
	if remote.EndsWith(last) {
		return ConfirmEntry(entry, byRelay), nil
	}
	if remote.Count < last.Dot.Sequence {
		position, found, err := s.findLastBlockByHash(remote)
		if found && position < entry.Positions.End { // A later block is a clone's.
			return entry.Confirm(frontier.Confirmation{Count: remote.Count, End: position + 1}, byRelay), nil
		}
		// After a salvage, a state merge may have stood in for the counted block.
		if err != nil || remote.Count > entry.HashedCount {
			return entry, err
		}
	}
	// A salvage carries the blocks that are not merged, and may have missed the last blocks of the writer.
	if !entry.HasLastBlock && (s.HasOrphans() || remote.Count != last.Dot.Sequence) {
		return entry, nil
	}
	return entry, s.carryWriter(last.Dot.Writer, confirmedCount+1)
}

// ConfirmEntry returns entry for a peer that has its last block.
func ConfirmEntry(entry OutboxEntry, byRelay bool) OutboxEntry {
	return entry.Confirm(frontier.Confirmation{Count: entry.Last.Dot.Sequence, End: entry.Positions.End}, byRelay)
}

// SaveConfirmation commits a result of VerifyCount or ConfirmEntry, unless the outbox has it.
func (s *Store) SaveConfirmation(confirmed OutboxEntry) error {
	isNew := func(outbox frontier.Outbox) bool {
		known, found := outbox.Find(confirmed.GetWriter())
		return found && known.Join(confirmed) != known
	}
	if !isNew(s.View().Replication.Outbox) {
		return nil
	}
	return s.withCommitLock(func() error {
		if !isNew(s.frontier.Replication.Outbox) {
			return nil
		}
		if s.hasCopyFiles.Load() {
			defer s.background.requestMaintenance()
		}
		return s.commitOutbox(confirmed)
	})
}

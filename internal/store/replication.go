package store

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/store/frontier"
)

// Replication says how far peers have confirmed this device's blocks, and where the others are in the log.
type Replication struct {
	journal.Progress
	// UnmergedCount is the part of UnreplicatedCount that this store has not merged. It is 0 except in a recovery.
	UnmergedCount uint64
	// Unreplicated lists their log positions in order. It omits blocks whose confirmation was lost, and those that a start has taken from the journal.
	Unreplicated []Range
	// ReplicatedEnd is a log position below which a peer has every block of this device.
	ReplicatedEnd uint64
}

// CountUnreplicated returns the number of merged local blocks that no peer is known to hold.
func (r *Replication) CountUnreplicated() uint64 { return r.UnreplicatedCount - r.UnmergedCount }

// CountPositions returns the length of the ranges in Unreplicated.
func (r *Replication) CountPositions() (count uint64) {
	for _, positions := range r.Unreplicated {
		count += positions.Len()
	}
	return count
}

// makeReplication does no I/O.
func (s *Store) makeReplication(view *View) Replication {
	r := s.locateUnreplicated(view)
	if count, retired := s.own.dotlessCount.Load(), s.own.retired.Load(); count > 0 && retired != nil && retired.IsUncarried() {
		r.UnreplicatedCount, r.UnrelayedCount, r.UnmergedCount = r.UnreplicatedCount+count, r.UnrelayedCount+count, r.UnmergedCount+count
	}
	if len(view.earlierWrites) > 0 && (r.UnreplicatedCount > 0 || s.own.hasDotlessWrites.Load()) {
		// The migration may need a prune, and has yet to carry the writes without a dot.
		r.Unreplicated, r.ReplicatedEnd = slices.Concat(view.earlierWrites, r.Unreplicated), view.earlierWrites[0].First
		if r.LastNumber == 0 {
			r.UnreplicatedCount = r.CountPositions()
		}
	}
	return r
}

func (s *Store) locateUnreplicated(view *View) Replication {
	r := Replication{Progress: *s.journal.GetProgress(), ReplicatedEnd: view.End}
	if r.UnmergedCount = min(s.own.unmergedCount.Load(), r.UnreplicatedCount); r.UnreplicatedCount == 0 {
		return r
	}
	var run journal.Run
	var hasOriginals bool
	for _, span := range slices.Backward(view.localSpans) {
		if run.GetWriter() != span.Last.Writer {
			run, _ = s.journal.FindRun(span.Last.Writer)
		}
		number := run.Base + span.Last.Sequence
		if run.GetWriter() == 0 || number <= r.PeerNumber {
			break
		}
		hasOriginals = hasOriginals || run.Originals.CarrierCount > 0 && run.Base+run.Originals.CarrierCount > r.PeerNumber
		span.First = span.End - min(span.Len(), number-r.PeerNumber)
		if last := len(r.Unreplicated) - 1; last >= 0 && r.Unreplicated[last].First == span.End {
			r.Unreplicated[last].First = span.First
		} else if run.CarriedEnd == 0 {
			r.Unreplicated = append(r.Unreplicated, span.Range)
		}
	}
	slices.Reverse(r.Unreplicated)
	// A peer needs the blocks of a carried run too, and the originals of format 1, since they are ancestors of the carriers.
	if hasOriginals || r.CountPositions() < r.LastNumber-r.PeerNumber-r.UnmergedCount {
		r.ReplicatedEnd = 0
	} else if len(r.Unreplicated) > 0 {
		r.ReplicatedEnd = r.Unreplicated[0].First
	}
	return r
}

// dropConfirmedSpans precedes a local commit, and bounds the spans by the unreplicated blocks. The caller holds commitMutex and mutex.
func (s *Store) dropConfirmedSpans() {
	spans := s.frontier.Local.Spans
	count := slices.IndexFunc(spans, func(span frontier.LocalSpan) bool {
		isConfirmed, _ := s.journal.IsConfirmed(span.Last, false)
		return !isConfirmed
	})
	if count < 0 {
		count = len(spans)
	}
	s.frontier.Local.Spans = spans[count:]
}

// publishReplication publishes the current view again if the journal's progress has changed.
func (s *Store) publishReplication() {
	s.publishMutex.Lock()
	defer s.publishMutex.Unlock()
	current := s.View()
	replication := s.makeReplication(current)
	if replication.Progress == current.Replication.Progress && replication.UnmergedCount == current.Replication.UnmergedCount {
		return
	}
	if replication.PeerNumber < current.Replication.PeerNumber {
		s.background.requestMaintenance() // The journal needs those blocks again.
	}
	next := *current
	next.superseded = make(chan struct{})
	s.publishLocked(&next)
}

// GetJournal returns the journal of this device's blocks. Confirmations and the loss report change only through the store.
func (s *Store) GetJournal() *journal.Journal { return s.journal }

// FindWriterCount returns the context entry of writer for a peer's Confirm. It may be sent once View.End exceeds its Position.
func (s *Store) FindWriterCount(writer block.Writer) (ContextEntry, error) {
	s.LockPositions()
	defer s.UnlockPositions()
	return s.FindContextEntry(writer)
}

// Confirm is that of the journal. The caller passes unverifiable to CarryUnverifiable, unless it is the zero value.
func (s *Store) Confirm(peer journal.Peer, counts []journal.Count) (unverifiable journal.Span, err error) {
	defer s.publishReplication()
	return s.journal.Confirm(peer, counts)
}

// RemoveHolders is that of the journal.
func (s *Store) RemoveHolders(isRevoked func(name string) bool) error {
	defer s.publishReplication()
	return s.journal.RemoveHolders(isRevoked)
}

// IsConfirmed reports whether the journal's confirmations prove that a peer has the block id. With byRelay, that peer must be a relay.
func (s *Store) IsConfirmed(id block.ID, byRelay bool) (bool, error) {
	progress := s.journal.GetProgress()
	if position, found, err := s.FindPosition(id); err != nil {
		return false, err
	} else if found {
		link, err := s.ReadLink(position)
		if isConfirmed, isOwn := s.journal.IsConfirmed(link.Dot, byRelay); isOwn && err == nil {
			return isConfirmed, nil
		}
		if _, isUnreadable := FindUnreadable(err); err != nil && !isUnreadable && !errors.Is(err, ErrPruned) {
			return false, err
		}
	}
	// A local block descends from every block that was merged before it.
	number := progress.PeerNumber
	if byRelay {
		number = progress.RelayNumber
	}
	last, err := s.journal.FindRef(number)
	isCarryPending := slices.ContainsFunc(s.journal.ListRuns(), func(run journal.Run) bool { return run.Base < number && number < run.CarriedEnd })
	if last.ID == (block.ID{}) || isCarryPending || err != nil {
		return false, err
	}
	end, found, err := s.FindPosition(last.ID)
	if !found || end >= s.View().End {
		return false, err
	}
	return s.IsInPrefix(id, end+1)
}

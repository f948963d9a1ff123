package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// confirmationRetryDelay follows a confirmation that a full or failing disk could not save.
const confirmationRetryDelay = 2 * time.Second

// confirmState tracks the acknowledgement of local writes. The writer names one
// of its blocks, and the peer replies when that block is merged and durable there.
type confirmState struct {
	// requestedEnd follows the block of the open request, or is 0. confirmedEnd follows that of the last reply.
	requestedEnd, confirmedEnd uint64
	// retryAt, if set, ends the open request, whose reply could not be saved.
	retryAt time.Time
	// awaited is the peer's open request, or nil.
	awaited *wire.Query
}

// requestConfirmation asks about the newest local write that the peer has been sent.
func (s *Session) requestConfirmation() {
	r, replication := s.replica, &s.replica.store.View().Replication
	if s.confirm.requestedEnd != 0 {
		return
	}
	view, sender := r.store.View(), s.sender.Status()
	end := replication.FindLocalEnd(sender.Cursor)
	hasSameHistory := s.offer.latest.Digest == view.Digest()
	// A peer with the same history starts no fetch, and an earlier confirmation may have been cut off.
	if len(replication.Unreplicated) > 0 && hasSameHistory {
		end = replication.FindLocalEnd(view.End)
	}
	// The positions of the writes below PeerEnd are forgotten, so a relay that trails another peer is asked about the last of them.
	if s.peer.IsRelay && (sender.IsActive || hasSameHistory) {
		end = max(end, replication.PeerEnd)
	}
	isNeeded := end > replication.PeerEnd || s.peer.IsRelay && end > replication.RelayEnd
	if !isNeeded || end <= s.confirm.confirmedEnd {
		return
	}
	// A relay with hundreds of subscribers needs the reply of one peer in each role.
	const maxOpenRequests = 3
	openCount := 0
	for _, other := range r.sessions {
		if other.confirm.requestedEnd != 0 && other.peer.IsRelay == s.peer.IsRelay {
			openCount++
		}
	}
	if openCount >= maxOpenRequests && r.upstream != s {
		return
	}
	refs, end := r.findWitness(end)
	if len(refs) == 0 {
		return
	}
	s.confirm.requestedEnd = end
	s.sendQuery(&wire.Query{Predicate: wire.PredicateMerged, Refs: refs, Wait: true}, func(now time.Time, answer *wire.Answer) error {
		if answer.HoldsForAll() {
			s.recordConfirmation(now, end)
		}
		return nil
	})
}

// findWitness returns blocks that only a peer with all local writes below witnessedEnd can have merged:
// the write before end, or the heads of its hole. It returns none if they cannot be read.
func (r *Replica) findWitness(end uint64) (refs []block.Ref, witnessedEnd uint64) {
	view := r.store.View()
	if hole, _ := view.FindNextHole(end - 1); hole.Contains(end-1) && len(hole.Heads) <= wire.MaxQueryCount {
		return store.ListRefs(hole.Heads), max(end, view.Replication.FindLocalEnd(hole.End))
	}
	link, err := r.store.ReadLink(end - 1)
	if err != nil {
		return nil, end
	}
	return []block.Ref{link.Ref()}, end
}

// awaitMerge takes the peer's request, and the mutex.
func (s *Session) awaitMerge(query *wire.Query) {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	s.confirm.awaited = query
	s.answerConfirmation()
}

func (s *Session) answerConfirmation() {
	if query := s.confirm.awaited; query != nil && (s.replica.areMerged(query.Refs) || defect.IsEnabled(defect.ConfirmBeforeMerge)) {
		s.confirm.awaited = nil
		s.queue(&wire.Answer{RequestID: query.RequestID, Bits: slices.Repeat([]bool{true}, len(query.Refs))})
	}
}

// recordConfirmation saves that the peer has the local writes below end. It takes the mutex itself.
func (s *Session) recordConfirmation(now time.Time, end uint64) {
	r := s.replica
	err := r.store.ConfirmReplicated(end, s.peer.IsRelay)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		s.confirm.retryAt = now.Add(confirmationRetryDelay)
		r.upload.unsavedPeerEnd.Store(max(r.upload.unsavedPeerEnd.Load(), end))
		return
	}
	s.confirm.requestedEnd, s.confirm.confirmedEnd = 0, end
	s.requestConfirmation()
}

// checkConfirmation is the periodic part of confirming writes.
func (s *Session) checkConfirmation(now time.Time) {
	if c := &s.confirm; !c.retryAt.IsZero() && !now.Before(c.retryAt) {
		c.requestedEnd, c.retryAt = 0, time.Time{}
	}
	s.requestConfirmation()
}

// queryDistantRelay confirms writes for a tablet that reaches a relay only through other tablets.
// It runs once a second while a writer waits. Nothing is saved, so a refusal costs one second.
func (r *Replica) queryDistantRelay() {
	if r.upstream == nil || r.upstream.peer.IsRelay || len(r.upstream.queries.open) >= maxOpenQueries {
		return
	}
	var refs []block.Ref
	for _, waiter := range r.waiters {
		if waiter.onRelayed != nil && len(refs) < wire.MaxGapCount {
			refs = append(refs, waiter.ref)
		}
	}
	if len(refs) == 0 {
		return
	}
	query := &wire.Query{Predicate: wire.PredicateOnRelay, Refs: refs, HopLimit: wire.MaxRouteLength}
	r.upstream.sendQuery(query, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
		saved := answer.SelectRefs(refs)
		for _, waiter := range r.waiters {
			if waiter.onRelayed != nil && slices.Contains(saved, waiter.ref) {
				waiter.onRelayed()
			}
		}
	}))
}

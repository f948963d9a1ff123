package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// Counts end most waits for a relay. Queries end the others: the relay is behind tablets, or the journal
// does not list the block. Their answers are not saved, so a refusal costs one second.

// relayQueryState has the counters that choose among sessions in turn. Replica.mutex guards it.
type relayQueryState struct{ directCount, forwardedCount int }

// isSoleRelay reports whether this node is a relay that knows no other, and so accepts a tablet's copy.
func (r *Replica) isSoleRelay() bool {
	_, hasOtherRelay := r.devices.table.FindOtherRelay()
	return r.config.IsRelay && !hasOtherRelay
}

// sendOtherRelay corrects a relay that regards itself as the only one, which its urgent request for counts shows. It precedes this tablet's counts.
func (s *Session) sendOtherRelay() {
	if r := s.replica; !r.config.IsRelay && s.peer.IsRelay && s.counts.request.IsUrgent {
		names := slices.DeleteFunc(r.devices.table.ListRelays(), func(name string) bool { return name == s.peer.Name })
		if len(names) > 0 && names[0] != s.counts.sentRelay {
			s.counts.sentRelay = names[0]
			s.queue(&wire.OtherRelay{Name: names[0]})
		}
	}
}

// queryDistantRelay runs once a second. It asks about the awaited blocks in each direction of the tree that leads to a relay.
func (r *Replica) queryDistantRelay() {
	refs := r.listRelayWaits(func(block.Ref) bool { return true })
	if len(refs) == 0 {
		return
	}
	var direct []*Session
	isSoleRelay := r.isSoleRelay()
	for _, s := range r.sessions {
		switch {
		case !s.offer.hasAnnouncement || r.isRevoked(s.peer.Name):
		case s.peer.IsRelay || isSoleRelay && !s.hello.IsUploadOnly:
			direct = append(direct, s)
		case s == r.upstream || s.isRelayBranch():
			s.sendRelayQuery(&wire.Query{Predicate: wire.PredicateOnRelay, Refs: refs, HopLimit: wire.MaxRouteLength})
		}
	}
	// A count checks more than a query can, such as a clone's block with the same dot, so it comes first.
	refs = r.listRelayWaits(func(ref block.Ref) bool {
		isConfirmed, isOwn := r.store.GetJournal().IsConfirmed(ref.Dot, !isSoleRelay)
		return isConfirmed || !isOwn
	})
	if len(refs) > 0 && len(direct) > 0 {
		r.relayQueries.directCount++
		direct[r.relayQueries.directCount%len(direct)].sendRelayQuery(&wire.Query{Predicate: wire.PredicateMerged, Refs: refs})
	}
}

// listRelayWaits returns the oldest selected blocks that wait for a relay.
func (r *Replica) listRelayWaits(isSelected func(block.Ref) bool) (refs []block.Ref) {
	for _, waiter := range r.waiters {
		if waiter.onRelayed != nil && len(refs) < wire.MaxGapCount && isSelected(waiter.ref) {
			refs = append(refs, waiter.ref)
		}
	}
	return refs
}

// sendRelayQuery ends the waits for the blocks that the answer confirms.
func (s *Session) sendRelayQuery(query *wire.Query) {
	r := s.replica
	if len(s.queries.open) >= maxOpenQueries {
		return
	}
	s.sendQuery(query, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
		if query.Predicate == wire.PredicateMerged && !s.peer.IsRelay && !r.isSoleRelay() {
			return // The tablet has named another relay since.
		}
		saved := wire.SelectRefs(query.Refs, answer.Bits)
		for _, waiter := range r.waiters {
			if waiter.onRelayed != nil && slices.Contains(saved, waiter.ref) {
				waiter.onRelayed()
				waiter.onRelayed = nil
			}
		}
	}))
}

// isRelayBranch reports whether the peer is a subscriber that is a relay, or has one in its subtree.
func (s *Session) isRelayBranch() bool {
	return s.fetch.Relation == RelationSubscriber && (s.peer.IsRelay || s.offer.latest.LeadsToRelay)
}

// chooseSession returns each eligible session in turn, or nil.
func (r *Replica) chooseSession(isEligible func(*Session) bool) *Session {
	eligible := slices.DeleteFunc(slices.Clone(r.sessions), func(s *Session) bool { return !isEligible(s) })
	if len(eligible) == 0 {
		return nil
	}
	r.relayQueries.forwardedCount++
	return eligible[r.relayQueries.forwardedCount%len(eligible)]
}

// answerRelayQuery runs on a relay, and takes the mutex itself. It refuses its own query, which a changing tree may forward back to it.
func (s *Session) answerRelayQuery(query *wire.Query) {
	r := s.replica
	if query.Origin == r.config.Name {
		s.queueUnlocked(query.Refuse())
		return
	}
	answer := query.Evaluate(r.isMerged)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.queue(answer)
}

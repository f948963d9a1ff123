package syncer

import (
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// legacyWriteInquiry asks the peers for a destroyed write of format 1, which no local lookup finds if a snapshot has brought it back.
type legacyWriteInquiry struct {
	// isPending has each open or answered query's session. It is nil until the node has caught up with its relays.
	isPending           map[*Session]bool
	isOnPeer, hasAnswer bool
}

// settleLastLegacyWrite reports the loss of the last write of format 1 once no relay can supply it. It takes the mutex itself.
func (r *Replica) settleLastLegacyWrite() {
	if err := r.store.SettleLastLegacyWrite(r.findLegacyWriteOnPeers); err != nil {
		r.logger.Debug("cannot settle the last write of format 1 yet", "error", err)
	}
}

// findLegacyWriteOnPeers is final once the node has all that the relays have and, if a hole may hide ref, the peers have answered. It takes the mutex itself.
func (r *Replica) findLegacyWriteOnPeers(ref block.Ref) (isOnPeer, isFinal bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	inquiry := &r.lastLegacyWrite
	if inquiry.isPending == nil {
		view := r.store.View()
		if hasCaughtUp := r.hasCaughtUpWithRelays(view); !hasCaughtUp || view.LegacyHorizon.End == 0 {
			return false, hasCaughtUp
		}
		inquiry.isPending = make(map[*Session]bool)
	}
	if inquiry.isOnPeer || inquiry.hasAnswer && !slices.Contains(slices.Collect(maps.Values(inquiry.isPending)), true) {
		return inquiry.isOnPeer, true
	}
	for _, s := range r.sessions {
		if _, isAsked := inquiry.isPending[s]; !isAsked && !s.hasFailed && s.offer.hasAnnouncement && !r.isRevoked(s.peer.Name) {
			s.sendLegacyWriteQuery(ref)
		}
	}
	return false, false
}

func (s *Session) sendLegacyWriteQuery(ref block.Ref) {
	r, inquiry := s.replica, &s.replica.lastLegacyWrite
	query := &wire.Query{Predicate: wire.PredicateMerged, Refs: []block.Ref{ref}}
	if s.peer.IsRelay || s == r.upstream {
		query.Predicate, query.HopLimit = wire.PredicateOnRelay, wire.MaxRouteLength
	}
	inquiry.isPending[s] = true
	s.sendQuery(query, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
		inquiry.isPending[s], inquiry.hasAnswer = false, true
		inquiry.isOnPeer = inquiry.isOnPeer || answer.HoldsForAll()
		r.requestMaintenance()
	})).onClose = func() {
		delete(inquiry.isPending, s)
		// The answers so far do not replace that of a relay.
		inquiry.hasAnswer = inquiry.hasAnswer && query.Predicate != wire.PredicateOnRelay
	}
}

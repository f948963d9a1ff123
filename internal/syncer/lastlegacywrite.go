package syncer

import (
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// legacyWriteInquiry asks the peers for a destroyed write of format 1, which no local lookup finds if a snapshot has brought it back.
type legacyWriteInquiry struct {
	// isPending has each open or answered query's session.
	isPending           map[*Session]bool
	isOnPeer, hasAnswer bool
	// needsRelayAnswer says that the node has caught up only with a tablet, so the inquiry starts over unless that forwards its query to a relay.
	needsRelayAnswer bool
}

// settleLastLegacyWrite reports the loss of the last write of format 1 once no relay can supply it. It takes the mutex itself.
func (r *Replica) settleLastLegacyWrite() {
	if err := r.store.SettleLastLegacyWrite(r.findLegacyWriteOnPeers); err != nil {
		r.logger.Debug("cannot settle the last write of format 1 yet", "error", err)
	}
}

// hasCaughtUpWithTablets reports whether view has all that the upstream in a relay's tree has, or any peer in a fleet without relays. It needs Replica.mutex.
func (r *Replica) hasCaughtUpWithTablets(view *store.View) bool {
	_, knowsRelay := r.devices.table.FindOtherRelay()
	return r.readiness.machine.GetPhase() == readiness.PhaseReady && slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return (s == r.upstream && r.tree.ReachesRelay() || !knowsRelay) && !s.hasFailed && s.offer.hasAnnouncement && s.hasMergedLatest(view)
	})
}

// findLegacyWriteOnPeers is final once the node has all that the relays have. If a hole may hide ref, or the node has no connection
// to a relay, it waits for the answers of the peers. It takes the mutex itself.
func (r *Replica) findLegacyWriteOnPeers(ref block.Ref) (isOnPeer, isFinal bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastLegacyWrite == nil {
		view := r.store.View()
		hasCaughtUp := r.hasCaughtUpWithRelays(view)
		if hasCaughtUp && view.LegacyHorizon.End == 0 || !hasCaughtUp && !r.hasCaughtUpWithTablets(view) {
			return false, hasCaughtUp
		}
		r.lastLegacyWrite = &legacyWriteInquiry{isPending: make(map[*Session]bool), needsRelayAnswer: !hasCaughtUp && r.tree.ReachesRelay()}
	}
	inquiry := r.lastLegacyWrite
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
	r, inquiry := s.replica, s.replica.lastLegacyWrite
	query := &wire.Query{Predicate: wire.PredicateMerged, Refs: []block.Ref{ref}}
	if s.peer.IsRelay || s == r.upstream && r.tree.ReachesRelay() {
		query.Predicate, query.HopLimit = wire.PredicateOnRelay, wire.MaxRouteLength
	}
	inquiry.isPending[s] = true
	restartInquiry := func() (isRestarted bool) {
		if isRestarted = inquiry.needsRelayAnswer && query.Predicate == wire.PredicateOnRelay && r.lastLegacyWrite == inquiry; isRestarted {
			r.lastLegacyWrite = nil
		}
		return isRestarted
	}
	s.sendQuery(query, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
		if answer.IsRefused && restartInquiry() {
			return
		}
		inquiry.isPending[s], inquiry.hasAnswer = false, true
		inquiry.isOnPeer = inquiry.isOnPeer || answer.HoldsForAll()
		r.requestMaintenance()
	})).onClose = func() {
		restartInquiry()
		delete(inquiry.isPending, s)
		// The answers so far do not replace that of a relay.
		inquiry.hasAnswer = inquiry.hasAnswer && query.Predicate != wire.PredicateOnRelay
	}
}

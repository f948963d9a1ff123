package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// ProbeRelays asks about a block that this node lacks. The result is closed if wire.PredicateAbsent holds for it.
func (r *Replica) ProbeRelays(ref block.Ref) (isAbsent <-chan struct{}) {
	result := make(chan struct{})
	r.probeAbsence(ref, nil, wire.MaxRouteLength, func(isAbsent bool) {
		if isAbsent {
			close(result)
		}
	})
	return result
}

// answerAbsence evaluates wire.PredicateAbsent. It takes the mutex itself.
func (s *Session) answerAbsence(query *wire.Query) {
	if len(query.Refs) != 1 || query.HopLimit == 0 {
		s.queueUnlocked(query.Refuse())
		return
	}
	s.replica.probeAbsence(query.Refs[0], s, query.HopLimit-1, func(isAbsent bool) {
		s.queue(&wire.Answer{RequestID: query.RequestID, Bits: []bool{isAbsent}})
	})
}

// probeAbsence takes the mutex itself, and calls finish once, under it. This node and each asked peer must be ready and lack the block.
// A relay asks every connected relay, and for an asker also the tablets that are uploading. It learns nothing if it knows other relays and reaches none.
// A tablet asks every peer but asker, and needs a relay's result.
func (r *Replica) probeAbsence(ref block.Ref, asker *Session, hopLimit uint64, finish func(isAbsent bool)) {
	isAbsent := r.State() == StateReady && !r.isStored(ref) && !r.isMerged(ref)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view, now := r.store.View(), r.getLastEventTime()
	peers := slices.DeleteFunc(slices.Clone(r.sessions), func(s *Session) bool {
		isUploading := asker != nil && s.offer.hasAnnouncement && (!s.hasMergedLatest(view) || s.isSending(now))
		return s == asker || r.config.IsRelay && !s.peer.IsRelay && !isUploading
	})
	leadsToRelay := func(s *Session) bool { return s.peer.IsRelay || !r.config.IsRelay && s == r.upstream }
	isUnavailable := func(s *Session) bool {
		return s.hasFailed || !s.offer.hasAnnouncement || s.offer.latest.State != StateReady || len(s.queries.open) >= maxOpenQueries/2
	}
	_, hasOtherRelay := r.devices.table.FindOtherRelay()
	isSoleRelay := r.config.IsRelay && !hasOtherRelay
	isAbsent = isAbsent && (isSoleRelay || slices.ContainsFunc(peers, leadsToRelay)) && !slices.ContainsFunc(peers, isUnavailable)
	if !isAbsent || len(peers) == 0 {
		finish(isAbsent)
		return
	}
	remainingCount := len(peers)
	recordResult := func(isAbsentOnPeer bool) {
		isAbsent = isAbsent && isAbsentOnPeer
		if remainingCount--; remainingCount == 0 {
			finish(isAbsent)
		}
	}
	for _, s := range peers {
		query := &wire.Query{Predicate: wire.PredicateMerged, Refs: []block.Ref{ref}}
		if !r.config.IsRelay && leadsToRelay(s) {
			query.Predicate, query.HopLimit = wire.PredicateAbsent, hopLimit
		}
		s.sendQuery(query, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
			recordResult(!answer.IsRefused && answer.Bits[0] == (query.Predicate == wire.PredicateAbsent))
		})).onClose = func() { recordResult(false) }
	}
}

// isSending reports whether the peer is in the middle of a frame or has recently sent blocks. Its announcement may then be queued.
func (s *Session) isSending(now time.Time) bool {
	const sendPauseTimeout = 15 * time.Second
	_, isMidFrame := s.driver.Link.GetLastRead()
	return isMidFrame || now.Sub(getLatest(s.lastPartialRead, s.device.lastFragmentAt)) < sendPauseTimeout
}

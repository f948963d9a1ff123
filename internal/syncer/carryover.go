package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/wire"
)

// carryover is what a session leaves to the peer's next connection. Replica.mutex guards it.
type carryover struct {
	unservedOffers []unservedOffer
	discoveries    []savedDiscovery
	// window is the send window of the last session that changed it, which spares its peer the slow start.
	window         uint64
	windowPeerName string
}

func (s *Session) saveWindow() {
	if c, size := &s.replica.carryover, s.sender.Window(); size != transfer.InitialWindowBytes {
		c.window, c.windowPeerName = size, s.peer.Name
	}
}

func (s *Session) restoreWindow() {
	if c := &s.replica.carryover; c.windowPeerName == s.peer.Name {
		s.sender.SetWindow(c.window)
	}
}

// maxSavedDiscoveries limits carryover.discoveries. The oldest goes first.
const maxSavedDiscoveries = 64

// savedDiscovery carries a discovery to the peer's next connection. With thousands of
// concurrent heads, the questions alone exceed a short connection. Only one fetch uses it,
// so a block that the peer has lost since, after a failed fsync, comes with the next.
type savedDiscovery struct {
	peerName string
	runID    uint64
	progress *dag.Progress
}

// saveDiscovery runs in Close, under Replica.mutex.
func (s *Session) saveDiscovery() {
	r := s.replica
	progress := s.sender.SaveDiscovery()
	// Only a session that was aborted can have positions from before a failed fsync.
	if progress != nil && !s.hasFailed {
		r.carryover.discoveries = append(r.carryover.discoveries[max(0, len(r.carryover.discoveries)+1-maxSavedDiscoveries):], savedDiscovery{s.peer.Name, s.hello.RunID, progress})
	}
}

func (h senderHost) ResumePlan(plan *dag.Plan) {
	s, r := h.Session, h.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.abortStaleSessions(r.store.View())
	if index := slices.IndexFunc(r.carryover.discoveries, func(saved savedDiscovery) bool {
		return saved.peerName == s.peer.Name && saved.runID == s.hello.RunID
	}); index >= 0 {
		plan.Resume(r.carryover.discoveries[index].progress)
		r.carryover.discoveries = slices.Delete(r.carryover.discoveries, index, index+1)
	}
}

// maxUnservedOffers limits carryover.unservedOffers. The oldest goes first.
const maxUnservedOffers = 256

// unservedOffer is what a standby offered when its connection ended. Its age counts on
// the next one, or else connections shorter than the anti-entropy delay would never deliver it.
type unservedOffer struct {
	peerName string
	pending  wire.Announce
	since    time.Time
}

func (s *Session) saveOffer(now time.Time) {
	// A connection that ends before its first announcement leaves the older offer in place.
	if s.findUnservedOffer() >= 0 {
		return
	}
	r, offer := s.replica, unservedOffer{s.peer.Name, s.offer.pending, s.offer.pendingSince.Add(-s.fetch.Offer.PriorAge)}
	// A tree neighbour that was cut in a catch-up returns as a standby.
	isInterrupted := s.fetch.HasUnfinishedCatchUp()
	if isInterrupted && s.fetch.Relation == RelationStandby {
		offer.since = now.Add(-schedule.BusyTreeAntiEntropyDelay) // The tree has already failed to deliver these blocks.
	} else if isInterrupted {
		offer.since = now.Add(-schedule.CrossRoleAntiEntropyDelay)
	}
	if isInterrupted || s.fetch.Relation == RelationStandby && s.fetch.Offer.HasNewBlocks && !s.offer.pendingSince.IsZero() {
		r.carryover.unservedOffers = append(r.carryover.unservedOffers[max(0, len(r.carryover.unservedOffers)+1-maxUnservedOffers):], offer)
	}
}

func (s *Session) findUnservedOffer() int {
	return slices.IndexFunc(s.replica.carryover.unservedOffers, func(offer unservedOffer) bool { return offer.peerName == s.peer.Name })
}

func (s *Session) restoreOffer(now time.Time) {
	r := s.replica
	if index := s.findUnservedOffer(); index >= 0 {
		// The upstream still gets asked first whether it has those blocks.
		offer := r.carryover.unservedOffers[index]
		s.offer.pending, s.offer.pendingSince = offer.pending, now.Add(-min(now.Sub(offer.since), schedule.CrossRoleAntiEntropyDelay))
		s.fetch.Offer.PriorAge = s.offer.pendingSince.Sub(offer.since)
		r.carryover.unservedOffers = slices.Delete(r.carryover.unservedOffers, index, index+1)
	}
}

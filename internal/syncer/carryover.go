package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/transfer"
)

// carryover is what a session leaves to the peer's next connection. Replica.mutex guards it.
type carryover struct {
	unservedOffers  []unservedOffer
	discoveries     []savedDiscovery
	unansweredOpens []unansweredOpen
	closedUpload    closedUpload
	lastUpload      lastUpload
	deliveryWait    deliveryWait
	// window is the send window of the last session that changed it, which spares its peer the slow start.
	window         uint64
	windowPeerName string
	// duplicateSenderName is the sender of a state whose fetch has brought only merged blocks, as the next one would.
	duplicateSenderName string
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

// delayDuplicateFetch keeps a new connection from carrying those blocks again while the state is downloaded.
func (s *Session) delayDuplicateFetch(now time.Time) {
	r := s.replica
	if r.carryover.duplicateSenderName == s.peer.Name && (r.isDownloading() || r.snapshotClient.GetSenderName() == s.peer.Name) {
		s.fetch.DelayUntil(now.Add(download.SenderReturnTimeout))
	}
}

// maxSavedDiscoveries limits carryover.discoveries. The oldest goes first.
const maxSavedDiscoveries = 64

// savedDiscovery carries a discovery to the peer's next connection. With thousands of
// concurrent heads, the questions alone exceed a short connection. It is dropped once the catch-ups of both
// directions have ended, so a block that the peer has lost since, after a failed fsync, comes with the next fetch.
type savedDiscovery struct {
	peerName string
	runID    uint64
	progress *dag.Progress
}

// saveDiscovery runs in Close, under Replica.mutex.
func (s *Session) saveDiscovery() {
	r := s.replica
	progress := s.sender.SaveDiscovery(s.fetch.Phase() == schedule.PhaseCatchingUp)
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

// maxUnansweredOpens limits carryover.unansweredOpens. The oldest goes first.
const maxUnansweredOpens = 64

// unansweredOpen is the first wire.SnapshotOpen of a peer since the last reply. Its wait counts on the
// next connection, or else connections shorter than targetLagTimeout would never get a reply.
type unansweredOpen struct {
	peerName    string
	requestedAt time.Time
}

func (s *Session) isOwnOpen(open unansweredOpen) bool { return open.peerName == s.peer.Name }

// recordUnansweredOpen returns the time at which the peer's wait began, which is now unless an earlier connection has left one.
func (s *Session) recordUnansweredOpen(now time.Time) (requestedAt time.Time) {
	c := &s.replica.carryover
	if index := slices.IndexFunc(c.unansweredOpens, s.isOwnOpen); index >= 0 {
		return c.unansweredOpens[index].requestedAt
	}
	c.unansweredOpens = append(c.unansweredOpens[max(0, len(c.unansweredOpens)+1-maxUnansweredOpens):], unansweredOpen{s.peer.Name, now})
	return now
}

// maxUnservedOffers limits carryover.unservedOffers. The oldest goes first.
const maxUnservedOffers = 256

// unservedOffer is what a standby offered when its connection ended. Its age counts on
// the next one, or else connections shorter than the anti-entropy delay would never deliver it.
type unservedOffer struct {
	peerName string
	pending  announcement
	// heardAt is the last time at which the peer was heard from.
	since, heardAt time.Time
}

func (s *Session) saveOffer(now time.Time) {
	// A connection that ends before its first announcement leaves the older offer in place.
	if s.findUnservedOffer() >= 0 {
		return
	}
	r, offer := s.replica, unservedOffer{s.peer.Name, s.offer.pending, s.offer.pendingSince.Add(-s.fetch.Offer.PriorAge), s.getLastReceived()}
	// A tree neighbour that was cut in a catch-up returns as a standby.
	// That includes a standby that joins the tree just before each cut, and so never delivers a byte.
	isOverdue := len(s.lag.unmerged) > 0 && now.Sub(s.lag.unmerged[0].receivedAt) >= schedule.AntiEntropyDelay
	isInterrupted := s.fetch.HasUnfinishedCatchUp() || isOverdue && s.fetch.Phase() == schedule.PhaseCatchingUp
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
	r, index := s.replica, s.findUnservedOffer()
	if index < 0 {
		return
	}
	offer := r.carryover.unservedOffers[index]
	r.carryover.unservedOffers = slices.Delete(r.carryover.unservedOffers, index, index+1)
	// A tablet that returns with a backlog is about to upload it to its own upstream. The tree has had no time to deliver that.
	if s.fetch.IsUpload() && s.offer.latest.UnreplicatedBlocks >= minBacklogBlocks && now.Sub(offer.heardAt) >= schedule.CrossRoleAntiEntropyDelay {
		return
	}
	// The upstream still gets asked first whether it has those blocks.
	s.offer.pending, s.offer.pendingSince = offer.pending, now.Add(-min(now.Sub(offer.since), schedule.CrossRoleAntiEntropyDelay))
	s.fetch.Offer.PriorAge = s.offer.pendingSince.Sub(offer.since)
}

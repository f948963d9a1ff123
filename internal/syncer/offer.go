package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/wire"
)

// announceInterval is the shortest time between announcements. An unchanged one is not repeated.
const announceInterval = time.Second

// offerState tracks whether a peer has something new. An announcement never starts a walk by itself.
type offerState struct {
	sent   wire.Announce
	sentAt time.Time
	pacer  announcePacer
	// backlogBlockBytes is the last result of Session.backlog.
	backlogBlockBytes uint64

	hasAnnouncement bool
	latest          announcement
	receivedAt      time.Time
	// pending is the oldest announcement whose heads are not known to be stored, and pendingSince is its time.
	pending      announcement
	pendingSince time.Time
	// fetchedDigest was the peer's digest when the last fetch from it started.
	fetchedDigest block.ID
	// newRefs are blocks that the peer has and this node lacks.
	newRefs []block.Ref
}

func (s *Session) sendAnnouncement(now time.Time) { s.announceChanges(now, true) }

// announceChanges sends an announcement that differs from the last one. If only blocks have been merged or confirmed since, it needs includesProgress.
func (s *Session) announceChanges(now time.Time, includesProgress bool) {
	r, view := s.replica, s.replica.store.View()
	replication := &view.Replication
	a := wire.Announce{
		Digest: view.Digest(), State: r.State(), Epoch: r.readiness.machine.GetCurrent().Epoch, End: view.BlockCount, MergedBytes: view.MergedBytes,
		UnreplicatedBlocks: replication.CountUnreplicated(), HeadCount: uint64(len(view.Heads)), UnstoredBlocks: view.CountUnstored(),
		IsFull: r.space.isAnnounced, StateDigest: s.getAnnouncedStateDigest(view), LeadsToRelay: s.leadsToRelay(),
		HasWaited: now.Before(r.gaps.waitedUntil), BacklogBlockBytes: s.offer.backlogBlockBytes, IsLate: s.isLate(now),
	}
	a.SalvagedBlocks = replication.UnmergedCount
	if s.peer.IsRelay {
		a.OwnHealth = r.getOwnHealth()
	}
	sent := &s.offer.sent
	hasProgress := a.Digest != sent.Digest || a.End != sent.End || a.UnreplicatedBlocks != sent.UnreplicatedBlocks || a.StateDigest != sent.StateDigest
	hasNews := hasProgress && includesProgress || a.StateDigest != sent.StateDigest && a.StateDigest != 0 ||
		a.UnstoredBlocks != sent.UnstoredBlocks || a.SalvagedBlocks != sent.SalvagedBlocks || a.BacklogBlockBytes != sent.BacklogBlockBytes
	if (!hasNews || s.hello.IsUploadOnly) && a.State == sent.State && a.Epoch == sent.Epoch && a.OwnHealth == sent.OwnHealth && a.IsFull == sent.IsFull &&
		a.LeadsToRelay == sent.LeadsToRelay && a.IsLate == sent.IsLate {
		return
	}
	// The sample includes the oldest heads, or else newer ones would hide a head that no write links.
	for i, head := range view.Heads {
		if i < wire.MaxAnnouncedHeads/2 || i >= len(view.Heads)-wire.MaxAnnouncedHeads/2 {
			a.Heads = append(a.Heads, head.Ref())
		}
	}
	a.Confirmed = r.listConfirmedCounts(replication)
	s.offer.pacer.recordAnnouncement(now, &a, sent, now.Sub(s.offer.sentAt))
	s.offer.sent, s.offer.sentAt, s.offer.pacer.remoteBytes = a, now, view.MergedBytes-view.LocalBytes
	if s.delaysCounts(now) && view.End > s.counts.readEnd && len(s.counts.request.Writers) > 0 {
		s.requestCountRead()
	}
	if !s.isSparse(now) { // A standby would otherwise be pinged after each announcement, since its own are as rare.
		s.edge.RecordUpdate(now)
	}
	s.queue(&a)
}

// handleAnnouncement takes the mutex itself.
func (s *Session) handleAnnouncement(now time.Time, message *wire.Announce) {
	a := newAnnouncement(message)
	s.replica.lookUpHeads(func() []announcement { return s.appendAnnouncements([]announcement{a}) })
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	isFirst := !s.offer.hasAnnouncement
	s.offer.hasAnnouncement, s.offer.latest, s.offer.receivedAt = true, a, now
	s.recordLag(now)
	s.recordDevice(now, isFirst)
	if isFirst {
		s.replica.advanceReadiness(now)
		s.restoreOffer(now)
		s.evaluateOffer(now)
		if s.replica.store.CountDamaged() > 0 {
			s.replica.requestMaintenance()
		}
		s.replica.requestSchedule(now)
	}
}

// getLastEventTime returns the time of the last tick or announcement.
func (r *Replica) getLastEventTime() time.Time {
	latest := r.lastTick
	for _, s := range r.sessions {
		latest = getLatest(latest, s.offer.receivedAt)
	}
	return latest
}

// evaluateOffer updates the scheduler's view of what the peer has, as of the last lookUpHeads.
func (s *Session) evaluateOffer(now time.Time) {
	r, offer, view := s.replica, &s.offer, s.replica.store.View()
	if !offer.hasAnnouncement {
		return
	}
	offer.newRefs = nil
	isNothingNew := offer.latest.Digest == view.Digest()
	if isNothingNew {
		offer.pendingSince = time.Time{}
	} else if !offer.pendingSince.IsZero() {
		offer.newRefs = s.listNewHeads(&offer.pending)
	}
	if len(offer.newRefs) == 0 && !isNothingNew && (offer.pendingSince.IsZero() || offer.pending.Digest != offer.latest.Digest) {
		offer.pending, offer.pendingSince, s.fetch.Offer.PriorAge = offer.latest, now, 0
		offer.newRefs = s.listNewHeads(&offer.pending)
	}
	// pending.Heads is a sample. If all of it is stored and pending.Digest has differed from
	// fetchedDigest for the anti-entropy delay, only a fetch can find the other heads.
	isUnclear := !offer.pendingSince.IsZero() && hasUnlistedHeads(&offer.pending) &&
		offer.pending.Digest != offer.fetchedDigest && now.Sub(offer.pendingSince) >= schedule.AntiEntropyDelay
	s.gaps.readable = slices.DeleteFunc(s.gaps.readable, r.isStored)
	offer.newRefs = append(offer.newRefs, s.gaps.readable...)

	s.fetch.Offer.HasNewBlocks, s.fetch.Offer.FillsGap = len(offer.newRefs) > 0 || isUnclear, len(s.gaps.readable) > 0
	s.fetch.Offer.Since, s.fetch.Offer.LeadBlocks = offer.pendingSince, offer.latest.End-min(offer.latest.End, view.BlockCount)
	if offer.pendingSince.IsZero() {
		s.fetch.Offer.Since = now
	}
	// A shared fetch brings the peer's own writes without a claim. A relay's backlog of those may come from its tablets too.
	hasOwnBacklog := offer.latest.UnreplicatedBlocks >= minRelayBacklogBlocks && s.isNewRelayConnection()
	s.fetch.Offer.IsFarAhead = len(offer.newRefs) > 0 &&
		(hasOwnBacklog || offer.latest.End > view.BlockCount+offer.latest.UnreplicatedBlocks+wire.MaxQueryCount)
}

func (s *Session) listNewHeads(a *announcement) []block.Ref {
	return slices.DeleteFunc(a.listUnstoredHeads(), func(ref block.Ref) bool { return slices.Contains(s.gaps.reported, ref) })
}

package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/wire"
)

// announceInterval is the shortest time between announcements. An unchanged one is not repeated.
const announceInterval = time.Second

// offerState tracks whether a peer has something new. An announcement never starts a walk by itself.
type offerState struct {
	// isPruned says that the last fetch ended with wire.EndPruned.
	isPruned bool
	sent     wire.Announce
	sentAt   time.Time

	hasAnnouncement bool
	latest          wire.Announce
	receivedAt      time.Time
	// pending is the oldest announcement whose heads are not known to be stored, and pendingSince is its time.
	pending      wire.Announce
	pendingSince time.Time
	// fetchedDigest was the peer's digest when the last fetch from it started.
	fetchedDigest block.ID
	// newIDs are blocks that the peer has and this node lacks.
	newIDs []block.ID
}

func (s *Session) sendAnnouncement(now time.Time) {
	r, view := s.replica, s.replica.store.View()
	a := wire.Announce{
		Digest: view.Digest(), State: r.State(), Epoch: r.readiness.machine.GetCurrent().Epoch, End: view.End, MergedBytes: view.MergedBytes,
		UnreplicatedBlocks: view.Replication.CountUnreplicated(), HeadCount: uint64(len(view.Heads)),
	}
	if s.peer.IsRelay {
		a.Health = r.devices.health
	}
	sent := &s.offer.sent
	hasNews := a.Digest != sent.Digest || a.UnreplicatedBlocks != sent.UnreplicatedBlocks
	if (!hasNews || s.hello.IsUploadOnly) && a.State == sent.State && a.Epoch == sent.Epoch && a.Health == sent.Health {
		return
	}
	// The sample includes the oldest heads, or else newer ones would hide a head that no write links.
	for i, head := range view.Heads {
		if i < wire.MaxAnnouncedHeads/2 || i >= len(view.Heads)-wire.MaxAnnouncedHeads/2 {
			a.Heads = append(a.Heads, head.Hash.ID())
		}
	}
	s.offer.sent, s.offer.sentAt = a, now
	s.edge.RecordUpdate(now)
	s.queue(&a)
}

// handleAnnouncement reports whether it is the session's first.
func (s *Session) handleAnnouncement(now time.Time, a wire.Announce) (isFirst bool) {
	isFirst = !s.offer.hasAnnouncement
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
	}
	return isFirst
}

// evaluateOffer updates the scheduler's view of what the peer has.
func (s *Session) evaluateOffer(now time.Time) {
	r, offer, view := s.replica, &s.offer, s.replica.store.View()
	if !offer.hasAnnouncement {
		return
	}
	offer.newIDs = nil
	// The heads of a peer that is behind the horizon cannot be recognised, and it could not serve a fetch.
	isNothingNew := offer.latest.Digest == view.Digest() || offer.latest.End < view.Horizon.End
	if isNothingNew {
		offer.pendingSince = time.Time{}
	} else if !offer.pendingSince.IsZero() {
		offer.newIDs = s.listNewHeads(&offer.pending)
	}
	if len(offer.newIDs) == 0 && !isNothingNew && (offer.pendingSince.IsZero() || offer.pending.Digest != offer.latest.Digest) {
		offer.pending, offer.pendingSince, s.fetch.Offer.PriorAge = offer.latest, now, 0
		offer.newIDs = s.listNewHeads(&offer.pending)
	}
	// pending.Heads is a sample. If all of it is stored and pending.Digest has differed from
	// fetchedDigest for the anti-entropy delay, only a fetch can find the other heads.
	isUnclear := !offer.pendingSince.IsZero() && offer.pending.HeadCount > uint64(len(offer.pending.Heads)) &&
		offer.pending.Digest != offer.fetchedDigest && now.Sub(offer.pendingSince) >= schedule.AntiEntropyDelay
	s.gaps.readable = slices.DeleteFunc(s.gaps.readable, func(id block.ID) bool { return r.isStored(id) || s.isUnusable(id) })
	offer.newIDs = append(offer.newIDs, s.gaps.readable...)

	s.fetch.Offer.HasNewBlocks, s.fetch.Offer.FillsGap = len(offer.newIDs) > 0 || isUnclear, len(s.gaps.readable) > 0
	s.fetch.Offer.Since = offer.pendingSince
	if offer.pendingSince.IsZero() {
		s.fetch.Offer.Since = now
	}
	s.fetch.Offer.IsFarAhead = len(offer.newIDs) > 0 && offer.latest.End > view.End+offer.latest.UnreplicatedBlocks+wire.MaxQueryCount
}

func (s *Session) listNewHeads(a *wire.Announce) []block.ID {
	return slices.DeleteFunc(slices.Clone(a.Heads), func(id block.ID) bool {
		if defect.IsEnabled(defect.RefetchStagedHeads) {
			_, isMerged, _ := s.replica.store.FindPosition(id)
			return isMerged
		}
		return slices.Contains(s.gaps.reported, id) || s.replica.isStored(id) || s.isUnusable(id)
	})
}

package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

// At a few writes a second, an announcement per second in each direction of two connections costs a tablet more than the writes.
// So once sparse writes have used up a budget, a tablet and a relay announce their progress only after dozens of blocks or
// sparseInterval. They announce as usual if the writes pause or are not confirmed, and a relay answers each ping with its progress.
const (
	// sparseInterval is also the keepalive interval of a standby, so its announcements need no further packet.
	sparseInterval = tree.StandbyKeepaliveInterval - checkInterval
	// announcementBudget is how many announcements of sparse writes may follow each other at announceInterval.
	announcementBudget = 10
	// maxSparseBlocks is what a tablet announces at once, so that its relay does not report it as behind.
	maxSparseBlocks = readiness.MaxInFlightBlocks / 4
	// maxSparseBytes makes large blocks count as dense, since the peer may take long to receive them.
	maxSparseBytes = 128 << 10
	// markInterval spaces the wire.Progress that replace a tablet's keepalives meanwhile. They keep its mark as recent as its watermark.
	markInterval = tree.KeepaliveInterval - checkInterval/2
)

// announcePacer belongs to a session between a tablet and a relay. Replica.mutex guards it.
type announcePacer struct {
	// refilledAt is when the budget is full again. Each announcement adds sparseInterval.
	refilledAt time.Time
	// digest is the node's since changedAt.
	digest    block.ID
	changedAt time.Time
	// markedEnd is the last count that the peer was told, at markedAt.
	markedEnd uint64
	markedAt  time.Time
	// remoteBytes is the size of the other devices' blocks at the last announcement.
	remoteBytes uint64
}

// isSparse reports whether the budget is used up.
func (p *announcePacer) isSparse(now time.Time) bool {
	return p.refilledAt.Sub(now) > (announcementBudget-2)*sparseInterval
}

// recordAnnouncement takes one that follows previous after age.
func (p *announcePacer) recordAnnouncement(now time.Time, sent, previous *wire.Announce, age time.Duration) {
	p.markedEnd, p.markedAt = sent.End, now
	if sent.End >= previous.End+tree.LagMarginBlocks && age <= 2*announceInterval {
		p.refilledAt = now
	} else if limit := now.Add(announcementBudget * sparseInterval); sent.End != previous.End {
		if p.refilledAt = getLatest(now, p.refilledAt).Add(sparseInterval); p.refilledAt.After(limit) {
			p.refilledAt = limit
		}
	}
}

// isProgressDue reports whether an announcement of merged blocks alone is due. One that can share the packet of a push is due a little earlier.
func (s *Session) isProgressDue(now time.Time, view *store.View, isPushing bool) bool {
	r, p, sent := s.replica, &s.offer.pacer, &s.offer.sent
	if p.digest != view.Digest() {
		p.digest, p.changedAt = view.Digest(), now
	}
	age, blockCount := now.Sub(s.offer.sentAt), view.BlockCount-min(view.BlockCount, sent.End)
	hasBacklog := func() bool {
		return blockCount >= maxSparseBlocks || r.upload.meter.GetBacklog(now, 0).Age >= announceInterval
	}
	// The relay has confirmed a metered tablet's own writes, so their announcement can wait for that of the next batch.
	if s.isMetered() && !r.config.IsRelay {
		return view.MergedBytes-view.LocalBytes != p.remoteBytes || age >= tree.MeteredInterval+announceInterval || sent.UnreplicatedBlocks > 0 || hasBacklog()
	}
	if !s.isSparse(now) {
		return !isPushing
	}
	if isPushing {
		return age >= sparseInterval*7/8 || blockCount >= tree.LagMarginBlocks*7/8
	}
	isDue := age >= sparseInterval || view.MergedBytes >= sent.MergedBytes+maxSparseBytes || now.Sub(p.changedAt) >= quietPeriod
	if r.config.IsRelay {
		return isDue || blockCount >= tree.LagMarginBlocks // The tablet judges its upstream by that lead.
	}
	return isDue || hasBacklog()
}

func (s *Session) isSparse(now time.Time) bool {
	return s.peer.IsRelay != s.replica.config.IsRelay && !s.isMetered() && s.offer.pacer.isSparse(now)
}

// checkAnnouncement runs in each periodic check, and with isPushing before each push.
func (s *Session) checkAnnouncement(now time.Time, isPushing bool) {
	r, p, view := s.replica, &s.offer.pacer, s.replica.store.View()
	if r.getPacer(s) == &r.pacers.metered {
		if isPushing || now.Sub(s.offer.sentAt) >= announceInterval {
			s.announceChanges(now, isPushing)
		}
		return
	}
	isDue := s.isProgressDue(now, view, isPushing)
	if now.Sub(s.offer.sentAt) < announceInterval || isPushing && !isDue {
		return
	}
	s.announceChanges(now, isDue)
	if now.Sub(p.markedAt) >= markInterval {
		s.sendProgress(now)
	}
}

// sendProgress gives the upstream of a tablet whose announcements are rare the count for its mark. That also shares the packet of each upload.
func (s *Session) sendProgress(now time.Time) {
	r, p, view := s.replica, &s.offer.pacer, s.replica.store.View()
	if s == r.upstream && !r.config.IsRelay && (s.isSparse(now) || s.isMetered()) && view.BlockCount > p.markedEnd {
		p.markedEnd, p.markedAt = view.BlockCount, now
		s.queue(&wire.Progress{End: view.BlockCount, UnreplicatedBlocks: view.Replication.CountUnreplicated()})
	}
}

// handleProgress raises the peer's mark. Its state and epoch are those of its last announcement.
func (s *Session) handleProgress(m *wire.Progress) {
	if latest := &s.offer.latest; s.hasAnnounced() && latest.State == StateReady {
		s.replica.devices.table.RaiseMark(s.peer.Name, makeMark(s.hello.RunID, latest.Epoch, m.End, m.UnreplicatedBlocks), s.hello.StartCount)
	}
}

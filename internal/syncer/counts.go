package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// countState is the peer's side of confirming writes. It announces how many of the author's blocks are merged and durable here.
type countState struct {
	request wire.CountRequest
	// isReadDue asks Next to read the index. It last did so at readAt, when the durable log ended at readEnd.
	isReadDue bool
	readAt    time.Time
	readEnd   uint64
	// deliveredEnd follows the last block from an author that waits for its counts.
	deliveredEnd uint64
	// pending are counts that wait for their fsync. Under a steady upload, the latest ones are never durable.
	pending []store.ContextEntry
	sent    []wire.Count
	sentAt  time.Time
	// sentRelay is the last name from sendOtherRelay.
	sentRelay string
}

func (s *Session) handleCountRequest(m *wire.CountRequest) {
	s.counts.request, s.counts.sent, s.counts.deliveredEnd = *m, nil, s.replica.store.LatestEnd()
	s.sendOtherRelay()
	s.requestCountRead()
}

// recordDelivery precedes the commit of blocks that the peer has sent.
func (s *Session) recordDelivery(merged *store.LogPack) {
	s.sender.RecordReceived(merged.GetBlockLink(len(merged.Blocks) - 1).Hash.ID())
	if s.counts.request.IsUrgent {
		s.counts.deliveredEnd = merged.Range().End
	}
}

func (s *Session) requestCountRead() {
	s.counts.isReadDue = true
	s.driver.Wake()
}

// announceCounts runs in each tick. It sends the counts that have become durable, and has them read again if they may have changed.
func (s *Session) announceCounts(now time.Time, view *store.View) {
	c := &s.counts
	s.sendOtherRelay()
	s.announceBurst(now, view)
	if s.sendPendingCounts(now, view); len(c.pending) > 0 || c.isReadDue || len(c.request.Writers) == 0 {
		return
	}
	hasMerged := view.End > c.readEnd
	if hasMerged && c.deliveredEnd > c.readEnd || hasMerged && now.Sub(c.readAt) >= announceInterval && !s.delaysCounts(now) {
		s.requestCountRead()
	}
}

// delaysCounts reports whether the counts of blocks that came from other peers wait to share the packet of the next announcement.
// A tablet whose upstream does not confirm its writes announces them each second, and gets a count in reply.
func (s *Session) delaysCounts(now time.Time) bool {
	return s.replica.config.IsRelay && s.isSparse(now) && (s.offer.latest.UnreplicatedBlocks == 0 || s.counts.sentAt.After(s.offer.receivedAt))
}

// readCounts runs in Next, which may wait for the disk. It takes the mutex itself.
func (s *Session) readCounts(now time.Time) {
	r, c := s.replica, &s.counts
	r.mutex.Lock()
	isDue, writers := c.isReadDue, c.request.Writers
	c.isReadDue = false
	r.mutex.Unlock()
	if !isDue {
		return
	}
	readEnd := r.store.View().End
	var entries []store.ContextEntry
	for _, writer := range writers {
		if entry, err := r.store.FindWriterCount(writer); err != nil {
			readEnd = 0 // The next tick tries again.
		} else {
			entries = append(entries, entry)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if c.readAt, c.readEnd, c.pending = now, readEnd, entries; readEnd == 0 {
		c.deliveredEnd = 0
	}
	s.announceCounts(now, r.store.View())
}

func (s *Session) sendPendingCounts(now time.Time, view *store.View) {
	c := &s.counts
	// A failed fsync has discarded the commits of an earlier generation. The next tick then ends the session.
	isDurable := view.Generation == s.replica.generation &&
		!slices.ContainsFunc(c.pending, func(entry store.ContextEntry) bool { return entry.Count > 0 && entry.Position >= view.End })
	if len(c.pending) == 0 || s.hasFailed || !isDurable && !defect.IsEnabled(defect.ConfirmBeforeMerge) {
		return
	}
	var counts []wire.Count
	for _, entry := range c.pending {
		counts = append(counts, wire.Count{Last: block.Dot{Writer: entry.Writer, Sequence: entry.Count}, Check: uint64(entry.Check)})
	}
	if c.pending = nil; !slices.Equal(counts, c.sent) {
		c.sent, c.sentAt = counts, now
		message := &wire.Counts{Entries: counts}
		if view.Purges.Exist() && !view.KnowsEveryBlock() {
			message.PurgeTimeLimit = view.Purges.Claims.GetTimeLimit()
		}
		s.queue(message)
	}
}

// countUnsentBlocks returns the announced unreplicated writes of the peer that are not merged
// here. The peer may not have heard of the later counts yet, and may leave before it does.
func (s *Session) countUnsentBlocks(view *store.View) uint64 {
	if s.hasMergedLatest(view) {
		return 0
	}
	unsentCount := s.offer.latest.UnreplicatedBlocks
	for _, confirmed := range s.offer.latest.Confirmed {
		for _, merged := range s.counts.sent {
			if merged.Last.Writer == confirmed.Last.Writer && merged.Last.Sequence > confirmed.Last.Sequence {
				unsentCount -= min(unsentCount, merged.Last.Sequence-confirmed.Last.Sequence)
			}
		}
	}
	return unsentCount
}

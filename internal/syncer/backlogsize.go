package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
)

// backlogMeter has the stored size of the blocks that a fetch has yet to send. Only Session.Next uses it.
type backlogMeter struct {
	positions  store.Range
	byteCount  int64
	measuredAt time.Time
}

// measureBytes counts a pack that is partly within positions in proportion. It omits what it cannot read, which only misleads an estimate.
func measureBytes(log *store.Store, positions store.Range) (byteCount int64) {
	if positions.First < positions.End {
		_ = log.VisitPackSizes(positions, func(packed store.Range, size int) {
			byteCount += int64(size) * int64(min(packed.End, positions.End)-max(packed.First, positions.First)) / int64(packed.Len())
		})
	}
	return byteCount
}

// moveTo reads only the difference between positions and the previous ones, so that a catch-up reads each pack's size twice in all.
func (m *backlogMeter) moveTo(log *store.Store, positions store.Range) {
	if !m.positions.Contains(positions.First) || positions.End < m.positions.End {
		m.positions, m.byteCount = store.Range{First: positions.First, End: positions.First}, 0
	}
	m.byteCount += measureBytes(log, store.Range{First: m.positions.End, End: positions.End})
	m.byteCount -= measureBytes(log, store.Range{First: m.positions.First, End: positions.First})
	m.positions = positions
}

// announceBacklog precedes the fragments of a pack. On a slow link they delay every later announcement, so a peer that is not told
// of a backlog first would report itself as current. It reads the disk, and takes the mutex itself.
func (s *Session) announceBacklog(now time.Time) {
	r, meter, fetch := s.replica, &s.backlog, s.sender.Status()
	positions := store.Range{First: fetch.Cursor, End: r.store.View().End}
	isSmall := positions.End <= positions.First+readiness.MaxInFlightBlocks
	if !fetch.IsActive || positions.End <= positions.First || fetch.IsFollowing && (isSmall || s.peer.IsRelay) {
		return
	}
	if now.Sub(meter.measuredAt).Abs() < announceInterval && positions.End <= meter.positions.End+readiness.MaxInFlightBlocks {
		return
	}
	meter.measuredAt = now
	if meter.moveTo(r.store, positions); isSmall && meter.byteCount <= readiness.MaxInFlightBytes {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.offer.backlogBlockBytes = uint64(max(meter.byteCount, 0)) / positions.Len()
	s.sendAnnouncement(now)
}

// announceBurst precedes the confirmation of a tablet's upload. The tablet subtracts its uploaded blocks from the announced count, so that must include them.
func (s *Session) announceBurst(now time.Time, view *store.View) {
	if !s.peer.IsRelay && view.End > s.offer.sent.End+readiness.MaxInFlightBlocks {
		s.sendAnnouncement(now)
	}
}

package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// While minStormSessions tablets return with offline writes, each catch-up waits up to maxUploadWait for its upload.
	minStormSessions = 4
	maxUploadWait    = 4 * time.Second
)

// hasOfflineWrites reports whether a tablet that is far behind this relay has just begun to upload.
func (s *Session) hasOfflineWrites(now time.Time) bool {
	r, latest := s.replica, &s.offer.latest
	return s.fetch.IsUpload() && now.Sub(s.fetch.StartedAt()) < maxUploadWait &&
		latest.UnreplicatedBlocks > 0 && latest.End+maxUpstreamLagBlocks < r.store.View().End
}

// awaitsUpload reports whether the peer's request must wait. Uploads then have the
// CPU to themselves, and a plan that knows the tablet's heads needs no discovery.
func (s *Session) awaitsUpload(now time.Time) bool {
	return s.sender.Status().IsActive && now.Sub(s.edge.GetRelationTime()) < maxUploadWait && s.hasOfflineWrites(now) &&
		s.replica.countSessions(func(other *Session) bool { return other.hasOfflineWrites(now) }) >= minStormSessions
}

// sendDelay tracks how long the peer's fetch has waited for this node.
type sendDelay struct {
	// isDeferred says that the request waits for the peer's upload.
	isDeferred bool
	// cursor is the sender's at lastAdvance, when a check last found the stream current or moving.
	cursor      uint64
	lastAdvance time.Time
}

// reportDelay tells the peer that its fetch is waiting for this node. It would otherwise
// turn to a standby, and the restarts would add to the load that has caused the delay.
func (s *Session) reportDelay(now time.Time) {
	d, status, end := &s.delay, s.sender.Status(), s.replica.getPacer(s).end
	isBehind := s.fetch.IsBetweenRelays() && status.IsFollowing && status.Cursor < end && s.sender.HasLiveBlocks(end)
	if !isBehind || status.Cursor != d.cursor {
		d.cursor, d.lastAdvance = status.Cursor, now
	}
	if delay := now.Sub(d.lastAdvance); d.isDeferred || delay >= transfer.WorkingInterval && delay < schedule.StopTimeout {
		s.queue(&wire.Working{}) // This also wakes a deferred sender.
	}
}

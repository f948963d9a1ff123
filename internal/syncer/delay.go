package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// While minStormSessions tablets return with offline writes, each catch-up waits up to maxUploadWait for its upload.
	minStormSessions = 4
	maxUploadWait    = 4 * time.Second
	// A tablet waits up to maxConfirmationWait for its previous upstream, or until that has been silent for confirmationSilenceTimeout.
	maxConfirmationWait        = time.Second
	confirmationSilenceTimeout = 400 * time.Millisecond
)

// hasOfflineWrites reports whether a tablet that is far behind this relay has just begun to upload.
func (s *Session) hasOfflineWrites(now time.Time) bool {
	r, latest := s.replica, &s.offer.latest
	return s.fetch.IsUpload() && now.Sub(s.fetch.StartedAt()) < maxUploadWait &&
		latest.UnreplicatedBlocks > 0 && latest.End+maxUpstreamLagBlocks < r.store.View().BlockCount
}

// awaitsUpload reports whether the peer's request must wait. Uploads then have the
// CPU to themselves, and a plan that knows the tablet's heads needs no discovery.
func (s *Session) awaitsUpload(now time.Time) bool {
	return s.sender.Status().IsActive && now.Sub(s.edge.GetRelationTime()) < maxUploadWait && s.hasOfflineWrites(now) &&
		s.replica.countSessions(func(other *Session) bool { return other.hasOfflineWrites(now) }) >= minStormSessions
}

// awaitsPreviousUpstream reports whether the request of a tablet's new upstream must wait, since another relay has been sent writes
// that it has yet to confirm. Those would go up again without a claim, and each relay would also pass them to the other.
func (s *Session) awaitsPreviousUpstream(now time.Time) bool {
	r, changedAt := s.replica, s.edge.GetRelationTime()
	if r.config.IsRelay || s != r.upstream || now.Sub(changedAt) >= maxConfirmationWait || !s.sender.Status().IsActive {
		return false
	}
	unreplicated := r.store.View().Replication.Unreplicated
	return len(unreplicated) > 0 && slices.ContainsFunc(r.sessions, func(other *Session) bool {
		mayConfirm := other.peer.IsRelay && other.peer.Name != s.peer.Name && !other.hasFailed && !other.edge.IsLagging()
		return mayConfirm && other.sender.Status().Cursor > unreplicated[0].First &&
			now.Sub(getLatest(changedAt, other.getLastReceived())) < confirmationSilenceTimeout
	})
}

// sendDelay tracks how long the peer's fetch has waited for this node.
type sendDelay struct {
	// isDeferred says that the request waits for the peer's upload or count, or for the previous upstream.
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

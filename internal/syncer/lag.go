package syncer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// maxUnmergedAnnouncements limits lagState.unmerged. Past it, the last one takes the content of later ones and keeps its time.
const maxUnmergedAnnouncements = 8

// lagState measures how far this node is behind one peer's announcements (I12).
type lagState struct {
	// unmerged are the announcements with heads that are not merged here, oldest first.
	unmerged []receivedAnnouncement
	// baselineBytes is the MergedBytes of the newest merged announcement, if hasBaseline.
	baselineBytes uint64
	hasBaseline   bool
}

type receivedAnnouncement struct {
	wire.Announce
	receivedAt time.Time
}

// uploadState is guarded by Replica.mutex.
type uploadState struct {
	meter readiness.UploadMeter
	// recordedBytes is the View.LocalBytes that meter includes.
	recordedBytes uint64
	// unsavedPeerEnd is the greatest confirmation that the store could not save as Replication.PeerEnd.
	unsavedPeerEnd atomic.Uint64
}

// recordLag adds the latest announcement.
func (s *Session) recordLag(now time.Time) {
	if lag := &s.lag; len(lag.unmerged) == maxUnmergedAnnouncements {
		lag.unmerged[len(lag.unmerged)-1].Announce = s.offer.latest
	} else {
		lag.unmerged = append(lag.unmerged, receivedAnnouncement{s.offer.latest, now})
	}
	s.updateLag()
}

// updateLag drops the merged announcements. It reads the index.
func (s *Session) updateLag() {
	r, lag, view := s.replica, &s.lag, s.replica.store.View()
	isMerged := func(index int) bool {
		a := &lag.unmerged[index]
		return a.Digest == view.Digest() || a.End <= view.End && !slices.ContainsFunc(a.Heads, func(ref block.Ref) bool { return !r.isMerged(ref) })
	}
	count := len(lag.unmerged)
	if count > 0 && !isMerged(count-1) {
		for count = 0; count < len(lag.unmerged)-1 && isMerged(count); {
			count++
		}
	}
	if count > 0 {
		lag.baselineBytes, lag.hasBaseline = lag.unmerged[count-1].MergedBytes, true
		lag.unmerged = slices.Delete(lag.unmerged, 0, count)
	}
}

func (s *Session) hasMergedLatest(view *store.View) bool {
	return len(s.lag.unmerged) == 0 || s.offer.latest.Digest == view.Digest()
}

// countSharedBlocks estimates the blocks that both the peer and view have. The peer's unreplicated writes do not offset those that it lacks.
func (s *Session) countSharedBlocks(view *store.View) uint64 {
	// Equal heads may have different counts after an inexact state merge.
	if s.offer.latest.Digest == view.Digest() {
		return view.End
	}
	count := s.offer.latest.End
	if !s.hasMergedLatest(view) {
		count -= min(count, s.offer.latest.UnreplicatedBlocks)
	}
	return min(count, view.End)
}

// countLagBlocks estimates the most blocks that a peer has and view lacks. Local writes that no peer has been sent do not offset them.
func (r *Replica) countLagBlocks(view *store.View) uint64 {
	var sentEnd, peerCount uint64
	for _, s := range r.sessions {
		sentEnd = max(sentEnd, s.sender.Status().Cursor)
		if !s.hasMergedLatest(view) {
			peerCount = max(peerCount, s.offer.latest.End)
		}
	}
	sharedCount := view.End
	for _, positions := range view.Replication.Unreplicated {
		sharedCount -= positions.End - min(positions.End, max(positions.First, sentEnd))
	}
	return peerCount - min(peerCount, sharedCount)
}

// updateUploadMeter enters the local writes and the confirmations of view.
func (r *Replica) updateUploadMeter(now time.Time, view *store.View) {
	u, replication := &r.upload, &view.Replication
	end := replication.FindLocalEnd(view.End)
	if view.LocalBytes > u.recordedBytes {
		u.meter.RecordWrites(now, end, int64(view.LocalBytes-u.recordedBytes))
		u.recordedBytes = view.LocalBytes
	}
	u.meter.RecordConfirmed(replication.PeerEnd)
	if len(replication.Unreplicated) == 0 {
		u.meter = readiness.UploadMeter{}
	} else if u.meter.IsEmpty() {
		u.meter.RecordWrites(now, end, readiness.UnknownByteCount)
	}
}

// GetBacklogs returns what the connected peers have announced and this node lacks, and the local writes that no peer has confirmed.
func (r *Replica) GetBacklogs(now time.Time) (download, upload readiness.Backlog) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view := r.store.View()
	download.BlockCount = r.countLagBlocks(view)
	for _, s := range r.sessions {
		if s.hasMergedLatest(view) {
			continue
		}
		backlog, latest := readiness.Backlog{Age: now.Sub(s.lag.unmerged[0].receivedAt)}, &s.offer.latest
		if s.lag.hasBaseline {
			backlog.ByteCount = int64(latest.MergedBytes - min(latest.MergedBytes, s.lag.baselineBytes))
		} else if s == s.replica.upstream || latest.UnreplicatedBlocks > 0 {
			// The blocks of any other peer come through the upstream, whose own announcements measure them.
			backlog.ByteCount = readiness.UnknownByteCount
		}
		download = download.Combine(backlog)
	}
	r.updateUploadMeter(now, view)
	return download, r.upload.meter.GetBacklog(now, view.Replication.CountUnreplicated())
}

package syncer

import (
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// bulkLeaseDuration frees the slot of a step that waits for the disk, so that a hung read delays no other peer.
	bulkLeaseDuration = 200 * time.Millisecond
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
	return s.send.request != nil && now.Sub(s.keepalive.relationSince) < maxUploadWait && s.hasOfflineWrites(now) &&
		s.replica.countSessions(func(other *Session) bool { return other.hasOfflineWrites(now) }) >= minStormSessions
}

// reportDelay tells the peer that its fetch is waiting for this node. It would otherwise
// turn to a standby, and the restarts would add to the load that has caused the delay.
func (s *Session) reportDelay(now time.Time) {
	control, end := &s.send, s.replica.getPacer(s).end
	isBehind := s.fetch.IsBetweenRelays() && control.following && control.cursor < end && s.hasLiveBlocks(end)
	if !isBehind || control.cursor != control.checkedCursor {
		control.checkedCursor, control.lastAdvance = control.cursor, now
	}
	if delay := now.Sub(control.lastAdvance); control.isDeferred || delay >= workingInterval && delay < schedule.StopTimeout {
		s.queue(&wire.Working{}) // This also wakes a deferred sender.
	}
}

// runThrottled runs step, which is part of the work on blockCount blocks, unless it must be tried again.
//
// Bulk work for tablets shares a few slots. The run queue then stays short for handshakes, uploads,
// live packs and the streams to relays, which carry the live traffic of all their tablets.
func (d *sender) runThrottled(blockCount uint64, step func() error) error {
	if blockCount <= maxSharedLiveBlocks || d.session.peer.IsRelay {
		return step()
	}
	if !d.acquireBulkSlot() {
		return nil
	}
	release := sync.OnceFunc(func() { <-d.session.replica.bulkSlots })
	defer release()
	defer time.AfterFunc(bulkLeaseDuration, release).Stop()
	return step()
}

// acquireBulkSlot gives up after workingInterval, so that a queued peer still gets replies and does not turn elsewhere.
func (d *sender) acquireBulkSlot() bool {
	slots := d.session.replica.bulkSlots
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	select {
	case slots <- struct{}{}:
		return true
	case <-time.After(workingInterval):
		d.session.queueUnlocked(&wire.Working{})
		return false
	}
}

package syncer

import (
	"cmp"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
)

// A tablet may still be uploading what a replaced disk had shown. So a node's heads satisfy the barrier only once it has merged
// what its tablets had announced at the first request. The answer names that moment as a cutoff, which the origin repeats.

// maxInterruptedUploads limits carryover.interruptedUploads. The oldest goes first.
const maxInterruptedUploads = 256

// interruptedUpload is a tablet that disconnected with unmerged heads. It counts as pending for readiness.InterruptedUploadTimeout.
type interruptedUpload struct {
	peerName           string
	heads              []block.Ref
	startedAt, endedAt time.Time
	// hasOpenProbe says that the tablet may have had later heads.
	hasOpenProbe bool
}

// getUploadStart returns when the peer first announced blocks that this node has yet to merge from it, or the zero time.
func (s *Session) getUploadStart(now time.Time) time.Time {
	r := s.replica
	if s.peer.IsRelay || r.upgrade.refusals[s.peer.Name] != nil {
		return time.Time{}
	}
	if s.hasMergedLatest(r.store.View()) || s.isBlockedByGap(now, s.lag.unmerged[0].Heads) {
		return s.findUploadProbeStart(time.Time{})
	}
	oldest := &s.lag.unmerged[0]
	if !s.device.resumedUploadStart.IsZero() && oldest.receivedAt.Equal(s.lag.firstReceivedAt) {
		return s.device.resumedUploadStart
	}
	if start := s.findUploadProbeStart(oldest.receivedAt); !start.IsZero() && start.Before(oldest.receivedAt) {
		return start
	}
	return oldest.receivedAt
}

// saveInterruptedUpload runs as the session ends.
func (s *Session) saveInterruptedUpload(now time.Time) {
	if c, start := &s.replica.carryover, s.getUploadStart(now); !start.IsZero() {
		c.interruptedUploads = c.interruptedUploads[max(0, len(c.interruptedUploads)+1-maxInterruptedUploads):]
		c.interruptedUploads = append(c.interruptedUploads, interruptedUpload{s.peer.Name, s.offer.latest.Heads, start, now, s.hasOpenUploadProbe()})
	}
}

// resumeInterruptedUpload runs at the peer's first announcement. The session that this one replaces may still be open.
func (s *Session) resumeInterruptedUpload(now time.Time) {
	r := s.replica
	for _, other := range r.sessions {
		if other != s && other.peer.Name == s.peer.Name {
			other.saveInterruptedUpload(now)
		}
	}
	r.carryover.interruptedUploads = slices.DeleteFunc(r.carryover.interruptedUploads, func(upload interruptedUpload) bool {
		if upload.peerName == s.peer.Name {
			s.device.resumedUploadStart = upload.startedAt
		}
		return upload.peerName == s.peer.Name
	})
}

// uploadReport has the values of wire.Heads.UploadCutoff, HasMergedUploads and Uploader.
type uploadReport struct {
	cutoff   uint64
	isMerged bool
	uploader string
}

// checkUploads returns the report for the device origin. heldCutoff is that of its last answer. If that is 0, it probes the tablets.
func (r *Replica) checkUploads(origin string, heldCutoff uint64) uploadReport {
	if r.space.isFull || r.isUploadOnly {
		return uploadReport{} // This node fetches nothing, so its tablets upload elsewhere.
	}
	// An announcement may be later than the last tick.
	now := r.lastTick
	for _, s := range r.sessions {
		now = getLatest(now, s.offer.receivedAt)
	}
	getOffset := func(at time.Time) uint64 { return uint64(max(0, at.Sub(r.startedAt))) + 1 }
	cutoff := cmp.Or(heldCutoff, getOffset(now))
	isAwaited := func(peerName string, start time.Time) bool {
		return peerName != origin && !start.IsZero() && (heldCutoff == 0 || getOffset(start) <= heldCutoff)
	}
	var uploader string
	var oldestStart time.Time
	addPending := func(peerName string, start time.Time) {
		if oldestStart.IsZero() || start.Before(oldestStart) {
			uploader, oldestStart = peerName, start
		}
	}
	hasInterrupted := false
	for _, s := range r.sessions {
		if heldCutoff == 0 && s.peer.Name != origin {
			s.sendUploadProbe(now)
		}
		if start := s.getUploadStart(now); isAwaited(s.peer.Name, start) {
			addPending(s.peer.Name, start)
		}
	}
	for _, upload := range r.carryover.interruptedUploads {
		expiry := upload.endedAt.Add(readiness.InterruptedUploadTimeout)
		if isAwaited(upload.peerName, upload.startedAt) && getOffset(expiry) > cutoff && (upload.hasOpenProbe || !r.areMerged(upload.heads)) {
			if hasInterrupted = true; now.Before(expiry) {
				addPending(upload.peerName, upload.startedAt)
			}
		}
	}
	if !oldestStart.IsZero() {
		return uploadReport{cutoff: cutoff, uploader: uploader}
	}
	return uploadReport{isMerged: heldCutoff != 0 && !hasInterrupted}
}

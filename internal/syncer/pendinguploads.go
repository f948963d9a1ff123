package syncer

import (
	"cmp"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/wire"
)

// A tablet may still be uploading what a replaced disk had shown. So a node's heads satisfy the barrier only once it has merged
// what its tablets had announced at the first request. The answer names that moment as a cutoff, which the origin repeats.
const (
	// maxInterruptedUploads limits carryover.interruptedUploads. The oldest goes first.
	maxInterruptedUploads = 256
	// maxUploadParts limits interruptedUpload.parts. Past it, the last part stands for the later ones too.
	maxUploadParts = 16
)

// uploadPart is the history that a tablet had at startedAt. heads is nil if they are unknown.
type uploadPart struct {
	startedAt time.Time
	heads     []block.Ref
}

// interruptedUpload is a tablet that disconnected with unmerged heads. It counts as pending until expiry.
type interruptedUpload struct {
	peerName string
	// parts is not empty. probes are those that await the uploads to that tablet.
	parts  []uploadPart
	probes []uploadProbe
	expiry time.Time
	// gatewayRunID is the tablet's last known run if it was forwarding uploads, or else 0.
	gatewayRunID uint64
	// restartedAt is zero unless the entry stands for the uploads to an earlier run of a gateway.
	restartedAt time.Time
	heads       uploaderHeads
}

func (r *Replica) isPartMerged(part uploadPart) bool {
	return len(part.heads) > 0 && r.areMerged(part.heads)
}

// listUploadParts returns what this node has yet to merge from the peer, ordered by startedAt.
func (s *Session) listUploadParts(now time.Time) (parts []uploadPart) {
	r, d := s.replica, &s.device
	if s.peer.IsRelay {
		return nil
	}
	if s.hasMergedLatest(r.store.View()) || s.lag.unmerged[0].receivedAt.After(s.lag.firstReceivedAt) {
		d.resumedParts = nil // The first announcement covers them.
	}
	if !s.hasMergedLatest(r.store.View()) && !s.isBlockedByGap(now, s.lag.unmerged[0].Heads, true) {
		d.resumedParts = slices.DeleteFunc(d.resumedParts, r.isPartMerged)
		parts = slices.Clone(d.resumedParts)
		for index := range s.lag.unmerged {
			a := &s.lag.unmerged[index]
			parts = append(parts, uploadPart{s.getAnnouncementStart(a.receivedAt), a.Heads})
		}
	}
	if index := slices.IndexFunc(d.uploadProbes, uploadProbe.isOpen); index >= 0 {
		parts = append(parts, uploadPart{startedAt: d.uploadProbes[index].sentAt})
	}
	slices.SortStableFunc(parts, func(a, b uploadPart) int { return a.startedAt.Compare(b.startedAt) })
	return parts
}

// saveInterruptedUpload runs as the session ends.
func (s *Session) saveInterruptedUpload(now time.Time) {
	s.saveSharedView()
	parts := s.listUploadParts(now)
	if s.forwardsUploads() {
		parts = append(parts, uploadPart{startedAt: now})
	}
	if len(parts) == 0 {
		return
	}
	if len(parts) > maxUploadParts {
		parts[maxUploadParts-1].heads = nil
		parts = parts[:maxUploadParts]
	}
	upload := interruptedUpload{peerName: s.peer.Name, parts: parts, probes: s.listResumableProbes(), expiry: now.Add(readiness.InterruptedUploadTimeout)}
	if upload.heads = s.device.uploaderHeads; s.forwardsUploads() || len(upload.probes) > 0 {
		upload.gatewayRunID = s.hello.RunID
	}
	s.replica.addInterruptedUpload(upload)
}

func (r *Replica) addInterruptedUpload(upload interruptedUpload) {
	c := &r.carryover
	if len(c.interruptedUploads) == maxInterruptedUploads {
		r.recordUntrackedUpload(c.interruptedUploads[0].expiry)
		c.interruptedUploads = c.interruptedUploads[1:]
	}
	c.interruptedUploads = append(c.interruptedUploads, upload)
}

// recordUntrackedUpload keeps the cutoffs before end from being reported as merged.
func (r *Replica) recordUntrackedUpload(end time.Time) {
	r.devices.untrackedUploadEnd = getLatest(r.devices.untrackedUploadEnd, end)
}

// resumeInterruptedUpload runs at the peer's first announcement. The session that this one replaces may still be open.
func (s *Session) resumeInterruptedUpload(now time.Time) {
	r, d := s.replica, &s.device
	for _, other := range r.sessions {
		if other != s && other.peer.Name == s.peer.Name {
			other.saveInterruptedUpload(now)
		}
	}
	s.recordGatewayRestarts(now)
	r.carryover.interruptedUploads = slices.DeleteFunc(r.carryover.interruptedUploads, func(upload interruptedUpload) bool {
		isResumed := upload.peerName == s.peer.Name && !upload.isRestart()
		if isResumed {
			d.resumedParts, d.uploadProbes = append(d.resumedParts, upload.parts...), append(d.uploadProbes, upload.probes...)
			s.resumeUploaderHeads(upload.heads)
		}
		return isResumed
	})
	for index, part := range d.resumedParts {
		if part.heads == nil {
			d.resumedParts[index].heads = s.offer.latest.Heads
		}
	}
}

// hasUploadsToForward returns wire.Announce.HasUploads for the peer.
func (s *Session) hasUploadsToForward(now time.Time) bool {
	r := s.replica
	if r.config.IsRelay || !s.peer.IsRelay && s != r.upstream || !r.acceptsUploads() {
		return false
	}
	isUploading := func(other *Session) bool {
		// The announcement of an upload may be queued behind a partial frame.
		return other != s && (other.mayProbe() && other.samplePartialFrame(now) || other.forwardsUploads() || len(other.listUploadParts(now)) > 0)
	}
	return slices.ContainsFunc(r.sessions, isUploading) ||
		slices.ContainsFunc(r.carryover.interruptedUploads, func(upload interruptedUpload) bool { return now.Before(upload.expiry) })
}

// acceptsUploads is false while this node fetches nothing, so that its tablets upload elsewhere.
func (r *Replica) acceptsUploads() bool { return !r.space.isFull && !r.isUploadOnly }

// getLastEventTime returns the time of the last tick or announcement.
func (r *Replica) getLastEventTime() time.Time {
	latest := r.lastTick
	for _, s := range r.sessions {
		latest = getLatest(latest, s.offer.receivedAt)
	}
	return latest
}

// uploadReport has the values of wire.Heads.UploadCutoff, HasMergedUploads, Uploader, InterruptedUploads, HasGatewayRestart and HasStorageError.
type uploadReport struct {
	cutoff      uint64
	isMerged    bool
	uploader    string
	interrupted []wire.InterruptedUpload

	hasGatewayRestart bool

	hasStorageError bool
	// namedHeads is the argument of wire.Heads.SetNamedHeads.
	namedHeads []block.Ref
}

// mayEndCutoff reports whether an origin that holds a cutoff needs the report.
func (u uploadReport) mayEndCutoff() bool { return u.cutoff == 0 || u.hasStorageError }

// checkUploads returns the report for the device origin. heldCutoff is that of its last answer. If that is 0, it probes the tablets.
func (r *Replica) checkUploads(origin string, heldCutoff uint64) uploadReport {
	if !r.acceptsUploads() {
		return uploadReport{}
	}
	now := r.getLastEventTime()
	getOffset := func(at time.Time) uint64 { return uint64(max(0, at.Sub(r.startedAt))) + 1 }
	cutoff := cmp.Or(heldCutoff, getOffset(now))
	isAwaited := func(peerName string, part uploadPart) bool {
		return peerName != origin && (heldCutoff == 0 || getOffset(part.startedAt) <= heldCutoff)
	}
	var uploader string
	var oldestStart time.Time
	addPending := func(peerName string, start time.Time) {
		if oldestStart.IsZero() || start.Before(oldestStart) {
			uploader, oldestStart = peerName, start
		}
	}
	// covers has an entry for each pending upload if the commits fail.
	var covers [][]block.Ref
	hasStorageError, cutoffAt := r.store.WriteError() != nil, r.startedAt.Add(time.Duration(cutoff-1))
	for _, s := range r.sessions {
		if latest := r.sessionsByName[s.peer.Name]; latest != nil && latest != s && latest.offer.hasAnnouncement {
			continue // resumeInterruptedUpload has passed its uploads and probes to latest.
		}
		if s.repeatUploadProbes(now); heldCutoff == 0 && s.peer.Name != origin {
			s.sendUploadProbe(now)
		}
		if parts := slices.DeleteFunc(s.listUploadParts(now), func(part uploadPart) bool { return !isAwaited(s.peer.Name, part) }); len(parts) > 0 {
			if addPending(s.peer.Name, parts[0].startedAt); hasStorageError {
				covers = append(covers, s.listUploadCover(describeUpload(s.peer.Name, parts), cutoffAt, heldCutoff != 0))
			}
		}
	}
	var interrupted []wire.InterruptedUpload
	hasGatewayRestart := false
	for index := range r.carryover.interruptedUploads {
		upload := &r.carryover.interruptedUploads[index]
		if getOffset(upload.expiry) <= cutoff {
			continue
		}
		parts := slices.DeleteFunc(slices.Clone(upload.parts), func(part uploadPart) bool { return !isAwaited(upload.peerName, part) || r.isPartMerged(part) })
		if len(parts) == 0 {
			continue
		}
		description := describeUpload(upload.peerName, parts)
		if hasGatewayRestart = hasGatewayRestart || upload.isRestart(); upload.gatewayRunID != 0 {
			description = describeUpload(upload.peerName, []uploadPart{{}}) // No heads of the tablet cover the uploads that it forwards.
			if heldCutoff == 0 && !upload.isRestart() {
				upload.deferProbe(now)
			}
		}
		if !now.Before(upload.expiry) {
			interrupted = append(interrupted, description)
		} else if addPending(upload.peerName, parts[0].startedAt); hasStorageError {
			covers = append(covers, upload.listCover(description, cutoffAt, heldCutoff != 0))
		}
	}
	report := uploadReport{isMerged: len(interrupted) == 0, interrupted: interrupted}
	if heldCutoff == 0 || getOffset(r.devices.untrackedUploadEnd) > cutoff || hasGatewayRestart || len(interrupted) > wire.MaxInterruptedUploads {
		report = uploadReport{hasGatewayRestart: hasGatewayRestart}
	}
	if oldestStart.IsZero() {
		return report
	}
	if report.namedHeads = joinCovers(covers); report.namedHeads == nil {
		report = uploadReport{}
	}
	report.cutoff, report.uploader, report.hasStorageError = cutoff, uploader, hasStorageError
	return report
}

// describeUpload returns the last known heads of parts.
func describeUpload(peerName string, parts []uploadPart) wire.InterruptedUpload {
	upload := wire.InterruptedUpload{Name: peerName}
	for _, part := range parts {
		if part.heads == nil {
			upload.IsIncomplete = true
		} else {
			upload.Heads = part.heads
		}
	}
	return upload
}

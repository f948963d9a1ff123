package syncer

import (
	"math"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// A node whose commits fail may never merge its pending uploads. So it names heads that cover them, and a peer that has merged those
// from any node ends the cutoff itself. An announcement may list only a sample, so the node asks each such tablet for all its heads.
const (
	// uploaderHeadsRequestID is the RequestID of that request. It is neither uploadProbeID nor a cutoff.
	uploaderHeadsRequestID = math.MaxUint64
	// longHeadListInterval spaces the direct answers with more than wire.MaxAwaitedHeads named heads. Routed requests have a backoff.
	longHeadListInterval = 15 * time.Second
)

// uploaderHeads is a tablet's last answer to uploaderHeadsRequestID. It survives a reconnect, so that later writes do not postpone a recovery.
type uploaderHeads struct {
	// refs cover every uploadPart that has started before coveredUntil. They are nil if they exceed one frame.
	refs         []block.Ref
	coveredUntil time.Time
	runID        uint64
	// isRequested says that a request is open, or is due on the tablet's next connection.
	isRequested bool
}

// listCover returns the heads that cover upload, which has started by cutoffAt, or nil. needsRequest says that a further answer may have them.
func (h uploaderHeads) listCover(upload wire.InterruptedUpload, cutoffAt time.Time) (refs []block.Ref, needsRequest bool) {
	switch {
	case h.coveredUntil.After(cutoffAt):
		return h.refs, false
	case !upload.IsIncomplete && len(upload.Heads) < wire.MaxAnnouncedHeads:
		return upload.Heads, false
	}
	return nil, !h.isRequested
}

// listUploadCover is listCover for a connected tablet. If isAwaited, it sends the request once the probes before cutoffAt have closed.
// isAwaited says that an origin has repeated the cutoff, which a new device never does.
func (s *Session) listUploadCover(upload wire.InterruptedUpload, cutoffAt time.Time, isAwaited bool) []block.Ref {
	refs, needsRequest := s.device.uploaderHeads.listCover(upload, cutoffAt)
	if needsRequest && isAwaited && s.getCoveredUntil().After(cutoffAt) {
		s.requestUploaderHeads()
	}
	return refs
}

// listCover is listUploadCover for a disconnected tablet, whose next connection sends the request.
func (u *interruptedUpload) listCover(upload wire.InterruptedUpload, cutoffAt time.Time, isAwaited bool) []block.Ref {
	refs, needsRequest := u.heads.listCover(upload, cutoffAt)
	u.heads.isRequested = u.heads.isRequested || needsRequest && isAwaited
	return refs
}

func (s *Session) requestUploaderHeads() {
	s.device.uploaderHeads.isRequested = true
	s.queueUploadProbe(uploaderHeadsRequestID, wire.RequestedDevice{Name: s.peer.Name})
}

// resumeUploaderHeads drops the heads of an earlier run, whose disk may have been replaced.
func (s *Session) resumeUploaderHeads(saved uploaderHeads) {
	if saved.runID == s.hello.RunID {
		s.device.uploaderHeads = saved
	}
	if saved.isRequested {
		s.requestUploaderHeads()
	}
}

// getCoveredUntil returns the earliest startedAt that a later announcement of the peer can get.
func (s *Session) getCoveredUntil() time.Time {
	if index := slices.IndexFunc(s.device.uploadProbes, uploadProbe.isOpen); index >= 0 {
		return s.device.uploadProbes[index].sentAt
	}
	return s.replica.getLastEventTime()
}

func (s *Session) handleUploaderHeads(m *wire.Heads) {
	d := &s.device
	if !d.uploaderHeads.isRequested || m.Name != s.peer.Name || m.Offset+len(m.Refs) != m.HeadCount {
		return
	}
	d.uploaderHeads = uploaderHeads{coveredUntil: s.getCoveredUntil(), runID: m.RunID}
	if m.Offset == 0 {
		d.uploaderHeads.refs = m.Refs
	}
}

// joinCovers returns nil if one of covers is empty, or if they have more than wire.MaxPendingHeads heads.
func joinCovers(covers [][]block.Ref) (heads []block.Ref) {
	isListed := make(map[block.Ref]bool)
	for _, cover := range covers {
		for _, ref := range cover {
			if !isListed[ref] {
				heads, isListed[ref] = append(heads, ref), true
			}
		}
		if len(cover) == 0 || len(heads) > wire.MaxPendingHeads {
			return nil
		}
	}
	return heads
}

// limitNamedHeads removes the heads from report unless they fit beside headCount own heads, and are due for the origin of request.
func (s *Session) limitNamedHeads(report uploadReport, request *wire.HeadsRequest, headCount int) uploadReport {
	if len(report.namedHeads) <= wire.MaxAwaitedHeads {
		return report
	}
	now, isDirect := s.replica.getLastEventTime(), len(request.Path) == 0
	if headCount+len(report.namedHeads) > wire.MaxHeadsPerFrame+wire.MaxAwaitedHeads || isDirect && now.Sub(s.device.longHeadListSentAt) < longHeadListInterval {
		return uploadReport{cutoff: report.cutoff, uploader: report.uploader, hasStorageError: true}
	}
	if isDirect {
		s.device.longHeadListSentAt = now
	}
	return report
}

// applyNamedHeads returns the cutoff of m, or 0 if this node has merged the heads that m names. hasMergedUploads is as in readiness.Answer.
func (r *Replica) applyNamedHeads(m *wire.Heads) (cutoff uint64, hasMergedUploads bool) {
	if cutoff = m.GetUploadCutoff(); r.isPartMerged(uploadPart{heads: slices.Concat(m.AwaitedHeads, m.PendingHeads)}) {
		cutoff = 0
	}
	return cutoff, cutoff == 0 && (m.HasMergedUploads || len(m.AwaitedHeads) > 0)
}

package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/wire"
)

// On a slow uplink, a tablet's announcements are queued behind its blocks. So a node makes a round trip to each tablet that is
// sending to it, and dates the announcements that precede the answer at the start of that round trip. Every release answers a HeadsRequest.
// If the answer has a cutoff, the probe stays open until the uploads to that tablet have ended too.
const (
	// uploadProbeID is the RequestID of a probe. That of a readiness machine derives from its RunID, which is not 0.
	uploadProbeID = 0
	// maxUploadProbes limits deviceSession.uploadProbes. Past it, the last probe is repeated, and keeps its sentAt.
	maxUploadProbes = 8
	// unansweredCutoff is the cutoff of a probe that the peer's next connection sends. Without a runID, the peer answers with a new one.
	unansweredCutoff = 1
	// partialFrameTimeout bridges the pause between two frames on a slow link.
	partialFrameTimeout = 5 * time.Second
)

type uploadProbe struct {
	sentAt time.Time
	// openCount counts the requests without an answer. announcedAt is when the last announcement before the last answer arrived.
	openCount   int
	announcedAt time.Time
	// cutoff and runID are from the last answer. The request that repeats them, last at repeatedAt, has cutoff as its RequestID.
	cutoff, runID uint64
	repeatedAt    time.Time
	// isDeferred says that the peer was disconnected at sentAt, and has not answered.
	isDeferred bool
}

func (p uploadProbe) isOpen() bool { return p.openCount > 0 || p.cutoff != 0 }

// mayProbe reports whether the peer is a tablet that uploads to this node. Between tablets only a tree edge counts, so that probes form no cycle.
func (s *Session) mayProbe() bool {
	return !s.peer.IsRelay && (s.replica.config.IsRelay || s.fetch.Relation == RelationSubscriber && s != s.replica.upstream)
}

// forwardsUploads reports whether the peer is receiving uploads for this node.
func (s *Session) forwardsUploads() bool { return s.offer.latest.HasUploads && s.mayProbe() }

// samplePartialFrame reports whether a call within partialFrameTimeout has found the peer in the middle of a frame.
func (s *Session) samplePartialFrame(now time.Time) bool {
	if _, isMidFrame := s.driver.Link.GetLastRead(); isMidFrame {
		s.device.partialFrameAt = now
	}
	return now.Sub(s.device.partialFrameAt) < partialFrameTimeout
}

// isSending reports whether the peer is in the middle of a frame or has recently sent blocks. Its announcement may then be queued.
func (s *Session) isSending(now time.Time) bool {
	return s.samplePartialFrame(now) || now.Sub(s.device.lastFragmentAt) < readiness.InterruptedUploadTimeout
}

// sendUploadProbe does nothing unless the peer forwards uploads, is in the middle of a frame or has recently sent blocks.
func (s *Session) sendUploadProbe(now time.Time) {
	d := &s.device
	if isSending := s.isSending(now); !s.mayProbe() || !s.offer.hasAnnouncement || !isSending && !s.forwardsUploads() {
		return
	}
	d.uploadProbes = slices.DeleteFunc(d.uploadProbes, func(probe uploadProbe) bool {
		return !probe.isOpen() && (len(s.lag.unmerged) == 0 || probe.announcedAt.Before(s.lag.unmerged[0].receivedAt))
	})
	if len(d.uploadProbes) < maxUploadProbes {
		d.uploadProbes = append(d.uploadProbes, uploadProbe{sentAt: now})
	}
	d.uploadProbes[len(d.uploadProbes)-1].openCount++
	s.queueUploadProbe(uploadProbeID, wire.RequestedDevice{Name: s.peer.Name})
}

// deferProbe adds a probe for the tablet's next connection, unless that already sends one.
func (u *interruptedUpload) deferProbe(now time.Time) {
	switch {
	case slices.ContainsFunc(u.probes, func(probe uploadProbe) bool { return probe.runID == 0 }):
	case len(u.probes) < maxUploadProbes:
		u.probes = append(u.probes, uploadProbe{sentAt: now, cutoff: unansweredCutoff, isDeferred: true})
	default:
		last := &u.probes[len(u.probes)-1]
		*last = uploadProbe{sentAt: last.sentAt, cutoff: unansweredCutoff}
	}
}

// repeatUploadProbes asks the peer whether the uploads before the cutoffs of its answers have ended.
func (s *Session) repeatUploadProbes(now time.Time) {
	for index := range s.device.uploadProbes {
		if probe := &s.device.uploadProbes[index]; probe.cutoff != 0 && now.Sub(probe.repeatedAt) >= announceInterval/2 {
			probe.repeatedAt = now
			s.queueUploadProbe(probe.cutoff, wire.RequestedDevice{Name: s.peer.Name, AnsweredRunID: probe.runID, UploadCutoff: probe.cutoff})
		}
	}
}

func (s *Session) queueUploadProbe(requestID uint64, device wire.RequestedDevice) {
	s.queue(&wire.HeadsRequest{RequestID: requestID, Devices: []wire.RequestedDevice{device}, RelayDigest: s.replica.devices.table.GetRelayDigest()})
}

// isUploadProbe reports whether the sender takes the heads from the announcement that precedes the answer.
func isUploadProbe(request *wire.HeadsRequest) bool {
	return request.RequestID == uploadProbeID || request.RequestID == request.Devices[0].UploadCutoff
}

// handleUploadProbeAnswer ignores an answer to any other request.
func (s *Session) handleUploadProbeAnswer(m *wire.Heads) {
	r, isRepeated := s.replica, m.RequestID != uploadProbeID
	index := slices.IndexFunc(s.device.uploadProbes, func(probe uploadProbe) bool {
		return isRepeated && probe.cutoff == m.RequestID || !isRepeated && probe.openCount > 0
	})
	if index < 0 || m.Name != s.peer.Name || m.Offset+len(m.Refs) != m.HeadCount {
		return
	}
	probe := &s.device.uploadProbes[index]
	if !isRepeated {
		probe.openCount--
	}
	now := r.getLastEventTime()
	cutoff, hasMergedUploads := r.applyNamedHeads(m)
	// A first answer covers the uploads that have left the peer within InterruptedUploadTimeout.
	isFirstAnswer := probe.cutoff == 0 || probe.isDeferred && now.Sub(probe.sentAt) < readiness.InterruptedUploadTimeout
	switch {
	case cutoff != 0 && m.HasStorageError && probe.cutoff == cutoff && probe.runID == m.RunID:
		// A peer with a storage error also answers while its cutoff is unchanged.
	case m.HasGatewayRestart:
		r.addInterruptedUpload(interruptedUpload{peerName: s.peer.Name, parts: []uploadPart{{startedAt: probe.sentAt}}, expiry: now, restartedAt: now})
	case len(m.InterruptedUploads) > 0:
		for _, upload := range m.InterruptedUploads {
			parts := []uploadPart{{probe.sentAt, upload.Heads}}
			if upload.IsIncomplete {
				parts = append(parts, uploadPart{startedAt: probe.sentAt})
			}
			r.addInterruptedUpload(interruptedUpload{peerName: upload.Name, parts: parts, expiry: now})
		}
	case !isFirstAnswer && !hasMergedUploads:
		r.recordUntrackedUpload(now)
	}
	probe.announcedAt, probe.cutoff, probe.runID, probe.isDeferred = s.offer.receivedAt, cutoff, m.RunID, false
}

// listResumableProbes returns the probes that the peer's next connection repeats.
func (s *Session) listResumableProbes() (probes []uploadProbe) {
	for _, probe := range s.device.uploadProbes {
		if probe.openCount > 0 && (probe.cutoff != 0 || s.forwardsUploads()) {
			probe = uploadProbe{sentAt: probe.sentAt, cutoff: unansweredCutoff}
		}
		if probe.cutoff != 0 {
			probes = append(probes, probe)
		}
	}
	return probes
}

// getAnnouncementStart returns the earlier of receivedAt and the sentAt of the oldest probe that was open then.
func (s *Session) getAnnouncementStart(receivedAt time.Time) time.Time {
	for _, probe := range s.device.uploadProbes {
		if probe.sentAt.Before(receivedAt) && (probe.isOpen() || !probe.announcedAt.Before(receivedAt)) {
			return probe.sentAt
		}
	}
	return receivedAt
}

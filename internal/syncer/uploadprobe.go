package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/wire"
)

// On a slow uplink, a tablet's announcements are queued behind its blocks. So a relay makes a round trip to each tablet that is
// sending, and dates the announcements that precede the answer at the start of that round trip. Every release answers a HeadsRequest.
const (
	// uploadProbeID is the RequestID of a probe. That of a readiness machine derives from its RunID, which is not 0.
	uploadProbeID = 0
	// maxUploadProbes limits deviceSession.uploadProbes. Past it, the last probe is repeated, and keeps its sentAt.
	maxUploadProbes = 8
)

type uploadProbe struct {
	sentAt time.Time
	// openCount counts the requests without an answer. announcedAt is when the last announcement before the last answer arrived.
	openCount   int
	announcedAt time.Time
}

// sendUploadProbe does nothing unless the peer is a tablet of this relay, and is in the middle of a frame or has recently sent blocks.
func (s *Session) sendUploadProbe(now time.Time) {
	r, d := s.replica, &s.device
	_, isMidFrame := s.driver.Link.GetLastRead()
	if !r.config.IsRelay || s.peer.IsRelay || !s.offer.hasAnnouncement || !isMidFrame && now.Sub(d.lastFragmentAt) >= readiness.InterruptedUploadTimeout {
		return
	}
	d.uploadProbes = slices.DeleteFunc(d.uploadProbes, func(probe uploadProbe) bool {
		return probe.openCount == 0 && (len(s.lag.unmerged) == 0 || probe.announcedAt.Before(s.lag.unmerged[0].receivedAt))
	})
	if len(d.uploadProbes) < maxUploadProbes {
		d.uploadProbes = append(d.uploadProbes, uploadProbe{sentAt: now})
	}
	d.uploadProbes[len(d.uploadProbes)-1].openCount++
	s.queue(&wire.HeadsRequest{RequestID: uploadProbeID, Devices: []wire.RequestedDevice{{Name: s.peer.Name}}, RelayDigest: r.devices.table.GetRelayDigest()})
}

func (s *Session) handleUploadProbeAnswer(m *wire.Heads) {
	index := slices.IndexFunc(s.device.uploadProbes, uploadProbe.isOpen)
	if index >= 0 && m.Name == s.peer.Name && m.Offset+len(m.Refs) == m.HeadCount {
		probe := &s.device.uploadProbes[index]
		probe.openCount, probe.announcedAt = probe.openCount-1, s.offer.receivedAt
	}
}

func (p uploadProbe) isOpen() bool { return p.openCount > 0 }

func (s *Session) hasOpenUploadProbe() bool {
	return slices.ContainsFunc(s.device.uploadProbes, uploadProbe.isOpen)
}

// findUploadProbeStart returns the sentAt of the oldest probe that is open or whose answer followed the announcement
// that arrived at unmergedAt, or the zero time. unmergedAt is zero if no announcement is pending.
func (s *Session) findUploadProbeStart(unmergedAt time.Time) time.Time {
	for _, probe := range s.device.uploadProbes {
		if probe.isOpen() || !unmergedAt.IsZero() && !probe.announcedAt.Before(unmergedAt) {
			return probe.sentAt
		}
	}
	return time.Time{}
}

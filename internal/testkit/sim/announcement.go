package sim

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/syncer"
)

// maxAnnouncementDelay is how long a connected node may take to announce a new view: one second, plus a margin.
const maxAnnouncementDelay = 3 * time.Second

// historySample is the visible history of a node at one time. history is nil if the node was not ready.
type historySample struct {
	at      time.Duration
	history *bitset.BitSet
}

// announcementBounds tracks, for one endpoint, lower bounds on what the announcements of its connection have covered.
// It reads no message, so it does not depend on the wire format.
type announcementBounds struct {
	// pending becomes sent after maxAnnouncementDelay. Each frame carries sent to the peer endpoint.
	pending historySample
	sent    *bitset.BitSet
	// hasReceived says that the first announcement of the peer has arrived.
	hasReceived bool
	// received is a history that the peer has announced, while it was ready, on this connection.
	received *bitset.BitSet
	// receivedSamples has the value of received at each recent health check.
	receivedSamples []historySample
}

func (n *node) sampleHistory() historySample {
	if !n.isReady() {
		return historySample{at: n.world.now}
	}
	return historySample{n.world.now, n.observed.visible}
}

// startAnnouncements runs when the session is added, which queues the first announcement.
func (e *endpoint) startAnnouncements() {
	e.announcements.pending = e.process.node.sampleHistory()
	e.announcements.sent = e.announcements.pending.history
}

// getAnnouncedHistory returns a history that the frames sent so far have announced, or nil.
func (e *endpoint) getAnnouncedHistory() *bitset.BitSet {
	n, bounds := e.process.node, &e.announcements
	switch {
	case !n.isReady() || n.pausedUntil > bounds.pending.at:
		bounds.pending = n.sampleHistory()
	case n.world.now-bounds.pending.at >= maxAnnouncementDelay:
		bounds.sent, bounds.pending = bounds.pending.history, n.sampleHistory()
	}
	return bounds.sent
}

// recordAnnouncement runs after each received frame. announced is the sender's getAnnouncedHistory for that frame.
func (e *endpoint) recordAnnouncement(announced *bitset.BitSet) {
	bounds, peer := &e.announcements, e.peer.process.node
	if !bounds.hasReceived {
		bounds.hasReceived = slices.ContainsFunc(e.process.replica.Status(0).Peers, func(status syncer.PeerStatus) bool {
			return status.Name == peer.name && status.HasAnnounced
		})
	}
	if !bounds.hasReceived {
		return
	}
	if e.contact != nil && !e.contact.wasAnnounced {
		e.contact.wasAnnounced, e.contact.announcedAt = true, e.link.world.now
	}
	if announced != nil {
		bounds.received = announced
		e.process.recordReceivedHistory(e.peer.process, announced)
	}
}

package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/readiness"
)

// SetAttachments connects service to the sessions. It precedes the first one.
func (r *Replica) SetAttachments(service *attachment.Service) { r.attachments = service }

// startAttachments follows the hello, so that no file goes to another dataset.
func (s *Session) startAttachments() {
	if service := s.replica.attachments; service != nil {
		s.attachments = service.AddPeer(attachment.PeerConfig{Name: s.peer.Name, IsRelay: s.peer.IsRelay, IsReadOnly: s.peer.IsReadOnly, Send: s.queueUnlocked})
	}
}

// ListRelays returns the other relays in the device table that are not revoked.
func (r *Replica) ListRelays() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.devices.table.ListRelays()
}

// getOwnHealth needs the mutex.
func (r *Replica) getOwnHealth() readiness.OwnHealth {
	health := r.devices.health
	if r.attachments != nil {
		health.UnreplicatedAttachmentBytes = uint64(r.attachments.GetUnreplicatedBytes())
	}
	return health
}

// AnnounceAttachments tells the connected relays of a change of the unreplicated attachments, without waiting for the next check.
func (r *Replica) AnnounceAttachments(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.sessions {
		if s.peer.IsRelay && !s.offer.sentAt.IsZero() {
			s.announceChanges(now, false)
		}
	}
}

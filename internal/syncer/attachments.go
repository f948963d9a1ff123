package syncer

import "github.com/norvane/dagkv/internal/attachment"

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

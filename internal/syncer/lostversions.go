package syncer

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/wire"
)

// sendLostVersions precedes each snapshot and each offer of layers, and takes the mutex itself. After an error the peer must get neither.
func (s *Session) sendLostVersions() error {
	r := s.replica
	hashes, err := r.store.ListLostVersions()
	if len(hashes) == 0 || err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A release without layers skips the message.
	if !s.hasCapability(wire.CapabilityLayers) && (r.store.View().Purges.Exist() || r.config.TombstoneRetention > 0) {
		return errors.New("the peer needs an upgrade, since its release would take the versions that damage has removed from this state for purged")
	}
	for part := range slices.Chunk(hashes, wire.MaxLostVersions) {
		s.queue(&wire.LostVersions{Hashes: part})
	}
	return nil
}

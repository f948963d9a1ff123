package syncer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/wire"
)

// lostVersionsPerMessage lets a connection of a few kilobytes carry a whole message.
const lostVersionsPerMessage = 256

// splitLostVersions returns the messages with the ascending hashes, after the one with knownDigest if there is one.
func splitLostVersions(hashes []uint64, knownDigest uint64) (messages []*wire.LostVersions) {
	digest := xxhash.New()
	for part := range slices.Chunk(hashes, lostVersionsPerMessage) {
		_ = binary.Write(digest, binary.BigEndian, part) // A hash accepts every write.
		if messages = append(messages, &wire.LostVersions{Hashes: part, Digest: digest.Sum64()}); digest.Sum64() == knownDigest {
			messages = nil
		}
	}
	return messages
}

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
		// Such a peer may hold the lost versions, and asks for a verification only after its own.
		if peer, view := r.verifier.getPeer(s.peer.Name), r.store.View(); s.hasOtherState(view) && s.compareStates(view) != peer.compared {
			peer.requestCount = max(peer.requestCount, peer.servedCount+1)
		}
		return errors.New("the peer needs an upgrade, since its release would take the versions that damage has removed from this state for purged")
	}
	for _, message := range splitLostVersions(hashes, cmp.Or(s.sentLostDigest, s.hello.LostDigest)) {
		s.queue(message)
		s.sentLostDigest = message.Digest
	}
	return nil
}

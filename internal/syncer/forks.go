package syncer

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/wire"
)

// sendForks tells the peer the forks that it has not been told. A context means the same on two replicas only under the same forks.
func (s *Session) sendForks() {
	forks := s.replica.store.View().Forks
	if s.sentForks.Includes(forks) {
		return
	}
	for dots := range slices.Chunk(forks, wire.MaxForksPerFrame) {
		s.queue(&wire.Forks{Dots: dots})
	}
	s.sentForks = forks
}

// handleForks runs without Replica.mutex.
func (s *Session) handleForks(m *wire.Forks) error {
	replicaStore := s.replica.store
	if replicaStore.View().Forks.Includes(m.Dots) {
		return nil
	}
	return errors.Join(replicaStore.MarkForks(m.Dots), replicaStore.Sync())
}

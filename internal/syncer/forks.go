package syncer

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/transfer"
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

// handleForks runs without Replica.mutex. A disk or a damaged index that cannot save the forks does not end the
// session, since every reconnection would fail alike. checkForks tries again.
func (s *Session) handleForks(m *wire.Forks) error {
	if s.unsavedForks = append(s.unsavedForks, m.Dots...); len(s.unsavedForks) > maxUnsavedForks {
		return s.saveForks()
	}
	if err := s.saveForks(); !errors.Is(err, store.ErrStorage) && !errors.Is(s.replica.store.ClassifyError(err), store.ErrDamaged) {
		return err
	}
	return nil
}

// maxUnsavedForks limits Session.unsavedForks.
const maxUnsavedForks = 4 * wire.MaxForksPerFrame

func (s *Session) saveForks() (err error) {
	if replicaStore := s.replica.store; !replicaStore.View().Forks.Includes(s.unsavedForks) {
		err = errors.Join(replicaStore.MarkForks(s.unsavedForks), replicaStore.Sync())
	}
	if err == nil {
		s.unsavedForks = nil
	}
	return err
}

// checkForks precedes each message while there are unsavedForks. Until they are saved, no block
// or state is taken, and no question about a forked writer is answered. isRefused says that m has been handled.
func (s *Session) checkForks(message *Message) (isRefused bool, err error) {
	if err = s.saveForks(); err == nil {
		return false, nil
	}
	switch m := message.control.(type) {
	case nil:
		// A repair replaces a pack with the same blocks, whatever their dots mean. The disk may need it before it can prune.
		if message.fragment.Purpose != transfer.PurposeRepair {
			return false, err
		}
	case *wire.SnapshotResumed:
		return false, err
	case *wire.SnapshotOpen:
		// The peer would reject a target without its forks, and open another at once.
		s.queueUnlocked(&wire.SnapshotRefused{})
		return true, nil
	case *wire.Query:
		if isRefused = slices.ContainsFunc(m.Refs, s.isOfUnsavedFork); isRefused && (m.Predicate == wire.PredicateStored || m.Predicate == wire.PredicateClaim) {
			return false, err
		} else if isRefused {
			s.queueUnlocked(m.Refuse())
		}
	}
	return isRefused, nil
}

func (s *Session) isOfUnsavedFork(ref block.Ref) bool {
	return slices.ContainsFunc(s.unsavedForks, func(fork block.Dot) bool { return fork.Writer == ref.Dot.Writer && fork.Sequence < ref.Dot.Sequence })
}

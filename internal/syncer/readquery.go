package syncer

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// maxReadQueries limits Session.readQueries.
const maxReadQueries = 8

// queueReadQuery defers a query to Next, where a slow read does not delay received blocks. It takes the mutex itself.
func (s *Session) queueReadQuery(query *wire.Query) error {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	if len(s.readQueries) >= maxReadQueries {
		return errors.New("peer has too many open queries")
	}
	s.readQueries = append(s.readQueries, query)
	s.driver.Wake()
	return nil
}

// answerReadQueries runs in Next.
func (s *Session) answerReadQueries() {
	s.replica.mutex.Lock()
	queries := s.readQueries
	s.readQueries = nil
	s.replica.mutex.Unlock()
	for _, query := range queries {
		if query.Predicate == wire.PredicateInSnapshot {
			s.queueUnlocked(s.answerSnapshotQuery(query))
		} else {
			s.identifyBlocks(query.Refs)
			s.queueUnlocked(s.replica.answerProbe(query))
		}
	}
}

// answerProbe says which blocks a fetch would deliver, and for each other block why not.
func (r *Replica) answerProbe(query *wire.Query) *wire.Answer {
	answer := &wire.Answer{RequestID: query.RequestID, Bits: make([]bool, len(query.Refs))}
	setBit := func(bits *[]bool, index int) {
		if *bits == nil {
			*bits = make([]bool, len(query.Refs))
		}
		(*bits)[index] = true
	}
	for i, ref := range query.Refs {
		// The status comes first, so that a block that merges during the read does not seem unreadable.
		switch status, _ := r.store.FindMergeStatus(ref); {
		case status == store.StatusUnknown:
			setBit(&answer.UnknownBits, i)
		case status != store.StatusMerged:
		case r.server.IsReadable(ref.ID):
			answer.Bits[i] = true
		case r.isInHole(ref):
			setBit(&answer.PrunedBits, i)
		default:
			setBit(&answer.UnreadableBits, i)
		}
	}
	return answer
}

func (r *Replica) isMergeUnknown(ref block.Ref) bool {
	status, _ := r.store.FindMergeStatus(ref)
	return status == store.StatusUnknown
}

package syncer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// maxReadQueries limits Session.readQueries.
const maxReadQueries = 8

// standingProbe is the peer's query with wire.Query.IsStanding. Next owns it, and writes query and lookups under Replica.mutex.
type standingProbe struct {
	// query is nil unless it awaits its answer.
	query   *wire.Query
	lookups backoff.Backoff
	// lastResult identifies the last answered probe and its answer.
	lastResult [sha256.Size]byte
}

func (p *standingProbe) isDue(now time.Time) bool { return p.query != nil && p.lookups.IsDue(now) }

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
func (s *Session) answerReadQueries(now time.Time) {
	r, standing := s.replica, &s.standingProbe
	r.mutex.Lock()
	queries := s.readQueries
	if s.readQueries = nil; standing.isDue(now) || standing.query != nil && len(queries) > 0 {
		queries, standing.query = slices.Insert(queries, 0, standing.query), nil
	}
	r.mutex.Unlock()
	for index, query := range queries {
		if query.Predicate == wire.PredicateInSnapshot {
			s.queueUnlocked(s.answerSnapshotQuery(query))
		} else {
			s.answerOrHoldProbe(now, query, query.IsStanding && index == len(queries)-1)
		}
	}
}

// answerOrHoldProbe answers query, unless mayHold is set and the answer would offer nothing and repeat the last one.
func (s *Session) answerOrHoldProbe(now time.Time, query *wire.Query, mayHold bool) {
	r, standing := s.replica, &s.standingProbe
	s.identifyBlocks(query.Refs)
	answer := r.answerProbe(query)
	offersState := len(answer.UnreadableBits)+len(answer.PrunedBits)+len(answer.UnknownBits) > 0 && r.checkStateIsServable() == nil
	result := sha256.Sum256(fmt.Append(nil, query.Refs, answer.Bits, answer.UnreadableBits, answer.PrunedBits, answer.UnknownBits))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if mayHold && result == standing.lastResult && !offersState && !slices.Contains(answer.Bits, true) {
		standing.query = query
		standing.lookups.RecordFailure(now, s.getProbePolicy(len(query.Refs)))
		return
	}
	*standing = standingProbe{lastResult: result}
	s.queue(answer)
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

package syncer

import (
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// maxOpenQueries limits the forwarded queries on one session. Every other purpose has at most one open.
const maxOpenQueries = 48

// queryTable has the queries that this node has sent on a session. Replica.mutex guards it.
type queryTable struct {
	lastRequestID uint64
	open          []openQuery
}

type openQuery struct {
	*wire.Query
	// onAnswer runs without Replica.mutex. The answer is a refusal, or has a bit for each block.
	onAnswer answerHandler
	// onClose, if set, runs under Replica.mutex if the session ends first.
	onClose func()
}

type answerHandler func(now time.Time, answer *wire.Answer) error

// sendQuery gives query a request ID. The result is valid until the mutex is released.
func (s *Session) sendQuery(query *wire.Query, onAnswer answerHandler) *openQuery {
	t := &s.queries
	if config := &s.replica.config; config.IsRelay && query.Predicate == wire.PredicateOnRelay {
		query.Origin = config.Name
	}
	t.lastRequestID++
	query.RequestID, t.open = t.lastRequestID, append(t.open, openQuery{Query: query, onAnswer: onAnswer})
	s.queue(query)
	return &t.open[len(t.open)-1]
}

// makeLockedHandler returns a handler that runs handle under Replica.mutex.
func (r *Replica) makeLockedHandler(handle func(now time.Time, answer *wire.Answer)) answerHandler {
	return func(now time.Time, answer *wire.Answer) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		handle(now, answer)
		return nil
	}
}

func (t *queryTable) takeHandler(answer *wire.Answer) (answerHandler, error) {
	index := slices.IndexFunc(t.open, func(query openQuery) bool { return query.RequestID == answer.RequestID })
	if index < 0 {
		return nil, fmt.Errorf("peer answered query %d, which was not sent or is answered", answer.RequestID)
	}
	query := t.open[index]
	blockCount, versionCount := len(query.Refs), len(query.Versions)
	if answer.IsRefused {
		blockCount, versionCount = 0, 0
	}
	if len(answer.Bits) != blockCount || len(answer.Verdicts) > versionCount || len(answer.Verdicts) < min(1, versionCount) {
		return nil, fmt.Errorf("peer answered for %d blocks and %d versions, expected %d and up to %d", len(answer.Bits), len(answer.Verdicts), blockCount, versionCount)
	}
	t.open = slices.Delete(t.open, index, index+1)
	return query.onAnswer, nil
}

func (t *queryTable) close() {
	for _, query := range t.open {
		if query.onClose != nil {
			query.onClose()
		}
	}
	t.open = nil
}

func (s *Session) handleAnswer(now time.Time, answer *wire.Answer) error {
	s.replica.mutex.Lock()
	onAnswer, err := s.queries.takeHandler(answer)
	s.replica.mutex.Unlock()
	if onAnswer == nil {
		return err
	}
	return onAnswer(now, answer)
}

// handleQuery runs without Replica.mutex, since a query may need a lookup for each of 1,024 blocks.
func (s *Session) handleQuery(now time.Time, query *wire.Query) error {
	switch r := s.replica; {
	case query.Predicate == wire.PredicateStored:
		return s.answerDiscovery(now, query)
	case query.Predicate == wire.PredicateClaim:
		return s.answerClaim(now, query)
	case query.Predicate == wire.PredicateReadable, query.Predicate == wire.PredicateInSnapshot:
		return s.queueReadQuery(query)
	case query.Predicate == wire.PredicateMerged, query.Predicate == wire.PredicateOnTwoRelays:
		answer := query.Evaluate(r.isMerged)
		if unknown := query.Evaluate(r.isMergeUnknown).Bits; slices.Contains(unknown, true) {
			answer.UnknownBits = unknown
		}
		s.queueMergedAnswer(now, query, answer)
	case query.Predicate == wire.PredicateOnRelay && r.config.IsRelay:
		s.answerRelayQuery(query)
	case query.Predicate == wire.PredicateSuperseded:
		s.answerUndecided(query)
	case query.Predicate == wire.PredicatePurgeClaims:
		s.answerPurgeClaims(query)
	case query.Predicate == wire.PredicateAbsent:
		s.answerAbsence(query)
	case query.Predicate == wire.PredicateOnRelay:
		s.forwardQuery(query)
	default:
		s.queueUnlocked(query.Refuse())
	}
	return nil
}

// queueMergedAnswer takes the mutex itself.
func (s *Session) queueMergedAnswer(now time.Time, query *wire.Query, answer *wire.Answer) {
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	answer.NeedsBlocks = s.needsMergedBlocks()
	if s.servesMeteredTablet() {
		s.sendAnnouncement(now) // A tablet that waits until it is current must know of the blocks of its next batch.
	}
	if query.Predicate == wire.PredicateMerged || answer.NeedsBlocks || !answer.HoldsForAll() {
		s.queue(answer)
		return
	}
	second := r.chooseSession(func(other *Session) bool { return other.peer.Name != s.peer.Name && other.isStayingRelay() })
	s.passQueryOn(query, second, &wire.Query{Predicate: wire.PredicateMerged, Refs: query.Refs})
}

// forwardQuery asks the next hop, and returns its answer or else a refusal. HopLimit ends a loop of a changing tree.
func (s *Session) forwardQuery(query *wire.Query) {
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := r.upstream
	if s == r.upstream && query.Predicate == wire.PredicateOnRelay {
		next = r.chooseSession((*Session).isRelayBranch)
	}
	if query.HopLimit == 0 {
		next = nil
	}
	s.passQueryOn(query, next, &wire.Query{Predicate: query.Predicate, Refs: query.Refs, HopLimit: query.HopLimit - 1, Origin: query.Origin})
}

// passQueryOn answers query as next answers forwarded. It refuses it if next is nil or gives no answer.
func (s *Session) passQueryOn(query *wire.Query, next *Session, forwarded *wire.Query) {
	refusal := query.Refuse()
	if next == nil || len(next.queries.open) >= maxOpenQueries {
		s.queue(refusal)
		return
	}
	next.sendQuery(forwarded, s.replica.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
		s.queue(&wire.Answer{RequestID: query.RequestID, IsRefused: answer.IsRefused, Bits: answer.Bits, UnknownBits: answer.UnknownBits, NeedsBlocks: answer.NeedsBlocks})
	})).onClose = func() { s.queue(refusal) }
}

// isStored treats a block that cannot be looked up as absent, which at worst repeats a transfer.
func (r *Replica) isStored(ref block.Ref) bool {
	isStored, _ := r.store.IsStored(ref)
	return isStored
}

// isMerged reports whether a block is known to be merged and durable.
func (r *Replica) isMerged(ref block.Ref) bool {
	isMerged, _ := r.store.IsMerged(ref)
	return isMerged
}

func (r *Replica) areMerged(refs []block.Ref) bool {
	areMerged, _ := r.store.AreMerged(refs)
	return areMerged
}

func (r *Replica) isInHole(ref block.Ref) bool {
	if !r.isMerged(ref) {
		return false
	}
	_, isStored, err := r.store.FindStoredPosition(ref.ID)
	return err == nil && !isStored
}

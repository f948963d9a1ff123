package syncer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/wire"
)

// A retry of a gap costs no traffic. The receiver tells each peer which blocks
// it is waiting for; the peer checks them locally, and replies once it can read one.
const (
	gapSubscriptionInterval = time.Second
	gapCheckInterval        = 500 * time.Millisecond
	// maxGapRecords limits the diagnostic records of gaps.
	maxGapRecords = 4096
	// maxReadQueries limits the open queries that need a disk read.
	maxReadQueries = 8
)

// gapTracker has the gaps of the replica. Replica.mutex guards it.
type gapTracker struct {
	records map[block.ID]gapRecord
	// current has the gaps of the last subscription. offset rotates through them if they exceed one message.
	current          map[block.ID]bool
	offset           int
	nextSubscription time.Time
}

// gapState has the subscriptions of one session, in both directions. Replica.mutex guards it.
type gapState struct {
	// reported are blocks that the peer has merged and could not read.
	reported []block.ID
	// subscribed is the list that the peer is checking, and readable is its last answer.
	subscribed, readable []block.ID
	// hasStaged says that blocks from the peer were staged. When they merge, their sender is no longer known.
	hasStaged bool
	// hasUnreportedStaging is the same, until reportStagedToUpstream.
	hasUnreportedStaging bool

	// watched are the blocks of the peer's subscription that are not yet reported. They are checked at nextCheck.
	subscription *wire.Query
	watched      []block.ID
	nextCheck    time.Time
	// queries wait for Next.
	queries []*wire.Query
}

// gapRecord is the history of one gap, for operators.
type gapRecord struct {
	since      time.Time
	attempts   int
	reportedBy string
}

func (s *Session) recordGaps(now time.Time, ids []block.ID) {
	records := s.replica.gaps.records
	for _, id := range ids {
		if !slices.Contains(s.gaps.reported, id) {
			s.gaps.reported = append(s.gaps.reported[max(0, len(s.gaps.reported)+1-wire.MaxMissingCount):], id)
		}
		record, found := records[id]
		if !found {
			record.since = now
		}
		if found || len(records) < maxGapRecords {
			records[id] = gapRecord{record.since, record.attempts + 1, s.peer.Name}
		}
	}
}

// subscribeToGaps tells each peer the current gaps, if they have changed since it was last told.
func (r *Replica) subscribeToGaps() {
	var gaps []block.ID
	listed := make(map[block.ID]bool)
	add := func(id block.ID) {
		if !listed[id] {
			gaps, listed[id] = append(gaps, id), true
		}
	}
	if r.store.View().MissingCount > 0 {
		for _, missing := range r.store.Tips().Missing {
			add(missing.Hash.ID())
		}
	}
	for _, s := range r.sessions {
		s.gaps.reported = slices.DeleteFunc(s.gaps.reported, r.isStored)
		for _, id := range s.gaps.reported {
			add(id)
		}
	}
	for id := range r.gaps.records {
		if !listed[id] {
			delete(r.gaps.records, id)
		}
	}
	r.gaps.current = maps.Clone(listed)
	for _, id := range r.listPossiblyPruned() {
		add(id)
	}
	if len(gaps) > wire.MaxGapCount {
		r.gaps.offset = (r.gaps.offset + wire.MaxGapCount) % len(gaps)
		gaps = slices.Concat(gaps[r.gaps.offset:], gaps[:r.gaps.offset])[:wire.MaxGapCount]
	}
	for _, s := range r.sessions {
		if s.fetch.Phase() != schedule.PhaseCatchingUp && !slices.Equal(gaps, s.gaps.subscribed) && !defect.IsEnabled(defect.NoGapRetry) {
			s.gaps.subscribed = gaps
			s.sendQuery(&wire.Query{Predicate: wire.PredicateReadable, IDs: gaps, Wait: true}, r.makeLockedHandler(func(now time.Time, answer *wire.Answer) {
				s.recordReadable(now, answer.SelectIDs(gaps))
			}))
		}
	}
}

func (s *Session) recordReadable(now time.Time, ids []block.ID) {
	r := s.replica
	// The subscription also lists blocks that are only awaited, which the tree will bring.
	awaited := r.listPossiblyPruned()
	s.gaps.readable = slices.DeleteFunc(ids, func(id block.ID) bool { return slices.Contains(awaited, id) && !r.gaps.current[id] })
	s.evaluateOffer(now)
	r.updateSchedule(now)
}

// watchGaps replaces the peer's subscription. It takes the mutex itself.
func (s *Session) watchGaps(now time.Time, query *wire.Query) {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	s.gaps.subscription, s.gaps.watched, s.gaps.nextCheck = query, slices.Clone(query.IDs), now
	s.driver.Wake()
}

// queueReadQuery defers a query to Next, where a slow read does not delay received blocks.
func (s *Session) queueReadQuery(query *wire.Query) error {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	if len(s.gaps.queries) >= maxReadQueries {
		return errors.New("peer has too many open queries")
	}
	s.gaps.queries = append(s.gaps.queries, query)
	s.driver.Wake()
	return nil
}

func (s *Session) answerReadQueries(now time.Time) {
	r := s.replica
	r.mutex.Lock()
	queries := s.gaps.queries
	var watched []block.ID
	s.gaps.queries = nil
	if !now.Before(s.gaps.nextCheck) {
		watched, s.gaps.nextCheck = slices.Clone(s.gaps.watched), now.Add(gapCheckInterval)
	}
	r.mutex.Unlock()

	for _, query := range queries {
		s.queueUnlocked(query.Evaluate(r.server.IsReadable))
	}
	var pruned, readable []block.ID
	for _, id := range watched {
		if s.sender.IsPruned(id) {
			pruned = append(pruned, id)
		} else if r.server.IsReadable(id) {
			readable = append(readable, id)
		}
	}
	if len(pruned)+len(readable) > 0 {
		s.reportWatched(pruned, readable)
	}
}

// reportWatched sends the results of a check, and stops watching those blocks. It takes the mutex itself.
func (s *Session) reportWatched(pruned, readable []block.ID) {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	s.gaps.watched = slices.DeleteFunc(s.gaps.watched, func(id block.ID) bool { return slices.Contains(pruned, id) || slices.Contains(readable, id) })
	if len(pruned) > 0 {
		s.queue(&wire.Pruned{IDs: pruned})
	}
	if answer := s.gaps.subscription.Evaluate(func(id block.ID) bool { return slices.Contains(readable, id) }); slices.Contains(answer.Bits, true) {
		s.queue(answer)
	}
}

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
	records map[block.Ref]gapRecord
	// current has the gaps of the last subscription. offset rotates through them if they exceed one message.
	current          map[block.Ref]bool
	offset           int
	nextSubscription time.Time
}

// gapState has the subscriptions of one session, in both directions. Replica.mutex guards it.
type gapState struct {
	// reported are blocks that the peer has merged and could not read.
	reported []block.Ref
	// subscribed is the list that the peer is checking, and readable is its last answer.
	subscribed, readable []block.Ref
	// needsRenewal says that a fetch has ended since subscribed was sent. The peer no longer checks the blocks that it has reported.
	needsRenewal bool
	// crossing is the last question whether the peer has missing blocks in a hole.
	crossing crossingQuestion
	// hasAskedAboutOldGaps says that askAboutOldGaps has sent its query.
	hasAskedAboutOldGaps bool
	// hasStaged says that blocks from the peer were staged. When they merge, their sender is no longer known.
	hasStaged bool
	// hasUnreportedStaging is the same, until reportStagedToUpstream.
	hasUnreportedStaging bool

	// watched are the blocks of the peer's subscription that are not yet reported. They are checked at nextCheck.
	subscription *wire.Query
	watched      []block.Ref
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

func (s *Session) recordGaps(now time.Time, refs []block.Ref) {
	records := s.replica.gaps.records
	for _, ref := range refs {
		if !slices.Contains(s.gaps.reported, ref) {
			s.gaps.reported = append(s.gaps.reported[max(0, len(s.gaps.reported)+1-wire.MaxMissingCount):], ref)
		}
		record, found := records[ref]
		if !found {
			record.since = now
		}
		if found || len(records) < maxGapRecords {
			records[ref] = gapRecord{record.since, record.attempts + 1, s.peer.Name}
		}
	}
}

// subscribeToGaps tells each peer the current gaps, if they have changed since it was last told.
func (r *Replica) subscribeToGaps() {
	var gaps []block.Ref
	listed := make(map[block.Ref]bool)
	add := func(ref block.Ref) {
		if !listed[ref] {
			gaps, listed[ref] = append(gaps, ref), true
		}
	}
	if r.store.View().MissingCount > 0 {
		for _, missing := range r.store.Tips().Missing {
			add(missing.Ref())
		}
	}
	for _, s := range r.sessions {
		s.gaps.reported = slices.DeleteFunc(s.gaps.reported, r.isStored)
		for _, ref := range s.gaps.reported {
			add(ref)
		}
	}
	for ref := range r.gaps.records {
		if !listed[ref] {
			delete(r.gaps.records, ref)
		}
	}
	r.gaps.current = maps.Clone(listed)
	for _, ref := range r.listUnidentified() {
		add(ref)
	}
	if len(gaps) > wire.MaxGapCount {
		r.gaps.offset = (r.gaps.offset + wire.MaxGapCount) % len(gaps)
		gaps = slices.Concat(gaps[r.gaps.offset:], gaps[:r.gaps.offset])[:wire.MaxGapCount]
	}
	for _, s := range r.sessions {
		if s.fetch.Phase() != schedule.PhaseCatchingUp && (s.gaps.needsRenewal || !slices.Equal(gaps, s.gaps.subscribed)) && !defect.IsEnabled(defect.NoGapRetry) {
			s.gaps.subscribed, s.gaps.needsRenewal = gaps, false
			s.sendQuery(&wire.Query{Predicate: wire.PredicateReadable, Refs: gaps, Wait: true}, r.makeLockedHandler(func(now time.Time, answer *wire.Answer) {
				s.recordReadable(now, answer.SelectRefs(gaps))
			}))
		}
	}
}

func (s *Session) recordReadable(now time.Time, refs []block.Ref) {
	r := s.replica
	// The subscription also lists blocks that are only awaited, which the tree will bring.
	awaited := r.listUnidentified()
	s.gaps.readable = slices.DeleteFunc(refs, func(ref block.Ref) bool { return slices.Contains(awaited, ref) && !r.gaps.current[ref] })
	s.evaluateOffer(now)
	r.updateSchedule(now)
}

// watchGaps replaces the peer's subscription. It takes the mutex itself.
func (s *Session) watchGaps(now time.Time, query *wire.Query) {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	s.gaps.subscription, s.gaps.watched, s.gaps.nextCheck = query, slices.Clone(query.Refs), now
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
	var watched []block.Ref
	s.gaps.queries = nil
	if !now.Before(s.gaps.nextCheck) {
		watched, s.gaps.nextCheck = slices.Clone(s.gaps.watched), now.Add(gapCheckInterval)
	}
	r.mutex.Unlock()

	for _, query := range queries {
		if query.Predicate == wire.PredicateInSnapshot {
			s.queueUnlocked(s.answerSnapshotQuery(query))
		} else {
			s.queueUnlocked(query.Evaluate(func(ref block.Ref) bool { return r.server.IsReadable(ref.ID) }))
		}
	}
	var pruned, readable []block.Ref
	for _, ref := range watched {
		if ref.Dot.IsLegacy() {
			if identified, found := s.sender.Identify(ref.ID); found {
				if pruned = append(pruned, identified); identified.Dot.IsLegacy() {
					continue
				}
			}
		}
		if r.server.IsReadable(ref.ID) {
			readable = append(readable, ref)
		}
	}
	if len(pruned)+len(readable) > 0 {
		s.reportWatched(pruned, readable)
	}
}

// reportWatched sends the results of a check, and stops watching those blocks. It takes the mutex itself.
func (s *Session) reportWatched(pruned, readable []block.Ref) {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	s.gaps.watched = slices.DeleteFunc(s.gaps.watched, func(ref block.Ref) bool {
		return slices.Contains(readable, ref) || slices.ContainsFunc(pruned, func(identified block.Ref) bool { return identified.ID == ref.ID })
	})
	if len(pruned) > 0 {
		s.queue(&wire.Pruned{Refs: pruned})
	}
	if answer := s.gaps.subscription.Evaluate(func(ref block.Ref) bool { return slices.Contains(readable, ref) }); slices.Contains(answer.Bits, true) {
		s.queue(answer)
	}
}

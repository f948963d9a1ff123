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
	gapCheckInterval = 500 * time.Millisecond
	// maxGapRecords limits the diagnostic records of gaps.
	maxGapRecords = 4096
	// maxReadQueries limits the open queries that need a disk read.
	maxReadQueries = 8
)

type gapState struct {
	// reported are blocks that the peer has merged and could not read.
	reported []block.ID
	// probed is the list that the peer is checking, and readable is its reply.
	probed, readable []block.ID
	// hasStaged says that blocks from the peer were staged. When they merge, their sender is no longer known.
	hasStaged bool
	// hasUnreportedStaging is the same, until reportStagedToUpstream.
	hasUnreportedStaging bool

	// watched is the list that this node checks for the peer, next at nextCheck.
	watched   []block.ID
	nextCheck time.Time
	queries   [][]block.ID
}

// gapRecord is the history of one gap, for operators.
type gapRecord struct {
	since      time.Time
	attempts   int
	reportedBy string
}

func (s *Session) recordGaps(now time.Time, ids []block.ID) {
	records := s.replica.gapRecords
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

// probeGaps tells each peer the current gaps, if they have changed since it was last told.
func (r *Replica) probeGaps() {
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
	for id := range r.gapRecords {
		if !listed[id] {
			delete(r.gapRecords, id)
		}
	}
	r.gapSet = maps.Clone(listed)
	for _, id := range r.listPossiblyPruned() {
		add(id)
	}
	if len(gaps) > wire.MaxGapCount {
		r.probeOffset = (r.probeOffset + wire.MaxGapCount) % len(gaps)
		gaps = slices.Concat(gaps[r.probeOffset:], gaps[:r.probeOffset])[:wire.MaxGapCount]
	}
	for _, s := range r.sessions {
		if s.fetch.Phase() != schedule.PhaseCatchingUp && !slices.Equal(gaps, s.gaps.probed) && !defect.IsEnabled(defect.NoGapRetry) {
			s.gaps.probed = gaps
			s.queue(&wire.Probe{IDs: gaps})
		}
	}
}

// queueReadQuery defers a query to Next, where a slow read does not delay received blocks.
func (s *Session) queueReadQuery(ids []block.ID) error {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	if len(s.gaps.queries) >= maxReadQueries {
		return errors.New("peer has too many open queries")
	}
	s.gaps.queries = append(s.gaps.queries, ids)
	s.driver.Wake()
	return nil
}

func (s *Session) answerReadQueries(now time.Time) {
	r := s.replica
	r.mutex.Lock()
	queries := s.gaps.queries
	var watched []block.ID
	if s.gaps.queries = nil; !now.Before(s.gaps.nextCheck) {
		watched, s.gaps.nextCheck = slices.Clone(s.gaps.watched), now.Add(gapCheckInterval)
	}
	r.mutex.Unlock()

	for _, ids := range queries {
		answer := &wire.Answer{Predicate: wire.PredicateReadable}
		for _, id := range ids {
			answer.Bits = append(answer.Bits, r.server.IsReadable(id))
		}
		s.queueUnlocked(answer)
	}
	if ids := s.takeWatched(watched, s.sender.IsPruned); len(ids) > 0 {
		s.queueUnlocked(&wire.Pruned{IDs: ids})
	}
	if ids := s.takeWatched(watched, func(id block.ID) bool { return !s.sender.IsPruned(id) && r.server.IsReadable(id) }); len(ids) > 0 {
		s.queueUnlocked(&wire.Readable{IDs: ids})
	}
}

// takeWatched returns the blocks of watched that match, and stops watching them.
func (s *Session) takeWatched(watched []block.ID, matches func(block.ID) bool) []block.ID {
	matching := slices.DeleteFunc(slices.Clone(watched), func(id block.ID) bool { return !matches(id) })
	if len(matching) > 0 {
		s.replica.mutex.Lock()
		defer s.replica.mutex.Unlock()
		s.gaps.watched = slices.DeleteFunc(slices.Clone(s.gaps.watched), func(id block.ID) bool { return slices.Contains(matching, id) })
	}
	return matching
}

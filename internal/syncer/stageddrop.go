package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// stagedDropPolicy spaces the drops of a node whose gap remains, since each makes it fetch the same blocks again.
var stagedDropPolicy = backoff.Policy{Min: backoff.MaxConvergenceDelay, Max: 10 * time.Minute}

// stagedDrop is the last resort of a disk that staged blocks have filled: the node could neither fetch
// nor merge their missing ancestors. It drops them only once a peer has confirmed that it has merged them all.
type stagedDrop struct {
	askedAt time.Time
	// confirmedTips are the staged tips that a peer has merged, until maintenance takes them.
	confirmedTips []block.Link
	attempts      backoff.Backoff
}

// askAboutStagedBlocks asks each peer whether it has merged the staged blocks.
func (r *Replica) askAboutStagedBlocks(now time.Time) {
	drop := &r.space.stagedDrop
	if r.store.View().StagedCount == 0 || now.Sub(drop.askedAt) < fullStateInterval || !drop.attempts.IsDue(now) {
		return
	}
	if now.Sub(drop.attempts.GetDeadline()) > stagedDropPolicy.Max {
		drop.attempts.Reset()
	}
	drop.askedAt = now
	tips := r.store.Tips().Staged
	for _, s := range r.sessions {
		// A peer with fewer merged blocks cannot have them all.
		if s.offer.latest.End >= r.store.View().StagedCount {
			s.askAboutStagedTips(tips, 0)
		}
	}
}

// askAboutStagedTips continues with the tips from confirmedCount on.
func (s *Session) askAboutStagedTips(tips []block.Link, confirmedCount int) {
	r, end := s.replica, min(len(tips), confirmedCount+wire.MaxQueryCount)
	if end == confirmedCount || len(s.queries.open) >= maxOpenQueries {
		return
	}
	query := &wire.Query{Predicate: wire.PredicateMerged}
	for _, tip := range tips[confirmedCount:end] {
		query.Refs = append(query.Refs, tip.Ref())
	}
	s.sendQuery(query, r.makeLockedHandler(func(now time.Time, answer *wire.Answer) {
		switch drop := &r.space.stagedDrop; {
		case !answer.HoldsForAll() || answer.NeedsBlocks || !r.space.isFull || !drop.attempts.IsDue(now):
		case end < len(tips):
			s.askAboutStagedTips(tips, end)
		default:
			drop.confirmedTips = tips
			drop.attempts.RecordFailure(now, stagedDropPolicy)
			r.requestMaintenance()
		}
	}))
}

// dropStagedBlocks drops the confirmed blocks if that lets fetches resume, and reports whether it has. It takes the mutex itself.
func (r *Replica) dropStagedBlocks() (hasDropped bool, err error) {
	r.mutex.Lock()
	drop, missingBytes := r.space.stagedDrop, r.space.missingBytes
	r.space.stagedDrop.confirmedTips = nil
	r.mutex.Unlock()
	if drop.confirmedTips == nil {
		return false, nil
	}
	droppedCount, err := r.store.DropStagedForSpace(drop.confirmedTips, missingBytes)
	if droppedCount > 0 {
		r.logger.Warn("dropped staged blocks that filled the disk; a peer has them", "blocks", droppedCount)
	}
	return droppedCount > 0, err
}

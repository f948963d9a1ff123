package syncer

import (
	"context"
	"time"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/wire"
)

// retainedQueryInterval is the time between two queries to one peer for the heads of a retained index.
const retainedQueryInterval = 10 * time.Second

// maintainRetainedIndexes asks the peers for the hole heads of the indexes that a rebuild has retained, and removes the confirmed indexes.
// Once the replica has caught up and has settled its orphans, it carries the versions of the others. It takes the mutex itself.
func (r *Replica) maintainRetainedIndexes(ctx context.Context, now time.Time) {
	if err := r.store.RetryHoleHeads(); err != nil {
		r.logger.Debug("cannot save the hole heads of the index yet", "error", err)
	}
	if err := r.store.RemoveConfirmedIndexes(); err != nil {
		r.logger.Debug("cannot remove a retained index yet", "error", err)
	}
	r.mutex.Lock()
	hasCaughtUp := r.readiness.machine.GetPhase() >= readiness.PhaseRestoringWrites && (r.orphans.isSettled || !r.store.HasOrphans())
	r.mutex.Unlock()
	// A hole drops the children of a head with the zero dot, so no merge would replace that head.
	if hasCaughtUp && r.store.View().CoversZeroDot() {
		if err := r.store.JoinDotlessHeads(); err != nil {
			r.logger.Debug("cannot join the heads of format 1 yet", "error", err)
		}
	}
	if hasCaughtUp && r.store.View().End > 0 {
		if err := r.store.CarryDiscardedIndexes(ctx); err != nil {
			r.logger.Debug("cannot carry the versions of a discarded index yet", "error", err)
		}
	}
	headsByIndex := r.store.ListUnconfirmedHeads()
	if len(headsByIndex) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.sessions {
		if now.Sub(s.retainedQueryTime).Abs() < retainedQueryInterval {
			continue
		}
		s.retainedQueryTime = now
		for _, heads := range headsByIndex {
			if len(heads) == 0 || len(s.queries.open) >= maxOpenQueries {
				continue
			}
			refs := heads[:min(len(heads), wire.MaxQueryCount)]
			s.sendQuery(&wire.Query{Predicate: wire.PredicateMerged, Refs: refs}, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
				r.store.ConfirmHeads(wire.SelectRefs(refs, answer.Bits))
				r.requestMaintenance()
			}))
		}
	}
}

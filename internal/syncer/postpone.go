package syncer

import (
	"cmp"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
)

// minPostponingBlocks is the size of a history from which one step of maintenance delays a catch-up noticeably.
const minPostponingBlocks = store.ForgetStepKeys

// needsCoresForCatchUp is the argument of store.RecordCatchUp. It takes the mutex itself.
func (r *Replica) needsCoresForCatchUp(now time.Time) bool {
	view := r.store.View()
	if r.config.IsRelay || view.BlockCount < minPostponingBlocks {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.countLagBlocks(view) > readiness.MaxInFlightBlocks {
		r.space.behindAt = now
		catchUpStepCount.Add(1)
		return true
	}
	// A start usually precedes a catch-up, and a cut only interrupts one.
	return now.Sub(cmp.Or(r.space.behindAt, r.startedAt)).Abs() < download.SenderReturnTimeout &&
		!slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.offer.hasAnnouncement })
}

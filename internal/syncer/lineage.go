package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
)

// requestPreferredState makes an inexact replica take the whole state of a peer with the best lineage in reach, although it
// has that peer's heads. It then has that lineage, so the merge is not repeated; see store.Lineage.
func (r *Replica) requestPreferredState(now time.Time) {
	lineage := r.store.View().Lineage
	if !r.store.View().IsInexact() || r.isDownloading() || defect.IsEnabled(defect.NoWholeState) {
		return
	}
	var best *Session
	for _, s := range r.sessions {
		announced := &s.offer.latest
		if !s.offer.hasAnnouncement || announced.End == 0 || s.hasFailed {
			continue
		}
		if peerLineage := s.getLineage(); peerLineage.IsPreferredTo(lineage) {
			best, lineage = s, peerLineage
		} else if best != nil && peerLineage == lineage && !best.canSendPreferredState(now) {
			best = s
		}
	}
	if best != nil && best.canSendPreferredState(now) {
		best.requestState(now, download.PurposeExactness)
	}
}

func (s *Session) getLineage() store.Lineage { return store.Lineage(s.offer.latest.Lineage) }

// canSendPreferredState is false during a catch-up, when a merge would leave a hole for blocks that are on their way.
// It is also false after a refusal while the peer has blocks that it cannot send. The peer may be unable to merge the local blocks first,
// and each further refusal would restart the backoff that crossGaps waits for.
func (s *Session) canSendPreferredState(now time.Time) bool {
	awaitsCrossing := s.snapshot.refusals.HasFailed() && len(s.gaps.pruned)+len(s.gaps.reported) > 0
	return s.canSendSnapshot(now) && s.fetch.Phase() != schedule.PhaseCatchingUp && !awaitsCrossing
}

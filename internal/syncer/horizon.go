package syncer

import (
	"context"
	"time"

	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// DefaultRetentionBytes keeps about three hours of the fleet's peak for peers without a relay.
	DefaultRetentionBytes = 512 << 20
	// minHolders is how many relays must hold history before a tablet prunes it.
	minHolders        = 2
	maxHolderAskDelay = time.Minute
)

// pruning is a proposed horizon that is waiting for its holders.
type pruning struct {
	horizon store.Horizon
	holders *holderCheck
	// askDelay doubles while a relay lacks the heads, since each question repeats all of them.
	askDelay time.Duration
}

// Maintain does one step of the slow work that is due: repairing, installing a snapshot, or
// pruning. It reports whether there is more. One goroutine calls it, about once a second.
func (r *Replica) Maintain(ctx context.Context, now time.Time) (more bool) {
	r.removeReleasedCaches()
	hasDiskWork := r.maintainDisk(now)
	r.mutex.Lock()
	step, proposal := r.snapshotClient.step, r.pruning
	isHeld := proposal != nil && (len(proposal.holders.holders) >= minHolders || defect.IsEnabled(defect.PruneWithOneHolder)) && (!r.isHorizonDue() || r.scheduler.IsSuspended && r.scheduler.IsDrained(now))
	r.mutex.Unlock()
	var err error
	switch {
	case step == stepInstalling:
		r.installSnapshot(ctx, now)
		proposal = nil
	case step == stepNone && r.snapshotClient.isStarted.Load():
		r.discardUnrequestedDownload()
	case r.config.IsRelay || r.config.RetentionBytes == 0 || step != stepNone:
		// A download builds on the local log.
	case proposal == nil:
		var horizon store.Horizon
		if horizon, err = r.store.ProposeHorizon(r.config.RetentionBytes); horizon.End > 0 && len(horizon.Heads) <= wire.MaxQueryCount {
			proposal = &pruning{horizon, newHolderCheck(horizon.Heads), time.Second}
		}
	case isHeld:
		if more, err = r.store.Prune(proposal.horizon); !more || err != nil {
			proposal = nil
		}
	}
	if err != nil {
		r.logger.Debug("cannot prune", "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pruning = proposal
	return more && err == nil || hasDiskWork
}

// isHorizonDue reports whether the fetches must drain for a new horizon. A stream that
// began under the old one would not say which parents are pruned, and its blocks would be dropped.
func (r *Replica) isHorizonDue() bool {
	return r.pruning != nil && len(r.pruning.holders.holders) >= minHolders && !r.snapshotClient.isStarted.Load() &&
		r.pruning.horizon.End > r.store.View().Horizon.End
}

// MaintenanceRequests signals that Maintain has work before its next second.
func (r *Replica) MaintenanceRequests() <-chan struct{} { return r.maintenanceRequests }

func (r *Replica) requestMaintenance() { sendSignal(r.maintenanceRequests) }

// checkHorizon is the periodic part of pruning.
func (r *Replica) checkHorizon(now time.Time) {
	if p := r.pruning; p != nil && len(p.holders.holders) < minHolders && now.Sub(p.holders.askedAt) >= p.askDelay && r.askHolders(now, p.holders) {
		p.askDelay = min(2*p.askDelay, maxHolderAskDelay)
	}
	r.checkUnusable(now)
	for _, s := range r.sessions {
		if s.horizon.requestedEnd != r.store.View().Horizon.End || s.horizon.omitsUsableBlocks {
			s.fetch.MarkOutdated()
		}
	}
}

// horizonState is the horizon under which the current fetch was requested.
type horizonState struct {
	requestedEnd uint64
	// isVerified says that the peer has that horizon, and sends nothing from behind it.
	isVerified bool
	// omitsUsableBlocks says that the peer's unusableRecord has been removed since.
	omitsUsableBlocks bool
}

// getVerifiedHorizon returns the argument for Store.IngestAbove.
func (h horizonState) getVerifiedHorizon() uint64 {
	if h.isVerified {
		return h.requestedEnd
	}
	return 0
}

// handlePruned records that the peer has verified the horizon, and that m.IDs are behind it. This node cannot check either.
func (s *Session) handlePruned(m *wire.Pruned) error {
	r := s.replica
	r.mutex.Lock()
	s.horizon.isVerified = s.horizon.isVerified || m.IsHorizonVerified
	r.mutex.Unlock()
	if len(m.IDs) == 0 {
		return nil
	}
	return r.store.MarkPruned(m.IDs)
}

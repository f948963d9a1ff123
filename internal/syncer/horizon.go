package syncer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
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

// handlePruned takes the peer's word that it has verified the horizon, and that ids are behind it.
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

// resolveHorizon finds the blocks that the peer has pruned. A log that lacks
// that horizon can serve the peer only if it has pruned further itself.
func (d *sender) resolveHorizon() (err error) {
	replicaStore := d.session.replica.store
	ownEnd := replicaStore.View().Horizon.End
	// What is left of this log descends from history that such a peer lacks, and could only be staged or dropped.
	if d.session.getAnnouncedEnd() < ownEnd {
		return store.ErrPruned
	}
	d.pruned = nil
	if d.request.HorizonEnd == 0 {
		return nil
	}
	// What the peer has pruned since it learned of a block is introduced to it again.
	d.encoder.Forget()
	pruned, err := dag.FindAncestors(replicaStore, d.request.Horizon)
	switch {
	case err == nil:
		d.pruned = pruned
		d.session.queueUnlocked(&wire.Pruned{IsHorizonVerified: true})
	case errors.Is(err, dag.ErrUnknownBlock) && d.request.HorizonEnd <= ownEnd:
		return nil
	}
	return err
}

func (s *Session) getAnnouncedEnd() uint64 {
	s.replica.mutex.Lock()
	defer s.replica.mutex.Unlock()
	return s.offer.latest.End
}

// isPruned reports whether a block is behind the peer's horizon.
func (d *sender) isPruned(id block.ID) bool {
	if d.pruned == nil {
		return false
	}
	replicaStore := d.session.replica.store
	position, found, _ := replicaStore.FindPosition(id)
	return found && position >= replicaStore.View().Horizon.End && d.pruned.Contains(position)
}

// reportPrunedParents precedes a pack whose parents the peer would otherwise take for missing.
func (d *sender) reportPrunedParents(p *pack.Pack) {
	if d.pruned == nil {
		return
	}
	var ids []block.ID
	for _, hash := range p.Externals() {
		if !d.encoder.Knows(hash) && d.isPruned(hash.ID()) {
			ids = append(ids, hash.ID())
		}
	}
	for batch := range slices.Chunk(ids, wire.MaxGapCount) {
		d.session.queueUnlocked(&wire.Pruned{IDs: batch})
	}
}

package syncer

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// retiredQueryInterval is the time between two queries to one peer for the heads of the retired stores.
const retiredQueryInterval = 2 * time.Second

// acceptRebuild makes the replica recovering if its store has replaced a retired one and may lack a block: reads must not go backwards.
func (r *Replica) acceptRebuild() error {
	if !r.store.IsRebuilt() {
		return nil
	}
	state, err := r.chooseRebuiltState()
	if err == nil {
		err = r.acknowledgeRebuild(r.store, state)
	}
	// A full disk must not prevent the recovery that frees it. The replica is then recovering, and saveState acknowledges the rebuild.
	if errors.Is(err, syscall.ENOSPC) {
		r.store.Retired().Acknowledge()
		return nil
	}
	return err
}

// saveState makes state durable.
func (r *Replica) saveState(state store.Setting) error {
	if r.store.IsRebuilt() {
		return r.store.AcknowledgeRebuild(state)
	}
	if err := r.store.PutSettings(state); err != nil {
		return err
	}
	return r.store.Sync()
}

// TransferReadiness copies the device table of the closed replica r to rebuilt. The next
// replica on rebuilt is ready at once if r was ready and no block was lost.
func (r *Replica) TransferReadiness(rebuilt *store.Store) error {
	if err := r.saveDevices(rebuilt); err != nil || r.State() != StateReady || rebuilt.View().Digest() != r.store.View().Digest() {
		return err
	}
	return r.acknowledgeRebuild(rebuilt, makeStateSetting(r.readiness.machine.GetCurrent(), r.Timeline()+1))
}

func (r *Replica) acknowledgeRebuild(rebuilt *store.Store, state store.Setting) error {
	// A snapshot download omits what the old log had, so a power loss must not bring it back.
	err := r.removeSavedDownloads()
	if err == nil {
		err = fileutil.SyncDirectory(r.config.FS, r.config.Directory)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return rebuilt.AcknowledgeRebuild(state)
}

// maintainDisk does one step of the work that damage causes, and reports whether there is more.
func (r *Replica) maintainDisk(ctx context.Context, now time.Time) bool {
	hasRepairs, repairError := r.maintainRepair(now)
	hasRetired, retiredError := r.maintainRetired(ctx, now)
	hasRereads, rereadError := r.store.RereadHoles(now, !r.keepsAllHistory())
	r.updateAbandonedCount(now)
	if err := errors.Join(repairError, retiredError, rereadError, r.joinDotlessHeads(), r.store.Scrub(now)); err != nil {
		r.logger.Debug("disk maintenance failed and will be retried", "error", err)
	}
	return hasRepairs || hasRetired || hasRereads
}

// joinDotlessHeads follows a catch-up. A hole drops the children of a head with the zero dot, so no merge would replace that head.
// A node without a hole joins only the heads that a recovering device awaits, since that device's hole drops such a head too. It takes the mutex itself.
func (r *Replica) joinDotlessHeads() error {
	r.mutex.Lock()
	hasCaughtUp := r.readiness.machine.GetPhase() >= readiness.PhaseRestoringWrites
	view := r.store.View()
	isAwaited := view.HasDotless() && r.readiness.ambiguousDigest == view.Digest()
	r.mutex.Unlock()
	if !hasCaughtUp || r.isRestoringWrites.Load() || !view.CoversZeroDot() && !isAwaited {
		return nil
	}
	return r.store.JoinDotlessHeads()
}

// maintainRetired merges the journal and the retired stores during a catch-up, and carries the rest after it.
func (r *Replica) maintainRetired(ctx context.Context, now time.Time) (more bool, err error) {
	retired, needsCarry := r.store.Retired(), r.store.NeedsCarry()
	if r.isRestoringWrites.Store(needsCarry); !needsCarry && !r.store.HasRetiredFiles() {
		return false, nil
	}
	if more, err = retired.MergeNext(ctx, now); more {
		return true, nil
	}
	if retired.NeedsSpace() {
		r.askAboutRetiredHeads(now, retired.ReleaseConfirmed())
	}
	needsAncestor := r.store.HasUnmergedBlocks()
	r.mutex.Lock()
	hasCaughtUp := r.hasCaughtUp() || r.State() == StateReady && !needsAncestor
	var strandedHeads []block.Ref
	if !r.isDownloading() {
		strandedHeads = r.readiness.machine.ListStrandedHeads()
	}
	r.mutex.Unlock()
	if view := r.store.View(); err == nil && view.End > 0 && !view.IsSweeping && len(r.store.ListUndecided()) == 0 {
		if hasCaughtUp {
			retired.ReleaseProof()
			err = r.store.CarryRetired(ctx, now)
		} else if strandedHeads != nil && retired.ProveComplete(ctx, now, strandedHeads) {
			err = r.restoreShownState(ctx, now)
		}
		if errors.Is(err, store.ErrUndecided) {
			sendSignal(r.tickRequests) // The tick sends the query.
		}
	}
	if r.isRestoringWrites.Store(r.store.NeedsCarry()); needsCarry && !r.isRestoringWrites.Load() {
		sendSignal(r.tickRequests)
	}
	return false, err
}

// restoreShownState ends the wait for absent tablets by the carry of a retired store that has all that this device has shown. It takes the mutex itself.
func (r *Replica) restoreShownState(ctx context.Context, now time.Time) error {
	if err := r.store.CarryRetired(ctx, now); err != nil || r.store.NeedsCarry() {
		return err
	}
	r.mutex.Lock()
	r.readiness.machine.ReplaceShownHeads(store.ListRefs(r.store.View().Heads))
	r.mutex.Unlock()
	r.saveRecord(now)
	r.store.Retired().ReleaseProof()
	sendSignal(r.tickRequests)
	return nil
}

// hasCaughtUp reports whether no further ancestor of a retired block is expected. It needs Replica.mutex.
func (r *Replica) hasCaughtUp() bool {
	phase, view := r.readiness.machine.GetPhase(), r.store.View()
	// A node that was forced to be ready has waited for no peer.
	return !r.isDownloading() && (phase == readiness.PhaseRestoringWrites || phase == readiness.PhaseAwaitingWrites ||
		phase == readiness.PhaseReady && slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.offer.hasAnnouncement && s.hasMergedLatest(view) }))
}

// askAboutRetiredHeads asks each ready peer whether it has merged heads. A damaged peer may be unable to read them. It takes the mutex itself.
func (r *Replica) askAboutRetiredHeads(now time.Time, heads []block.Ref) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.sessions {
		if !s.isPeerReady() || now.Sub(s.retiredQueryTime).Abs() < retiredQueryInterval {
			continue
		}
		s.retiredQueryTime = now
		for refs := range slices.Chunk(heads, wire.MaxQueryCount) {
			if len(s.queries.open) < maxOpenQueries {
				s.sendQuery(&wire.Query{Predicate: wire.PredicateMerged, Refs: refs}, r.makeLockedHandler(func(_ time.Time, answer *wire.Answer) {
					if !answer.NeedsBlocks {
						r.store.Retired().ConfirmHeads(wire.SelectRefs(refs, answer.Bits))
						r.requestMaintenance()
					}
				}))
			}
		}
	}
}

func (s *Session) isPeerReady() bool {
	return s.offer.hasAnnouncement && s.offer.latest.State == StateReady
}

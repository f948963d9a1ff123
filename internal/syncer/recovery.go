package syncer

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// A pass over the orphans is repeated at the first interval while the node recovers, and then at the second.
	orphanPassInterval, readyOrphanPassInterval = time.Second, 10 * time.Second
)

// acceptSalvage makes the replica recovering if Open has salvaged its store and may have lost a block: reads must not go backwards.
func (r *Replica) acceptSalvage() error {
	if !r.store.IsRebuilt() {
		return nil
	}
	state, err := r.chooseSalvagedState()
	if err != nil {
		return err
	}
	return r.endSalvage(r.store, state)
}

// TransferReadiness copies the device table of the closed replica r to rebuilt. The next
// replica on rebuilt is ready at once if r was ready and no block was lost.
func (r *Replica) TransferReadiness(rebuilt *store.Store) error {
	if err := r.saveDevices(rebuilt); err != nil || r.State() != StateReady || rebuilt.View().Digest() != r.store.View().Digest() {
		return err
	}
	return r.endSalvage(rebuilt, makeStateSetting(r.readiness.machine.GetCurrent(), r.Timeline()+1))
}

func (r *Replica) endSalvage(salvaged *store.Store, state store.Setting) error {
	// A snapshot download omits what the old log had, so a power loss must not bring it back.
	err := r.config.FS.RemoveAll(r.getDownloadDirectory())
	if err == nil {
		err = fileutil.SyncDirectory(r.config.FS, r.config.Directory)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return salvaged.AcknowledgeRebuild(state)
}

// maintainDisk does one step of the work that damage causes, and reports whether there is more.
func (r *Replica) maintainDisk(now time.Time) bool {
	hasRepairs, repairError := r.maintainRepair(now)
	hasOrphans, orphanError := r.maintainOrphans(now)
	hasRereads, rereadError := r.store.RereadHoles(now, !r.keepsAllHistory())
	r.updateAbandonedCount(now)
	if !hasOrphans {
		r.orphans.suspendsFetches.Store(false)
	}
	if err := errors.Join(repairError, orphanError, rereadError, r.store.Scrub(now)); err != nil {
		r.logger.Debug("disk maintenance failed and will be retried", "error", err)
	}
	return hasRepairs || hasOrphans || hasRereads
}

// orphanState follows the store's orphans until each is merged here or on a relay.
type orphanState struct {
	// These belong to Maintain. hasStaged and hasIngested describe the current pass.
	cursor                 store.OrphanCursor
	absent                 *pack.Pack
	hasStaged, hasIngested bool
	// caughtUpAt is when a pass first found that the node has all that the relays have.
	nextPass, caughtUpAt time.Time
	// suspendsFetches holds until the first pass ends or fails, since a fetch would bring the blocks that it restores.
	suspendsFetches atomic.Bool
	// abandonedCount is Status.AbandonedBlocks.
	abandonedCount atomic.Uint64

	// isSettled says that the last pass left only orphans that wait for a peer's block. Replica.mutex guards it.
	isSettled bool
}

// startOrphanPass lets the first pass precede every fetch.
func (r *Replica) startOrphanPass() {
	if r.store.HasOrphans() {
		r.orphans.suspendsFetches.Store(true)
		r.requestMaintenance()
	}
}

func (r *Replica) maintainOrphans(now time.Time) (more bool, err error) {
	o := &r.orphans
	if !r.store.HasOrphans() || now.Before(o.nextPass) {
		return false, nil
	}
	if o.absent != nil {
		return r.ingestOrphans(now)
	}
	cursor := o.cursor
	orphans, err := r.store.ReadOrphans(&cursor)
	if err != nil {
		return false, err
	}
	if orphans == nil {
		return false, r.endOrphanPass(now)
	}
	o.absent, err = orphans.Select(func(i int) bool {
		ref := orphans.GetBlockLink(i).Ref()
		if r.isMerged(ref) {
			return false
		}
		isStaged := r.isStored(ref)
		o.hasStaged = o.hasStaged || isStaged
		return !isStaged
	})
	if err == nil {
		o.cursor = cursor
	}
	return err == nil, err
}

func (r *Replica) endOrphanPass(now time.Time) (err error) {
	o := &r.orphans
	hasUnmerged, err := r.store.HasUnmergedOutbox()
	// Orphans that are only staged wait for a block. Once that is lost, the local ones are carried.
	isSettled := !o.hasStaged && !o.hasIngested && !hasUnmerged && err == nil
	if isSettled {
		err = r.store.RemoveOrphans()
	} else if !o.hasIngested {
		isSettled, err = r.settleOutbox(now)
	}
	o.nextPass = now.Add(orphanPassInterval)
	if r.State() == StateReady {
		o.nextPass = now.Add(readyOrphanPassInterval)
	}
	if graceEnd := o.caughtUpAt.Add(offerGracePeriod); graceEnd.After(now) && graceEnd.Before(o.nextPass) {
		o.nextPass = graceEnd
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if o.isSettled = isSettled; !r.store.HasOrphans() {
		r.repeatConfirmationRequests(now) // A count that names another block has confirmed nothing so far.
	}
	o.cursor, o.hasStaged, o.hasIngested = store.OrphanCursor{}, false, false
	return err
}

// ingestOrphans stores the absent orphans.
func (r *Replica) ingestOrphans(now time.Time) (more bool, err error) {
	o := &r.orphans
	if r.shouldPostponeOrphanStaging() {
		_, err = r.store.MergeOrphans(o.absent, now)
	} else {
		_, err = r.store.Ingest(o.absent, nil, now)
	}
	// A block that this pass has left out may merge in the next one, so it must not be carried.
	if o.hasIngested = true; err == nil {
		o.absent = nil
	}
	return err == nil, err
}

// shouldPostponeOrphanStaging reports whether staged orphans would take space that the catch-up needs. It takes the mutex itself.
func (r *Replica) shouldPostponeOrphanStaging() bool {
	r.mutex.Lock()
	isCatchingUp := r.readiness.machine.GetPhase() < readiness.PhaseRestoringWrites
	r.mutex.Unlock()
	return isCatchingUp && !r.store.HasRoomToStageOrphans()
}

// isRestoringOrphans reports whether a salvaged write is neither merged nor carried.
func (r *Replica) isRestoringOrphans() bool {
	return r.store.HasUncarriedIndex() && r.store.View().End > 0 || r.store.HasOrphans() && (!r.orphans.isSettled || r.store.View().IsSweeping)
}

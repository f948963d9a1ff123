package syncer

import (
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// A pass over the orphans is repeated at the first interval while the node recovers, and then at the second.
	orphanPassInterval, readyOrphanPassInterval = time.Second, 10 * time.Second
	// idleOrphanPassInterval applies while a pass would repeat the last one, with its queries about every format 1 orphan.
	idleOrphanPassInterval = 10 * time.Minute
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
//
// A format 1 orphan that a snapshot has dropped from staging may be behind the legacy horizon, where
// a second merge could not be detected. It is not if a witness, a peer that has verified that horizon, lacks it.
type orphanState struct {
	// These belong to Maintain. hasStaged and hasIngested describe the current pass.
	cursor                 store.OrphanCursor
	absent                 *pack.Pack
	hasStaged, hasIngested bool
	// caughtUpAt is when a pass first found that the node has all that the relays have.
	nextPass, caughtUpAt time.Time
	// input is from the start of the last pass. Until idleUntil, the orphans are read again only if it changes.
	input     orphanPassInput
	idleUntil time.Time
	// suspendsFetches holds until the first pass ends or fails, since a fetch would bring the blocks that it restores.
	suspendsFetches atomic.Bool
	// abandonedCount is Status.AbandonedBlocks.
	abandonedCount atomic.Uint64

	// Replica.mutex guards the rest. witness was asked about absent under the horizon that ends at horizonEnd.
	witness    *Session
	horizonEnd uint64
	answer     *wire.Answer
	// isSettled says that the last pass left only orphans that wait for a peer's block.
	isSettled bool
}

// orphanPassInput is what the outcome of a pass depends on: the local blocks, and the peers that may be witnesses.
type orphanPassInput struct {
	digest                                   block.ID
	horizonEnd, stagedCount, connectionCount uint64
}

// skipOrphanPass reports whether a pass would repeat the last one, and otherwise records its input. It takes the mutex itself.
func (r *Replica) skipOrphanPass(now time.Time) bool {
	o := &r.orphans
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view := r.store.View()
	input := orphanPassInput{view.Digest(), view.LegacyHorizon.End, view.StagedCount, r.devices.connectionCount}
	if r.State() == StateReady && input == o.input && now.Before(o.idleUntil) {
		return true
	}
	o.input, o.idleUntil = input, time.Time{}
	return false
}

// startOrphanPass lets the first pass precede every fetch, unless it needs a witness's answers about a horizon.
func (r *Replica) startOrphanPass() {
	if r.store.HasOrphans() && r.store.View().LegacyHorizon.End == 0 {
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
	if o.cursor == (store.OrphanCursor{}) && r.skipOrphanPass(now) {
		o.hasStaged = true // As in the last pass.
		return false, r.endOrphanPass(now)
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
	hasUnmerged, err := r.store.HasUnmergedWrites()
	// Orphans that are only staged wait for a block. Once that is lost, the local ones are reissued.
	isSettled := !o.hasStaged && !o.hasIngested && !hasUnmerged && err == nil
	if isSettled {
		err = r.store.RemoveOrphans()
	} else if !o.hasIngested {
		isSettled, err = r.settleOutbox(now)
	}
	o.nextPass = now.Add(orphanPassInterval)
	if r.State() == StateReady {
		o.nextPass = now.Add(readyOrphanPassInterval)
		if o.hasStaged && !o.hasIngested && o.input.horizonEnd > 0 && o.idleUntil.IsZero() {
			o.idleUntil = now.Add(idleOrphanPassInterval)
		}
	}
	if graceEnd := o.caughtUpAt.Add(offerGracePeriod); graceEnd.After(now) && graceEnd.Before(o.nextPass) {
		o.nextPass = graceEnd
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	o.isSettled = isSettled
	o.cursor, o.hasStaged, o.hasIngested = store.OrphanCursor{}, false, false
	return err
}

// ingestOrphans stores the absent orphans that the witness lacks, once that is known.
func (r *Replica) ingestOrphans(now time.Time) (more bool, err error) {
	o := &r.orphans
	isOnWitness, horizonEnd := r.askAboutOrphans()
	if isOnWitness == nil {
		return false, nil
	}
	absent := o.absent
	if err := r.store.MarkReplicatedOrphans(absent, isOnWitness); err != nil {
		return false, err
	}
	unreplicated, err := absent.Select(func(i int) bool { return !isOnWitness[i] })
	if unreplicated != nil {
		var result store.IngestResult
		if r.shouldPostponeOrphanStaging() {
			result, err = r.store.MergeOrphans(horizonEnd, unreplicated, now)
			o.hasIngested = true // A block that this pass has left out may merge in the next one, so it must not be reissued.
		} else {
			result, err = r.store.IngestAbove(horizonEnd, unreplicated, nil, now)
		}
		// No later pass can place a block that may be in a hole. Like a staged one, it is reissued if it is local.
		o.hasStaged = o.hasStaged || result.Unplaced > 0
		o.hasIngested = o.hasIngested || result.Unplaced < unreplicated.Len()
	}
	if err == nil {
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

// askAboutOrphans returns nil until a witness has answered.
func (r *Replica) askAboutOrphans() (isOnWitness []bool, horizonEnd uint64) {
	o := &r.orphans
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if answer := o.answer; answer != nil {
		if o.witness, o.answer = nil, nil; len(answer.Bits) == o.absent.Len() {
			// A witness with a legacy horizon of its own cannot prove that it lacks a block.
			if len(answer.UnknownBits) > 0 {
				return answer.Bits, 0
			}
			return answer.Bits, o.horizonEnd
		}
	}
	if o.witness != nil && !o.witness.hasFailed {
		return nil, 0
	}
	o.witness, o.horizonEnd = nil, r.store.View().LegacyHorizon.End
	if o.horizonEnd == 0 || !slices.ContainsFunc(o.absent.Dots[o.absent.ExternalCount:], block.Dot.IsLegacy) {
		return make([]bool, o.absent.Len()), 0
	}
	if o.witness = r.findWitness(o.horizonEnd); o.witness != nil {
		o.horizonEnd = o.witness.legacy.getVerifiedEnd()
		refs := make([]block.Ref, o.absent.Len())
		for i := range refs {
			refs[i] = o.absent.GetBlockLink(i).Ref()
		}
		o.witness.sendQuery(&wire.Query{Predicate: wire.PredicateMerged, Refs: refs}, o.witness.makeOrphanHandler(refs))
	}
	return nil, 0
}

// findWitness returns a peer that has verified the horizon that ends at horizonEnd, or nil. If only the orphans delay readiness,
// it falls back to a peer whose fetch could not verify it. The orphans that such a peer lacks stay unplaced.
func (r *Replica) findWitness(horizonEnd uint64) (fallback *Session) {
	isLastWait := r.readiness.machine.GetPhase() == readiness.PhaseRestoringWrites
	for _, s := range r.sessions {
		if s.hasFailed || s.legacy.requestedEnd != horizonEnd {
			continue
		}
		// An orphan that a tablet has is redundant only once this node has that tablet's blocks.
		hasItsBlocks := s.offer.hasAnnouncement && s.hasMergedLatest(r.store.View())
		if s.legacy.isVerified && (s.peer.IsRelay || hasItsBlocks) {
			return s
		}
		if isLastWait && hasItsBlocks && s.fetch.Phase() != schedule.PhaseCatchingUp {
			fallback = s
		}
	}
	return fallback
}

// makeOrphanHandler returns the handler of the witness's answer about refs. If a hole may hide one of them from the witness,
// it forwards the question to a relay, since an orphan that is neither placed nor known to be on a relay would be reissued.
func (s *Session) makeOrphanHandler(refs []block.Ref) answerHandler {
	r := s.replica
	return r.makeLockedHandler(func(_ time.Time, m *wire.Answer) {
		if len(m.UnknownBits) == 0 || m.IsRefused || r.config.IsRelay && !s.peer.IsRelay {
			s.handleOrphanAnswer(m)
			return
		}
		query := &wire.Query{Predicate: wire.PredicateOnRelay, Refs: refs, HopLimit: wire.MaxRouteLength}
		s.sendQuery(query, r.makeLockedHandler(func(_ time.Time, onRelay *wire.Answer) {
			for i, isOnRelay := range onRelay.Bits {
				m.Bits[i] = m.Bits[i] || isOnRelay && refs[i].Dot.IsLegacy()
			}
			s.handleOrphanAnswer(m)
		}))
	})
}

func (s *Session) handleOrphanAnswer(m *wire.Answer) {
	if r := s.replica; r.orphans.witness == s {
		r.orphans.answer = m
		r.requestMaintenance()
	}
}

// isRestoringOrphans reports whether a salvaged local write is neither merged nor reissued.
func (r *Replica) isRestoringOrphans() bool {
	return r.store.HasOrphans() && (!r.orphans.isSettled || r.store.View().IsSweeping)
}

package syncer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// fullStateInterval spaces the requests for state of a tablet that has no room for blocks.
	fullStateInterval = 10 * time.Second
	// pauseAnnouncementDelay is how long fetches may pause for pruning before the peers are told to route around the node.
	pauseAnnouncementDelay = 2 * time.Second
)

// spaceState is the reaction to a filling disk; see store.SpaceLevel for the rule. Replica.mutex guards it.
type spaceState struct {
	// level is that of getSpace. Once it is store.SpaceFull, it stays so until missingBytes is 0.
	level store.SpaceLevel
	// suspendsFetches says that level is at least store.SpaceFull, and has been since suspendedAt.
	suspendsFetches bool
	suspendedAt     time.Time
	// missingBytes must be freed before fetches resume.
	missingBytes int64
	// isFull says that maintenance can free nothing more, which operators are told. isAnnounced
	// is for the peers, and does not wait for maintenance, since one step of that may take long.
	isFull, isAnnounced bool
	nextStateRequest    time.Time
	// hasStateLimit says that the open snapshot has a wire.SnapshotOpen.MaxBytes.
	hasStateLimit bool
	refusedChunk  refusedChunk
	stagedDrop    stagedDrop
	// hasFinishedPruning says that no file remains of a pruning before the start.
	hasFinishedPruning bool
	// behindAt is when needsCoresForCatchUp last found a lag.
	behindAt time.Time
}

// refusedChunk describes the last chunk that needed more than byteCount bytes above limit, when the log ended at end.
type refusedChunk struct {
	byteCount int64
	limit     store.SpaceLevel
	end       uint64
}

// awaitsSpaceForChunk reports whether a verification would only fetch the refused chunk again.
func (r *Replica) awaitsSpaceForChunk(view *store.View) bool {
	refused := r.space.refusedChunk
	return refused.end == view.End && r.getStateSpace().CountBytesAbove(refused.limit) < refused.byteCount
}

// allowsDownload is false while the next chunk would be refused, which would end the connection.
func (r *Replica) allowsDownload() bool { return r.getStateSpace().GetLevel() < store.SpaceExhausted }

// getStateSpace is getSpace for a download with a limit.
func (r *Replica) getStateSpace() store.Space {
	return r.getSpace().Subtract(-r.store.GetWaivedClaimBytes())
}

// getSpace returns the space that remains after the store's claims, and after the installation of the download so far.
func (r *Replica) getSpace() store.Space {
	return r.store.GetUnclaimedSpace().Subtract(r.snapshotFiles.savedBytes.Load())
}

// updateSpace reports whether the fetches must be scheduled again.
func (r *Replica) updateSpace(now time.Time) (hasChanged bool) {
	state, space := &r.space, r.getSpace()
	level, wasSuspended := space.GetLevel(), state.suspendsFetches
	// Fetches resume a quarter of the reserve above the level at which they stop, so that each can deliver that much.
	state.missingBytes = max(0, space.ReserveBytes/4-space.CountBytesAbove(store.SpaceFull))
	if wasSuspended && state.missingBytes > 0 {
		level = max(level, store.SpaceFull)
	}
	if level != state.level {
		state.level = level
		r.requestMaintenance()
	}
	if state.suspendsFetches = level >= store.SpaceFull; !wasSuspended {
		state.suspendedAt = now
	}
	wasAnnounced := state.isAnnounced
	state.isFull = state.isFull && state.suspendsFetches
	state.isAnnounced = state.isFull || state.suspendsFetches && now.Sub(state.suspendedAt) >= pauseAnnouncementDelay
	if wasSuspended && !state.suspendsFetches {
		r.snapshotClient.ResetBackoffs()
	}
	if wasAnnounced && !state.suspendsFetches {
		r.tree.RenewRank(now)
		r.logger.Info("the disk has room again; fetching resumes", "available_bytes", r.store.GetSpace().AvailableBytes)
	}
	if state.isFull {
		r.askAboutStagedBlocks(now)
		r.requestStateForSpace(now)
	}
	return state.suspendsFetches != wasSuspended
}

// requestStateForSpace skips the blocks that do not fit, since the deletions that would free this disk may follow them.
func (r *Replica) requestStateForSpace(now time.Time) {
	s := r.upstream
	if s != nil && !now.Before(r.space.nextStateRequest) && s.acceptsSnapshot(now) && !s.hasMergedLatest(r.store.View()) {
		r.space.nextStateRequest = now.Add(fullStateInterval)
		s.requestState(now, download.PurposeCatchUp)
	}
}

// maintainSpace does one step of freeing space, and reports whether there is more. It takes the mutex itself.
func (r *Replica) maintainSpace(ctx context.Context, now time.Time) (more bool) {
	state := r.measureSpace(now, false)
	r.store.RecordCatchUp(now, r.needsCoresForCatchUp(now))
	// The cheapest loss comes first, and a compaction needs the space that pruning frees.
	steps := []func() (bool, error){r.maintainLog, r.dropExcessFills, func() (bool, error) { return r.store.FreeDeadBytes(ctx, now) }}
	if state.level >= store.SpaceLow && !state.hasFinishedPruning {
		steps = slices.Insert(steps, 0, r.finishPruning)
	}
	if state.suspendsFetches {
		steps = append(steps, func() (bool, error) { return r.store.ReleaseSegments(r.getMinFreedBytes(state)) }, r.dropStagedBlocks)
	}
	for _, step := range append(steps, r.store.FindSkipRanges) {
		var err error
		if more, err = step(); err != nil {
			r.logger.Debug("cannot free disk space", "error", err)
		}
		if more {
			break
		}
	}
	r.measureSpace(now, state.suspendsFetches && !more)
	return more
}

// finishPruning does one step of a pruning that a crash has interrupted, and takes the mutex itself.
// The next pruning would finish it too, but none is proposed for blocks that already count as pruned.
func (r *Replica) finishPruning() (more bool, err error) {
	if more, err = r.store.RemoveUnusedFiles(); more && err == nil {
		more, err = r.prune(store.Prefix{})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.space.hasFinishedPruning = !more && err == nil
	return more && err == nil, err
}

// measureSpace returns the state after a new measurement, and takes the mutex itself. isLastStep says that nothing more can be freed.
func (r *Replica) measureSpace(now time.Time, isLastStep bool) spaceState {
	space := r.store.MeasureSpace()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wasFull := r.space.isFull
	r.space.isFull = wasFull || isLastStep
	if r.updateSpace(now) {
		r.updateSchedule(now)
	}
	if r.space.isFull && !wasFull {
		r.logger.Warn("the disk is nearly full and nothing can be pruned; fetching is paused", "available_bytes", space.AvailableBytes)
	}
	return r.space
}

// getMinFreedBytes returns the least gain that is worth a checkpoint. A node that cannot fetch frees all but a negligible rest.
func (r *Replica) getMinFreedBytes(state spaceState) int64 {
	reserveBytes := r.store.GetSpace().ReserveBytes
	if state.suspendsFetches {
		return max(1, min(reserveBytes/64, state.missingBytes))
	}
	return reserveBytes / 8
}

// limitState returns the size of a download that fits, with its installation and room for local writes, or 0 for any.
func (r *Replica) limitState() (maxBytes uint64) {
	if r.space.hasStateLimit = r.space.suspendsFetches; !r.space.hasStateLimit {
		return 0
	}
	space := r.getStateSpace()
	return uint64(max(1, (space.CountBytesAbove(store.SpaceExhausted)-space.ReserveBytes/8)/2+r.snapshotFiles.savedBytes.Load()+r.layerClient.GetStatus().SavedBytes/2))
}

// requireSpaceForChunk needs snapshotFiles.mutex, and takes Replica.mutex itself. The earlier chunks are always kept.
// A download without a limit stops at store.SpaceFull, which leaves room to finish it once the sender's estimate fits.
func (r *Replica) requireSpaceForChunk(chunk *snapshot.Chunk) error {
	files, limit := &r.snapshotFiles, store.SpaceFull
	claimedBytes := files.download.Size()
	r.mutex.Lock()
	if r.space.hasStateLimit {
		limit, claimedBytes = store.SpaceExhausted, claimedBytes-r.store.GetBlockedClaimBytes()
	}
	r.mutex.Unlock()
	// Commits measure the space, and a download makes none. The installation writes each chunk a second time.
	r.store.MeasureSpace()
	if err := r.store.AdmitRemoteBytes(2*chunk.Size(), claimedBytes, limit); err != nil {
		r.mutex.Lock()
		r.space.refusedChunk = refusedChunk{2 * chunk.Size(), limit, r.store.View().End}
		r.mutex.Unlock()
		// Only saved chunks make maintenance prune for their installation.
		return errors.Join(err, files.save(files.savedAt))
	}
	return nil
}

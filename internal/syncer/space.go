package syncer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// fullStateInterval spaces the requests for state of a tablet that has no room for blocks.
const fullStateInterval = 10 * time.Second

// spaceState is the reaction to a filling disk. Replica.mutex guards it.
type spaceState struct {
	// level is the last one that maintenance was told of.
	level store.SpaceLevel
	// suspendsFetches holds from store.SpaceFull until a quarter of the reserve more is free.
	suspendsFetches bool
	// isFull says that, in addition, maintenance can free nothing. Peers and operators are told of that.
	isFull           bool
	nextStateRequest time.Time
	// stateLimit is the wire.SnapshotOpen.MaxBytes of the open snapshot.
	stateLimit int64
}

// getSpace returns the space that remains after the store's claims, and after the installation of the download so far.
func (r *Replica) getSpace() store.Space {
	return r.store.GetSpace().Subtract(r.store.GetClaimedBytes() + r.snapshotClient.savedBytes.Load())
}

// updateSpace reports whether the fetches must be scheduled again.
func (r *Replica) updateSpace(now time.Time) (hasChanged bool) {
	state, space := &r.space, r.getSpace()
	if level := space.GetLevel(); level != state.level {
		state.level = level
		r.requestMaintenance()
	}
	wasSuspended := state.suspendsFetches
	state.suspendsFetches = state.level >= store.SpaceFull || wasSuspended && space.CountBytesAbove(store.SpaceFull) < space.ReserveBytes/4
	if state.isFull && !state.suspendsFetches {
		state.isFull = false
		r.tree.RenewRank(now)
		r.logger.Info("the disk has room again; fetching resumes", "available_bytes", r.store.GetSpace().AvailableBytes)
	}
	// The deletions that would free this disk may follow blocks that do not fit. A state merge skips those.
	// Without any room, each attempt would fail at its first chunk and end the connection.
	hasRoom := space.CountBytesAbove(store.SpaceExhausted) > 0
	if s := r.upstream; state.isFull && hasRoom && s != nil && s.acceptsSnapshot(now) && !now.Before(state.nextStateRequest) && !s.hasMergedLatest(r.store.View()) {
		state.nextStateRequest = now.Add(fullStateInterval)
		r.snapshotClient.request(now, s.peer.Name)
	}
	return state.suspendsFetches != wasSuspended
}

// maintainSpace does one step of pruning or of freeing dead bytes, and reports whether there is more. It takes the mutex itself.
func (r *Replica) maintainSpace(ctx context.Context, now time.Time) (more bool) {
	r.store.MeasureSpace()
	more, err := r.maintainLog()
	// A compaction needs the space that pruning frees.
	if !more {
		var indexError error
		more, indexError = r.store.FreeDeadBytes(ctx, now)
		err = errors.Join(err, indexError)
	}
	if err != nil {
		r.logger.Debug("cannot free disk space", "error", err)
	}
	space := r.store.MeasureSpace()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.updateSpace(now) {
		r.updateSchedule(now)
	}
	if r.space.suspendsFetches && !more && !r.space.isFull {
		r.space.isFull = true
		r.logger.Warn("the disk is nearly full and nothing can be pruned; fetching is paused", "available_bytes", space.AvailableBytes)
	}
	return more
}

// limitState returns the size of a download that fits, with its installation and room for local writes, or 0 for any.
func (r *Replica) limitState() (maxBytes uint64) {
	r.space.stateLimit = 0
	if space := r.getSpace(); r.space.suspendsFetches {
		r.space.stateLimit = max(1, (space.CountBytesAbove(store.SpaceExhausted)-space.ReserveBytes/8)/2+r.snapshotClient.savedBytes.Load())
	}
	return uint64(r.space.stateLimit)
}

// requireSpaceForChunk needs the client's mutex, and takes Replica.mutex itself. The chunks are kept, unless they exceed
// the sender's estimate of the whole state and there would be room for that: they are then superseded, and are what prevents the merge.
func (r *Replica) requireSpaceForChunk() error {
	c := &r.snapshotClient
	space, size := r.store.MeasureSpace(), c.download.Size()
	if space.Subtract(size).GetLevel() < store.SpaceExhausted {
		return nil
	}
	err := fmt.Errorf("%w: the installation of %d downloaded bytes would not fit", store.ErrDiskFull, size)
	r.mutex.Lock()
	limit := r.space.stateLimit
	r.mutex.Unlock()
	if limit > 0 && size > limit && size > space.ReserveBytes/16 && space.CountBytesAbove(store.SpaceExhausted)+size > space.ReserveBytes/8 {
		c.discard()
		return err
	}
	// Only saved chunks make maintenance prune for their installation.
	return errors.Join(err, c.save(c.savedAt))
}

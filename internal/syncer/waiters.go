package syncer

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
)

// maxAwaitedBlocks limits the blocks that are checked against the horizon at one time.
const maxAwaitedBlocks = 64

// blockWaiter is a local call that waits for a block to be merged here, or saved by a relay.
type blockWaiter struct {
	id        block.ID
	onRelayed func()
}

// AwaitBlock has the peers check whether a block is behind the horizon, where this replica cannot look it up. Unless it
// is nil, onRelayed is called when a relay beyond other tablets reports the block, and must not block. cancel ends both.
func (r *Replica) AwaitBlock(id block.ID, onRelayed func()) (cancel func()) {
	waiter := &blockWaiter{id, onRelayed}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiters = append(r.waiters, waiter)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.waiters = slices.DeleteFunc(r.waiters, func(other *blockWaiter) bool { return other == waiter })
	}
}

// listPossiblyPruned returns blocks that something waits for, and that may be behind the horizon.
// Local calls come last, since they may name any number of blocks that do not exist.
func (r *Replica) listPossiblyPruned() (ids []block.ID) {
	if r.store.View().Horizon.End == 0 {
		return nil
	}
	addIDs := func(candidates ...block.ID) {
		for _, id := range candidates {
			if len(ids) < maxAwaitedBlocks && !slices.Contains(ids, id) && !r.isStored(id) {
				ids = append(ids, id)
			}
		}
	}
	for _, s := range r.sessions {
		if query := s.confirm.awaited; query != nil {
			addIDs(query.IDs...)
		}
	}
	addIDs(r.listTargetHeads(maxAwaitedBlocks)...)
	for _, waiter := range r.waiters {
		addIDs(waiter.id)
	}
	return ids
}

package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// maxAwaitedBlocks limits the blocks that are identified by peers at one time.
const maxAwaitedBlocks = 64

// blockWaiter is a local call that waits for a block to be merged here, or saved by a relay.
type blockWaiter struct {
	ref       block.Ref
	onRelayed func()
}

// AwaitBlock has the peers identify a block without a dot, which this replica cannot look up if it is in a hole. Unless it
// is nil, onRelayed is called once if a query proves the copy for which WaitForRelay waits, and must not block. cancel ends both.
func (r *Replica) AwaitBlock(ref block.Ref, onRelayed func()) (cancel func()) {
	waiter := &blockWaiter{ref, onRelayed}
	// A periodic check of a relay visits all its sessions, so requests do not advance it.
	isUrgent := ref.Dot.IsLegacy() && onRelayed == nil && !r.config.IsRelay && r.store.View().Horizon.End > 0 && !r.isMerged(ref)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiters = append(r.waiters, waiter)
	if ref.Dot.IsLegacy() && onRelayed == nil {
		r.gaps.nextCheck = time.Time{}
	}
	if isUrgent {
		r.nextCheck = time.Time{}
		sendSignal(r.tickRequests)
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.waiters = slices.DeleteFunc(r.waiters, func(other *blockWaiter) bool { return other == waiter })
	}
}

// listUnidentified returns blocks without a dot that something waits for, and that may be in a hole.
// Local calls come last, since they may name any number of blocks that do not exist.
func (r *Replica) listUnidentified() (refs []block.Ref) {
	if r.store.View().Horizon.End == 0 {
		return nil
	}
	addRefs := func(candidates ...block.Ref) {
		for _, ref := range candidates {
			if ref.Dot.IsLegacy() && len(refs) < maxAwaitedBlocks && !slices.Contains(refs, ref) && !r.isMerged(ref) {
				refs = append(refs, ref)
			}
		}
	}
	addRefs(r.readiness.machine.ListUnmergedHeads(maxAwaitedBlocks)...)
	for _, waiter := range r.waiters {
		addRefs(waiter.ref)
	}
	return refs
}

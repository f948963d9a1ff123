package syncer

import (
	"sync"
	"time"
)

// bulkLeaseDuration frees the slot of a step that waits for the disk, so that a hung read delays no other peer.
const bulkLeaseDuration = 200 * time.Millisecond

// runThrottled runs step, which is part of the work on blockCount blocks, unless it must be tried again.
//
// Bulk work for tablets shares a few slots. The run queue then stays short for handshakes, uploads,
// live packs and the streams to relays, which carry the live traffic of all their tablets.
func (d *sender) runThrottled(blockCount uint64, step func() error) error {
	if blockCount <= maxSharedLiveBlocks || d.session.peer.IsRelay {
		return step()
	}
	if !d.acquireBulkSlot() {
		return nil
	}
	release := sync.OnceFunc(func() { <-d.session.replica.bulkSlots })
	defer release()
	defer time.AfterFunc(bulkLeaseDuration, release).Stop()
	return step()
}

// acquireBulkSlot gives up after workingInterval, so that a queued peer still gets replies and does not turn elsewhere.
func (d *sender) acquireBulkSlot() bool {
	slots := d.session.replica.bulkSlots
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	select {
	case slots <- struct{}{}:
		return true
	case <-time.After(workingInterval):
		d.session.queueUnlocked(&Message{kind: kindWorking})
		return false
	}
}

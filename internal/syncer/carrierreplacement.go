package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/wire"
)

// A peer of the fourth release gives no verdict. If it has merged a staged carrier and all that this node has, its state
// is the result of that merge, so the node takes that state instead. The installation still checks each version.

// carrierReplacement belongs to the goroutine of Maintain.
type carrierReplacement struct {
	// isActive holds from the request for state until the staged blocks have been ingested again.
	isActive bool
	retry    backoff.Backoff
	// logEnd and storedCount are those of the view in which the wait began, or zero. They are fixed then, so that live writes cannot outrun the announcements.
	logEnd, storedCount uint64
}

// replaceUndecidedCarriers runs in Maintain.
func (r *Replica) replaceUndecidedCarriers(now time.Time) {
	c, view := &r.carrierReplacement, r.store.View()
	isWaiting := view.StagedCount > 0 && view.MissingCount == 0 && !view.IsSweeping && len(r.store.ListUndecided()) > 0
	if !isWaiting {
		c.logEnd, c.storedCount = 0, 0
	} else if c.storedCount == 0 {
		c.logEnd, c.storedCount = view.End, view.BlockCount+view.StagedCount
	}
	if !isWaiting && !c.isActive {
		if view.StagedCount == 0 {
			c.retry.Reset()
		}
		return
	}
	r.mutex.Lock()
	isDownloading := r.isDownloading() || r.snapshotClient.AwaitsSender(now)
	var sender *Session
	if isWaiting && c.retry.IsDue(now) && !r.undecided.isAsking {
		storedCount := view.BlockCount + view.StagedCount
		if view.Replication.ReplicatedEnd >= c.logEnd {
			storedCount = min(storedCount, c.storedCount)
		}
		sender = r.findCarrierReplacer(now, storedCount)
	}
	if sender != nil {
		c.isActive = true
		c.retry.RecordFailure(now, slowProbePolicy)
		r.store.DropUndecided() // An installation waits for the open versions.
		sender.requestState(now, download.PurposeCatchUp)
		r.updateSchedule(now)
	}
	r.mutex.Unlock()
	if c.isActive && sender == nil && !isDownloading {
		c.isActive = r.store.FindUndecidedCarriers() != nil // The store has logged a failure.
	}
}

// findCarrierReplacer returns a relay whose heads are stored here, and which has at least storedCount blocks. It returns nil while any peer can give a verdict.
func (r *Replica) findCarrierReplacer(now time.Time, storedCount uint64) *Session {
	if slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return !s.hasFailed && !s.peer.IsReadOnly && s.hasCapability(wire.CapabilityVerdicts)
	}) {
		return nil
	}
	for _, s := range r.sessions {
		if s.peer.IsRelay && s.isPeerReady() && s.canSendSnapshot(now) && s.offer.latest.End >= storedCount && s.hasStagedHeads() {
			return s
		}
	}
	return nil
}

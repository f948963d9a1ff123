package syncer

import (
	"context"
	"time"

	"github.com/norvane/dagkv/internal/download"
)

// Maintain does one step of the slow work that is due: repairing, installing a snapshot, or
// pruning. It reports whether there is more. One goroutine calls it, about once a second.
func (r *Replica) Maintain(ctx context.Context, now time.Time) (more bool) {
	// Each extent of a layer asks for a step, and the other work would delay its merge.
	more = r.advanceLayers(now)
	if r.layerClient.GetStatus().IsActive && now.Sub(r.maintainedAt).Abs() < time.Second {
		return more
	}
	r.maintainedAt = now
	return r.maintainStore(ctx, now) || more
}

func (r *Replica) maintainStore(ctx context.Context, now time.Time) (more bool) {
	r.saveRecord(now)
	r.releaseIdlePins(now)
	r.maintainVerificationRecord(now)
	r.saveEndorsements()
	r.maintainUndecided()
	r.replaceUndecidedCarriers(now)
	if err := r.maintainJournal(now); err != nil {
		r.logger.Debug("cannot update the journal yet", "error", err)
	}
	hasDiskWork := r.maintainDisk(ctx, now)
	hasDiskWork = r.server.StepEncoder(ctx) || hasDiskWork
	r.server.TrimSegments()
	hasDiskWork = r.maintainLibrary(ctx, now) || hasDiskWork
	r.mutex.Lock()
	step := r.snapshotClient.GetStep()
	r.mutex.Unlock()
	if step == download.StepInstalling {
		r.installSnapshot(ctx, now)
		r.saveRecord(now) // The installation has added a hole.
		return hasDiskWork
	}
	r.updateDiskForecast(now)
	r.discardSuspendedDownloads(now)
	hasDiskWork = r.maintainErasure(ctx, now) || hasDiskWork
	if step == download.StepNone {
		r.discardUnneededDownload(now)
		if err := r.store.CheckFilledHistory(); err != nil {
			r.logger.Debug("cannot check the filled history yet", "error", err)
		}
	}
	hasSpaceWork := r.maintainSpace(ctx, now)
	hasDiskWork = r.maintainPurges(now) || hasDiskWork
	hasDiskWork = r.forgetSuperseded(now) || hasDiskWork
	return r.maintainStateDigest(now) || hasSpaceWork || hasDiskWork
}

// MaintenanceRequests signals that Maintain has work before its next second.
func (r *Replica) MaintenanceRequests() <-chan struct{} { return r.maintenanceRequests }

// TickRequests signals that Tick has work before the time that it last returned.
func (r *Replica) TickRequests() <-chan struct{} { return r.tickRequests }

func (r *Replica) requestMaintenance() { sendSignal(r.maintenanceRequests) }

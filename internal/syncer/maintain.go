package syncer

import (
	"context"
	"time"
)

// Maintain does one step of the slow work that is due: repairing, installing a snapshot, or
// pruning. It reports whether there is more. One goroutine calls it, about once a second.
func (r *Replica) Maintain(ctx context.Context, now time.Time) (more bool) {
	r.releaseIdlePins(now)
	hasDiskWork := r.maintainDisk(now)
	r.mutex.Lock()
	step := r.snapshotClient.step
	r.mutex.Unlock()
	if step == stepInstalling {
		r.installSnapshot(ctx, now)
		return hasDiskWork
	}
	if step == stepNone {
		r.discardUnneededDownload(now)
	}
	return r.maintainSpace(ctx, now) || hasDiskWork
}

// MaintenanceRequests signals that Maintain has work before its next second.
func (r *Replica) MaintenanceRequests() <-chan struct{} { return r.maintenanceRequests }

func (r *Replica) requestMaintenance() { sendSignal(r.maintenanceRequests) }

package layersync

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/store"
)

// repairer fetches the values that a damaged layer file has lost. It is not safe for concurrent use.
type repairer struct {
	// fetch is nil between two attempts. It has last brought bytes at progressAt.
	fetch      *ContentFetch
	progressAt time.Time
	hasFailed  bool
	retry      backoff.Backoff
	// failureCount is that of the consecutive attempts.
	failureCount int
}

// advance stores what has arrived, and starts the next attempt once that is due.
func (r *repairer) advance(now time.Time, destination *store.Store, wake func()) {
	if r.fetch != nil {
		result := r.fetch.takeResult()
		if result.byteCount > 0 {
			r.progressAt = now
		}
		isStalled := now.Sub(r.progressAt) >= stallTimeout
		r.hasFailed = destination.RepairValues(result.contents) != nil || r.hasFailed || result.hasUnavailable || isStalled
		switch {
		case !result.isDone && !isStalled:
			return
		case r.hasFailed:
			r.retry.RecordFailure(now, retryPolicy)
			r.fetch, r.hasFailed, r.failureCount = nil, false, r.failureCount+1
		default:
			*r = repairer{}
		}
	}
	if damaged := destination.ListDamagedValues(); len(damaged) > 0 && r.retry.IsDue(now) {
		r.fetch, r.progressAt = &ContentFetch{FailureCount: r.failureCount, wake: wake, pending: slices.Clone(damaged)}, now
	}
}

package dagkv

import (
	"errors"
	"time"

	"github.com/norvane/dagkv/internal/instance"
)

// mergePassesPerAge leaves the erasure that follows two passes within the margin of a quarter of Options.RetentionAge.
const mergePassesPerAge = 16

// saveMerges keeps the replaced members of concurrent patches from outliving Options.RetentionAge. A tablet leaves a document
// to the relays for one pass, so that 4,000 of them do not all write it.
func (n *Node) saveMerges(run *instance.Run) {
	interval := max(n.options.RetentionAge/mergePassesPerAge, time.Second)
	var savedEnd, previousEnd, savedTimeline uint64
	// The process may run for less than one interval.
	for delay, passCount := min(interval, time.Minute), 1; ; passCount++ {
		select {
		case <-time.After(delay):
		case <-run.Running.Done():
			return
		}
		if !n.maySaveMerges(run) {
			delay = min(interval, time.Minute)
			continue
		}
		view := run.Store.View()
		timeline, end := run.GetWatchTimeline(view), previousEnd
		if previousEnd = view.End; n.isRelay() {
			end = view.End
		}
		var err error
		if end != savedEnd || timeline != savedTimeline {
			err = n.table.SaveMerges(run.Running, end)
		}
		if errors.Is(err, ErrTooLarge) || errors.Is(err, ErrForbidden) {
			n.logger.Warn("a member that a concurrent patch has replaced stays past the retention age", "error", err)
		} else if err != nil {
			delay = min(interval, time.Minute)
			continue
		}
		if savedEnd, savedTimeline = end, timeline; passCount > 1 {
			delay = interval
		}
	}
}

// maySaveMerges is false on a node that may lack a put or a delete which the relays have. Its merge would be concurrent with that write,
// and so become a conflict, or the value of a purged key.
func (n *Node) maySaveMerges(run *instance.Run) bool {
	host := attachmentHost{n, run}
	if !n.isRelay() {
		return host.IsCurrent() && n.Status().NoRelaySince.IsZero()
	}
	return host.IsCurrent() || len(host.ListRelays()) == 0 && host.IsIsolated()
}

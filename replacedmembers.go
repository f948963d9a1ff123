package dagkv

import (
	"time"

	"github.com/norvane/dagkv/internal/instance"
)

const (
	// replacedMemberPassesPerAge reports a member within the margin of a quarter of Options.RetentionAge.
	replacedMemberPassesPerAge = 16
	// overduePassInterval bounds how long the report outlasts its remedy.
	overduePassInterval = 10 * time.Minute
)

// trackReplacedMembers sets hasOverdueMembers while concurrent patches keep a replaced member past Options.RetentionAge.
func (n *Node) trackReplacedMembers(run *instance.Run) {
	interval := max(n.options.RetentionAge/replacedMemberPassesPerAge, time.Second)
	var scannedEnd, scannedTimeline uint64
	var key string
	var since time.Time
	// The process may run for less than one interval.
	for delay := min(interval, time.Minute); ; {
		select {
		case <-time.After(delay):
		case <-run.Running.Done():
			return
		}
		view := run.Store.View()
		if timeline := run.GetWatchTimeline(view); view.End != scannedEnd || timeline != scannedTimeline {
			var err error
			if key, since, err = n.table.FindReplacedMembers(run.Running); err != nil {
				delay, scannedEnd = min(interval, time.Minute), 0
				continue
			}
			scannedEnd, scannedTimeline = view.End, timeline
		}
		isOverdue := key != "" && time.Since(since) > n.options.RetentionAge
		n.hasOverdueMembers.Store(isOverdue)
		if delay = interval; isOverdue {
			n.logger.Warn("concurrent patches keep a replaced member past the retention age; patch the key again", "key", key)
			delay = min(interval, overduePassInterval)
		}
	}
}

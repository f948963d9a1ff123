package dagkv

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

const (
	// replacedMemberPassesPerAge reports a member within the margin of a quarter of Options.RetentionAge.
	replacedMemberPassesPerAge = 16
	// overduePassInterval bounds how long the report outlasts the erasure.
	overduePassInterval = 10 * time.Minute
	// replacedMemberSetting has the timeline and the memberDeadlines, so that a restart ends no report.
	replacedMemberSetting = "replaced-members"
	// liveEnd is the memberDeadline.end of a member that no write has superseded.
	liveEnd = math.MaxUint64
)

// memberDeadline describes a replaced member that was the oldest in some pass. It stands for the later ones, whose deadlines follow its own.
type memberDeadline struct {
	overdueAt time.Time
	// The block at log position has replaced the member, and one below end has superseded the versions that have it.
	position, end uint64
}

// memberDeadlines has the members that may still be in a file. Only the last one can have liveEnd.
type memberDeadlines []memberDeadline

// update takes the result of a pass that has ended at now, with logEnd blocks. position is liveEnd if it has found no member.
func (d memberDeadlines) update(now time.Time, age time.Duration, schedule *syncer.ErasureSchedule, position, logEnd uint64) memberDeadlines {
	hasLive := len(d) > 0 && d[len(d)-1].end == liveEnd
	if hasLive && d[len(d)-1].position != position {
		last := &d[len(d)-1]
		// A member that is superseded in time gets the margin of every erasure, less the delay of its boundary.
		if last.end, hasLive = logEnd, false; !now.After(last.overdueAt) {
			last.overdueAt = last.overdueAt.Add(age/8 + overduePassInterval)
		}
	}
	if mergedAt, found := schedule.FindMergeTime(position); found && !hasLive {
		d = append(d, memberDeadline{mergedAt.Add(age), position, liveEnd})
	} else if found && mergedAt.Add(age).Before(d[len(d)-1].overdueAt) {
		d[len(d)-1].overdueAt = mergedAt.Add(age) // The age is shorter, or the clock has been set back.
	}
	return slices.DeleteFunc(d, func(deadline memberDeadline) bool { return deadline.end <= schedule.ErasedEnd })
}

func (d memberDeadlines) isOverdue(now time.Time) bool {
	return slices.ContainsFunc(d, func(deadline memberDeadline) bool { return now.After(deadline.overdueAt) })
}

// encode returns nil if d is empty.
func (d memberDeadlines) encode(timeline uint64) (encoded []byte) {
	for _, deadline := range d {
		encoded = codec.AppendUints(encoded, timeline, uint64(deadline.overdueAt.UnixMilli()), deadline.position, deadline.end)
	}
	return encoded
}

// decodeMemberDeadlines omits those of another timeline, since the history after a restore or a rebuild counts as new.
func decodeMemberDeadlines(encoded []byte, timeline uint64) (d memberDeadlines) {
	for reader := codec.NewReader(encoded); reader.Len() > 0 && reader.Uint() == timeline && reader.Err() == nil; {
		d = append(d, memberDeadline{time.UnixMilli(int64(reader.Uint())), reader.Uint(), reader.Uint()})
	}
	return d
}

// trackReplacedMembers sets hasOverdueMembers while a member that concurrent patches have replaced is stored past Options.RetentionAge.
// A write of its key does not end that: the versions that it supersedes stay until that write has reached the age.
func (n *Node) trackReplacedMembers(run *instance.Run) {
	interval := max(n.options.RetentionAge/replacedMemberPassesPerAge, time.Second)
	var scannedEnd, scannedTimeline, position uint64
	var key string
	// The process may run for less than one interval.
	for delay := min(interval, time.Minute); ; {
		select {
		case <-time.After(delay):
		case <-run.Running.Done():
			return
		}
		delay = min(interval, time.Minute)
		view, schedule := run.Store.View(), run.Replica.GetErasureSchedule()
		saved, err := run.Store.GetSetting(replacedMemberSetting)
		if err != nil || schedule == nil || schedule.Timeline != run.Replica.Timeline() {
			continue
		}
		if timeline := run.GetWatchTimeline(view); view.End != scannedEnd || timeline != scannedTimeline {
			if key, position, err = n.table.FindReplacedMembers(run.Running); err != nil {
				scannedEnd = 0
				continue
			} else if key == "" {
				position = liveEnd
			}
			scannedEnd, scannedTimeline = view.End, timeline
		}
		now := time.Now()
		deadlines := decodeMemberDeadlines(saved, schedule.Timeline).update(now, n.options.RetentionAge, schedule, position, run.Store.View().End)
		if encoded := deadlines.encode(schedule.Timeline); !bytes.Equal(encoded, saved) {
			_ = run.Store.PutSettings(store.Setting{Name: replacedMemberSetting, Value: encoded}) // The next pass repeats the update.
		}
		isOverdue := deadlines.isOverdue(now)
		n.hasOverdueMembers.Store(isOverdue)
		if delay = interval; isOverdue {
			delay = min(interval, overduePassInterval)
			if last := deadlines[len(deadlines)-1:]; last[0].end == liveEnd && last.isOverdue(now) {
				n.logger.Warn("concurrent patches keep a replaced member past the retention age; patch the key again", "key", key)
			}
		}
	}
}

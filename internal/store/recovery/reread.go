package recovery

import "time"

// The interval between two attempts to read unreadable data doubles between these.
const minRereadInterval, maxRereadInterval = time.Second, time.Hour

// RereadSchedule spaces the attempts to read unreadable data, at intervals that double. Its zero value is due.
type RereadSchedule struct {
	lastTime time.Time
	interval time.Duration
}

// IsDue reports whether an attempt is due, and then counts it as made.
func (s *RereadSchedule) IsDue(now time.Time) bool {
	if now.Sub(s.lastTime).Abs() < s.interval {
		return false
	}
	s.lastTime, s.interval = now, min(max(2*s.interval, minRereadInterval), maxRereadInterval)
	return true
}

// Reset makes the next attempt due, and restarts the intervals.
func (s *RereadSchedule) Reset() { s.interval = 0 }

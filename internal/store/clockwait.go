package store

import "time"

// MaxClockLead is how far a version may be ahead of the clock before that counts as the error of another clock, for which no write waits.
const MaxClockLead = 500 * time.Millisecond

// clockWait is the latest version time for which a local write waits.
type clockWait struct {
	versionMillis int64
	// end has a monotonic reading, so a step of the wall clock prolongs no wait.
	end time.Time
}

// addOperations returns when the clock reaches the versions of operations, apart from those that follow a wrong clock.
// Each version of a key is at least 1 ms after the last, so local writes in progress can exceed MaxClockLead by themselves.
func (c *clockWait) addOperations(operations []Operation, now time.Time) time.Time {
	nowMillis, latest := now.UnixMilli(), clockWait{end: now}
	for i := range operations {
		wait := clockWait{versionMillis: int64(operations[i].Version.Time)}
		switch leadMillis := wait.versionMillis - nowMillis; {
		case leadMillis <= 0:
			continue
		case leadMillis <= MaxClockLead.Milliseconds():
			wait.end = now.Add(time.Duration(leadMillis) * time.Millisecond)
		case wait.versionMillis <= c.versionMillis+1:
			wait.end = c.end.Add(time.Duration(wait.versionMillis-c.versionMillis) * time.Millisecond)
		}
		if wait.end.After(latest.end) {
			latest = wait
		}
	}
	if latest.versionMillis > c.versionMillis || !c.end.After(now) {
		*c = latest
	}
	return latest.end
}

package store

import (
	"errors"
	"math"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// maxLocalLead is how far the local writes in progress may date a key ahead. The rest of MaxClockLead is for other nodes' writes and clocks.
const maxLocalLead = MaxClockLead / 5

// maxCommittedLead replaces maxLocalLead for writes that a pause or a stalled disk has delayed beyond their reservations.
const maxCommittedLead = MaxClockLead / 2

// ErrVersionRate is a write that would exceed maxCommittedLead. Its caller repeats it with a new reservation.
var ErrVersionRate = errors.New("local writes of a key exceed one version per millisecond")

// versionLimiter limits each key to one local version per millisecond. The versions of a key are at least 1 ms apart,
// so faster commits would date it ahead, which other nodes would take for a wrong clock.
type versionLimiter struct {
	mutex sync.Mutex
	keys  map[string]keyReservations
}

// keyReservations is the state of a key that has writes in progress.
type keyReservations struct {
	count int
	// end is the end of the last reserved millisecond.
	end time.Time
	// leadEnd is when the clock has made up for the lead that the committed writes with LimitedKeys have added.
	leadEnd time.Time
	// lastVersion is that of the last unconditional operation that was dated after its start, lastStartMillis.
	lastVersion     block.Version
	lastStartMillis uint64
}

// ReserveVersions reserves a millisecond for each element of keys, and returns the earliest time at which to call Write.
// The caller sets Write.Now before it waits, and calls release after a failure or at Write.ReturnTime.
func (s *Store) ReserveVersions(keys []string) (commitTime time.Time, release func()) {
	l := &s.writes.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.keys == nil {
		l.keys = make(map[string]keyReservations, len(keys))
	}
	now := time.Now()
	var maxLead time.Duration
	for _, key := range keys {
		reserved := l.keys[key]
		lead := time.Millisecond
		if reserved.end.After(now) {
			lead += min(reserved.end.Sub(now), time.Duration(reserved.count)*time.Millisecond) // A failed write delays no later one.
		}
		reserved.count, reserved.end = reserved.count+1, now.Add(lead)
		l.keys[key], maxLead = reserved, max(maxLead, lead)
	}
	return now.Add(maxLead - maxLocalLead), func() { l.releaseKeys(keys) }
}

func (l *versionLimiter) releaseKeys(keys []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range keys {
		if reserved := l.keys[key]; reserved.count > 1 {
			reserved.count--
			l.keys[key] = reserved
		} else {
			delete(l.keys, key)
		}
	}
	if len(l.keys) == 0 {
		l.keys = nil // A map does not shrink.
	}
}

// recordVersions omits patches and operations that name versions, whose values may contain those of writes that began later.
func (l *versionLimiter) recordVersions(write *Write) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	startMillis := uint64(write.Now.UnixMilli())
	for i := range write.Operations {
		operation := &write.Operations[i]
		if operation.Condition != nil && operation.ReplacedTime != math.MaxInt64 || operation.Version.Time <= startMillis {
			continue
		}
		if reserved, found := l.keys[string(operation.Key)]; found {
			reserved.lastVersion, reserved.lastStartMillis = operation.Version, startMillis
			l.keys[string(operation.Key)] = reserved
		}
	}
}

// recordLeads counts 1 ms for each version that is ahead of the clock, so the lead of a wrong clock delays no write.
func (l *versionLimiter) recordLeads(write *Write) {
	if len(write.LimitedKeys) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	for i := range write.Operations {
		operation := &write.Operations[i]
		if int64(operation.Version.Time) <= now.UnixMilli() {
			continue
		}
		if reserved, found := l.keys[string(operation.Key)]; found {
			reserved.leadEnd = now.Add(max(reserved.leadEnd.Sub(now), 0) + time.Millisecond)
			l.keys[string(operation.Key)] = reserved
		}
	}
}

// checkRate returns ErrVersionRate if one of keys has exceeded maxCommittedLead.
func (l *versionLimiter) checkRate(keys []string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maxLeadEnd := time.Now().Add(maxCommittedLead)
	for _, key := range keys {
		if l.keys[key].leadEnd.After(maxLeadEnd) {
			return ErrVersionRate
		}
	}
	return nil
}

// getStartMillis returns an upper bound for the time at which the write of version began.
func (l *versionLimiter) getStartMillis(key []byte, version block.Version) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if reserved := l.keys[string(key)]; reserved.lastVersion == version {
		return reserved.lastStartMillis
	}
	return version.Time
}

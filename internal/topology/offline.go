package topology

import (
	"errors"
	"syscall"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// A tablet that has been offline for long dials in rounds, between which its radio can sleep.
const (
	// offlineBackoffDelay is how long a tablet dials at the full rate.
	offlineBackoffDelay = 2 * time.Minute
	// MaxOfflineInterval is the longest time between two rounds. If the app does not report network
	// changes, it leaves two thirds of the promised 60 s for the catch-up, or one third after a failed round.
	MaxOfflineInterval = backoff.ConvergenceTime / 3
	// From about 50 minutes on, the backlog needs more of those 60 s: at 5 Mbit/s, the time offline over backlogTimeDivisor.
	// The interval then shrinks, down to longOfflineInterval.
	backlogTimeDivisor  = 72
	longOfflineInterval = MaxOfflineInterval / 2
	// offlineIntervalDivisor makes the interval a share of the time offline.
	offlineIntervalDivisor = 8
)

// offlineSchedule holds the current round, which lasts for maxRedialDelay/2, and then until it has dialled every relay.
type offlineSchedule struct{ roundStartTime, roundEndTime, nextRoundTime time.Time }

func (p *Planner) updateOfflineSchedule(now time.Time) {
	offlineDuration := now.Sub(p.lastRelayTime)
	if offlineDuration < offlineBackoffDelay {
		p.offline = offlineSchedule{}
	} else if p.isDue(p.offline.nextRoundTime, now) {
		spareTime := max(backoff.ConvergenceTime-now.Sub(p.absenceStartTime)/backlogTimeDivisor, longOfflineInterval)
		interval := min(offlineDuration/offlineIntervalDivisor, MaxOfflineInterval, spareTime)
		p.offline = offlineSchedule{now, now.Add(maxRedialDelay / 2), now.Add(interval/2 + p.addJitter(interval/2))}
	}
}

// isDeferredOffline reports whether entry, which has failed, waits for the next round. The
// address of a tablet does so only while this node has no link at all. A dial without
// a route sends no packet, so seeds and neighbours are not deferred for it.
func (p *Planner) isDeferredOffline(entry *addressEntry, now time.Time) bool {
	if (entry.isSeed || entry.isNeighbour) && errors.Is(entry.lastError, syscall.ENETUNREACH) {
		return false
	}
	since := p.lastLinkTime
	if entry.isRelay() {
		if entry.lastDialTime.Before(p.offline.roundStartTime) {
			return false
		}
		since = p.lastRelayTime
	}
	return !p.isRelay() && entry.failureCount > 0 && now.Sub(since) >= offlineBackoffDelay && !now.Before(p.offline.roundEndTime)
}

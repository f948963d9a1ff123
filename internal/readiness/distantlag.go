package readiness

import (
	"slices"
	"time"
)

// A relay reports its lag relative to its own peers, which may all lag. So the count in a report from a relay
// that is not connected here is also compared with this relay's count at the time of that report.

// maxReportDelay is how old a forwarded report is taken to be, since the relays' clocks differ.
const maxReportDelay = MaxInFlightAge

// distantReportInterval replaces heartbeatInterval while hasDistantRelay holds, since that relay knows this one's lag only from reports.
const distantReportInterval = MaxInFlightAge

// hasDistantRelay reports whether a relay is neither connected here, nor revoked, nor reported to be disconnected.
func (t *Table) hasDistantRelay(now time.Time) bool {
	return slices.ContainsFunc(t.relays, func(e *entry) bool {
		return e.direct == nil && (e.Report.Revision == 0 || t.isReportedConnected(now, e)) && !t.owner.isRevoked(e.Name)
	})
}

// countSample is the most blocks that this relay or a peer had merged at a time.
type countSample struct {
	time  time.Time
	count uint64
}

// recordFleetCount keeps one sample a second, back to the newest one that is maxReportDelay old.
func (t *Table) recordFleetCount(now time.Time, count uint64) {
	if last := len(t.fleetCounts) - 1; last < 0 || now.Sub(t.fleetCounts[last].time).Abs() >= time.Second {
		t.fleetCounts = append(t.fleetCounts, countSample{now, count})
	}
	for len(t.fleetCounts) > 1 && now.Sub(t.fleetCounts[1].time).Abs() >= maxReportDelay {
		t.fleetCounts = t.fleetCounts[1:]
	}
}

// getDelayedFleetCount returns the count of maxReportDelay ago, or 0 before the first sample.
func (t *Table) getDelayedFleetCount() uint64 {
	if len(t.fleetCounts) == 0 {
		return 0
	}
	return t.fleetCounts[0].count
}

// countReportedLag returns the lag of a relay as of its report.
func (e *entry) countReportedLag() uint64 {
	if e.direct == nil && e.fleetCountAtReport > e.Report.SharedCount+MaxInFlightBlocks {
		return max(e.Report.LagBlocks, e.fleetCountAtReport-e.Report.SharedCount)
	}
	return e.Report.LagBlocks
}

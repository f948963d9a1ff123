package readiness

import (
	"testing"
	"time"
)

func TestFutureLastContactCountsFromItsDiscovery(t *testing.T) {
	table, contact := NewTable(Identity{Name: "relay", IsRelay: true}, nil), startTime.Add(24*time.Hour)
	table.AddPeer(contact, "tablet", false)
	table.Observe(contact, "tablet", Condition{LastContact: contact}, true)
	table.RecordDisconnect("tablet")
	for _, elapsed := range []time.Duration{0, time.Minute, 25 * time.Hour} {
		if observed := table.ListFleet(startTime.Add(elapsed), 0)[1].Report.LastContact; !observed.Equal(startTime) {
			t.Errorf("LastContact is %s after %s, expected %s", observed, elapsed, startTime)
		}
	}
}

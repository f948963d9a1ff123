package readiness

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// Release 10de175 raises the revision of a standby's amendment by 1, which ties with the reporter's retraction.
func TestKnownFaultStoppedTabletStaysConnectedWithAnEarlierStandby(t *testing.T) {
	f := newObservingRelays()
	source, standby := f.tables[0], f.tables[1]
	source.Observe(f.now, "tablet", makeCondition(f.now, 0), true)
	f.runFor(1)
	amendment := standby.byName["tablet"].Device
	amendment.Report.Condition = makeCondition(f.now, 1)
	amendment.Report.Revision++
	f.deliver(1, amendment)
	f.deliver(2, amendment)
	source.Observe(f.now, "tablet", amendment.Report.Condition, true)
	source.RecordDisconnect("tablet")
	f.deliver(0, amendment)
	if f.runFor(120); f.getReport(0, "tablet").IsConnected {
		t.Fatal("the reporter lists the tablet as connected")
	}
	knownfault.ExpectFailure(t, !f.getReport(2, "tablet").IsConnected, "a third relay lists a stopped tablet as connected")
}

func TestKnownFaultLagOfADistantRelayIsThatOfItsLastReport(t *testing.T) {
	const blocksPerSecond = 250
	f := newTestRelays(2, func(int, int) bool { return false })
	near, distant := f.tables[0], f.tables[1]
	distant.AddRelay("relay0")
	var lagCount uint64
	for range heartbeatInterval/time.Second - 1 {
		f.now, lagCount = f.now.Add(time.Second), lagCount+blocksPerSecond
		near.Observe(f.now, "relay0", Condition{LastContact: f.now, SharedCount: 100 + lagCount}, false)
		distant.Observe(f.now, "relay1", makeCondition(f.now, 0), false)
		for _, device := range distant.TakeUpdates(f.now) {
			f.deliver(0, device)
		}
	}
	report := f.getReport(0, "relay1")
	if !report.IsConnected {
		t.Fatalf("relay0 reports %+v of relay1, expected a connection", report)
	}
	knownfault.ExpectFailure(t, report.LagBlocks > 0, fmt.Sprintf("a relay that lacks %d blocks is listed without a lag", lagCount))
}

package readiness

import (
	"testing"
	"time"
)

// The amendment raises the revision by 1, and so ties with the reporter's retraction. Only unreleased builds, from d3e5c4e until c4436bb, did that.
func TestStoppedTabletIsDisconnectedWithAnEarlierStandby(t *testing.T) {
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
	if f.getReport(2, "tablet").IsConnected {
		t.Error("a third relay lists a stopped tablet as connected")
	}
}

// No update is delivered, and the amendment has no position. Only the marks make the digests differ.
func TestSummariesResolveARevisionTie(t *testing.T) {
	f := newObservingRelays()
	source := f.tables[0]
	source.RaiseMark("tablet", servedMark, 0)
	source.Observe(f.now, "tablet", makeCondition(f.now, 0), true)
	f.runFor(1)
	amendment := f.tables[1].byName["tablet"].Device
	amendment.Report.Position, amendment.Report.UnreplicatedBlocks = Position{}, 1
	amendment.Report.Revision++
	f.deliver(1, amendment)
	source.RecordDisconnect("tablet")
	source.TakeUpdates(f.now)
	f.runFor(10)
	for relay, table := range f.tables {
		if report := f.getReport(relay, "tablet"); report.IsConnected || report.UnreplicatedBlocks != 1 || table.GetDigest() != source.GetDigest() {
			t.Errorf("relay%d reports %+v, expected no connection, 1 unreplicated block and the digest of relay0", relay, report)
		}
	}
}

func TestLagOfADistantRelayRisesBetweenHeartbeats(t *testing.T) {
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
	const maxOmittedCount = 11 * blocksPerSecond
	if report.LagBlocks > lagCount || report.LagBlocks+maxOmittedCount < lagCount {
		t.Errorf("LagBlocks = %d, expected %d to %d", report.LagBlocks, lagCount-maxOmittedCount, lagCount)
	}
}

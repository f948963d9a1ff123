package sim

import (
	"testing"
	"time"
)

// The clock is simulated, so the latency is exact and repeats in every run.
func TestFleetDeliversEachBlockOnceWithinASecond(t *testing.T) {
	t.Parallel()
	report, err := RunFleet(FleetConfig{Seed: 1, RelayCount: 4, TabletCount: 24, ReaderCount: 12, WritesPerSecond: 100, Duration: 3 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if report.WriteCount < 200 || report.LatencyP50 < 2*minTabletDelay || report.LatencyMax > time.Second {
		t.Errorf("report = %+v, expected about 300 writes that take from %v to 1s", report, 2*minTabletDelay)
	}
	if report.Reader.BytesReceived == 0 || report.LastRelay.BytesSent < 12*report.Reader.BytesReceived {
		t.Errorf("the last relay has cost %+v, expected 12 readers with cost %+v", report.LastRelay, report.Reader)
	}
	if report.TabletCopies != 1 || report.RelayCopies != 1 {
		t.Errorf("copies per block = %v at tablets and %v at relays, expected 1", report.TabletCopies, report.RelayCopies)
	}
}

func TestFleetOutlivesItsRootRelay(t *testing.T) {
	t.Parallel()
	report, err := RunFleet(FleetConfig{Seed: 1, RelayCount: 4, TabletCount: 24, WritesPerSecond: 50, Duration: 10 * time.Second, KilledRelayCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	if report.LatencyP99 > 3*time.Second || report.TabletCopies > 1.02 {
		t.Errorf("report = %+v, expected a p99 of at most 3s and at most 1.02 copies per block at tablets", report)
	}
}

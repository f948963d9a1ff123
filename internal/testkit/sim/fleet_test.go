package sim

import (
	"slices"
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

// The tablets know only their seeds, so every other connection is the planner's decision.
func TestDiscoveredFleetOutlivesARelayAndFaultyLinks(t *testing.T) {
	t.Parallel()
	config := FleetConfig{Seed: 1, RelayCount: 5, TabletCount: 20, WritesPerSecond: 20, Duration: 30 * time.Second, KilledRelayCount: 1, UsesDiscovery: true}
	report, err := RunFleet(config)
	if err != nil {
		t.Fatal(err)
	}
	if report.ConnectionsPerTablet != 2 || report.MaxFollowerCount > 7 || report.LatencyP50 > time.Second {
		t.Errorf("report = %+v, expected 2 connections per tablet, at most 7 followers per relay and a p50 of at most 1s", report)
	}
	config.KilledRelayCount, config.FaultyTabletCount, config.Duration = 0, 10, time.Minute
	if report, err = RunFleet(config); err != nil {
		t.Fatal(err)
	}
	if report.LastReplicaFloor < stallDuration || report.LatencyP99 > 6*time.Second || report.TabletCopies > 1.02 {
		t.Errorf("report = %+v, expected stalls, a p99 of at most 6s and at most 1.02 copies per block at tablets", report)
	}
}

// Every tablet keeps writing, and its link keeps stalling and dropping.
func TestWipedTabletsRecoverAmongSixtyRelays(t *testing.T) {
	t.Parallel()
	config := FleetConfig{
		Seed: 1, RelayCount: 60, TabletCount: 120, WritesPerSecond: 10, Duration: 40 * time.Second,
		UsesDiscovery: true, FaultyTabletCount: 120, WipedTabletCount: 10,
	}
	report, err := RunFleet(config)
	if err != nil {
		t.Fatal(err)
	}
	if t.Log(report.RecoveryTimes); len(report.RecoveryTimes) != config.WipedTabletCount || slices.Max(report.RecoveryTimes) > config.Duration/2 {
		t.Errorf("the recoveries took %v, expected %d that end while the fleet writes", report.RecoveryTimes, config.WipedTabletCount)
	}
}

package topology

import (
	"testing"
	"time"
)

// An hour of peak writes takes up to 50 of the promised 60 s at 5 Mbit/s.
func TestOfflineTabletLeavesTimeForTheBacklogOfAnHour(t *testing.T) {
	network := newTestNetwork(t)
	tablet := network.addNode("tablet", "", "relay:1")
	network.runFor(time.Hour)
	tablet.dialTimes = nil
	network.runFor(10 * time.Minute)
	if count := len(tablet.dialTimes); count < 60 || count > 80 {
		t.Fatalf("the tablet dialled %d times in 10 minutes, expected 60 to 80", count)
	}
	for index, dialTime := range tablet.dialTimes[1:] {
		if delay := dialTime.Sub(tablet.dialTimes[index]); delay > 10*time.Second+stepInterval {
			t.Fatalf("two dials are %v apart, expected at most 10 s", delay)
		}
	}
}

func TestTabletThatRestartsOfflineLeavesTimeForAnyBacklog(t *testing.T) {
	network := newTestNetwork(t)
	tablet := network.addNode("tablet", "", "relay:1")
	network.runFor(50 * time.Minute)
	config := tablet.config
	config.HasEarlierRun = true
	tablet.Planner, tablet.running, tablet.dialTimes = New(network.now, config), nil, nil
	tablet.Start(network.now)
	network.runFor(20 * time.Minute)
	for index, dialTime := range tablet.dialTimes[1:] {
		if delay := dialTime.Sub(tablet.dialTimes[index]); delay > 10*time.Second+stepInterval {
			t.Fatalf("two dials are %v apart, expected at most 10 s", delay)
		}
	}
}

package main

import (
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
)

func TestPrintFleetTable(t *testing.T) {
	now := time.Now()
	devices := []dagkv.FleetDevice{
		{Name: "depot-1", Role: "relay", Version: "v2", IsConnected: true, Relay: "depot-1", LastContact: now, Health: dagkv.HealthCurrent},
		{Name: "depot-2", Role: "relay", Version: "v2", Relay: "depot-2", Health: dagkv.HealthOffline},
		{Name: "van\t7", Role: "tablet", Version: "v1\x1b", Relay: "depot-1", LastContact: now.Add(-3 * time.Hour), LagBlocks: 900, UnreplicatedBlocks: 4, Health: dagkv.HealthOffline},
	}
	for i := range devices {
		devices[i].Condition = dagkv.DeriveCondition(devices[i], now)
	}
	const expected = `DEVICE   ROLE    STATUS                       LAST HEARD   BEHIND  UNSENT             RELAY    VERSION
depot-2  relay   Relay offline                unknown      0       0 when last heard  depot-2  v2
van\t7   tablet  Offline with unsent changes  3 hours ago  900     4 when last heard  depot-1  v1\u001b
depot-1  relay   Up to date                   now          0       0                  depot-1  v2

Relay offline: depot-2. 1 of 3 devices is up to date. 2 need attention.
`
	var output strings.Builder
	if err := printFleetTable(&output, devices, false, now); err != nil || output.String() != expected {
		t.Errorf("got error %v and\n%s\nexpected\n%s", err, output.String(), expected)
	}
}

package fleetview

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
)

var testTime = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)

func newConnectedTablet(name string, health dagkv.HealthCode, lagBlocks uint64) dagkv.FleetDevice {
	return dagkv.FleetDevice{Name: name, Role: "tablet", IsConnected: true, LastContact: testTime, LagBlocks: lagBlocks, Health: health}
}

func newSilentDevice(name, role string, silence time.Duration, unreplicatedBlocks uint64) dagkv.FleetDevice {
	return dagkv.FleetDevice{
		Name: name, Role: role, LastContact: testTime.Add(-silence), LagBlocks: uint64(250 * silence.Seconds()),
		UnreplicatedBlocks: unreplicatedBlocks, Health: dagkv.HealthOffline,
	}
}

func assessDevices(devices []dagkv.FleetDevice) []Device {
	for i := range devices {
		devices[i].Condition = dagkv.DeriveCondition(devices[i], testTime)
	}
	return AssessDevices(devices)
}

func TestFilterDevicesListsTheExactNameFirst(t *testing.T) {
	devices := assessDevices([]dagkv.FleetDevice{
		newConnectedTablet("Van-1", dagkv.HealthCurrent, 0), newSilentDevice("van-12", "tablet", time.Hour, 1),
		newSilentDevice("van-2", "tablet", time.Hour, 1),
	})
	for condition, expected := range map[dagkv.Condition][]string{"": {"Van-1", "van-12"}, dagkv.ConditionOnlyCopy: {"van-12"}} {
		var names []string
		for _, device := range FilterDevices(slices.Clone(devices), "van-1", condition) {
			names = append(names, device.Name)
		}
		if !slices.Equal(names, expected) {
			t.Errorf("the condition %q lists %v, expected %v", condition, names, expected)
		}
	}
}

func TestAssessDevicesOrdersByUrgency(t *testing.T) {
	revoked := newSilentDevice("revoked", "tablet", 48*time.Hour, 3)
	revoked.Health = "revoked"
	blocked, outdated := newConnectedTablet("blocked", dagkv.HealthJoining, 0), newSilentDevice("outdated", "tablet", time.Second, 0)
	blocked.IsBlocked, outdated.NeedsUpgrade = true, true
	expected := []struct {
		device    dagkv.FleetDevice
		condition dagkv.Condition
	}{
		{newConnectedTablet("answering relay without connections", dagkv.HealthOffline, 0), dagkv.ConditionRelayOffline},
		{newSilentDevice("relay", "relay", time.Minute, 0), dagkv.ConditionRelayOffline},
		{newConnectedTablet("unknown code", "later_code", 0), dagkv.ConditionFault},
		{blocked, dagkv.ConditionBlocked},
		{outdated, dagkv.ConditionNeedsUpgrade},
		{newSilentDevice("many writes", "tablet", time.Minute, 9), dagkv.ConditionOnlyCopy},
		{newSilentDevice("one write", "tablet", 48*time.Hour, 1), dagkv.ConditionOnlyCopy},
		{newSilentDevice("a week", "tablet", 168*time.Hour, 0), dagkv.ConditionLongSilent},
		{newSilentDevice("a day", "tablet", 24*time.Hour, 0), dagkv.ConditionLongSilent},
		{newConnectedTablet("far behind", dagkv.HealthCatchingUp, 15001), dagkv.ConditionFarBehind},
		{newSilentDevice("a night", "tablet", 14*time.Hour, 0), dagkv.ConditionOffline},
		{newConnectedTablet("metered", dagkv.HealthUploadOnly, 90000), dagkv.ConditionUploadOnly},
		{newConnectedTablet("behind", dagkv.HealthCatchingUp, 15000), dagkv.ConditionUpdating},
		{newSilentDevice("a second", "relay", time.Second, 5), dagkv.ConditionReconnecting},
		{newConnectedTablet("tablet-2", dagkv.HealthCurrent, 100), dagkv.ConditionCurrent},
		{newConnectedTablet("tablet-10", dagkv.HealthCurrent, 0), dagkv.ConditionCurrent},
		{revoked, dagkv.ConditionRevoked},
	}
	var devices []dagkv.FleetDevice
	for _, row := range slices.Backward(expected) {
		devices = append(devices, row.device)
	}
	for i, device := range assessDevices(devices) {
		if device.Name != expected[i].device.Name || device.Condition != expected[i].condition || device.Label == "" {
			t.Errorf("row %d is %+v, expected %q with condition %s", i, device, expected[i].device.Name, expected[i].condition)
		}
	}
}

func TestDeriveVerdict(t *testing.T) {
	offline := newSilentDevice("", "tablet", time.Minute, 0)
	for _, test := range []struct {
		name                     string
		currentCount, otherCount int
		other                    dagkv.FleetDevice
		severity                 dagkv.Severity
		text                     string
	}{
		{"one device", 1, 0, offline, dagkv.SeverityOK, "The only device is up to date. "},
		{"revoked devices", 4060, 9, newConnectedTablet("", "revoked", 0), dagkv.SeverityOK, "All 4,060 devices are up to date. "},
		{"a few offline", 4000, 60, offline, dagkv.SeverityOK, "4,000 of 4,060 devices are up to date. 60 are offline."},
		{"a third offline", 10, 5, offline, dagkv.SeverityWarning, "10 of 15 devices are up to date. 5 are offline."},
		{"most offline", 1, 19, offline, dagkv.SeverityError, "19 of 20 devices are offline. 1 of 20 devices is up to date. 19 are offline."},
		{
			"a drop of a second", 1, 19, newSilentDevice("", "tablet", time.Second, 2), dagkv.SeverityInfo,
			"1 of 20 devices is up to date. 19 are updating or reconnecting.",
		},
		{
			"only uploads", 99, 1, newConnectedTablet("", dagkv.HealthUploadOnly, 0), dagkv.SeverityOK,
			"99 of 100 devices are up to date. 1 only sends its changes.",
		},
		{"an only copy", 99, 1, newSilentDevice("", "tablet", time.Minute, 2), dagkv.SeverityWarning, "99 of 100 devices are up to date. 1 needs attention."},
		{"a relay offline", 99, 1, newSilentDevice("north", "relay", time.Minute, 0), dagkv.SeverityError,
			"Relay offline: north. 99 of 100 devices are up to date. 1 needs attention."},
		{"full disks", 97, 3, newConnectedTablet("van", dagkv.HealthStorageError, 0), dagkv.SeverityError,
			"Disk full or failing: van and 2 more. 97 of 100 devices are up to date. 3 need attention."},
	} {
		devices := slices.Repeat([]dagkv.FleetDevice{newConnectedTablet("", dagkv.HealthCurrent, 0)}, test.currentCount)
		devices = append(devices, slices.Repeat([]dagkv.FleetDevice{test.other}, test.otherCount)...)
		verdict := DeriveVerdict(assessDevices(devices))
		if verdict.Severity != test.severity || verdict.Headline+". "+verdict.Detail != test.text {
			t.Errorf("%s: got %+v, expected %s %q", test.name, verdict, test.severity, test.text)
		}
	}
}

func TestHistoryIsBoundedAndKeepsAShortOutage(t *testing.T) {
	var history History
	outageTime := testTime.Add(-3*time.Hour - SampleInterval)
	for sampleTime := testTime.Add(-2 * HistoryDuration); !sampleTime.After(testTime); sampleTime = sampleTime.Add(SampleInterval) {
		counts := Counts{Current: 20}
		if sampleTime.Equal(outageTime) {
			counts = Counts{Current: 1, Offline: 19}
		}
		history.Add(Sample{sampleTime, counts})
	}
	if count, expected := len(history.samples), int(HistoryDuration/SampleInterval)+1; count != expected {
		t.Errorf("the history has %d samples, expected %d", count, expected)
	}
	for window, expectsOutage := range map[time.Duration]bool{10 * time.Minute: false, time.Hour: false, HistoryDuration: true} {
		samples := history.List(testTime, window)
		hasOutage := slices.ContainsFunc(samples, func(sample Sample) bool { return sample.Offline == 19 })
		if len(samples) < 100 || len(samples) > maxChartSamples+1 || hasOutage != expectsOutage {
			t.Errorf("window %s has %d samples, and the outage: %t", window, len(samples), hasOutage)
		}
	}
}

func TestBlockedDeviceNamesWhomItWaitsFor(t *testing.T) {
	device := dagkv.FleetDevice{Name: "van", Condition: dagkv.ConditionBlocked, AwaitedCount: 5, AwaitedDevices: []string{"cart", "depot", "truck"}}
	expected := "It waits for cart, depot, truck and 2 more, which may have changes that it showed before. Connect them, or revoke any that are lost."
	if action := AssessDevices([]dagkv.FleetDevice{device})[0].Action; action != expected {
		t.Errorf("action = %q, expected %q", action, expected)
	}
}

func TestEachDeviceHasItsWorstCondition(t *testing.T) {
	rows := KeepMostUrgent(AssessDevices([]dagkv.FleetDevice{
		{Dataset: "default", Name: "van", Condition: dagkv.ConditionRevoked},
		{Dataset: "north", Name: "van", Condition: dagkv.ConditionOnlyCopy},
		{Dataset: "catalogue", Name: "van", Condition: dagkv.ConditionOffline},
		{Dataset: "default", Name: "depot", Condition: dagkv.ConditionRelayOffline, IsConnected: true},
		{Dataset: "north", Name: "depot", Condition: dagkv.ConditionCurrent, IsConnected: true},
	}))
	if len(rows) != 2 || rows[0].Condition != dagkv.ConditionOnlyCopy || rows[0].Dataset != "north" || rows[1].Condition != dagkv.ConditionCurrent {
		t.Errorf("the rows are %+v, expected the tablet's only copy and a current relay", rows)
	}
}

func TestOfflineDeviceHasTheRowOfItsGreatestLag(t *testing.T) {
	rows := KeepMostUrgent(AssessDevices([]dagkv.FleetDevice{
		{Dataset: "catalogue", Name: "van", Condition: dagkv.ConditionOffline, LastContact: testTime.Add(-time.Second)},
		{Dataset: "north", Name: "van", Condition: dagkv.ConditionOffline, LastContact: testTime, LagBlocks: 178},
		{Dataset: "south", Name: "van", Condition: dagkv.ConditionLeft, LagBlocks: 500},
	}))
	if len(rows) != 1 || rows[0].Dataset != "north" || rows[0].LagBlocks != 178 || !slices.Equal(rows[0].Datasets, []string{"catalogue", "north"}) {
		t.Errorf("the rows are %+v, expected that of north, with the datasets catalogue and north", rows)
	}
}

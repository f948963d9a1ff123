package readiness

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestMarkIsLoweredOnlyByANewEpoch(t *testing.T) {
	table := NewTable(Identity{Name: "relay", IsRelay: true}, nil)
	table.AddPeer(startTime, "tablet", false)
	table.RaiseMark("tablet", servedMark, 0)
	// The rolled-back run has passed the old count with other blocks.
	table.RaiseMark("tablet", Mark{Epoch: 1, MergedCount: 120, RunID: 8}, 50)
	table.Merge(startTime, &Device{Name: "tablet", Report: Report{Revision: 9}})
	// The mark still proves that rollback, and also a second one to an image between the two counts.
	for _, start := range []Mark{{Epoch: 1, MergedCount: 50, RunID: 8}, {Epoch: 1, MergedCount: 110, RunID: 9}} {
		if mark := table.GetMark("tablet"); mark.RunID != servedMark.RunID || mark.MergedCount != 120 || !mark.ProvesRollback(start) {
			t.Fatalf("mark = %+v, expected 120 blocks of the run of %+v, which prove a rollback of %+v", mark, servedMark, start)
		}
	}
	if count := table.GetMark("tablet").ReplicatedCount; count != servedMark.ReplicatedCount {
		t.Fatalf("ReplicatedCount = %d, expected %d as before the rollback", count, servedMark.ReplicatedCount)
	}
	recovered := Mark{Epoch: 2, MergedCount: 95, RunID: 8}
	if table.RaiseMark("tablet", recovered, 50); table.GetMark("tablet") != recovered {
		t.Fatalf("mark = %+v, expected %+v", table.GetMark("tablet"), recovered)
	}
}

func TestTableIsBoundedAndKeepsItsRelays(t *testing.T) {
	table := NewTable(Identity{Name: "device"}, nil)
	for i := range 3 * TabletCapacity {
		table.AddPeer(startTime.Add(time.Duration(i)), fmt.Sprint("tablet", i), false)
		table.Merge(startTime, &Device{Name: fmt.Sprint("gossip", i)})
		table.AddRelay(fmt.Sprint("relay", i))
	}
	newest := fmt.Sprint("tablet", 3*TabletCapacity-1)
	if table.Len() != TabletCapacity || len(table.byName) != TabletCapacity || len(table.TakeUnsaved()) != TabletCapacity ||
		len(table.ListRelays()) != MaxRelayCount || table.byName[newest] == nil || table.byName["device"] == nil {
		t.Fatalf("%d records and %d relays, expected %d and %d, with the owner and the newest peer", table.Len(), len(table.ListRelays()), TabletCapacity, MaxRelayCount)
	}
}

// testRelays exchanges updates and summaries between tables, on the connections in links.
type testRelays struct {
	now    time.Time
	tables []*Table
	disks  [][][]byte
	links  map[[2]int]bool
	// tablets maps each connected tablet to its relay.
	tablets       map[string]int
	count         uint64
	receivedBytes []int
}

func newTestRelays(count int, isLinked func(a, b int) bool) *testRelays {
	f := &testRelays{now: startTime, links: map[[2]int]bool{}, tablets: map[string]int{}, disks: make([][][]byte, count), receivedBytes: make([]int, count)}
	for i := range count {
		f.tables = append(f.tables, NewTable(Identity{Name: fmt.Sprint("relay", i), IsRelay: true}, nil))
		for j := range i {
			f.setLink(j, i, isLinked(j, i))
		}
	}
	return f
}

func (f *testRelays) setLink(a, b int, isUp bool) {
	for _, pair := range [][2]int{{a, b}, {b, a}} {
		f.links[pair] = isUp
		if table, name := f.tables[pair[0]], f.tables[pair[1]].owner.Name; isUp {
			table.AddPeer(f.now, name, true)
		} else {
			table.RecordDisconnect(name)
		}
	}
}

func (f *testRelays) moveTablet(name string, relay int) {
	if previous, found := f.tablets[name]; found {
		f.tables[previous].RecordDisconnect(name)
		delete(f.tablets, name)
	}
	if relay >= 0 {
		f.tablets[name] = relay
		f.tables[relay].AddPeer(f.now, name, false)
	}
}

func (f *testRelays) restart(index int) {
	for name, relay := range f.tablets {
		if relay == index {
			delete(f.tablets, name)
		}
	}
	for other := range f.tables {
		if other != index {
			f.setLink(index, other, false)
		}
	}
	f.tables[index] = NewTable(f.tables[index].owner, f.disks[index])
}

func (f *testRelays) deliver(to int, device Device) {
	data := device.Encode()
	f.receivedBytes[to] += len(data)
	decoded, _ := DecodeDevice(data)
	f.tables[to].Merge(f.now, &decoded)
}

func (f *testRelays) runFor(seconds int) {
	for range seconds {
		f.now, f.count = f.now.Add(time.Second), f.count+250
		condition := Condition{Version: "v2.0.0", LastContact: f.now, SharedCount: f.count}
		for name, relay := range f.tablets {
			f.tables[relay].RaiseMark(name, Mark{1, f.count, f.count, 1 << 63}, 0)
			f.tables[relay].Observe(f.now, name, condition, true)
		}
		for i, table := range f.tables {
			var peers []int
			for j, other := range f.tables {
				if f.links[[2]int{i, j}] {
					peers = append(peers, j)
					table.Observe(f.now, other.owner.Name, condition, false)
				}
			}
			table.Observe(f.now, table.owner.Name, condition, false)
			for _, device := range table.TakeUpdates(f.now) {
				for _, j := range peers {
					f.deliver(j, device)
				}
			}
			if len(peers) > 0 {
				other, summary := peers[int(f.now.Unix())%len(peers)], table.Summarize()
				f.receivedBytes[other] += 4 * len(summary)
				for _, slot := range f.tables[other].ListDifferences(summary) {
					f.deliver(i, f.tables[other].GetDevice(slot))
				}
			}
			f.disks[i] = append(f.disks[i], make([][]byte, table.Len()-len(f.disks[i]))...)
			for _, saved := range table.TakeUnsaved() {
				f.disks[i][saved.Slot] = saved.Data
			}
		}
	}
}

func (f *testRelays) getReport(relay int, name string) Report {
	devices := f.tables[relay].ListFleet(f.now, f.count)
	return devices[slices.IndexFunc(devices, func(device Device) bool { return device.Name == name })].Report
}

func TestDisconnectedDeviceSurvivesRestartsAndItsLagGrows(t *testing.T) {
	f := newTestRelays(2, func(int, int) bool { return true })
	f.moveTablet("tablet", 0)
	f.runFor(5)
	lastContact := f.now
	f.moveTablet("tablet", -1)
	f.runFor(4)
	f.restart(0)
	f.restart(1)
	for relay := range 2 {
		expected := Condition{Version: "v2.0.0", LastContact: lastContact.Local(), SharedCount: 1250, LagBlocks: 1000}
		if report := f.getReport(relay, "tablet"); report.IsConnected || report.Reporter != "relay0" || report.Condition != expected {
			t.Errorf("relay%d reports %+v, expected it disconnected from relay0 with %+v", relay, report, expected)
		}
	}
}

func TestDevicesOfALostRelayAreDisconnected(t *testing.T) {
	for name, test := range map[string]struct {
		isLinked func(a, b int) bool
		seconds  int
	}{
		"mesh":  {func(int, int) bool { return true }, 0},
		"chain": {func(a, b int) bool { return b == a+1 }, 80},
	} {
		f := newTestRelays(4, test.isLinked)
		f.moveTablet("tablet", 3)
		if f.runFor(200); !f.getReport(0, "tablet").IsConnected {
			t.Fatalf("%s: the tablet is not connected while its relay is", name)
		}
		for _, pair := range [][2]int{{0, 2}, {0, 3}, {1, 2}, {1, 3}} {
			f.setLink(pair[0], pair[1], false)
		}
		if f.runFor(test.seconds); f.getReport(0, "tablet").IsConnected || f.getReport(0, "relay3").IsConnected {
			t.Errorf("%s: the tablet or its relay is connected %d s after a partition", name, test.seconds)
		}
		if tablet, relay := f.getReport(0, "tablet"), f.getReport(0, "relay3"); tablet.LastContact.Before(relay.LastContact) {
			t.Errorf("%s: the tablet's last contact is %s, expected that of its relay, %s", name, tablet.LastContact, relay.LastContact)
		}
	}
}

func TestTablesConvergeAfterRandomFaults(t *testing.T) {
	const relayCount, tabletCount = 5, 20
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newTestRelays(relayCount, func(int, int) bool { return true })
		for range 100 {
			switch a, b := random.IntN(relayCount), random.IntN(relayCount); random.IntN(10) {
			case 0:
				f.restart(a)
			case 1, 2, 3:
				if a != b {
					f.setLink(a, b, random.IntN(2) == 0)
				}
			default:
				f.moveTablet(fmt.Sprint("tablet", random.IntN(tabletCount)), random.IntN(relayCount+1)-1)
			}
			f.runFor(random.IntN(3))
		}
		for a := range relayCount - 1 {
			f.setLink(a, a+1, true)
		}
		f.runFor(40)
		for relay, table := range f.tables {
			if table.Len() != f.tables[0].Len() {
				t.Fatalf("seed %d: relay%d has %d records, and relay0 %d", seed, relay, table.Len(), f.tables[0].Len())
			}
			for _, device := range table.ListFleet(f.now, f.count) {
				expected, isConnected := f.tablets[device.Name]
				if device.Report.IsConnected != (isConnected || device.IsRelay) || isConnected && device.Report.Reporter != fmt.Sprint("relay", expected) ||
					device.Mark.IsZero() != f.tables[0].GetMark(device.Name).IsZero() {
					t.Fatalf("seed %d: relay%d has %+v; the connected tablets are %v", seed, relay, device, f.tablets)
				}
			}
		}
	}
}

func TestFullFleetCostsARelayFewBytes(t *testing.T) {
	const relayCount, tabletCount, seconds, maxBytesPerSecond = 60, 4000, 62, 8000
	if testing.Short() {
		t.Skip("it merges 500,000 records")
	}
	f := newTestRelays(relayCount, func(int, int) bool { return true })
	for i := range tabletCount {
		f.moveTablet(fmt.Sprint("tablet", i), i%relayCount)
	}
	f.runFor(3)
	clear(f.receivedBytes)
	f.runFor(seconds)
	rate := slices.Max(f.receivedBytes) / seconds
	if t.Logf("%d B/s", rate); rate > maxBytesPerSecond || f.tables[0].Len() != relayCount+tabletCount {
		t.Errorf("a relay receives %d B/s and has %d records, expected at most %d B/s and every device", rate, f.tables[0].Len(), maxBytesPerSecond)
	}
}

func TestRecordsOfEarlierReleasesAreOutdatedUntilTheDeviceConnects(t *testing.T) {
	saved := (&Device{Name: "second", Report: Report{Revision: 9, Reporter: "relay"}}).Encode()
	table := NewTable(Identity{Name: "relay", IsRelay: true}, [][]byte{saved[:len(saved)-2]})
	table.AddOutdatedDevice("first", false)
	for _, expected := range []bool{true, false} {
		for _, device := range table.ListFleet(startTime, 0) {
			if device.Name != "relay" && device.Report.IsOutdated != expected || table.Len() != 3 {
				t.Errorf("IsOutdated of %s is %t in a table of %d, expected %t", device.Name, !expected, table.Len(), expected)
			}
			table.Observe(startTime, device.Name, Condition{LastContact: startTime}, true)
			table.RecordDisconnect(device.Name)
			table.AddOutdatedDevice(device.Name, false)
		}
	}
}

func TestRelayThatIsOnlyNamedIsNotBelowAnyCount(t *testing.T) {
	table := NewTable(Identity{Name: "relay", IsRelay: true}, nil)
	table.AddRelay("named")
	if table.HasDeviceBelow(1) {
		t.Error("HasDeviceBelow(1) is true for a relay without a contact or a report, expected false")
	}
	table.AddPeer(startTime, "named", true)
	if !table.HasDeviceBelow(1) {
		t.Error("HasDeviceBelow(1) is false for a connected relay that has not reported yet, expected true")
	}
}

func FuzzDecodeDevice(f *testing.F) {
	condition := Condition{OwnHealth{"uploading", true, 4, [3]string{"a", "b", "c"}, 7}, "v2", startTime, true, 3, 2, 1, Position{6, 5, 4}}
	f.Add((&Device{"tablet", true, true, servedMark, Report{9, "relay", true, condition}, makeRows("tablet", 1, "peer")}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		device, err := DecodeDevice(data)
		if err != nil {
			return
		}
		if again, err := DecodeDevice(device.Encode()); err != nil || !reflect.DeepEqual(again, device) {
			t.Fatalf("%+v decodes to %+v, %v", device, again, err)
		}
	})
}

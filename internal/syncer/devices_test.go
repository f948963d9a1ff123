package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

func (n *testNode) getReport(name string) readiness.Report {
	n.network.t.Helper()
	devices := n.ListFleet(n.network.now)
	index := slices.IndexFunc(devices, func(device readiness.Device) bool { return device.Name == name })
	if index < 0 {
		n.network.t.Fatalf("%s does not list %s", n.name, name)
	}
	return devices[index].Report
}

func TestRollbackIsReportedAfterALostHello(t *testing.T) {
	t.Parallel()
	for _, relayCount := range []int{1, 3} {
		network := newTestNetwork(t)
		relays, tablet := newRelayMesh(network, relayCount), network.addNode("tablet", false)
		relays[0].write("shown", 10)
		network.connect(tablet, relays[0])
		network.runFor(10 * time.Second)
		tablet.replaceDisk(StateReady)
		// With these, its count no longer shows the rollback.
		tablet.write("offline", 20)
		network.runFor(2 * time.Second)
		downlink := network.connect(tablet, relays[0])
		downlink.bytesPerStep = -1
		network.runFor(100 * time.Millisecond)
		downlink.close(errors.New("cut"))
		network.runFor(2 * time.Second)
		network.connect(tablet, relays[relayCount-1]).bytesPerStep = 10
		network.runUntil(time.Second, "the relay's hello arrives", tablet.HasCheckedPeers)
		if state := tablet.State(); state != StateRecovering {
			t.Fatalf("state = %v with %d relays, expected recovering", state, relayCount)
		}
		tablet.expectReadyWithKey("shown/9")
	}
}

func TestQuickReconnectKeepsTheMarkOnOtherRelays(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	relays[0].write("shown", 10)
	for _, duration := range []time.Duration{5 * time.Second, 3100 * time.Millisecond, 3 * time.Second} {
		link := network.connect(tablet, relays[0])
		network.runFor(duration)
		if mark := relays[1].devices.table.GetMark("tablet"); mark.MergedCount != 11 {
			t.Fatalf("the other relay's mark = %+v, expected 11 blocks", mark)
		}
		link.close(errors.New("cut"))
	}
}

func TestRelayReportsARollbackThatItLearnsLater(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second, tablet := network.addNode("first", true), network.addNode("second", true), network.addNode("tablet", false)
	first.write("shown", 10)
	network.connect(tablet, first)
	network.runFor(3 * time.Second)
	tablet.replaceDisk(StateReady)
	network.connect(tablet, second)
	network.runFor(3 * time.Second)
	network.connect(first, second)
	network.runUntil(5*time.Second, "the tablet recovers", func() bool { return tablet.State() == StateRecovering })
}

func TestVersion1CounterReportsARollback(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	requireNoError(t, relay.store.PutSettings(store.Setting{Name: "counter/tablet", Value: codec.AppendUints(nil, 7, 100)}))
	network.connect(tablet, relay)
	network.runUntil(time.Second, "the tablet recovers", func() bool { return tablet.State() == StateRecovering })
}

func TestVersion1DigestIsNotListedAsADevice(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, counter := network.addNode("relay", true), codec.AppendUints(nil, 0, 1)
	requireNoError(t, relay.store.PutSettings(
		store.Setting{Name: "counter/tablet", Value: counter}, store.Setting{Name: "counter/\x000123456789abcdef", Value: counter}))
	relay.restartInState(StateReady)
	var names []string
	for _, device := range relay.ListFleet(network.now) {
		names = append(names, device.Name)
	}
	if slices.Sort(names); !slices.Equal(names, []string{"relay", "tablet"}) {
		t.Errorf("the fleet is %q, expected the relay and the tablet", names)
	}
}

func TestRelayThatPreparedADirectoryIsNotAwaited(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("preparer", true), network.addNode("tablet", false)
	relay.write("history", 1)
	relay.name = "relay"
	relay.restartInState(StateReady)
	network.connect(tablet, relay)
	network.runFor(3 * time.Second)
	tablet.replaceDisk(StateJoining)
	network.connect(tablet, relay)
	tablet.expectReadyWithKey("history/0")
}

func TestOnlyRelaysExchangeDevices(t *testing.T) {
	t.Parallel()
	for _, isRelay := range []bool{false, true} {
		node := newTestNetwork(t).addNode("node", isRelay)
		end := node.addEnd(Peer{Name: "neighbour", IsRelay: !isRelay})
		end.receive(&wire.Hello{}, &wire.Announce{}, encodeDevices([]readiness.Device{{Name: "other"}}))
		if count := node.devices.table.Len(); !errors.Is(end.err, errDevicesFromTablet) || count != 2 {
			t.Errorf("error = %v with %d records, expected %v and 2", end.err, count, errDevicesFromTablet)
		}
	}
}

func TestEmptiedRelayLearnsTheWholeFleet(t *testing.T) {
	t.Parallel()
	const tabletCount = 4000
	network := newTestNetwork(t)
	relays := newRelayMesh(network, 2)
	for i := range tabletCount {
		relays[0].devices.table.AddPeer(network.now, fmt.Sprint("tablet", i), false)
	}
	relays[1].replaceDisk(StateJoining)
	link := network.connect(relays[1], relays[0])
	network.runUntil(10*time.Second, "the table arrives", func() bool { return relays[1].devices.table.Len() == tabletCount+2 })
	network.runFor(10 * time.Second)
	count := link.countSent(&wire.Devices{}) + link.countSent(&wire.DeviceSummary{})
	network.runFor(time.Minute)
	if added := link.countSent(&wire.Devices{}) + link.countSent(&wire.DeviceSummary{}) - count; added > 0 {
		t.Errorf("an idle relay sent %d messages about devices, expected none", added)
	}
	relays[1].restartInState(StateReady)
	if count := len(relays[1].ListFleet(network.now)); count != tabletCount+2 {
		t.Errorf("%d devices after a restart, expected %d", count, tabletCount+2)
	}
}

func TestLagCountsWhatADeviceLacks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	link := network.connect(tablet, relays[0])
	network.runFor(3 * time.Second)
	link.close(errors.New("cut"))
	relays[0].write("lacked", 920)
	tablet.write("unsent", 1500)
	network.runFor(3 * time.Second)
	for _, relay := range relays {
		if report := relay.getReport("tablet"); report.IsConnected || report.LagBlocks != 920 || report.Reporter != relays[0].name {
			t.Errorf("%s reports %+v, expected a disconnected tablet that lacks 920 blocks", relay.name, report)
		}
	}

	// Only the greetings arrive.
	link = network.connect(tablet, relays[0])
	link.bytesPerStep, link.peer.bytesPerStep = 1, 1
	network.runFor(3 * time.Second)
	for _, relay := range relays {
		if report := relay.getReport("tablet"); !report.IsConnected || report.LagBlocks != 920 || report.UnreplicatedBlocks != 1500 {
			t.Errorf("%s reports %+v, expected a connected tablet that lacks 920 blocks and has 1500 unsent ones", relay.name, report)
		}
	}
}

func TestNewDeviceServesTheHistoryBelowAGap(t *testing.T) {
	t.Parallel()
	for name, isKnown := range map[string]bool{"new": false, "wiped": true} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		relay.write("order", 10)
		if isKnown {
			network.connect(tablet, relay)
			network.runFor(3 * time.Second)
		}
		withheld := relay.readLink(8).Hash
		relay.SetFaults([]block.Hash{withheld}, false)
		tablet.replaceDisk(StateJoining)
		network.connect(tablet, relay)
		network.runFor(30 * time.Second)
		if isReady := tablet.State() == StateReady; isReady == isKnown || !tablet.hasKey("order/6") || tablet.hasKey("order/8") {
			t.Errorf("%s: state = %v with %d blocks, expected the 8 below the gap, and only a new device ready", name, tablet.State(), tablet.store.View().End)
		}
	}
}

func TestReplacedDiskWaitsForTheBlocksThatItHadShared(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	wiped, holder, witness := network.addNode("wiped", false), network.addNode("holder", false), network.addNode("witness", false)
	holder.write("shown", 2000)
	link := network.connect(wiped, holder)
	network.runFor(3 * time.Second)
	link.close(errors.New("cut"))
	// The witness hears the announcement, and gets few of the blocks.
	network.connect(witness, holder).bytesPerStep = 2
	network.connect(witness, wiped).bytesPerStep = 2
	network.runFor(2 * time.Second)
	holder.restartInState(StateReady)
	wiped.replaceDisk(StateJoining)
	network.connect(wiped, witness)
	network.runFor(10 * time.Minute)
	if status := wiped.Status(0); wiped.State() == StateReady || status.BlocksBelowMark == 0 || !slices.Equal(status.AwaitedDevices, []string{"holder"}) {
		t.Fatalf("state = %v, status = %+v, expected a wait for the holder", wiped.State(), status)
	}
	network.connect(witness, holder)
	wiped.expectReadyWithKey("shown/1999")
}

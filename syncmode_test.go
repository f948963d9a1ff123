package dagkv_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/linkproxy"
)

func waitForHealthCode(t *testing.T, node *dagkv.Node, expected dagkv.HealthCode) {
	t.Helper()
	waitUntil(t, "the health is "+string(expected), func() bool { return node.Status().Health.Code == expected })
}

// waitForRedials returns once a new tablet in the mode full has connected to relay, and has then reconnected and uploaded
// for at least 500 ms. A node of the same process that wrongly dials has had the same time and processors.
func (f *testFleet) waitForRedials(relay *dagkv.Node) {
	f.t.Helper()
	control := f.openReady("control", identity.RoleTablet, relay)
	for startTime, count := time.Now(), 0; count < 3 || time.Since(startTime) < 500*time.Millisecond; count++ {
		control.NotifyNetworkChanged()
		requireNoError(f.t, control.WaitForRelay(newTestContext(f.t), putValue(f.t, control, "control", "1").Block))
	}
	requireNoError(f.t, control.Close())
}

func TestSyncModes(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	if err := errors.Join(relay.SetSyncMode(dagkv.SyncUploadOnly), tablet.SetSyncMode("")); !errors.Is(err, dagkv.ErrInvalid) ||
		relay.GetSyncMode() != dagkv.SyncFull || tablet.GetSyncMode() != dagkv.SyncFull {
		t.Fatalf("invalid modes returned %v, and left %q and %q", err, relay.GetSyncMode(), tablet.GetSyncMode())
	}

	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	waitForHealthCode(t, tablet, dagkv.HealthSyncOff)
	waitForHealthCode(t, relay, dagkv.HealthReconnecting)
	before := tablet.Status().Counters
	putValue(t, relay, "down", "1")
	upload := putValue(t, tablet, "up", "1")
	tablet.NotifyNetworkChanged()
	fleet.waitForRedials(relay)
	if after := tablet.Status().Counters; after.BytesSent != before.BytesSent || after.BytesReceived != before.BytesReceived {
		t.Fatalf("with sync off the counters went from %+v to %+v", before, after)
	}

	requireNoError(t, tablet.SetSyncMode(dagkv.SyncUploadOnly))
	requireNoError(t, tablet.WaitForRelay(newTestContext(t), upload.Block))
	waitForHealthCode(t, tablet, dagkv.HealthUploadOnly)
	if status := tablet.Status(); status.Counters.BlocksReceived != before.BlocksReceived || status.PacketsPerMinute == 0 {
		t.Fatalf("the status is %+v, expected packets but no received block", status)
	}

	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	waitForConvergence(t, relay, tablet)
	// The tablet listens on its old port again.
	waitForConvergence(t, tablet, fleet.openReady("neighbour", identity.RoleTablet, tablet))
}

func TestNodeOpenedWithSyncOffDialsNothing(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.configure = func(options *dagkv.Options) { options.SyncMode = dagkv.SyncOff }
	tablet := fleet.open("tablet", identity.RoleTablet, relay)
	fleet.configure = func(*dagkv.Options) {}
	fleet.waitForRedials(relay)
	if status := tablet.Status(); status.PacketsPerMinute > 0 || status.Health.Action != "Set the sync mode to full." {
		t.Fatalf("the status is %+v, expected no packet and the advice to change the mode", status)
	}
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	requireNoError(t, tablet.WaitUntilReady(newTestContext(t)))
}

// The connection stays sound, so only the notification can replace it.
func TestNetworkChangeReplacesTheConnection(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	proxy, err := linkproxy.Listen("127.0.0.1:0", relay.Address(), linkproxy.Settings{})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, proxy.Close()) })
	fleet.configure = func(options *dagkv.Options) { options.Peers = []string{proxy.Address()} }
	tablet := fleet.openReady("tablet", identity.RoleTablet)
	count := proxy.Statistics().ConnectionCount
	tablet.NotifyNetworkChanged()
	requireNoError(t, tablet.WaitForRelay(newTestContext(t), putValue(t, tablet, "key", "1").Block))
	if proxy.Statistics().ConnectionCount == count {
		t.Error("the write used the old connection")
	}
}

func TestMeteredTabletKeepsOneRelayAndReplacesIt(t *testing.T) {
	fleet := newTestFleet(t)
	first := fleet.openReady("relay-1", identity.RoleRelay)
	relays := map[string]*dagkv.Node{"relay-1": first, "relay-2": fleet.openReady("relay-2", identity.RoleRelay, first)}
	tablet := fleet.openReady("tablet", identity.RoleTablet, first, relays["relay-2"])
	if err := first.SetSyncMode(dagkv.SyncMetered); !errors.Is(err, dagkv.ErrInvalid) {
		t.Fatalf("a relay's SetSyncMode = %v, expected ErrInvalid", err)
	}
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncMetered))
	requireNoError(t, tablet.WaitForRelay(newTestContext(t), putValue(t, tablet, "up", "1").Block))
	var sourceName string
	waitUntil(t, "the tablet has one relay", func() bool {
		peers := slices.DeleteFunc(tablet.Status().Peers, func(peer dagkv.PeerStatus) bool { return !peer.Connected })
		if len(peers) == 1 {
			sourceName = peers[0].Name
		}
		return len(peers) == 1
	})
	requireNoError(t, relays[sourceName].Close())
	delete(relays, sourceName)
	for _, relay := range relays {
		putValue(t, relay, "down", "1")
		waitForConvergence(t, relay, tablet)
	}
	waitForHealthCode(t, tablet, dagkv.HealthCurrent)
}

func TestWaitUntilCurrentCoversTheNextMeteredBatch(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncMetered))
	// The first write may be pushed at once. The second then waits for the next batch.
	for _, value := range []string{"first", "second"} {
		requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
		putValue(t, relay, "order", value)
		requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
		requireValue(t, tablet, "order", value)
	}
}

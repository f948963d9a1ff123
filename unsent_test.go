package dagkv_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestTabletsWithoutARelayAreNotCurrent(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	gateway := fleet.openReady("gateway", identity.RoleTablet, relay)
	leaf := fleet.openReady("leaf", identity.RoleTablet, gateway)
	waitForStatus := func(code dagkv.HealthCode, unconfirmedCount uint64) {
		t.Helper()
		for _, node := range []*dagkv.Node{gateway, leaf} {
			waitUntil(t, fmt.Sprintf("%s is %s with %d unconfirmed blocks", node.Status().Name, code, unconfirmedCount), func() bool {
				status := node.Status()
				return status.Health.Code == code && status.UnconfirmedBlocks == unconfirmedCount && status.UnreplicatedBlocks == 0
			})
		}
	}
	writeOnBoth := func() {
		putValue(t, gateway, "gateway", "written")
		putValue(t, leaf, "leaf", "written")
	}
	writeOnBoth()
	waitForStatus(dagkv.HealthCurrent, 0)

	requireNoError(t, relay.SetSyncMode(dagkv.SyncOff))
	waitForStatus(dagkv.HealthNoRelay, 0)
	writeOnBoth()
	writeOnBoth()
	waitForStatus(dagkv.HealthNoRelay, 2)
	expectTimeout(t, leaf.WaitUntilCurrent) // The gateway has its writes, and may be wiped next.

	requireNoError(t, relay.SetSyncMode(dagkv.SyncFull))
	gateway.NotifyNetworkChanged()
	waitForStatus(dagkv.HealthCurrent, 0)
}

func TestRevokedTabletUploadsItsWritesUnderANewName(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, relay.AddRevocation(fleet.authority.Revoke(t, "tablet")))
	waitUntil(t, "the tablet is revoked", func() bool { return tablet.Status().Health.Code == dagkv.HealthRevoked })
	putValue(t, tablet, "a", "unsent")
	requireNoError(t, tablet.Close())

	options := fleet.options["tablet"]
	options.CredentialsFile = fleet.authority.Enroll(t, "renamed", identity.RoleTablet)
	fleet.options["renamed"] = options
	waitForConvergence(t, relay, fleet.openReady("renamed", identity.RoleTablet, relay))
	requireValue(t, relay, "a", "unsent")
}

func TestUnreplicatedOperationsCountEachKeyOfABatch(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, tablet.WaitForRelay(newTestContext(t), putValue(t, tablet, "sent", "1").Block))
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	waitUntil(t, "the tablet is disconnected", func() bool { return relay.Status().Health.Code != dagkv.HealthCurrent })
	batch := make([]dagkv.Operation, 300)
	for index := range batch {
		batch[index].Key = fmt.Sprint("orders/", index)
	}
	_, err := tablet.Apply(t.Context(), batch)
	requireNoError(t, err)
	putValue(t, tablet, "unsent", "1")
	requireNoError(t, errors.Join(tablet.Close(), relay.Close()))
	if count, isExact, err := fleet.open("tablet", identity.RoleTablet).CountUnreplicatedOperations(t.Context()); count != 301 || !isExact || err != nil {
		t.Errorf("CountUnreplicatedOperations returned %d, %t and %v, expected exactly 301", count, isExact, err)
	}
}

package overlay

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/revocation"
)

func TestOwnRevocationIsSentLast(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	remaining := fleet.startNode("remaining", identity.RoleRelay)
	retired := fleet.startNode("retired", identity.RoleRelay, remaining)
	waitForDelivery(t, retired, remaining, "frame")
	names := make([]string, 200)
	for index := range names {
		names[index] = fmt.Sprint("tablet-", index)
	}
	requireNoError(t, retired.AddRevocation(append(fleet.Revoke(t, "retired"), fleet.revokeNames(names...)...)))
	waitUntil(t, "the retired relay is revoked", func() bool { return remaining.IsRevoked("retired") })
	if count := len(remaining.ListRevocations()); count != len(names)+1 {
		t.Errorf("the remaining relay has %d revocations; expected %d", count, len(names)+1)
	}
}

func TestDialledDeviceLearnsOfRevocation(t *testing.T) {
	t.Parallel()
	for _, isConnected := range []bool{false, true} {
		fleet := newTestFleet(t)
		public := fleet.prepareNode("public", identity.RoleRelay)
		depot := fleet.prepareNode("depot", identity.RoleRelay, public)
		public.settings.DisableDiscovery, depot.settings.DisableDiscovery = true, true
		depot.start(t)
		if isConnected {
			waitForDelivery(t, depot, public.start(t), "frame")
			public.proxy.setTarget("") // Only the open connection can carry the proof.
		}
		requireNoError(t, depot.AddRevocation(append(fleet.Revoke(t, "public"), fleet.revokeNames("other")...)))
		if !isConnected {
			public.start(t)
		}
		waitUntil(t, "the dialled relay has its revocation", func() bool { return public.IsRevoked("public") })
		waitForPeers(t, depot)
		if public.IsRevoked("other") || !isConnected && public.getServeCount() > 0 {
			t.Errorf("isConnected=%v: the revoked relay got more than its revocation", isConnected)
		}
	}
}

func TestRevocationIsConfirmedOnlyByPeer(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	stolen := fleet.startNode("stolen", identity.RoleTablet, relay)
	waitForDelivery(t, relay, stolen, "frame")
	revocations := append(fleet.revokeNames("lost"), fleet.Revoke(t, "stolen")...)
	requireNoError(t, relay.AddRevocation(revocations))
	if relay.WaitForConfirmation(t.Context(), revocations) {
		t.Error("the revocations are confirmed, although the only peer is revoked")
	}
	other := fleet.startNode("other", identity.RoleRelay, relay)
	waitForDelivery(t, relay, other, "frame")
	for _, data := range [][]byte{revocations, fleet.Revoke(t, "relay")} {
		requireNoError(t, relay.AddRevocation(data))
		waitUntil(t, "the revocations are confirmed", func() bool { return relay.WaitForConfirmation(t.Context(), data) })
	}
	if count := len(other.ListRevocations()); count != 3 {
		t.Errorf("the peer has %d revocations after its confirmations; expected 3", count)
	}
}

func TestRenewalReplacesThatOfRevokedRelay(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	fleet := newTestFleet(t)
	fast := fleet.prepareNode("fast", identity.RoleRelay)
	fast.settings.now = func() time.Time { return time.Now().Add(year) }
	tablet := fleet.startNode("tablet", identity.RoleTablet, fast.start(t))
	waitUntil(t, "the relay with the fast clock renews the tablet", func() bool {
		return time.Until(tablet.settings.Credentials.ExpiryTime()) > identity.TabletLifetime+year/2
	})
	tablet.stop(t)
	fast.stop(t)

	// The tablet learns of the revocation on the connection that renews it.
	remaining := fleet.prepareNode("remaining", identity.RoleRelay)
	remaining.settings.now = func() time.Time { return time.Now().Add(year / 2) }
	requireNoError(t, remaining.start(t).AddRevocation(fleet.Revoke(t, "fast")))
	tablet.settings.Seeds = []string{remaining.proxy.address}
	tablet.start(t)
	waitUntil(t, "the credentials file has the renewal of the remaining relay", func() bool {
		lifetime := time.Until(identitytest.LoadCredentials(t, tablet.settings.CredentialsFile).ExpiryTime())
		return (lifetime - identity.TabletLifetime - year/2).Abs() < 24*time.Hour
	})
}

func TestTabletWithDestroyedRevocationsRefusesTabletsUntilItReachesARelay(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	damaged := fleet.startNode("damaged", identity.RoleTablet, relay)
	stolen := fleet.prepareNode("stolen", identity.RoleTablet, damaged)
	requireNoError(t, relay.AddRevocation(fleet.Revoke(t, "stolen")))
	waitUntil(t, "the tablet has saved the revocation", func() bool { return damaged.IsRevoked("stolen") && damaged.getUnsavedBuckets() == 0 })
	damaged.stop(t)
	relay.stop(t)
	for _, path := range control.ListPaths(fileutil.Disk, damaged.getStatePath("control"), revocation.RecordName) {
		requireNoError(t, os.WriteFile(path, make([]byte, 4096), 0o600))
	}

	serveCount := damaged.getServeCount()
	damaged.start(t)
	stolen.start(t)
	waitForFailure(t, damaged, "until it has reached a relay")
	if count := damaged.getServeCount() - serveCount; count > 0 {
		t.Fatalf("the tablet has served %d connections, expected none", count)
	}

	relay.start(t)
	waitUntil(t, "the tablet has the revocations again", func() bool { return !damaged.settings.Revocations.IsIncomplete() && damaged.IsRevoked("stolen") })
	relay.stop(t)
	waitForDelivery(t, damaged, fleet.startNode("colleague", identity.RoleTablet, damaged), "frame")
}

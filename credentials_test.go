package dagkv_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func TestRevokedDeviceIsCutOffAndItsEarlierWritesStay(t *testing.T) {
	fleet := newTestFleet(t)
	first := fleet.openReady("first", identity.RoleRelay)
	second := fleet.openReady("second", identity.RoleRelay, first)
	stolen := fleet.openReady("stolen", identity.RoleTablet, second)
	if remaining := time.Until(stolen.CertificateExpiryTime()); remaining < identity.TabletLifetime/2 || !first.CertificateExpiryTime().IsZero() {
		t.Errorf("the tablet's certificate expires in %v, the relay's at %v", remaining, first.CertificateExpiryTime())
	}
	putValue(t, stolen, "before", "value")
	waitForConvergence(t, first, second, stolen)

	if err := first.AddRevocation([]byte("stolen")); !errors.Is(err, dagkv.ErrInvalid) {
		t.Errorf("AddRevocation of unsigned data returned %v", err)
	}
	requireNoError(t, first.AddRevocation(fleet.authority.Revoke(t, "stolen")))
	waitUntil(t, "the revoked tablet has the proof", func() bool { return stolen.Status().Health.Code == dagkv.HealthRevoked })
	if expiryTime := stolen.Status().CertificateExpiryTime; !expiryTime.Equal(stolen.CertificateExpiryTime()) {
		t.Errorf("the status has the expiry time %v, expected %v", expiryTime, stolen.CertificateExpiryTime())
	}
	putValue(t, stolen, "after", "value")
	fleet.restore("restored", takeBackup(t, first))
	if revocations := fleet.open("restored", identity.RoleRelay).ListRevocations(); len(revocations) != 1 {
		t.Errorf("revocations after a restore without peers are %v", revocations)
	}
	requireNoError(t, second.Close())
	second = fleet.openReady("second", identity.RoleRelay)
	if revocations := second.ListRevocations(); len(revocations) != 1 || revocations[0].Name != "stolen" {
		t.Errorf("revocations after a restart are %v", revocations)
	}
	if records := scanAll(t, second, dagkv.ScanOptions{}); len(records) != 1 || records[0].Key != "before" {
		t.Errorf("records are %v; expected only the key before", records)
	}
	requireNoError(t, stolen.Close())
	if health := fleet.open("stolen", identity.RoleTablet).Status().Health; health.Code != dagkv.HealthRevoked {
		t.Errorf("health after a restart without peers = %+v, expected revoked", health)
	}
}

func TestNewAuthorityDoesNotReviveRevokedRelay(t *testing.T) {
	checkChangeOfAuthority(t, func(relay *dagkv.Node, _ []string, revocation []byte) {
		requireNoError(t, relay.AddRevocation(revocation))
	})
}

// A kill right after the revocation, a backup and an earlier release each leave it only in its file.
func TestNewAuthorityDoesNotReviveRelayThatOnlyRevocationFileNames(t *testing.T) {
	checkChangeOfAuthority(t, func(_ *dagkv.Node, dataDirectories []string, revocation []byte) {
		for _, directory := range dataDirectories {
			requireNoError(t, os.WriteFile(filepath.Join(directory, "network", "revocations.pem"), revocation, 0o600))
		}
	})
}

func checkChangeOfAuthority(t *testing.T, addRevocation func(relay *dagkv.Node, dataDirectories []string, revocation []byte)) {
	t.Helper()
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	retired := fleet.openReady("retired", identity.RoleRelay, relay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay, retired)
	waitForConvergence(t, relay, retired, tablet)
	requireNoError(t, retired.Close())
	addRevocation(relay, []string{fleet.options["relay"].DataDirectory, fleet.options["tablet"].DataDirectory}, fleet.authority.Revoke(t, "retired"))
	requireNoError(t, errors.Join(tablet.Close(), relay.Close()))

	authority := identitytest.NewFleet(t)
	for name, role := range map[string]identity.Role{"relay": identity.RoleRelay, "retired": identity.RoleRelay, "tablet": identity.RoleTablet} {
		options := fleet.options[name]
		options.CredentialsFile = authority.Enroll(t, name, role)
		fleet.options[name] = options
	}
	listsRetired := func() bool {
		devices, err := relay.Fleet()
		requireNoError(t, err)
		return slices.ContainsFunc(devices, func(device dagkv.FleetDevice) bool { return device.Name == "retired" })
	}
	for range 2 {
		relay = fleet.openReady("relay", identity.RoleRelay)
		tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
		putValue(t, tablet, "key", "value")
		if waitForConvergence(t, relay, tablet); listsRetired() {
			t.Fatal("the relay that the previous CA has revoked is in the fleet again")
		}
		requireNoError(t, errors.Join(tablet.Close(), relay.Close()))
	}

	// A device that the new CA enrols under that name counts again, also after a restart.
	relay = fleet.openReady("relay", identity.RoleRelay)
	retired = fleet.openReady("retired", identity.RoleRelay, relay)
	waitUntil(t, "the relay knows the enrolled device", listsRetired)
	requireNoError(t, errors.Join(retired.Close(), relay.Close()))
	if relay = fleet.openReady("relay", identity.RoleRelay); !listsRetired() {
		t.Error("the relay has forgotten the device that the new CA has enrolled")
	}
}

package overlay

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func (f testFleet) revokeNames(names ...string) (data []byte) {
	for _, name := range names {
		f.Enroll(f.t, name, identity.RoleTablet)
		data = append(data, f.Revoke(f.t, name)...)
	}
	return data
}

// listRevocationFiles returns the paths of the copies that node has written.
func listRevocationFiles(t *testing.T, node *testNode) []string {
	t.Helper()
	paths, err := filepath.Glob(node.getStatePath("revocations*"))
	requireNoError(t, err)
	return paths
}

func editFile(t *testing.T, path string, edit func(content []byte) []byte) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, edit(content), 0o600))
}

func flipBit(t *testing.T, path string, offset int) {
	t.Helper()
	editFile(t, path, func(content []byte) []byte {
		content[offset] ^= 1
		return content
	})
}

func TestRevocationIsSavedAfterDiskFailure(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	tablet := fleet.startNode("tablet", identity.RoleTablet, relay)
	revocation, path := fleet.revokeNames("stolen"), tablet.getStatePath(RevocationFileName)
	requireNoError(t, os.Mkdir(path, 0o700))
	requireNoError(t, relay.AddRevocation(revocation))
	waitUntil(t, "the tablet has the revocation", func() bool { return tablet.IsRevoked("stolen") })
	waitForDelivery(t, relay, tablet, "the frame after the failed save")
	requireNoError(t, os.Remove(path))
	waitUntil(t, "the revocation is saved", func() bool {
		saved, _ := os.ReadFile(path)
		return bytes.Equal(saved, revocation)
	})
}

func TestRenewalIsSavedAfterDiskFailure(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	relay.proxy.setTarget("")
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, relay)
	credentialsFile := fleet.EnrollAt(t, "tablet", identity.RoleTablet, time.Now().Add(-identity.TabletLifetime/2))
	tablet.settings.CredentialsFile = credentialsFile
	credentials := tablet.start(t).settings.Credentials
	enrolmentExpiryTime, path := credentials.ExpiryTime(), tablet.getStatePath(renewalFileName)
	requireNoError(t, os.Mkdir(path, 0o700))
	requireNoError(t, os.Rename(credentialsFile, credentialsFile+".moved"))
	relay.proxy.setTarget(relay.Address())
	waitUntil(t, "the tablet is renewed", func() bool { return credentials.ExpiryTime().After(enrolmentExpiryTime) })
	waitForDelivery(t, relay, tablet, "the frame after the failed save")
	requireNoError(t, os.Rename(credentialsFile+".moved", credentialsFile))
	requireNoError(t, os.Remove(path))
	waitUntil(t, "both copies are saved", func() bool {
		saved, _ := os.ReadFile(path)
		return len(saved) > 0 && identitytest.LoadCredentials(t, credentialsFile).ExpiryTime().After(enrolmentExpiryTime)
	})
}

func TestDamagedRevocationCopyIsRepaired(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, path string){
		"signature": func(t *testing.T, path string) { flipBit(t, path, 80) },
		"PEM label": func(t *testing.T, path string) { flipBit(t, path, 3) },
		"truncated": func(t *testing.T, path string) { requireNoError(t, os.Truncate(path, 200)) },
		"deleted":   func(t *testing.T, path string) { requireNoError(t, os.Remove(path)) },
		"partial append": func(t *testing.T, path string) {
			editFile(t, path, func(content []byte) []byte { return append(content, content[:50]...) })
		},
		"bad sector": func(t *testing.T, path string) {
			if runtime.GOOS != "linux" {
				t.Skip("needs /proc/self/mem, whose first page fails with EIO")
			}
			requireNoError(t, os.Remove(path))
			requireNoError(t, os.Symlink("/proc/self/mem", path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			relay := fleet.startNode("relay", identity.RoleRelay)
			requireNoError(t, relay.AddRevocation(fleet.revokeNames("first", "second")))
			// The second round needs the repair of the first.
			for _, path := range listRevocationFiles(t, relay) {
				relay.stop(t)
				damage(t, path)
				if revocations := relay.start(t).ListRevocations(); len(revocations) != 2 {
					t.Fatalf("after damage to %s the relay has %d revocations; expected 2", path, len(revocations))
				}
			}
		})
	}
}

func TestRelayRefusesToStartWithoutIntactRevocations(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	for _, role := range []identity.Role{identity.RoleRelay, identity.RoleTablet} {
		node := fleet.startNode(string(role), role)
		requireNoError(t, node.AddRevocation(fleet.revokeNames("first-"+string(role), "second-"+string(role))))
		node.stop(t)
		for _, path := range listRevocationFiles(t, node) {
			flipBit(t, path, 80)
		}
		started, err := Start(node.settings)
		if err == nil {
			requireNoError(t, started.Close())
		}
		if isRefused := err != nil && strings.Contains(err.Error(), "could admit a revoked device"); isRefused != (role == identity.RoleRelay) {
			t.Errorf("the start of the %s returned %v", role, err)
		}
	}
}

func TestRevocationsSurviveCredentialsOfAnotherFleet(t *testing.T) {
	t.Parallel()
	fleet, otherFleet := newTestFleet(t), newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	requireNoError(t, relay.AddRevocation(fleet.revokeNames("stolen")))
	relay.stop(t)
	credentialsFile := relay.settings.CredentialsFile
	relay.settings.CredentialsFile = otherFleet.Enroll(t, "relay", identity.RoleRelay)
	requireNoError(t, relay.start(t).AddRevocation(otherFleet.revokeNames("other")))
	relay.stop(t)
	relay.settings.CredentialsFile = credentialsFile
	if !relay.start(t).IsRevoked("stolen") || relay.IsRevoked("other") {
		t.Errorf("the revocations are %v; expected only stolen", relay.ListRevocations())
	}
}

func TestRevocationsAreAppended(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	requireNoError(t, relay.AddRevocation(fleet.revokeNames("first")))
	before, err := os.Stat(relay.getStatePath(RevocationFileName))
	requireNoError(t, err)
	requireNoError(t, relay.AddRevocation(fleet.revokeNames("second")))
	after, err := os.Stat(relay.getStatePath(RevocationFileName))
	requireNoError(t, err)
	if !os.SameFile(before, after) || after.Size() <= before.Size() {
		t.Errorf("the file was rewritten, or did not grow: %d bytes, then %d", before.Size(), after.Size())
	}
}

func TestDamagedRevocationCopyIsRepairedAfterChangeOfAuthority(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, path string){
		"flipped bit": func(t *testing.T, path string) { flipBit(t, path, 80) },
		"deleted":     func(t *testing.T, path string) { requireNoError(t, os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			fleet, newFleet := newTestFleet(t), newTestFleet(t)
			relay := fleet.startNode("relay", identity.RoleRelay)
			requireNoError(t, relay.AddRevocation(fleet.revokeNames("first")))
			relay.stop(t)
			oldCredentialsFile := relay.settings.CredentialsFile
			relay.settings.CredentialsFile = newFleet.Enroll(t, "relay", identity.RoleRelay)
			damage(t, relay.getStatePath(RevocationFileName))
			relay.start(t).stop(t)
			requireNoError(t, relay.start(t).AddRevocation(newFleet.revokeNames("second")))
			for _, path := range listRevocationFiles(t, relay) {
				relay.stop(t)
				damage(t, path)
				if !relay.start(t).IsRevoked("second") {
					t.Fatalf("the revocation is lost after damage to %s", path)
				}
			}
			relay.stop(t)
			relay.settings.CredentialsFile = oldCredentialsFile
			if !relay.start(t).IsRevoked("first") {
				t.Error("the revocation of the old CA is lost")
			}
		})
	}
}

func TestStalledSaveDoesNotBlockLinks(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	relay.proxy.setTarget("")
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, relay)
	tablet.settings.CredentialsFile = fleet.EnrollAt(t, "tablet", identity.RoleTablet, time.Now().Add(-identity.TabletLifetime/2))
	credentials := tablet.start(t).settings.Credentials
	enrolmentExpiryTime := credentials.ExpiryTime()
	var revocations []byte
	func() {
		tablet.secretFiles.mutex.Lock() // A save holds it during fsync.
		defer tablet.secretFiles.mutex.Unlock()
		relay.proxy.setTarget(relay.Address())
		waitUntil(t, "the tablet is renewed", func() bool { return credentials.ExpiryTime().After(enrolmentExpiryTime) })
		for _, name := range []string{"first", "second"} {
			revocation := fleet.revokeNames(name)
			revocations = append(revocations, revocation...)
			requireNoError(t, relay.AddRevocation(revocation))
			waitUntil(t, "the tablet has the revocation of "+name, func() bool { return tablet.IsRevoked(name) })
		}
	}()
	waitUntil(t, "the revocations and the renewal are saved", func() bool {
		saved, _ := os.ReadFile(tablet.getStatePath(RevocationFileName))
		renewal, _ := os.ReadFile(tablet.getStatePath(renewalFileName))
		return bytes.Equal(saved, revocations) && len(renewal) > 0
	})
}

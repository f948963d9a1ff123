package overlay

import (
	"os"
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
	endFault := failRevocationSaves(t, tablet)
	requireNoError(t, relay.AddRevocation(fleet.revokeNames("stolen")))
	waitUntil(t, "the tablet has the revocation", func() bool { return tablet.IsRevoked("stolen") })
	waitForDelivery(t, relay, tablet, "the frame after the failed save")
	endFault()
	waitUntil(t, "the revocation is saved", func() bool { return tablet.countSavedRevocations(t) == 1 })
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

func TestStalledSaveDoesNotBlockLinks(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	relay.proxy.setTarget("")
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, relay)
	tablet.settings.CredentialsFile = fleet.EnrollAt(t, "tablet", identity.RoleTablet, time.Now().Add(-identity.TabletLifetime/2))
	credentials := tablet.start(t).settings.Credentials
	enrolmentExpiryTime := credentials.ExpiryTime()
	func() {
		tablet.secretFiles.mutex.Lock() // A save holds it during fsync.
		defer tablet.secretFiles.mutex.Unlock()
		relay.proxy.setTarget(relay.Address())
		waitUntil(t, "the tablet is renewed", func() bool { return credentials.ExpiryTime().After(enrolmentExpiryTime) })
		for _, name := range []string{"first", "second"} {
			revocation := fleet.revokeNames(name)
			requireNoError(t, relay.AddRevocation(revocation))
			waitUntil(t, "the tablet has the revocation of "+name, func() bool { return tablet.IsRevoked(name) })
		}
	}()
	waitUntil(t, "the revocations and the renewal are saved", func() bool {
		renewal, _ := os.ReadFile(tablet.getStatePath(renewalFileName))
		return tablet.countSavedRevocations(t) == 2 && len(renewal) > 0
	})
}

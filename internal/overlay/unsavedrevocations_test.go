package overlay

import (
	"context"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// failRevocationSaves fails every save, as a full disk does that copies on write.
func failRevocationSaves(_ *testing.T, node *testNode) (endFault func()) {
	node.hasWriteErrors.Store(true)
	return func() { node.hasWriteErrors.Store(false) }
}

func stallRevocationSaves(_ *testing.T, node *testNode) (endFault func()) {
	node.secretFiles.mutex.Lock() // A save holds it during fsync.
	return node.secretFiles.mutex.Unlock
}

func TestUnsavedRevocationIsSpreadButNotConfirmed(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(*testing.T, *testNode) func(){"full": failRevocationSaves, "stalled": stallRevocationSaves} {
		for _, revokedName := range []string{"stolen", "relay"} {
			t.Run(name+"/"+revokedName, func(t *testing.T) {
				t.Parallel()
				fleet := newTestFleet(t)
				fleet.Enroll(t, "stolen", identity.RoleTablet)
				depot := fleet.prepareNode("depot", identity.RoleRelay)
				relay, tablet := fleet.prepareNode("relay", identity.RoleRelay, depot), fleet.prepareNode("tablet", identity.RoleTablet, depot)
				for _, node := range []*testNode{depot, relay, tablet} {
					node.settings.DisableDiscovery = true
					node.start(t)
				}
				waitForPeers(t, depot, "relay", "tablet")
				waitForPeers(t, relay, "depot")
				revocation := fleet.Revoke(t, revokedName)
				func() {
					defer startFault(t, depot)()
					requireNoError(t, relay.AddRevocation(revocation))
					waitUntil(t, "the tablet has the revocation", func() bool { return tablet.IsRevoked(revokedName) })
					ctx, cancel := context.WithTimeout(t.Context(), 2*saveWaitTimeout+time.Second)
					defer cancel()
					if relay.WaitForConfirmation(ctx, revocation) {
						t.Error("the depot has confirmed a revocation that it has not saved")
					}
				}()
				waitUntil(t, "the saved revocation is confirmed", func() bool { return relay.WaitForConfirmation(t.Context(), revocation) })
			})
		}
	}
}

func TestRestartKeepsAnUnsavedRevocation(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	endFault := failRevocationSaves(t, relay)
	if err := relay.AddRevocation(fleet.revokeNames("stolen")); err == nil || !relay.IsRevoked("stolen") {
		t.Fatalf("AddRevocation = %v and IsRevoked = %t, expected a failed save and true", err, relay.IsRevoked("stolen"))
	}
	_ = relay.Close() // Its last save fails too.
	endFault()
	if !relay.start(t).IsRevoked("stolen") {
		t.Error("the relay admits a revoked device")
	}
}

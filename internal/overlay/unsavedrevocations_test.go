package overlay

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// failRevocationSaves puts a directory at the path of the first copy, which fails every save as a full disk does.
func failRevocationSaves(t *testing.T, node *testNode) (endFault func()) {
	t.Helper()
	path := node.getStatePath(revocationFileNames[0])
	requireNoError(t, os.MkdirAll(path+"/entry", 0o700))
	return func() { requireNoError(t, os.RemoveAll(path)) }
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

func TestDamagedPaddingDoesNotFillTheReserve(t *testing.T) {
	t.Parallel()
	for _, offset := range []int{0, 100, reserveFileBytes - 100, reserveFileBytes - 1} {
		fleet := newTestFleet(t)
		relay := fleet.startNode("relay", identity.RoleRelay)
		relay.stop(t)
		flipBit(t, relay.getStatePath(reserveFileName), offset)
		endFault := failRevocationSaves(t, relay.start(t))
		if relay.AddRevocation(fleet.revokeNames("stolen")) == nil {
			t.Fatal("AddRevocation = nil, expected a failed save")
		}
		relay.stop(t)
		endFault()
		if !relay.start(t).IsRevoked("stolen") {
			t.Errorf("the relay admits a revoked device after a flipped bit at offset %d", offset)
		}
	}
}

func TestRestartKeepsAnUnsavedRevocationWithoutAReserve(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	name := fmt.Sprintf("%0*d", identity.MaxNameBytes, 0)
	endFault := failRevocationSaves(t, relay)
	relay.secretFiles.mutex.Lock()
	relay.secretFiles.reserve = revocationReserve{} // The state after a first start on a full disk.
	relay.secretFiles.mutex.Unlock()
	requireNoError(t, os.Remove(relay.getStatePath(reserveFileName)))
	if relay.AddRevocation(fleet.revokeNames(name)) == nil {
		t.Fatal("AddRevocation = nil, expected a failed save")
	}
	relay.stop(t)
	endFault()
	for index := range 2 {
		if !relay.start(t).IsRevoked(name) {
			t.Fatalf("the relay admits a revoked device at start %d", index+1)
		}
		relay.stop(t)
		if paths, err := filepath.Glob(relay.getStatePath("unsaved-*")); err != nil || len(paths) > 0 {
			t.Fatalf("the marker files after start %d are %v, expected none: %v", index+1, paths, err)
		}
	}
}

func TestReserveSurvivesRestartsOnAFullDiskAndIsReused(t *testing.T) {
	t.Parallel()
	const batchSize = 64 // Two batches fill the reserve.
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	// Unlike a directory at the path of a copy, one at that of the signer lets a node start. It fails each rewrite.
	signerPath := relay.getStatePath(signerFileName)
	for round := range 2 {
		for batch := range 2 {
			names := make([]string, batchSize)
			for index := range names {
				names[index] = fmt.Sprintf("%d%d%0*d", round, batch, identity.MaxNameBytes-2, index)
			}
			requireNoError(t, os.RemoveAll(relay.getStatePath(revocationFileNames[0])))
			endFault := failRevocationSaves(t, relay)
			if relay.AddRevocation(fleet.revokeNames(names...)) == nil {
				t.Fatal("AddRevocation = nil, expected a failed save")
			}
			relay.stop(t)
			endFault()
			reserved, err := os.ReadFile(relay.getStatePath(reserveFileName))
			if count := len(identity.SplitRevocations(reserved)); count != (batch+1)*batchSize || len(reserved) != reserveFileBytes {
				t.Fatalf("the reserve has %d entries in %d bytes after batch %d of round %d: %v", count, len(reserved), batch, round, err)
			}
			requireNoError(t, os.RemoveAll(signerPath))
			if batch == 0 {
				requireNoError(t, os.MkdirAll(signerPath+"/entry", 0o700))
			}
			if count, expected := len(relay.start(t).ListRevocations()), (2*round+batch+1)*batchSize; count != expected {
				t.Fatalf("the relay has %d revocations after a restart, expected %d", count, expected)
			}
		}
	}
}

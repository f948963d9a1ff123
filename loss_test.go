package dagkv_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestLostBlockCostsOnlyItsOwnWrite(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	for _, key := range []string{"lost", "replaced", "deleted", "contested"} {
		putValue(t, relay, key, "original")
	}
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	offline := fleet.open("tablet", identity.RoleTablet)
	value := makeRandomBytes(7, 1000)
	putValue(t, offline, "lost", string(value))
	putValue(t, offline, "replaced", "first")
	putValue(t, offline, "replaced", "second")
	contested := putValue(t, offline, "contested", "earlier edit")
	importChain(t, offline, "later/", 1200)
	_, err := offline.Delete(t.Context(), "deleted")
	requireNoError(t, errors.Join(err, offline.Close()))
	waitUntil(t, "the relay's edit is the later one", func() bool { return putValue(t, relay, "contested", "later edit").Version > contested.Version })
	fleet.destroyValue("tablet", value)

	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireValue(t, tablet, "replaced", "second")
	requireSameState(t, tablet, relay)
	requireValue(t, relay, "lost", "original")
	requireValue(t, relay, "later/0001199", "value 1199")
	if _, err := relay.Get(t.Context(), "deleted"); !errors.Is(err, dagkv.ErrNotFound) {
		t.Fatalf("Get of a deleted key = %v, expected ErrNotFound", err)
	}
	if record, err := relay.Get(t.Context(), "contested"); err != nil || string(record.Value) != "later edit" || record.ConflictCount != 1 {
		t.Fatalf("Get = %+v, %v, expected the later edit with one conflict", record, err)
	}
	requireVerified(t, tablet)

	requireNoError(t, tablet.Close())
	tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
	if status := tablet.Status(); status.Health.Code != dagkv.HealthLostWrites || status.LostBlocks != 1 || status.ReissuedBlocks != 1204 || status.StagedBlocks > 0 {
		t.Fatalf("status = %+v, expected one lost and 1204 reissued blocks", status)
	}
	requireNoError(t, errors.Join(tablet.AcknowledgeLoss(), tablet.Close()))
	tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
	waitUntil(t, "the tablet is current", func() bool { return tablet.Status().Health.Code == dagkv.HealthCurrent })
	requireSameState(t, relay, tablet)
}

func TestRebuildKeepsWritesUnreplicated(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	importChain(t, relay, "remote/", 100)
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	offline := fleet.open("tablet", identity.RoleTablet)
	for i := range 40 {
		putValue(t, offline, "own", string(makeRandomBytes(byte(i), dagkv.MaxValueBytes)))
	}
	directory := fleet.options["tablet"].DataDirectory
	requireNoError(t, errors.Join(offline.Close(), os.RemoveAll(filepath.Join(directory, "index"))))
	if count := fleet.open("tablet", identity.RoleTablet).Status().UnreplicatedBlocks; count != 40 {
		t.Fatalf("unreplicated_blocks = %d after a rebuild, expected 40", count)
	}
}

func TestWritesThatWereStagedByASalvageStayUnreplicated(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	value := makeRandomBytes(7, 1000)
	putValue(t, relay, "damaged", string(value))
	online := fleet.open("tablet", identity.RoleTablet, relay)
	waitForConvergence(t, relay, online)
	requireNoError(t, online.Close())
	offline := fleet.open("tablet", identity.RoleTablet)
	putValue(t, offline, "own", "unreplicated")
	requireNoError(t, offline.Close())
	fleet.damageLog("tablet", value[100:], 10)

	var history bytes.Buffer
	requireNoError(t, relay.ExportHistory(t.Context(), &history))
	tablet := fleet.open("tablet", identity.RoleTablet)
	_, err := tablet.ImportHistory(t.Context(), &history)
	requireNoError(t, err)
	waitUntil(t, "the write is merged", func() bool { return tablet.Status().MergedBlocks == relay.Status().MergedBlocks+1 })
	if status := tablet.Status(); status.UnreplicatedBlocks != 1 || status.LostBlocks > 0 {
		t.Fatalf("status = %+v, expected one unreplicated write and no loss", status)
	}
}

func TestRunningTabletOvercomesALostBlock(t *testing.T) {
	t.Parallel()
	for name, isValueCopied := range map[string]bool{"the index has the value": true, "the value is lost too": false} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			relay := fleet.openReady("relay", identity.RoleRelay)
			putValue(t, relay, "lost", "original")
			tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
			requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
			value := makeRandomBytes(200, dagkv.MaxValueBytes)
			putValue(t, tablet, "lost", string(value))
			expectedValue, expectedHealth := "original", dagkv.HealthLostWrites
			if isValueCopied {
				expectedValue, expectedHealth = string(value), dagkv.HealthCurrent
				for i := range 4 {
					putValue(t, tablet, "filler", string(makeRandomBytes(byte(i), dagkv.MaxValueBytes)))
				}
				waitForCopiedValue(t, fleet.options["tablet"].DataDirectory, value)
			}
			importChain(t, tablet, "later/", 600)
			// This destroys the record's header too.
			fleet.damageLog("tablet", value[:32], 256)
			requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))

			waitUntil(t, "the damage has ended", func() bool {
				status := tablet.Status()
				return status.Health.Code == expectedHealth && status.State == dagkv.StateReady && status.HeadsDigest == relay.Status().HeadsDigest
			})
			requireValue(t, relay, "lost", expectedValue)
			requireValue(t, relay, "later/0000599", "value 599")
			requireSameState(t, relay, tablet)
			requireVerified(t, tablet)
			// The relay has staged the originals of the reissued writes. After a state merge it drops them by itself.
			if !isValueCopied {
				_, err := relay.DropStaged(t.Context())
				requireNoError(t, err)
			}
			waitUntil(t, "the relay is current", func() bool { return relay.Status().Health.Code == dagkv.HealthCurrent })
		})
	}
}

// waitForCopiedValue returns once the index has committed a table with the incompressible value.
func waitForCopiedValue(t *testing.T, dataDirectory string, value []byte) {
	t.Helper()
	waitUntil(t, "the value is copied", func() bool {
		tables, _ := filepath.Glob(filepath.Join(dataDirectory, "index", "[0-9]*.sst"))
		return slices.ContainsFunc(tables, func(path string) bool {
			content, _ := os.ReadFile(path)
			return bytes.Contains(content, value[1000:1032])
		})
	})
}

func TestBackupCarriesALossOnlyToItsOwnDevice(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	requireNoError(t, os.WriteFile(filepath.Join(fleet.options["tablet"].DataDirectory, "LOSS"), []byte("lost 2\nreissued 3\n"), 0o600))
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	archive := takeBackup(t, tablet)
	requireNoError(t, tablet.Close())
	openWithLoss := func(name string, lostCount, reissuedCount uint64) *dagkv.Node {
		t.Helper()
		node := fleet.openReady(name, identity.RoleTablet, relay)
		if status := node.Status(); status.LostBlocks != lostCount || status.ReissuedBlocks != reissuedCount {
			t.Fatalf("%s has %d lost and %d reissued blocks, expected %d and %d", name, status.LostBlocks, status.ReissuedBlocks, lostCount, reissuedCount)
		}
		return node
	}

	fleet.restore("tablet", archive)
	requireNoError(t, openWithLoss("tablet", 2, 3).Close())
	tablet = openWithLoss("tablet", 2, 3)
	requireNoError(t, errors.Join(tablet.AcknowledgeLoss(), tablet.Close()))
	openWithLoss("tablet", 0, 0)
	fleet.restore("seeded", archive)
	openWithLoss("seeded", 0, 0)
}

package dagkv_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// makeRandomBytes returns a value that the log stores uncompressed.
func makeRandomBytes(seed byte, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(value)
	return value
}

// damageLog zeroes size bytes that end where marker starts in a node's log and journal, in both copies of each.
func (f *testFleet) damageLog(name string, marker []byte, size int) {
	f.t.Helper()
	paths, err := filepath.Glob(filepath.Join(f.options[name].DataDirectory, "log", "*"))
	segments, globError := filepath.Glob(filepath.Join(f.options[name].DataDirectory, "journal", "*"))
	requireNoError(f.t, errors.Join(err, globError))
	isDamaged := false
	for _, path := range append(paths, segments...) {
		content, _ := os.ReadFile(path)
		if !bytes.Contains(content, marker) || isDamaged && !slices.Contains(segments, path) {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		requireNoError(f.t, err)
		for _, end := range []int{bytes.Index(content, marker), bytes.LastIndex(content, marker)} {
			_, err = file.WriteAt(make([]byte, min(size, end)), int64(max(0, end-size)))
			requireNoError(f.t, err)
		}
		requireNoError(f.t, file.Close())
		isDamaged = true
	}
	if !isDamaged {
		f.t.Fatalf("the log of %s does not contain the marker", name)
	}
}

// destroyValue is damageLog for a closed node, and also removes the value from the index, to which a background task may have copied it.
func (f *testFleet) destroyValue(name string, value []byte) {
	f.t.Helper()
	f.damageLog(name, value[100:], 10)
	paths, err := filepath.Glob(filepath.Join(f.options[name].DataDirectory, "index", "*.sst"))
	requireNoError(f.t, err)
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, value[100:200]) {
			requireNoError(f.t, os.WriteFile(path, bytes.ReplaceAll(content, value[100:200], make([]byte, 100)), 0o600))
		}
	}
}

func TestDamagedBlocksAreRepairedFromAPeer(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	overwriteKeys(t, relay, 1, 3000, 4000)
	large := makeRandomBytes(7, dagkv.MaxValueBytes)
	putValue(t, relay, "large", string(large))
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())

	// This destroys many packs with their headers, up to the start of the large value.
	offline := fleet.open("tablet", identity.RoleTablet)
	fleet.damageLog("tablet", large[5000:5100], 500_000)
	report, err := offline.Verify(t.Context())
	if requireNoError(t, err); report.OK || report.DamagedBlocks < 1000 || offline.Status().DamagedBlocks != report.DamagedBlocks {
		t.Fatalf("Verify = %+v with damaged_blocks = %d, expected over 1000 in both", report, offline.Status().DamagedBlocks)
	}
	if _, err := offline.Get(t.Context(), "large"); !errors.Is(err, dagkv.ErrDamaged) {
		t.Fatalf("Get of a damaged value = %v, expected ErrDamaged", err)
	}
	putValue(t, offline, "own", "written above the damage")
	requireNoError(t, offline.Close())

	tablet := fleet.open("tablet", identity.RoleTablet, relay)
	if state := tablet.Status().State; state != dagkv.StateReady {
		t.Fatalf("state = %s, expected a normal start", state)
	}
	waitUntil(t, "the damage is repaired", func() bool { return tablet.Status().DamagedBlocks == 0 })
	requireSameState(t, relay, tablet)
	requireVerified(t, tablet)
	if counters := tablet.Status().Counters; counters.BlocksMerged != 0 {
		t.Fatalf("counters = %+v, expected a repair without merges", counters)
	}
}

func TestWatchThatResumesAtDamageIsRefused(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	options := dagkv.WatchOptions{Prefix: "order"}
	_, err := tablet.Watch(t.Context(), dagkv.WatchOptions{OnStart: func(cursor string) { options.Cursor = cursor }})
	requireNoError(t, err)
	large := makeRandomBytes(7, dagkv.MaxValueBytes)
	putValue(t, relay, "large", string(large))
	waitForConvergence(t, relay, tablet)
	requireNoError(t, tablet.Backup(t.Context(), io.Discard)) // It makes a checkpoint.
	requireNoError(t, tablet.Close())
	offline := fleet.open("tablet", identity.RoleTablet)
	fleet.damageLog("tablet", large[5000:5100], 10)
	putValue(t, offline, "order", "done")
	if _, err := offline.Watch(t.Context(), options); !errors.Is(err, dagkv.ErrDamaged) {
		t.Fatalf("Watch = %v, expected ErrDamaged", err)
	}
	requireNoError(t, offline.Close())

	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	waitUntil(t, "the damage is repaired", func() bool { return tablet.Status().DamagedBlocks == 0 })
	events, err := tablet.Watch(t.Context(), options)
	requireNoError(t, err)
	for event, err := range events {
		if err != nil || event.Key != "order" {
			t.Fatalf("the first event is %+v, %v, expected the key order", event, err)
		}
		break
	}
}

func requireRecovering(t *testing.T, node *dagkv.Node) {
	t.Helper()
	if _, err := node.Get(t.Context(), "own"); !errors.Is(err, dagkv.ErrNotReady) {
		t.Fatalf("Get after a salvage = %v, expected ErrNotReady", err)
	}
	requireNoError(t, node.Close())
}

func requireValue(t *testing.T, node *dagkv.Node, key, expected string) {
	t.Helper()
	if record, err := node.Get(t.Context(), key); err != nil || string(record.Value) != expected || record.ConflictCount != 0 {
		t.Fatalf("Get(%q) = %.100q with %d conflicts, %v, expected %.100q", key, record.Value, record.ConflictCount, err, expected)
	}
}

func TestDamagedTailKeepsLaterUnreplicatedWrites(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	value := makeRandomBytes(7, 1000)
	putValue(t, relay, "damaged", string(value))
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	offline := fleet.open("tablet", identity.RoleTablet)
	putValue(t, offline, "own", "unreplicated")
	requireNoError(t, offline.Close())
	fleet.damageLog("tablet", value[100:], 10)

	requireRecovering(t, fleet.open("tablet", identity.RoleTablet))
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireValue(t, tablet, "own", "unreplicated")
	requireSameState(t, relay, tablet)
	requireVerified(t, tablet)
}

func TestPrunedTabletWithoutItsIndexKeepsUnreplicatedWrites(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	overwriteKeys(t, relay, 1, 200, 10_000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, relay.WaitForBlock(newTestContext(t), putValue(t, tablet, "replicated", "must not come back").Block))
	if err := tablet.ExportHistory(t.Context(), io.Discard); !errors.Is(err, dagkv.ErrInvalid) {
		t.Fatalf("ExportHistory of a pruned replica = %v, expected ErrInvalid", err)
	}
	requireNoError(t, tablet.Close())
	offline := fleet.open("tablet", identity.RoleTablet)
	importChain(t, offline, "offline/", 1200)
	putValue(t, offline, "own", "unreplicated")
	requireNoError(t, offline.Close())
	putValue(t, relay, "replicated", "superseded")
	overwriteKeys(t, relay, 2, 200, 10_000)
	requireNoError(t, os.RemoveAll(filepath.Join(fleet.options["tablet"].DataDirectory, "index")))

	requireRecovering(t, fleet.open("tablet", identity.RoleTablet))
	tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
	requireValue(t, tablet, "own", "unreplicated")
	requireValue(t, tablet, "replicated", "superseded")
	requireSameState(t, relay, tablet)
	requireVerified(t, tablet)
	if status := tablet.Status(); status.Counters.SnapshotsInstalled != 1 || status.StagedBlocks > 0 {
		t.Fatalf("status = %+v, expected a recovery from one snapshot", status)
	}

	fleet.restore("seeded", takeBackup(t, tablet))
	seeded := fleet.openReady("seeded", identity.RoleTablet, relay)
	requireSameState(t, relay, seeded)
	requireVerified(t, seeded)
}

func TestWritesAboveALostBlockCanBeRescued(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	obsolete := putValue(t, relay, "obsolete", "merged")
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	offline := fleet.open("tablet", identity.RoleTablet)
	value := makeRandomBytes(7, 1000)
	putValue(t, offline, "lost", string(value))
	put := putValue(t, offline, "own", "intact")
	deletion, err := offline.Delete(t.Context(), "obsolete")
	requireNoError(t, errors.Join(err, offline.Close()))
	fleet.destroyValue("tablet", value)

	var actual []dagkv.Record
	for record, err := range fleet.open("tablet", identity.RoleTablet).StagedWrites(t.Context()) {
		requireNoError(t, err)
		actual = append(actual, record)
	}
	expected := []dagkv.Record{
		{Key: "own", Value: []byte("intact"), Version: put.Version, Staged: &dagkv.StagedVersion{Version: put.Version}},
		{Key: "obsolete", Deleted: true, Version: deletion.Version, Staged: &dagkv.StagedVersion{Version: deletion.Version, Supersedes: []dagkv.Version{obsolete.Version}}},
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("StagedWrites = %+v, expected %+v", actual, expected)
	}
}

func TestPrunedTabletRecognisesItsBlocksAfterARebuild(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	overwriteKeys(t, relay, 1, 200, 10_000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	superseded := putValue(t, tablet, "own", "first").Block
	requireNoError(t, relay.WaitForBlock(newTestContext(t), putValue(t, tablet, "own", "second").Block))
	// The relay's restart drops the view of its first snapshot, which predates both writes.
	requireNoError(t, errors.Join(tablet.Close(), relay.Close()))
	relay = fleet.openReady("relay", identity.RoleRelay)
	requireNoError(t, os.RemoveAll(filepath.Join(fleet.options["tablet"].DataDirectory, "index")))

	tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, relay.Close())
	requireNoError(t, tablet.WaitForBlock(newTestContext(t), superseded))
}

package dagkv_test

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/store"
)

// damageIndex applies damage to the content of each table of a closed node's index.
func (f *testFleet) damageIndex(name string, damage func(content []byte) []byte) {
	f.t.Helper()
	tables, _ := filepath.Glob(filepath.Join(f.options[name].DataDirectory, "index", "*.sst"))
	for _, table := range tables {
		content, err := os.ReadFile(table)
		requireNoError(f.t, errors.Join(err, os.WriteFile(table, damage(content), 0o600)))
	}
}

// flipMiddleByte spares the small tables, which Open reads.
func flipMiddleByte(content []byte) []byte {
	if len(content) > 100_000 {
		content[len(content)/2] ^= 1
	}
	return content
}

func requireFailedVerify(t *testing.T, node *dagkv.Node) {
	t.Helper()
	if report, err := node.Verify(t.Context()); err != nil || report.OK || len(report.Problems) == 0 {
		t.Fatalf("Verify = %+v, %v, expected a problem", report, err)
	}
}

// writeUntilRebuilt fails if a read returns anything but the last acknowledged value.
func writeUntilRebuilt(t *testing.T, node *dagkv.Node, key string) {
	var expected []byte
	for i, isRebuilt := 0, false; !isRebuilt && t.Context().Err() == nil; i++ {
		isRebuilt = node.Status().Counters.IndexRebuilds > 0
		value := fmt.Append(nil, i)
		_, putError := node.Put(t.Context(), key, value)
		if putError == nil {
			expected = value
		}
		record, err := node.Get(t.Context(), key)
		isRefused := errors.Is(err, dagkv.ErrNotReady) || errors.Is(err, dagkv.ErrDamaged)
		if isRebuilt && errors.Join(putError, err) != nil || !isRefused && !bytes.Equal(record.Value, expected) {
			t.Errorf("Put = %v, and Get = %q, %v, expected %q", putError, record.Value, err, expected)
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func TestOfflineNodeRebuildsItsIndexAndStaysReady(t *testing.T) {
	const keyCount = 120_000
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	importChain(t, relay, "key/", keyCount)
	waitUntil(t, "the index has a checkpoint", func() bool {
		tables, _ := filepath.Glob(filepath.Join(fleet.options["relay"].DataDirectory, "index", "[0-9]*.sst"))
		return len(tables) > 0
	})
	requireNoError(t, errors.Join(fleet.openReady("tablet", identity.RoleTablet, relay).Close(), relay.Close()))
	offline := fleet.open("tablet", identity.RoleTablet)
	awaited := putValue(t, offline, "own", "unreplicated").Block
	requireNoError(t, offline.Close())
	fleet.damageIndex("relay", flipMiddleByte)

	relay = fleet.openReady("relay", identity.RoleRelay)
	nextRecord, stopScan := iter.Pull2(relay.Scan(t.Context(), dagkv.ScanOptions{}))
	defer stopScan()
	_, err, _ := nextRecord()
	events, watchError := relay.Watch(newTestContext(t), dagkv.WatchOptions{})
	requireNoError(t, errors.Join(err, watchError))
	waitResult := make(chan error, 1)
	go func() { waitResult <- relay.WaitForBlock(t.Context(), awaited) }()
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for i := range 4 {
		writers.Go(func() { writeUntilRebuilt(t, relay, fmt.Sprint("writer/", i)) })
	}
	requireFailedVerify(t, relay)
	waitUntil(t, "the index is rebuilt", func() bool { return relay.Status().Counters.IndexRebuilds == 1 })
	writers.Wait()

	if _, err, _ := nextRecord(); !errors.Is(err, dagkv.ErrNotReady) {
		t.Fatalf("a scan from before the rebuild gave %v, expected ErrNotReady", err)
	}
	for _, err := range events {
		if !errors.Is(err, dagkv.ErrCursorExpired) && !errors.Is(err, dagkv.ErrNotReady) {
			t.Fatalf("a watch from before the rebuild gave %v, expected ErrCursorExpired or ErrNotReady", err)
		}
	}
	if _, err := dagkv.Open(fleet.options["relay"]); err == nil {
		t.Fatal("a second Open succeeded, expected the directory to stay locked")
	}
	if count := len(scanAll(t, relay, dagkv.ScanOptions{Prefix: "key/"})); count != keyCount || relay.Status().StorageError != "" {
		t.Fatalf("the scan has %d keys with status %+v, expected %d and no storage error", count, relay.Status(), keyCount)
	}
	requireVerified(t, relay)
	requireSameState(t, relay, fleet.openReady("tablet", identity.RoleTablet, relay))
	requireNoError(t, <-waitResult)
}

func TestPrunedTabletRebuildsItsIndexOnceARelayConnects(t *testing.T) {
	fleet := newTestFleet(t)
	forcesReady := false
	fleet.configure = func(options *dagkv.Options) {
		enableSmallSnapshots(options)
		options.ForceReady = forcesReady
	}
	relay := fleet.openReady("relay", identity.RoleRelay)
	value := makeRandomBytes(9, 50_000)
	putValue(t, relay, "damaged", string(value))
	putValue(t, relay, "whole", "intact")
	overwriteKeys(t, relay, 1, 200, 10_000)
	requireNoError(t, errors.Join(fleet.openReady("tablet", identity.RoleTablet, relay).Close(), relay.Close()))
	fleet.damageIndex("tablet", func(content []byte) []byte { return bytes.Replace(content, value[1000:1016], make([]byte, 16), 1) })

	forcesReady = true // It must not apply to the rebuilt store.
	tablet := fleet.open("tablet", identity.RoleTablet)
	requireFailedVerify(t, tablet)
	requireNoError(t, tablet.Close())
	tablet = fleet.open("tablet", identity.RoleTablet)
	requireValue(t, tablet, "whole", "intact")
	_, getError := tablet.Get(t.Context(), "damaged")
	var scanError error
	for _, err := range tablet.Scan(t.Context(), dagkv.ScanOptions{}) {
		scanError = err
	}
	if !errors.Is(getError, dagkv.ErrDamaged) || !errors.Is(scanError, dagkv.ErrDamaged) {
		t.Fatalf("Get = %v and Scan = %v, expected ErrDamaged", getError, scanError)
	}
	emptyRelay := fleet.open("empty", identity.RoleRelay, tablet)
	waitUntil(t, "the empty relay has met the tablet", func() bool { return emptyRelay.Status().LagBlocks > 0 })
	waitUntil(t, "the empty relay has answered the tablet", tablet.HasHoleAnswer)
	if err := tablet.WaitForDeclinedRebuild(newTestContext(t)); err != nil {
		t.Fatalf("WaitForDeclinedRebuild = %v, expected the rebuild to wait for another peer", err)
	}
	putValue(t, tablet, "own", "unreplicated")
	requireValue(t, tablet, "whole", "intact")
	if status := tablet.Status(); !status.IndexDamaged || status.Health.Code != dagkv.HealthStorageError {
		t.Fatalf("status = %+v, expected a damaged index", status)
	}
	requireNoError(t, emptyRelay.Close())

	relay = fleet.openReady("relay", identity.RoleRelay, tablet)
	// The rebuilt tablet waits for every relay that it has met and that is not revoked.
	requireNoError(t, relay.AddRevocation(fleet.authority.Revoke(t, "empty")))
	waitUntil(t, "the tablet serves from a new index", func() bool {
		isRebuilt := tablet.Status().Counters.IndexRebuilds == 1
		record, err := tablet.Get(t.Context(), "own")
		if !errors.Is(err, dagkv.ErrNotReady) && string(record.Value) != "unreplicated" {
			t.Fatalf("Get = %q, %v, expected the value or ErrNotReady", record.Value, err)
		}
		return isRebuilt && err == nil
	})
	requireValue(t, tablet, "damaged", string(value))
	requireSameState(t, relay, tablet)
	requireVerified(t, tablet)
}

func TestStartRebuildsAnIndexWhoseSettingsAreDamaged(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "key", "value")
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	replicaStore, err := store.Open(store.Options{Directory: fleet.options["tablet"].DataDirectory})
	requireNoError(t, err)
	// The marker shares a table block with the setting "identity", and the padding keeps store.Open from reading that block.
	marker, padding := makeRandomBytes(1, 64), makeRandomBytes(2, 20_000)
	requireNoError(t, errors.Join(replicaStore.PutSettings(
		store.Setting{Name: "e", Value: padding}, store.Setting{Name: "f", Value: marker},
		store.Setting{Name: "j", Value: padding}, store.Setting{Name: "k", Value: padding},
	), replicaStore.Checkpoint(), replicaStore.Close()))
	fleet.damageIndex("tablet", func(content []byte) []byte { return bytes.Replace(content, marker, padding[:len(marker)], 1) })

	offline := fleet.open("tablet", identity.RoleTablet)
	requireValue(t, offline, "key", "value")
	requireVerified(t, offline)
	requireNoError(t, offline.Close())
	requireSameState(t, relay, fleet.openReady("tablet", identity.RoleTablet, relay))
}

func TestStartKeepsAPrunedIndexWhoseSettingsAreDamaged(t *testing.T) {
	for _, settingName := range []string{"devices", "identity", "state"} {
		t.Run(settingName, func(t *testing.T) {
			fleet := newTestFleet(t)
			fleet.configure = enableSmallSnapshots
			relay := fleet.openReady("relay", identity.RoleRelay)
			putValue(t, relay, "key", "only copy")
			overwriteKeys(t, relay, 1, 200, 10_000)
			requireNoError(t, errors.Join(fleet.openReady("tablet", identity.RoleTablet, relay).Close(), relay.Close()))
			requireNoError(t, os.RemoveAll(fleet.options["relay"].DataDirectory))
			replicaStore, err := store.Open(store.Options{Directory: fleet.options["tablet"].DataDirectory})
			requireNoError(t, err)
			value, err := replicaStore.GetSetting(settingName)
			requireNoError(t, err)
			// The marker shares a table block with the setting, and the padding isolates that block.
			namePrefix := settingName[:len(settingName)-1]
			marker, padding := makeRandomBytes(1, 64), makeRandomBytes(2, 20_000)
			requireNoError(t, errors.Join(replicaStore.PutSettings(
				store.Setting{Name: namePrefix + "0", Value: padding}, store.Setting{Name: namePrefix + "1", Value: marker},
				store.Setting{Name: settingName, Value: append(value, 0)},
				store.Setting{Name: namePrefix + "z0", Value: padding}, store.Setting{Name: namePrefix + "z1", Value: padding},
			), replicaStore.Checkpoint(), replicaStore.Close()))
			fleet.damageIndex("tablet", func(content []byte) []byte { return bytes.Replace(content, marker, padding[:len(marker)], 1) })

			tablet := fleet.open("tablet", identity.RoleTablet)
			if status := tablet.Status(); !status.IndexDamaged || status.PrunedBlocks == 0 {
				t.Fatalf("status = %+v, expected the damaged index with its pruned blocks", status)
			}
			neighbour := fleet.open("neighbour", identity.RoleTablet, tablet)
			waitUntil(t, "the index is rebuilt", func() bool { return tablet.Status().Counters.IndexRebuilds == 1 })
			requireNoError(t, neighbour.ForceReady())
			requireValue(t, neighbour, "key", "only copy")
		})
	}
}

func TestStartWithoutAnIndexIsReadyOnlyWithTheWholeLogOfAReadyNode(t *testing.T) {
	lastValue := makeRandomBytes(3, 40_000)
	removeIndex := func(t *testing.T, directory string) {
		requireNoError(t, os.RemoveAll(filepath.Join(directory, "index")))
	}
	prepare := func(t *testing.T) (fleet *testFleet, directory string) {
		fleet = newTestFleet(t)
		relay := fleet.openReady("relay", identity.RoleRelay)
		putValue(t, relay, "key", "value")
		putValue(t, relay, "last", string(lastValue))
		requireNoError(t, errors.Join(fleet.openReady("tablet", identity.RoleTablet, relay).Close(), relay.Close()))
		return fleet, fleet.options["tablet"].DataDirectory
	}
	t.Run("whole log", func(t *testing.T) {
		fleet, directory := prepare(t)
		for round := range 2 {
			removeIndex(t, directory)
			tablet := fleet.open("tablet", identity.RoleTablet)
			requireValue(t, tablet, "last", string(lastValue))
			putValue(t, tablet, fmt.Sprint("own/", round), "unreplicated")
			requireNoError(t, tablet.Close())
		}
		relay := fleet.openReady("relay", identity.RoleRelay)
		requireSameState(t, relay, fleet.openReady("tablet", identity.RoleTablet, relay))
		requireValue(t, relay, "own/0", "unreplicated")
	})
	t.Run("damaged log", func(t *testing.T) {
		fleet, directory := prepare(t)
		files, _ := filepath.Glob(filepath.Join(directory, "log", "*"))
		for _, file := range files {
			content, err := os.ReadFile(file)
			requireNoError(t, errors.Join(err, os.WriteFile(file, bytes.ReplaceAll(content, lastValue[1000:1016], lastValue[:16]), 0o600)))
		}
		// The second start finds a whole log, which is not the one that was served.
		for range 2 {
			removeIndex(t, directory)
			tablet := fleet.open("tablet", identity.RoleTablet)
			requireRecovering(t, tablet)
			requireNoError(t, tablet.Close())
		}
	})
}

// The wait's lookup is the first read of the damaged part of the index.
func TestWaitThatFindsIndexDamageContinuesAfterTheRebuild(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	importChain(t, relay, "key/", 120_000)
	waitUntil(t, "the index has a checkpoint", func() bool {
		tables, _ := filepath.Glob(filepath.Join(fleet.options["relay"].DataDirectory, "index", "[0-9]*.sst"))
		return len(tables) > 0
	})
	changes, err := relay.Changes(t.Context(), dagkv.ChangeOptions{})
	requireNoError(t, err)
	var blocks []dagkv.BlockID
	for change, err := range changes {
		if requireNoError(t, err); change.Block != "" {
			blocks = append(blocks, change.Block)
		}
	}
	requireNoError(t, relay.Close())
	fleet.damageIndex("relay", flipMiddleByte)

	relay = fleet.openReady("relay", identity.RoleRelay)
	for _, id := range blocks {
		if requireNoError(t, relay.WaitForBlock(t.Context(), id)); relay.Status().Counters.IndexRebuilds > 0 {
			return
		}
	}
	t.Fatalf("the lookups of %d blocks caused no rebuild", len(blocks))
}

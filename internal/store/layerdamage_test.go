package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestLayerDamageSurvivesARestartAndCanBeAbandoned(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	f.installLayers(200, 210)
	f.close()
	flipByte(t, f.options.FS, "/data/layers/100-200", -10)
	f.open()
	f.requireRightOrDamagedValues()
	if f.reopen(); f.CountDamagedLayers() != 1 {
		t.Fatalf("CountDamagedLayers = %d after a restart, expected 1", f.CountDamagedLayers())
	}
	f.freeDeadBytes(time.Minute)
	damaged, expected := f.ListDamagedValues(), f.history.mergeBlocks(f.merged)
	// The list of the call also has every intact version, which must stay.
	var all []KeyVersion
	remaining := make(modelState)
	for key, live := range expected {
		for _, v := range live {
			version := KeyVersion{Key: []byte(key), Version: v.version}
			if all = append(all, version); !slices.ContainsFunc(damaged, func(other KeyVersion) bool { return other.Compare(version) == 0 }) {
				remaining[key] = append(remaining[key], v)
			}
		}
	}
	slices.SortFunc(all, KeyVersion.Compare)
	requireNoError(t, f.AbandonDamagedValues(all))
	f.freeDeadBytes(time.Minute)
	f.reopen()
	if f.requireState(remaining); len(damaged) == 0 || f.GetLoss() == (Loss{}) || f.CountDamagedLayers() > 0 {
		t.Errorf("%d values were damaged, GetLoss = %+v and CountDamagedLayers = %d, expected a loss and no damaged file", len(damaged), f.GetLoss(), f.CountDamagedLayers())
	}
}

func TestInstallationReusesTheValuesOfADiscardedOne(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	for key := range f.history.mergeBlocks(f.merged) {
		f.writeLocally(key, "local")
	}
	f.installLayers(110)
	installation, err := f.prepareLayers(f.downloadLayers(150))
	requireNoError(t, err)
	installation.Discard()
	f.KeepFetchedValues(true)
	f.freeDeadBytes(time.Hour)
	f.freeDeadBytes(time.Hour)
	installation, err = f.StartInstallation(f.downloadLayers(150))
	requireNoError(t, err)
	if isDone, err := installation.MergeLayers(1000); !isDone || err != nil || len(installation.ListMissingValues()) > 0 {
		t.Fatalf("MergeLayers = %v, %v with %d missing values, expected none", isDone, err, len(installation.ListMissingValues()))
	}
	f.commitLayers(installation, 150)
	f.requireMergedState()
}

// removeTable closes the store and removes one table of its index. It returns the number of tables, and whether that one had entries of versions.
func (f *layerFixture) removeTable(tableIndex int) (tableCount int, hadEntries bool) {
	f.close()
	directory := layout.Directory{FS: f.options.FS, Path: "/data/index"}
	names, err := directory.List()
	tables := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	requireNoError(f.t, errors.Join(err, directory.FS.Remove(directory.Join(tables[tableIndex]))))
	hadEntries, _ = index.HasAbsentTable(directory.FS, directory.Path, []byte{keyspace.State}, []byte{keyspace.State + 1})
	return len(tables), hadEntries
}

// Each pass removes another table of the index.
func TestCarryReportsTheLossOfAnAbsentTable(t *testing.T) {
	t.Parallel()
	h, lossCount := generateEdits(t, rand.New(rand.NewPCG(1, 2)), 60), 0
	for tableIndex, tableCount := 0, 1; tableIndex < tableCount; tableIndex++ {
		f := newLayerFixture(t, vfs.NewMem(), h)
		f.receiveBlocks(1)
		f.installLayers(60)
		var hadEntries bool
		tableCount, hadEntries = f.removeTable(tableIndex)
		f.open()
		f.deliver(h.blocks[:1], 1)
		f.carry()
		live, err := f.FindVersions([]byte("order/00"))
		if requireNoError(t, err); hadEntries {
			lossCount++
		}
		if (hadEntries || len(live) == 0) && f.GetLoss() == (Loss{}) {
			t.Errorf("table %d had entries or the key order/00 is absent, and no loss is reported", tableIndex)
		}
	}
	if lossCount == 0 {
		t.Error("no table had entries, expected one")
	}
}

// The bases of the edits are in the log or in the index, and in the first file. Local writes supersede some versions of the files.
func TestCarryFindsLayerValuesWithoutTheirEntries(t *testing.T) {
	t.Parallel()
	for _, isPruned := range []bool{false, true} {
		passCount := 0
		for tableIndex, tableCount := 0, 1; tableIndex < tableCount; tableIndex++ {
			f := newEditFixture(t, vfs.NewMem())
			f.installLayers(150, 200)
			for i := range 60 {
				key := fmt.Sprintf("order/%02d", i)
				live, err := f.FindVersions([]byte(key))
				// Only its entry has a tombstone of a pruned block.
				if requireNoError(t, err); i < 5 || slices.ContainsFunc(live, func(entry Entry) bool { return entry.Deleted && !entry.IsInstalled() }) {
					f.writeLocally(key, "local")
				}
			}
			if requireNoError(t, f.flushToIndex()); isPruned {
				f.pruneLog()
			}
			f.compactIndex()
			var hadEntries bool
			if tableCount, hadEntries = f.removeTable(tableIndex); hadEntries {
				passCount++
				f.open()
				f.deliver(f.history.blocks[:1], 1)
				f.carry()
				f.requireMergedState()
			}
		}
		if passCount == 0 {
			t.Error("no table had entries, expected one")
		}
	}
}

// abandonDamagedPage damages one page of a layer file in a store with recordedCount lost versions, and reports whether the store gives its values up.
func abandonDamagedPage(t *testing.T, recordedCount int) bool {
	f := newEditFixture(t, vfs.NewMem())
	f.installLayers(200)
	f.purgeKeys("unrelated")
	recorded := make([]uint64, recordedCount)
	for i := range recorded {
		recorded[i] = uint64(i)
	}
	requireNoError(t, f.AddLostVersions(recorded))
	f.close()
	flipByte(t, f.options.FS, "/data/layers/100-200", -10)
	f.open()
	if f.layers.CheckFiles(t.Context()) == nil {
		t.Fatal("CheckFiles has found no damage")
	}
	f.freeDeadBytes(time.Minute)
	damaged := f.ListDamagedValues()
	isAbandoned := f.AbandonDamagedValues(damaged) == nil
	hashes, err := f.ListLostVersions()
	requireNoError(t, err)
	for _, version := range damaged {
		live, err := f.FindVersions(version.Key)
		requireNoError(t, err)
		if isLive, isRecorded := hasVersion(live, version.Version), slices.Contains(hashes, hashLostVersion(version.Key, version.Version)); isLive == isRecorded || isLive == isAbandoned {
			t.Fatalf("a damaged version is live: %t, recorded: %t, and abandoned: %t, expected only the first or the others", isLive, isRecorded, isAbandoned)
		}
	}
	return isAbandoned && len(damaged) > 0
}

func TestEveryAbandonedVersionIsRecorded(t *testing.T) {
	t.Parallel()
	if !abandonDamagedPage(t, 2000) {
		t.Error("the store keeps its destroyed values, expected that it gives them up despite a purge")
	}
}

func TestKnownFaultDestroyedValuesAboveTheLimitBlockSnapshots(t *testing.T) {
	t.Parallel()
	knownfault.ExpectFailure(t, abandonDamagedPage(t, MaxAbandonedVersions), "the store keeps destroyed values, and so cannot send its state")
}

func TestLostVersionsOfAPeerAreRecordedOrRefused(t *testing.T) {
	t.Parallel()
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 400))
	requireNoError(t, s.addLostVersions([]uint64{1, 2}, 3))
	overflowError := s.addLostVersions([]uint64{3, 4}, 3)
	requireNoError(t, s.addLostVersions([]uint64{2, 5}, 3))
	if hashes, err := s.ListLostVersions(); overflowError == nil || err != nil || !slices.Equal(hashes, []uint64{1, 2, 5}) {
		t.Errorf("ListLostVersions = %v, %v after the error %v, expected 1, 2 and 5 after a refusal", hashes, err, overflowError)
	}
}

// findPurgesAfterALoss deletes a key that has a lost version and another, and reports which of them a relay would purge.
func findPurgesAfterALoss(t *testing.T) (isLostPurged, isOtherPurged bool) {
	t.Helper()
	s := newEditFixture(t, vfs.NewMem())
	deletions := []Operation{{Key: []byte("lost"), Deleted: true}, {Key: []byte("other"), Deleted: true}}
	requireNoError(t, s.Write(&Write{Author: "relay", Now: testTime, Operations: deletions}))
	requireNoError(t, s.AddLostVersions([]uint64{hashLostVersion([]byte("lost"), block.Version{Time: 1})}))
	purges, _, err := s.FindPurges(nil, s.View().End)
	isPurged := func(key string) bool {
		return slices.ContainsFunc(purges, func(purge Operation) bool { return string(purge.Key) == key })
	}
	requireNoError(t, err)
	return isPurged("lost"), isPurged("other")
}

func TestKeyOfALostVersionIsNotPurged(t *testing.T) {
	t.Parallel()
	if isLostPurged, isOtherPurged := findPurgesAfterALoss(t); isLostPurged || !isOtherPurged {
		t.Errorf("FindPurges has the lost key: %t, and the other: %t, expected only the second", isLostPurged, isOtherPurged)
	}
}

func TestKnownFaultOnceLostKeyKeepsItsTombstone(t *testing.T) {
	t.Parallel()
	isLostPurged, _ := findPurgesAfterALoss(t)
	knownfault.ExpectFailure(t, isLostPurged, "a key whose value was once given up is never purged")
}

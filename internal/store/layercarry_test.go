package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/purgeproof"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// carryAbovePartialHistory returns the versions of a key that a layer has overwritten overwriteCount times. The rebuild finds only the first of those blocks.
func carryAbovePartialHistory(t *testing.T, overwriteCount int) []Entry {
	h := newHistory(t)
	for revision := range 1 + overwriteCount {
		h.appendPuts(t, []string{"order"}, func(string) []byte { return fmt.Append(nil, revision) })
	}
	f := newLayerFixture(t, vfs.NewMem(), h)
	f.receiveBlocks(2)
	f.installLayers(len(h.blocks))
	f.close()
	for _, path := range []string{catalogPath, catalogPath + ".copy"} {
		flipByte(t, f.options.FS, path, 20)
	}
	f.open()
	f.deliver(h.blocks[:3], 1)
	f.carry()
	live, err := f.FindVersions([]byte("order"))
	if last := h.blocks[len(h.blocks)-1]; err != nil || len(live) == 0 || live[0].Version != last.GetVersion(0, &last.hash) {
		t.Fatalf("FindVersions = %v, %v, expected the last write first", live, err)
	}
	return live
}

func TestCarrySupersedesACountedVersionByItsShortName(t *testing.T) {
	t.Parallel()
	if live := carryAbovePartialHistory(t, 3); len(live) != 1 {
		t.Errorf("the key has the versions %v, expected one", live)
	}
}

func TestKnownFaultCarryLeavesAVersionBelowAFloor(t *testing.T) {
	t.Parallel()
	knownfault.ExpectFailure(t, len(carryAbovePartialHistory(t, 2*names.KeptCount)) == 1, "an overwritten version stays as a conflict after a rebuild")
}

// purgeKeys deletes and purges keys, and removes their markers and names.
func (f *layerFixture) purgeKeys(keys ...string) {
	deletion := &Write{Author: "relay", Now: testTime}
	for _, key := range keys {
		deletion.Operations = append(deletion.Operations, Operation{Key: []byte(key), Deleted: true})
	}
	requireNoError(f.t, errors.Join(f.Write(deletion), f.Sync()))
	purges, _, err := f.FindPurges(nil, f.View().End)
	requireNoError(f.t, errors.Join(err, f.Write(&Write{Author: "relay", Now: testTime, Operations: purges}), f.Sync()))
	f.pruneLog()
	requireNoError(f.t, f.CollectMarkers(Prefix{End: f.View().End, Heads: f.View().Heads}))
	_, err = f.ForgetSuperseded(nil)
	requireNoError(f.t, err)
}

// purgeByInstallation takes a state without markers, in which a purge has removed keys.
func (f *layerFixture) purgeByInstallation(keys ...string) {
	snapshot, _ := f.history.describeSnapshot(makeSet(f.history.blocks))
	snapshot.OmitsMarkers = true
	snapshot.Purges.Claims = snapshot.Purges.Claims.Add(purgeproof.Claim{Dot: block.Dot{Writer: 99, Sequence: 1}, TimeLimit: uint64(testTime.UnixMilli())})
	installation, err := f.StartInstallation(snapshot)
	requireNoError(f.t, err)
	for _, key := range keys {
		requireNoError(f.t, installation.Add(SnapshotVersion{Key: []byte(key)}))
	}
	_, err = installation.Commit()
	requireNoError(f.t, err)
}

// newPurgedLayerFixture returns a store whose layer file has the keys "kept" and "purged". Both are older than the purge of the second.
func newPurgedLayerFixture(t *testing.T, purge func(*layerFixture, ...string)) *layerFixture {
	h := newHistory(t)
	h.appendPuts(t, []string{"kept", "purged"}, func(key string) []byte { return []byte(key) })
	f := newLayerFixture(t, vfs.NewMem(), h)
	f.receiveBlocks(1)
	f.installLayers(len(h.blocks))
	purge(f, "purged")
	if live, err := f.FindVersions([]byte("purged")); len(live) > 0 || err != nil {
		t.Fatalf("FindVersions = %v, %v after the purge, expected no version", live, err)
	}
	f.compactIndex()
	return f
}

// Each pass removes another table of the index.
func TestCarryTellsLayerValuesWithoutEntriesFromPurgedOnes(t *testing.T) {
	t.Parallel()
	for name, purge := range map[string]func(*layerFixture, ...string){"block": (*layerFixture).purgeKeys, "state": (*layerFixture).purgeByInstallation} {
		passCount := 0
		for tableIndex, tableCount := 0, 1; tableIndex < tableCount; tableIndex++ {
			f := newPurgedLayerFixture(t, purge)
			var hadEntries bool
			if tableCount, hadEntries = f.removeTable(tableIndex); !hadEntries {
				continue
			}
			passCount++
			requireNoError(t, f.options.FS.RemoveAll("/data/journal"))
			f.open()
			f.deliver(f.history.blocks[:1], 1)
			f.carry()
			expected := f.history.mergeBlocks(makeSet(f.history.blocks))
			delete(expected, "purged")
			f.requireState(expected)
		}
		if passCount == 0 {
			t.Errorf("%s: no table had entries, expected one", name)
		}
	}
}

func TestPurgedKeysAreRemovedWithTheirLayerFiles(t *testing.T) {
	t.Parallel()
	f := newPurgedLayerFixture(t, (*layerFixture).purgeKeys)
	var rowCounts []int
	for range 2 {
		rowCount := 0
		requireNoError(t, f.index.Visit([]byte(keyspace.PurgedKeys), func(_, _ []byte) error {
			rowCount++
			return nil
		}))
		rowCounts = append(rowCounts, rowCount)
		requireNoError(t, f.collect(true))
	}
	if !slices.Equal(rowCounts, []int{1, 0}) {
		t.Errorf("the index has %v rows of purged keys before and after the removal of its layers, expected 1 and 0", rowCounts)
	}
}

package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/store/layerset"
)

// appendPuts adds a block above all others that sets each of keys to the result of makeValue.
func (h *history) appendPuts(t testing.TB, keys []string, makeValue func(key string) []byte) {
	state, last := h.mergeBlocks(makeSet(h.blocks)), h.blocks[len(h.blocks)-1]
	content := block.Block{Time: last.Time + 1, Author: []byte("writer")}
	for _, key := range keys {
		operation := block.Operation{Key: []byte(key), Value: makeValue(key)}
		for _, live := range slices.Backward(state[key]) {
			operation.Supersedes = append(operation.Supersedes, live.version)
		}
		content.Operations = append(content.Operations, operation)
	}
	h.add(t, content, last.hash)
}

// compactIndex applies all deletions of the index.
func (f *layerFixture) compactIndex() {
	f.t.Helper()
	var start []byte
	for more := true; more; more = start != nil {
		var err error
		start, err = f.index.Compact(f.t.Context(), start)
		requireNoError(f.t, err)
	}
	requireNoError(f.t, f.syncIndex())
}

// rebuildWithoutPeers retires the store, whose tables are all intact, and carries its content.
func (f *layerFixture) rebuildWithoutPeers() {
	f.t.Helper()
	f.close()
	for _, path := range []string{catalogPath, catalogPath + ".copy"} {
		flipByte(f.t, f.options.FS, path, 20)
	}
	f.open()
	f.deliver(f.history.blocks[:1], 1)
	f.carry()
}

// The store has merged block 3, which follows the starting cut, so the layer has only a short name for its version.
func TestRetiredStoreCarriesNoVersionThatALayerHasSuperseded(t *testing.T) {
	t.Parallel()
	for _, isPruned := range []bool{false, true} {
		t.Run(fmt.Sprint("isPruned=", isPruned), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t)
			for revision := range 3 {
				h.appendPuts(t, []string{"order"}, func(string) []byte { return fmt.Appendf(nil, `{"revision":%d}`, revision) })
			}
			f := newLayerFixture(t, vfs.NewMem(), h)
			f.receiveBlocks(3)
			requireNoError(t, f.flushToIndex())
			f.end = 2
			f.installLayers(4)
			if isPruned {
				f.pruneLog()
				f.compactIndex()
			}
			f.requireMergedState()
			f.rebuildWithoutPeers()
			f.requireMergedState()
		})
	}
}

// newLargeEditFixture returns a store with 4 MB of values, whose small edits are in a layer, and 2 MB of free space above SpaceLow.
func newLargeEditFixture(t *testing.T, layerCount int) *layerFixture {
	const keyCount, valueBytes = 200, 20_000
	random, h := rand.NewChaCha8([32]byte{}), newHistory(t)
	var keys []string
	notes := make(map[string][]byte)
	for i := range keyCount {
		key := fmt.Sprintf("order/%03d", i)
		keys, notes[key] = append(keys, key), make([]byte, valueBytes/2)
		_, _ = random.Read(notes[key])
	}
	makeRevision := func(revision int) func(string) []byte {
		return func(key string) []byte { return fmt.Appendf(nil, `{"notes":"%x","revision":%d}`, notes[key], revision) }
	}
	for revision := range 2 {
		for chunk := range slices.Chunk(keys, keyCount/layerCount) {
			for part := range slices.Chunk(chunk, 10) {
				h.appendPuts(t, part, makeRevision(revision))
			}
		}
	}
	disk := newQuotaDisk(vfs.NewMem())
	f := newLayerFixture(t, disk, h)
	f.options.ValueRunBytes = 64 << 10
	f.reopen()
	f.receiveBlocks(1 + len(h.blocks)/2)
	f.pruneLog()
	f.compactIndex()
	for stride := (len(h.blocks) - f.end) / layerCount; f.end < len(h.blocks); {
		f.installLayers(f.end + stride)
	}
	f.pruneLog()
	disk.foreignBytes = f.MeasureSpace().CountBytesAbove(SpaceLow) - 500_000
	return f
}

func (f *layerFixture) requireWritableDisk() {
	f.t.Helper()
	if space := f.MeasureSpace(); space.GetLevel() > SpaceCritical {
		f.t.Errorf("the disk has %+v and the store %d layers, expected at most the critical level", space, len(f.listAdoptedFiles()))
	}
	f.writeLocally("local", "value")
	f.requireMergedState()
}

// A small edit of a large value takes far more space in the index than in its layer.
func TestCollectionLeavesSpaceForLocalWrites(t *testing.T) {
	t.Parallel()
	f := newLargeEditFixture(t, 40)
	if files, _ := f.layers.ListFiles(); !layerset.ExceedsLimits(files) {
		t.Fatalf("%d files do not exceed the limit", len(files))
	}
	for range 5 {
		f.freeDeadBytes(time.Hour)
	}
	f.requireWritableDisk()
}

func TestErasureLeavesSpaceForLocalWrites(t *testing.T) {
	t.Parallel()
	f := newLargeEditFixture(t, 1)
	var progress Erasure
	for range 5 {
		var err error
		for more := true; more && err == nil; {
			more, err = f.Erase(t.Context(), &progress)
		}
		if !errors.Is(err, ErrDiskFull) {
			requireNoError(t, err)
		}
		f.freeDeadBytes(time.Hour)
	}
	f.requireWritableDisk()
}

// A digest scan removes a named version while the first installation of layers is open.
func TestRemovalOfANamedVersionKeepsTheBaseOfAnOpenInstallation(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	f.pruneLog()
	before, after := f.history.mergeBlocks(f.merged), f.history.mergeBlocks(makeSet(f.history.blocks[:150]))
	var superseded []KeyVersion
	for key, live := range before {
		for _, v := range live {
			if !slices.Contains(after[key], v) {
				superseded = append(superseded, KeyVersion{Key: []byte(key), Version: v.version})
			}
		}
	}
	slices.SortFunc(superseded, KeyVersion.Compare)
	installation, err := f.prepareLayers(f.downloadLayers(150))
	requireNoError(t, errors.Join(err, f.RemoveNamedVersions(superseded)))
	f.commitLayers(installation, 150)
	f.requireMergedState()
}

// The value that a layer's tombstone has superseded awaits a collection, while a purge removes every other trace of its key.
func TestRetiredStoreCarriesNoUncollectedValueOfAPurgedKey(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.appendPuts(t, []string{"order"}, func(string) []byte { return []byte("value") })
	deletion := block.Operation{Key: []byte("order"), Deleted: true, Supersedes: []block.Version{h.blocks[1].GetVersion(0, &h.blocks[1].hash)}}
	h.add(t, block.Block{Time: 10, Author: []byte("writer"), Operations: []block.Operation{deletion}}, h.blocks[1].hash)
	f := newLayerFixture(t, vfs.NewMem(), h)
	f.receiveBlocks(2)
	requireNoError(t, f.flushToIndex())
	f.installLayers(3)
	purges, _, err := f.FindPurges(nil, f.View().End)
	requireNoError(t, errors.Join(err, f.Write(&Write{Author: "relay", Now: testTime, Operations: purges}), f.Sync()))
	f.pruneLog()
	requireNoError(t, f.CollectMarkers(Prefix{End: f.View().End, Heads: f.View().Heads}))
	_, err = f.ForgetSuperseded(nil)
	requireNoError(t, err)
	f.compactIndex()
	requireNoError(t, f.options.FS.RemoveAll("/data/journal"))
	f.rebuildWithoutPeers()
	f.requireState(modelState{})
}

// Each tablet of two fleets has edited one key. An installation that took cubic time would exceed the timeout of the tests.
func TestLayerInstallsAKeyWithThousandsOfVersions(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.appendPuts(t, []string{"order"}, func(string) []byte { return []byte(`{"notes":"replace the valve","revision":0}`) })
	base, expected := h.blocks[1], make(modelState)
	for i := range 8000 {
		operation := block.Operation{Key: []byte("order"), Value: fmt.Appendf(nil, `{"notes":"replace the valve","revision":%d}`, i+1)}
		operation.Supersedes = []block.Version{base.GetVersion(0, &base.hash)}
		added := h.addByWriter(t, block.Block{Time: uint64(10 + i), Author: []byte("writer"), Operations: []block.Operation{operation}}, []block.Hash{base.hash}, -1)
		expected["order"] = append(expected["order"], modelVersion{added.GetVersion(0, &added.hash), false, "writer", string(operation.Value)})
	}
	slices.Reverse(expected["order"])
	f := newLayerFixture(t, vfs.NewMem(), h)
	f.receiveBlocks(2)
	f.installLayers(len(h.blocks))
	f.requireState(expected)
}

// corruptLayer changes a few bytes of one frame, and gives that a valid checksum.
func corruptLayer(random *rand.Rand, original []byte) []byte {
	content, target := bytes.Clone(original), random.IntN(len(original))
	for offset := 0; ; {
		size, sizeBytes := binary.Uvarint(content[offset:])
		start, end := offset+sizeBytes, offset+sizeBytes+int(size)
		if target < end+crc32.Size {
			for range 1 + random.IntN(2) {
				content[start+random.IntN(end-start)] ^= 1 << random.IntN(8)
			}
			binary.BigEndian.PutUint32(content[end:], crc32.Update(uint32(offset), crc32.MakeTable(crc32.Castagnoli), content[offset:end]))
			return content
		}
		offset = end + crc32.Size
	}
}

// A faulty relay has built the layer. The store refuses it and keeps its state, or else remains usable.
func TestMalformedLayerLeavesTheStoreUsable(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, random *rand.Rand) {
		f := newLayerFixture(t, vfs.NewMem(), generateEdits(t, random, 80))
		f.receiveBlocks(40)
		snapshot := f.downloadLayers(60, 80)
		source := &snapshot.Layers[random.IntN(2)]
		path := f.options.FS.PathJoin(f.GetLayerDirectory(), source.Name)
		content, err := fileutil.ReadFile(f.options.FS, path)
		requireNoError(t, err)
		content = corruptLayer(random, content)
		requireNoError(t, fileutil.WriteFile(f.options.FS, path, content))
		source.Content = bytes.NewReader(content)
		installation, err := f.prepareLayers(snapshot)
		if err == nil {
			_, err = installation.Commit()
		}
		if f.reopen(); err != nil {
			f.requireMergedState()
		}
		if err := f.collect(true); !errors.Is(err, ErrDamaged) {
			requireNoError(t, err)
		}
		for i := range 60 {
			key := fmt.Sprintf("order/%02d", i)
			requireNoError(t, errors.Join(f.Write(makePut(key, "local")), f.Sync()))
			if live, err := f.FindVersions([]byte(key)); len(live) != 1 || live[0].IsInstalled() || err != nil {
				t.Fatalf("key %q has the versions %v and the error %v after a put, expected only that put", key, live, err)
			}
		}
		if f.HasDamagedIndex() {
			t.Error("the index counts as damaged")
		}
	})
}

// The layer has only a floor for the version that the store has in its log.
func TestRetiredStoreCarriesNoVersionThatAFloorHasRemoved(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	for revision := range 2 * names.KeptCount {
		h.appendPuts(t, []string{"order"}, func(string) []byte { return fmt.Appendf(nil, `{"revision":%d}`, revision) })
	}
	f := newLayerFixture(t, vfs.NewMem(), h)
	f.receiveBlocks(3)
	f.end = 2
	f.installLayers(len(h.blocks))
	f.requireMergedState()
	f.rebuildWithoutPeers()
	f.requireMergedState()
}

// An installation follows each step of the maintenance.
func TestFrequentInstallationsKeepTheLimitOfFiles(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	maxFileCount := 0
	for f.end < len(f.history.blocks) {
		f.installLayers(f.end + 1)
		f.now = f.now.Add(10 * time.Second)
		_, err := f.FreeDeadBytes(t.Context(), f.now)
		requireNoError(t, err)
		maxFileCount = max(maxFileCount, len(f.listAdoptedFiles()))
	}
	if f.requireMergedState(); maxFileCount > 48 {
		t.Errorf("the store has had %d files, expected at most 48", maxFileCount)
	}
}

func TestRetiredStoreCarriesNoValueOfADiscardedInstallation(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	for key := range f.history.mergeBlocks(f.merged) {
		f.writeLocally(key, "local")
	}
	f.pruneLog()
	valueCount := f.countIndexedValues()
	installation, err := f.prepareLayers(f.downloadLayers(150))
	requireNoError(t, err)
	if installation.Discard(); f.countIndexedValues() == valueCount {
		t.Fatal("the installation has fetched no value, expected some")
	}
	f.rebuildWithoutPeers()
	f.requireMergedState()
}

// The successor has overwritten and pruned the bases, so only the retired log has them.
func TestRetiredStoreReadsBasesFromItsLog(t *testing.T) {
	t.Parallel()
	f := newEditFixture(t, vfs.NewMem())
	f.installLayers(200)
	if f.countEditsOfStoredBases() == 0 {
		t.Fatal("no value is an edit of one in the log, expected some")
	}
	f.close()
	for _, path := range []string{catalogPath, catalogPath + ".copy"} {
		flipByte(t, f.options.FS, path, 20)
	}
	f.open()
	requireNoError(t, f.AcknowledgeRebuild())
	f.deliver(f.history.blocks[:150], 7)
	f.pruneLog()
	f.carry()
	for key, live := range f.history.mergeBlocks(f.merged) {
		for _, expected := range live {
			if content, err := f.FindContent(KeyVersion{Key: []byte(key), Version: expected.version}); err != nil || string(content.Value) != expected.value {
				t.Fatalf("version %s of key %q has the value %q and the error %v, expected %q", expected.version, key, content.Value, err, expected.value)
			}
		}
	}
	if f.GetLoss() != (Loss{}) {
		t.Errorf("GetLoss() = %+v, expected no loss", f.GetLoss())
	}
}

func TestMovedIndexIsKeptUntilItsLayersAreMovedToo(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	f := newEditFixture(t, disk)
	f.installLayers(200)
	f.close()
	requireNoError(t, disk.Rename("/data", "/old"))
	f.open()
	f.deliver(f.history.blocks[:1], 1)
	f.close()
	requireNoError(t, errors.Join(disk.Rename("/old/index", "/data/index.retained-1"), disk.Rename("/old/log", "/data/orphans")))
	f.open()
	f.carry()
	if _, err := disk.Stat("/data/index.retained-1"); err != nil || f.GetLoss() == (Loss{}) {
		t.Fatalf("the moved index has the error %v and the loss is %+v, expected a kept index and a loss", err, f.GetLoss())
	}
	f.close()
	requireNoError(t, disk.Rename("/old/layers", "/data/layers"))
	if f.open(); !f.HoldsLayerFile("100-200") {
		t.Error("HoldsLayerFile is false for the file of the moved index")
	}
	f.carry()
	f.requireMergedState()
	if _, err := disk.Stat("/data/layers/100-200"); err == nil || f.HasRetiredFiles() {
		t.Error("the moved files remain after the carry")
	}
}

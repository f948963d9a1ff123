package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/valuemodel"
)

// generateEdits returns a history in which a few of 60 documents get most of the writes, each of which changes one member.
func generateEdits(t testing.TB, random *rand.Rand, count int) *history {
	return newHistory(t).extendWith(t, random, count, func(modelState) (operations []block.Operation) {
		numbers := []int{random.IntN(1 + random.IntN(60)), random.IntN(1 + random.IntN(1+random.IntN(60)))}
		for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
			operation := block.Operation{Key: fmt.Appendf(nil, "order/%02d", number), Deleted: random.IntN(12) == 0}
			if !operation.Deleted {
				text := strings.Repeat(fmt.Sprintf("%x ", uint64(number+1)*0x9e3779b97f4a7c15), 4)
				operation.Value = fmt.Appendf(nil, `{"notes":%q,"revision":%d}`, text, random.Uint32())
			}
			operations = append(operations, operation)
		}
		return operations
	})
}

type memorySpool struct{ bytes.Buffer }

func (s *memorySpool) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(s.Bytes()).ReadAt(buffer, offset)
}

// buildLayer returns the layer from the first start blocks of h to the first end ones.
func (h *history) buildLayer(t testing.TB, start, end int, model *valuemodel.Model) []byte {
	before, after := h.mergeBlocks(makeSet(h.blocks[:start])), h.mergeBlocks(makeSet(h.blocks[:end]))
	snapshot, dots := h.describeSnapshot(makeSet(h.blocks[:end]))
	writer := layerfile.NewWriter(layerfile.Header{Genesis: snapshot.Genesis, Heads: snapshot.Heads}, new(memorySpool))
	for _, key := range slices.Sorted(maps.Keys(after)) {
		if slices.Equal(before[key], after[key]) {
			continue
		}
		record := layerfile.Key{Key: []byte(key)}
		for _, v := range slices.Backward(after[key]) {
			version := layerfile.Version{Version: v.version, Dot: dots[v.version.HashPrefix], IsDeleted: v.deleted, IsKept: slices.Contains(before[key], v)}
			context := valuemodel.Context{Key: record.Key, Time: v.version.Time}
			if !version.IsKept {
				version.Author = []byte(v.author)
			}
			if index := slices.IndexFunc(before[key], func(base modelVersion) bool { return !base.deleted }); version.HasRecord() && index >= 0 {
				if version.Record, version.HasBase = model.AppendEdit(nil, context, []byte(v.value), []byte(before[key][index].value)); version.HasBase {
					version.Base = layerfile.MakeCheck(before[key][index].version)
				}
			} else if version.HasRecord() {
				version.Record = model.AppendRecord(nil, context, []byte(v.value))
			}
			record.Versions = append(record.Versions, version)
		}
		var superseded []names.Superseded
		for _, b := range h.blocks[:end] {
			for i, operation := range b.Operations {
				isVersion := func(v modelVersion) bool { return v.version == b.GetVersion(i, &b.hash) }
				if string(operation.Key) != key || slices.ContainsFunc(after[key], isVersion) {
					continue
				}
				if slices.ContainsFunc(before[key], isVersion) {
					record.Replaced = append(record.Replaced, layerfile.MakeCheck(b.GetVersion(i, &b.hash)))
				} else if !slices.Contains(h.blocks[:start], b) {
					version := b.GetVersion(i, &b.hash)
					mayBeShort := len(before[key]) == 0 || version.Compare(before[key][0].version) >= 0
					superseded = append(superseded, names.Superseded{Name: names.Make(version), MayBeShort: mayBeShort})
				}
			}
		}
		record.Names = names.Describe(superseded, after[key][0].version)
		requireNoError(t, writer.Add(&record, nil))
	}
	var output bytes.Buffer
	requireNoError(t, writer.Finish(&output))
	return output.Bytes()
}

// layerFixture is a store that catches up with a history.
type layerFixture struct {
	*testStore
	history *history
	// merged has the blocks that the store has merged, among them the first end ones of history.
	merged blockSet
	end    int
	model  *valuemodel.Model
	now    time.Time
}

func newLayerFixture(t testing.TB, fileSystem vfs.FS, h *history) *layerFixture {
	return &layerFixture{testStore: openTestStore(t, makeTestOptions(fileSystem, 400)), history: h, merged: make(blockSet), model: valuemodel.GetUntrained(), now: testTime}
}

// receiveBlocks delivers the blocks of the history up to end.
func (f *layerFixture) receiveBlocks(end int) {
	f.deliver(f.history.blocks[f.end:end], 7)
	maps.Copy(f.merged, makeSet(f.history.blocks[:end]))
	f.end = end
}

// writeLocally overwrites key.
func (f *layerFixture) writeLocally(key, value string) {
	position := f.View().End
	requireNoError(f.t, errors.Join(f.Write(makePut(key, value)), f.Sync()))
	maps.Copy(f.merged, makeSet(f.copyLog(f.history, position)))
}

// downloadLayers stores the layers from f.end over each of ends, and returns their snapshot.
func (f *layerFixture) downloadLayers(ends ...int) Snapshot {
	snapshot, _ := f.history.describeSnapshot(makeSet(f.history.blocks[:ends[len(ends)-1]]))
	directory, start := layout.Directory{FS: f.options.FS, Path: f.GetLayerDirectory()}, f.end
	requireNoError(f.t, directory.Create())
	for _, end := range ends {
		content, name := f.history.buildLayer(f.t, start, end, f.model), fmt.Sprintf("%d-%d", start, end)
		requireNoError(f.t, fileutil.WriteFile(directory.FS, directory.Join(name), content))
		source := LayerSource{Name: name, Content: bytes.NewReader(content), Size: int64(len(content))}
		if f.model != valuemodel.GetUntrained() {
			source.Model = f.model.Marshal()
		}
		snapshot.Layers, start = append(snapshot.Layers, source), end
	}
	return snapshot
}

// listContents returns what the history has written for versions.
func (h *history) listContents(versions []KeyVersion) (contents []VersionContent) {
	for _, b := range h.blocks {
		for i, operation := range b.Operations {
			version := KeyVersion{Key: operation.Key, Version: b.GetVersion(i, &b.hash)}
			if _, isListed := slices.BinarySearchFunc(versions, version, KeyVersion.Compare); isListed {
				contents = append(contents, VersionContent{KeyVersion: version, Content: Content{Author: b.Author, Value: operation.Value}})
			}
		}
	}
	return contents
}

// prepareLayers returns the installation of snapshot, ready for Commit.
func (f *layerFixture) prepareLayers(snapshot Snapshot) (*Installation, error) {
	installation, err := f.StartInstallation(snapshot)
	if err != nil {
		return nil, err
	}
	for isDone := false; !isDone && (err == nil || errors.Is(err, errNotArrived)); {
		isDone, err = installation.MergeLayers(5)
	}
	if err == nil {
		err = installation.AddValues(f.history.listContents(installation.ListMissingValues()))
	}
	if err != nil {
		installation.Discard()
	}
	return installation, err
}

func (f *layerFixture) commitLayers(installation *Installation, end int) {
	f.t.Helper()
	_, err := installation.Commit()
	requireNoError(f.t, err)
	maps.Copy(f.merged, makeSet(f.history.blocks[:end]))
	f.end = end
}

func (f *layerFixture) installLayers(ends ...int) {
	f.t.Helper()
	installation, err := f.prepareLayers(f.downloadLayers(ends...))
	requireNoError(f.t, err)
	f.commitLayers(installation, ends[len(ends)-1])
}

var errNotArrived = errors.New("the bytes have not arrived")

// arrivingContent fails each read once.
type arrivingContent struct {
	io.ReaderAt
	requested map[[2]int64]bool
}

func (c arrivingContent) ReadAt(buffer []byte, offset int64) (int, error) {
	if extent := [2]int64{offset, int64(len(buffer))}; !c.requested[extent] {
		c.requested[extent] = true
		return 0, errNotArrived
	}
	return c.ReaderAt.ReadAt(buffer, offset)
}

// collect runs a whole collection, with dropsAll one of all files.
func (f *layerFixture) collect(dropsAll bool) error {
	err, collection := f.Checkpoint(), f.newCollection(dropsAll)
	for more := true; more && err == nil; {
		more, err = f.stepCollection(collection)
	}
	return err
}

// freeDeadBytes runs the maintenance that is due after elapsed.
func (f *layerFixture) freeDeadBytes(elapsed time.Duration) {
	f.t.Helper()
	f.now = f.now.Add(elapsed)
	for more := true; more; {
		var err error
		more, err = f.FreeDeadBytes(f.t.Context(), f.now)
		requireNoError(f.t, err)
	}
}

func (f *layerFixture) requireMergedState() {
	f.t.Helper()
	f.requireState(f.history.mergeBlocks(f.merged))
}

func (f *layerFixture) listAdoptedFiles() (adopted []string) {
	files, _ := f.layers.ListFiles()
	for _, info := range files {
		adopted = append(adopted, info.Name)
	}
	return adopted
}

func (f *layerFixture) countIndexedValues() (count int) {
	requireNoError(f.t, f.index.Visit([]byte{keyspace.Value}, func(_, _ []byte) error {
		count++
		return nil
	}))
	return count
}

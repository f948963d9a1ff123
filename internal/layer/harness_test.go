package layer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/valuemodel"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testVersion is what a reader sees of a version.
type testVersion struct {
	version             block.Version
	dot                 block.Dot
	isDeleted, isPurged bool
	author, value       string
}

// testState has the ascending versions of each key, and the context.
type testState struct {
	keys    map[string][]testVersion
	context map[block.Writer]layerfile.ContextEntry
}

// testRelay is a store with a library.
type testRelay struct {
	*Library
	t      testing.TB
	config Config
	now    time.Time
	// states has the state at each block count at which recordState was called.
	states map[uint64]testState
	// supersededAt has the block count at which each version of each key was first superseded.
	supersededAt map[string]map[block.Version]uint64
}

// newRelay returns a relay without a genesis block.
func newRelay(t testing.TB, options store.Options, config Config) *testRelay {
	opened, err := store.Open(options)
	requireNoError(t, err)
	config.Store, config.FS, config.Directory = opened, options.FS, options.FS.PathJoin(options.Directory, "cuts")
	r := &testRelay{t: t, config: config, now: time.UnixMilli(1e12), states: map[uint64]testState{}, supersededAt: map[string]map[block.Version]uint64{}}
	r.Library = Open(config)
	t.Cleanup(func() {
		r.Close()
		requireNoError(t, opened.Close())
	})
	return r
}

func newMemoryRelay(t testing.TB, config Config) *testRelay {
	r := newRelay(t, store.Options{FS: vfs.NewMem(), Directory: "data", Manual: true}, config)
	requireNoError(t, r.config.Store.Write(&store.Write{Author: "relay"}))
	return r
}

func (r *testRelay) restartLibrary() {
	r.Close()
	r.config.RunID++
	r.Library = Open(r.config)
}

// startHistory returns a function that merges the next count blocks of spec.
func (r *testRelay) startHistory(spec history.Spec) func(count int) {
	genesis, err := r.config.Store.ReadLink(0)
	requireNoError(r.t, err)
	next, stop := iter.Pull(func(yield func(*history.Entry) bool) {
		_, _ = history.Generate(spec, genesis, func(entry *history.Entry) error { // The caller notices an early end.
			if !yield(entry) {
				return io.EOF
			}
			return nil
		})
	})
	r.t.Cleanup(stop)
	return func(count int) {
		builder := new(pack.Builder)
		ingest := func() {
			built, err := builder.Build()
			requireNoError(r.t, err)
			_, err = r.config.Store.Ingest(built, nil, r.now)
			requireNoError(r.t, errors.Join(err, r.config.Store.Sync()))
			builder = new(pack.Builder)
		}
		for range count {
			entry, _ := next()
			if !builder.HasRoom(&entry.Block, pack.TargetBytes) {
				ingest()
			}
			builder.Add(entry.Hash, entry.Parents, &entry.Block)
		}
		ingest()
	}
}

func (r *testRelay) write(operations ...store.Operation) {
	requireNoError(r.t, errors.Join(r.config.Store.Write(&store.Write{Author: "relay", Now: r.now, Operations: operations}), r.config.Store.Sync()))
}

// recordState saves the current state as the expected one of a cut at this block count.
func (r *testRelay) recordState() {
	pin, err := r.config.Store.NewPin()
	requireNoError(r.t, err)
	defer pin.Close()
	state := testState{map[string][]testVersion{}, map[block.Writer]layerfile.ContextEntry{}}
	requireNoError(r.t, pin.VisitContext(0, func(entry store.ContextEntry) bool {
		state.context[entry.Writer] = layerfile.ContextEntry{Writer: entry.Writer, Count: entry.Count, Check: entry.Check}
		return true
	}))
	scanner, err := pin.NewScanner(nil)
	requireNoError(r.t, err)
	defer scanner.Close()
	for scanner.IncludeMarkers(pin.FirstMarker); ; {
		key, entries, err := scanner.Next()
		if requireNoError(r.t, err); key == nil {
			break
		}
		for _, entry := range slices.Backward(entries) {
			var content store.Content
			if !entry.Purged {
				content, err = scanner.ReadContent(entry)
				requireNoError(r.t, err)
			}
			version := testVersion{entry.Version, entry.Dot, entry.Deleted, entry.Purged, string(content.Author), string(content.Value)}
			state.keys[string(key)] = append(state.keys[string(key)], version)
		}
	}
	first := max(pin.View.GetPrunedEnd(), slices.Max(append(slices.Collect(maps.Keys(r.states)), 0)))
	for position := first; position < pin.View.End; position++ {
		source, err := r.config.Store.ReadPack(position, store.DecodeKeys)
		requireNoError(r.t, err)
		for _, operation := range source.Blocks[position-source.First].Operations {
			key := string(operation.Key)
			if r.supersededAt[key] == nil {
				r.supersededAt[key] = map[block.Version]uint64{}
			}
			for _, version := range operation.Supersedes {
				if r.supersededAt[key][version] == 0 {
					r.supersededAt[key][version] = position + 1
				}
			}
		}
	}
	r.states[pin.View.BlockCount] = state
}

// runSteps does up to maxCount steps as the root, a second later than the last ones.
func (r *testRelay) runSteps(maxCount int) {
	r.now = r.now.Add(time.Second)
	for more := true; more && maxCount > 0; maxCount-- {
		more = r.Step(context.Background(), r.now, Role{IsRoot: true})
	}
}

func (r *testRelay) buildAll() {
	r.t.Helper()
	r.now = r.now.Add(time.Second)
	r.recordState()
	requireNoError(r.t, r.BuildAll(context.Background(), r.now))
}

func (r *testRelay) readFile(ref files.Ref) []byte {
	file, err := r.files.Open(ref)
	requireNoError(r.t, err)
	defer file.Close()
	content, err := io.ReadAll(file.NewReader())
	requireNoError(r.t, err)
	return content
}

// checkCatalog requires that each layer leads from the state of its first cut to that of its second, and describes what is superseded between them.
func (r *testRelay) checkCatalog(isChecked map[files.Ref]bool) {
	r.t.Helper()
	catalog := r.GetCatalog()
	for _, layer := range catalog.listLayers() {
		if layer.Next == nil && layer.To.ID != catalog.Newest.ID || layer.Next != nil && !slices.Contains(catalog.Starts, layer.Next) {
			r.t.Fatalf("the layer from %d to %d blocks does not lead to the newest cut", layer.From.BlockCount, layer.To.BlockCount)
		}
		if !isChecked[layer.File] {
			if err := r.checkLayer(layer); err != nil {
				r.t.Fatalf("the layer from %d to %d blocks: %v", layer.From.BlockCount, layer.To.BlockCount, err)
			}
			isChecked[layer.File] = true
		}
	}
}

func (r *testRelay) checkLayer(layer *Layer) (err error) {
	from, to, model := r.states[layer.From.BlockCount], r.states[layer.To.BlockCount], valuemodel.GetUntrained()
	if layer.Model != (files.Ref{}) {
		if model, err = valuemodel.Parse(r.readFile(layer.Model)); err != nil {
			return err
		}
	}
	file, err := layerfile.Open(bytes.NewReader(r.readFile(layer.File)), layer.File.Size)
	if err != nil {
		return err
	}
	actual := testState{map[string][]testVersion{}, map[block.Writer]layerfile.ContextEntry{}}
	maps.Copy(actual.keys, from.keys)
	maps.Copy(actual.context, from.context)
	for _, entry := range file.Context {
		actual.context[entry.Writer] = entry
	}
	for cursor := file.NewCursor(); ; {
		key, err := cursor.Next()
		if err != nil {
			return err
		} else if key == nil {
			break
		}
		versions, err := decodeVersions(cursor, model, key, from.keys[string(key.Key)])
		if actual.keys[string(key.Key)] = versions; len(versions) == 0 {
			delete(actual.keys, string(key.Key))
		} else if err = errors.Join(err, r.checkNames(layer, key)); err != nil {
			return fmt.Errorf("key %q: %w", key.Key, err)
		}
	}
	for key, expected := range to.keys {
		if !slices.Equal(actual.keys[key], expected) {
			return fmt.Errorf("key %q has %+v, expected %+v", key, actual.keys[key], expected)
		}
	}
	if len(actual.keys) != len(to.keys) || !maps.Equal(actual.context, to.context) {
		return fmt.Errorf("the state has %d keys and %d writers, expected %d and %d with equal counts", len(actual.keys), len(actual.context), len(to.keys), len(to.context))
	}
	return nil
}

func decodeVersions(cursor *layerfile.Cursor, model *valuemodel.Model, key *layerfile.Key, from []testVersion) (versions []testVersion, err error) {
	for _, listed := range key.Versions {
		_, stored, err := cursor.ReadVersion(listed.Location)
		if err != nil {
			return []testVersion{{}}, err
		}
		version := testVersion{stored.Version, stored.Dot, stored.IsDeleted, stored.IsPurged, string(stored.Author), ""}
		index := slices.IndexFunc(from, func(earlier testVersion) bool {
			return stored.IsKept && earlier.version == stored.Version || stored.HasBase && layerfile.MakeCheck(earlier.version) == stored.Base
		})
		var value []byte
		switch context := (valuemodel.Context{Key: key.Key, Time: stored.Version.Time}); {
		case (stored.IsKept || stored.HasBase) && index < 0:
			err = fmt.Errorf("version %s refers to one that is not live at the start", stored.Version)
		case stored.IsKept:
			version.author, value = from[index].author, []byte(from[index].value)
		case stored.HasBase:
			value, err = model.DecodeEdit(nil, context, stored.Record, []byte(from[index].value))
		case !stored.IsDeleted:
			value, err = model.DecodeRecord(nil, context, stored.Record)
		}
		if version.value = string(value); err != nil {
			return []testVersion{{}}, err
		}
		versions = append(versions, version)
	}
	return versions, nil
}

func (r *testRelay) checkNames(layer *Layer, key *layerfile.Key) error {
	superseded := r.supersededAt[string(key.Key)]
	for _, check := range key.Replaced {
		if !slices.ContainsFunc(r.states[layer.From.BlockCount].keys[string(key.Key)], func(v testVersion) bool {
			return layerfile.MakeCheck(v.version) == check && superseded[v.version] != 0 && superseded[v.version] <= layer.To.BlockCount
		}) {
			return fmt.Errorf("the replaced check %08x is not that of a superseded version of the first cut", check)
		}
	}
	for _, version := range key.Versions {
		if key.Names.Contains(names.Make(version.Version)) {
			return fmt.Errorf("the live version %s is named", version.Version)
		}
	}
	for version, blockCount := range superseded {
		name := names.Make(version)
		isDescribed := slices.Contains(key.Replaced, name.Check) || key.Names.Contains(name) || key.Names.MatchesShort(name)
		hasFloor := name.Compare(key.Names.Floor) <= 0 && len(superseded) > names.KeptCount
		if blockCount > layer.From.BlockCount && blockCount <= layer.To.BlockCount && !isDescribed && !hasFloor {
			return fmt.Errorf("nothing describes the superseded version %s: %+v", version, key.Names)
		}
	}
	return nil
}

package layer

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// The builder lags, restarts and loses files at random. Every layer that it offers must be the exact difference of two states.
func TestLayersAreDifferencesOfStates(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			r, isChecked := newMemoryRelay(t, Config{CutBlocks: 16}), make(map[files.Ref]bool)
			workload := []history.Workload{history.Orders, history.Rewrites, history.Inventories}[seed%3]
			ingest := r.startHistory(history.Spec{Shape: history.Fleet, Workload: workload, WriteCount: 5000, KeyCount: 40 << (seed / 3 * 3), Seed: seed})
			for range 60 {
				ingest(1 + random.IntN(50))
				r.recordState()
				r.runSteps(random.IntN(8))
				r.checkCatalog(isChecked)
				switch layers := r.GetCatalog().listLayers(); random.IntN(30) {
				case 0, 1:
					r.restartLibrary()
				case 2:
					if len(layers) > 0 {
						requireNoError(t, r.config.FS.Remove(r.files.GetPath(layers[random.IntN(len(layers))].File)))
						r.restartLibrary()
					}
				}
			}
			r.now = r.now.Add(time.Hour)
			r.buildAll()
			r.checkCatalog(isChecked)
			if catalog := r.GetCatalog(); catalog.Newest.BlockCount != r.config.Store.View().BlockCount || len(isChecked) < 30 {
				t.Fatalf("the newest cut has %d of %d blocks, after %d layers", catalog.Newest.BlockCount, r.config.Store.View().BlockCount, len(isChecked))
			}
		})
	}
}

// writeDocuments overwrites count of 200 keys, one in each block.
func (r *testRelay) writeDocuments(count int) {
	for range count {
		number := r.config.Store.View().End
		value := fmt.Appendf(nil, `{"status":"scheduled","customer":"customer %d","revision":%d,"notes":"ring the bell twice"}`, number%200, number)
		r.write(store.Operation{Key: fmt.Appendf(nil, "orders/%03d", number%200), Value: value})
	}
}

// findFiles returns the stored files that contain text. No model can compress a random text, so its record has it literally.
func (r *testRelay) findFiles(text []byte) (refs []files.Ref) {
	entries, err := r.files.List()
	requireNoError(r.t, err)
	for _, entry := range entries {
		if bytes.Contains(r.readFile(entry.Ref), text) {
			refs = append(refs, entry.Ref)
		}
	}
	return refs
}

func makeRandomBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	return data
}

func (r *testRelay) pruneAll() {
	end, err := r.config.Store.EndLogFile()
	requireNoError(r.t, err)
	prefix, err := r.config.Store.ReadPrefix(end)
	for more := true; more && err == nil; {
		more, err = r.config.Store.Prune(prefix)
	}
	requireNoError(r.t, err)
}

func TestChainsAndFilesStayFewAsTheHistoryGrows(t *testing.T) {
	const cutCount = 700
	r := newMemoryRelay(t, Config{CutBlocks: 2})
	for range cutCount {
		r.writeDocuments(2)
		r.now = r.now.Add(gracePeriod / 4)
		r.runSteps(math.MaxInt)
	}
	catalog, levelCount := r.GetCatalog(), bits.Len(cutCount)
	for i, layer := range catalog.Starts[1:] {
		if count := len(layer.ListChain()); count > 2*levelCount {
			t.Errorf("the chain from cut %d has %d layers", layer.From.Number, count)
		}
		previous, age := catalog.Starts[i].From.Number, catalog.Newest.Number-catalog.Starts[i].From.Number
		if i > 0 && layer.From.Number-previous > 1+2*age/maxAgeFactor {
			t.Errorf("no cut is retained between %d and %d, of %d", previous, layer.From.Number, catalog.Newest.Number)
		}
	}
	entries, err := r.files.List()
	if requireNoError(t, err); len(entries) > cutCount/2 || len(catalog.Starts) < maxAgeFactor {
		t.Errorf("%d cuts have left %d files, and %d layers in the catalog", cutCount, len(entries), len(catalog.Starts))
	}
}

func TestLargeMergeDelaysNoCut(t *testing.T) {
	r := newMemoryRelay(t, Config{CutBlocks: 4})
	for round := range byte(2) {
		for i := range byte(8) {
			r.write(store.Operation{Key: []byte{'a' + i, '0' + round}, Value: makeRandomBytes(8*round+i, stepWorkBytes)})
		}
		for r.recordState(); r.GetCatalog().Newest.BlockCount < r.config.Store.View().BlockCount; {
			r.runSteps(1)
		}
	}
	bottom := r.GetCatalog().FromEmpty.File
	r.writeDocuments(4)
	r.recordState()
	for r.GetCatalog().Newest.BlockCount < r.config.Store.View().BlockCount {
		r.runSteps(1)
	}
	if r.GetCatalog().FromEmpty.File != bottom {
		t.Fatal("the small cut has waited for the merge into the layer from the empty state")
	}
	if r.runSteps(math.MaxInt); r.GetCatalog().FromEmpty.File == bottom {
		t.Fatal("the merge into the layer from the empty state has not resumed")
	}
	r.checkCatalog(make(map[files.Ref]bool))
}

func TestCollectedPurgeLeavesNoKeyInTheLayerFromTheEmptyState(t *testing.T) {
	r, isChecked := newMemoryRelay(t, Config{}), make(map[files.Ref]bool)
	source := r.config.Store
	for _, change := range []func(){
		func() { r.writeDocuments(3) },
		func() { r.write(store.Operation{Key: []byte("orders/001"), Deleted: true}) },
		func() {
			operations, _, err := source.FindPurges(nil, source.View().End)
			requireNoError(t, errors.Join(err, source.Write(&store.Write{Author: "relay", Now: r.now, Operations: operations, PurgeSigner: purgeprooftest.Signer{IsRelay: true}})))
		},
		func() {
			prefix, err := source.ReadPrefix(source.View().End)
			requireNoError(t, errors.Join(err, source.CollectMarkers(prefix)))
			r.writeDocuments(1)
		},
	} {
		change()
		r.buildAll()
		r.checkCatalog(isChecked)
	}
	catalog := r.GetCatalog()
	file, err := layerfile.Open(bytes.NewReader(r.readFile(catalog.FromEmpty.File)), catalog.FromEmpty.File.Size)
	if requireNoError(t, err); catalog.FromEmpty.Next != nil || file.KeyCount != 3 || len(file.Collected) == 0 {
		t.Fatalf("the layer from the empty state has %d keys and %d collected dots, expected 3 keys and the purge", file.KeyCount, len(file.Collected))
	}
}

func TestErasureRemovesSupersededValuesAndKeepsNewerLayers(t *testing.T) {
	const age = 24 * time.Hour
	r, secret := newMemoryRelay(t, Config{CutBlocks: 50, RetentionAge: age}), makeRandomBytes(1, 64)
	r.write(store.Operation{Key: []byte("customer"), Value: secret}, store.Operation{Key: []byte("photo"), Value: makeRandomBytes(2, 1<<20)})
	if r.buildAll(); len(r.findFiles(secret)) != 1 {
		t.Fatal("the search does not find the value in its layer")
	}
	r.write(store.Operation{Key: []byte("customer"), Value: []byte("anonymous")})
	r.recordState()
	for range 8 {
		r.now = r.now.Add(age / 8)
		r.runSteps(math.MaxInt)
	}
	newest := r.GetCatalog().Newest
	r.pruneAll()
	requireNoError(t, r.EraseExpired(r.now, Role{IsRoot: true}))
	if refs := r.findFiles(secret); len(refs) > 0 || r.GetCatalog().Newest.ID != newest.ID || newest.BlockCount != r.config.Store.View().BlockCount {
		t.Fatalf("after the erasure, the files %v have the value, and the newest cut is %+v instead of %+v", refs, r.GetCatalog().Newest, newest)
	}
	r.checkCatalog(make(map[files.Ref]bool))
}

func TestErasureRemovesTheOnlyLayerIfTheBuilderLags(t *testing.T) {
	r, secret := newMemoryRelay(t, Config{RetentionAge: time.Hour}), makeRandomBytes(1, 64)
	r.write(store.Operation{Key: []byte("customer"), Value: secret})
	if r.buildAll(); len(r.findFiles(secret)) != 1 {
		t.Fatal("the search does not find the value in its layer")
	}
	r.write(store.Operation{Key: []byte("customer"), Deleted: true})
	r.pruneAll()
	r.restartLibrary()
	requireNoError(t, r.EraseExpired(r.now, Role{}))
	if refs := r.findFiles(secret); len(refs) > 0 || r.GetCatalog().FromEmpty != nil {
		t.Fatalf("after the erasure, the files %v have the value", refs)
	}
}

func TestExpiredLayerIsNotFetchedAgainAfterAReconnection(t *testing.T) {
	r := newMemoryRelay(t, Config{RetentionAge: time.Hour, Exchange: files.NewExchange()})
	r.write(store.Operation{Key: []byte("customer"), Value: []byte("name")})
	r.buildAll()
	upstreamCatalog := r.GetCatalog()
	r.write(store.Operation{Key: []byte("customer"), Deleted: true})
	r.pruneAll()
	for connection := range 3 {
		upstream := new(Peer)
		new(Peer).Announce(upstreamCatalog, func(m wire.Message) { requireNoError(t, upstream.Handle(m.(*wire.LayerCatalog))) })
		if r.Step(t.Context(), r.now, Role{Upstream: upstream}); len(upstream.listAnnounced()) == 0 || len(r.downloading) > 0 {
			t.Fatalf("connection %d announces %v and downloads %v, expected a layer and no download", connection, upstream.listAnnounced(), r.downloading)
		}
		r.Step(t.Context(), r.now, Role{})
	}
}

func TestDamagedFileIsReplaced(t *testing.T) {
	for name, selectFile := range map[string]func(*Layer) (files.Ref, int64){
		"header": func(l *Layer) (files.Ref, int64) { return l.File, 20 },
		"page":   func(l *Layer) (files.Ref, int64) { return l.File, l.File.Size - 20 },
		"model":  func(l *Layer) (files.Ref, int64) { return l.Model, 0 },
	} {
		t.Run(name, func(t *testing.T) {
			r := newMemoryRelay(t, Config{CutBlocks: 200})
			r.writeDocuments(200)
			r.buildAll()
			ref, offset := selectFile(r.GetCatalog().FromEmpty)
			content := r.readFile(ref)
			file, err := r.config.FS.OpenReadWrite(r.files.GetPath(ref), vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte{^content[offset]}, offset)
			requireNoError(t, errors.Join(err, file.Close()))
			r.restartLibrary()
			r.writeDocuments(200)
			r.recordState()
			for range 5 {
				r.runSteps(math.MaxInt)
			}
			if r.checkCatalog(make(map[files.Ref]bool)); r.GetCatalog().Newest.BlockCount != r.config.Store.View().BlockCount {
				t.Fatalf("the newest cut has %d of %d blocks", r.GetCatalog().Newest.BlockCount, r.config.Store.View().BlockCount)
			}
		})
	}
}

// A relay that takes over may count a block that it has never had, as after a clone. Its layer must not remove that block's version from tablets.
func TestVersionThatTheBuilderLacksIsNotReplaced(t *testing.T) {
	first := newMemoryRelay(t, Config{})
	first.write(store.Operation{Key: []byte("order"), Value: []byte("of the clone")})
	first.buildAll()
	second := newMemoryRelay(t, Config{})
	second.write(store.Operation{Key: []byte("order"), Value: []byte("of the original")})
	second.buildAll()

	bottom := first.GetCatalog().FromEmpty
	for _, ref := range []files.Ref{bottom.File, bottom.Model} {
		_, err := second.files.Put(first.readFile(ref))
		requireNoError(t, err)
	}
	b := &second.builder
	layers, err := b.openChain([]*Layer{bottom})
	requireNoError(t, err)
	layers[0].Context = nil
	requireNoError(t, b.startCut(t.Context(), second.now, first.GetCatalog(), 1, 1))
	layer, err := b.runJob(second.now)
	requireNoError(t, err)
	file, err := layerfile.Open(bytes.NewReader(second.readFile(layer.File)), layer.File.Size)
	requireNoError(t, err)
	if key, err := file.NewCursor().Next(); err != nil || layer.From.ID != bottom.To.ID || len(key.Replaced) > 0 || len(key.Versions) != 1 || key.Versions[0].HasBase {
		t.Fatalf("the layer has the key %+v, error %v", key, err)
	}
}

func TestCatalogIsServedFromTheStart(t *testing.T) {
	r := newMemoryRelay(t, Config{})
	r.writeDocuments(10)
	r.buildAll()
	expected := r.GetCatalog().FromEmpty.File
	if r.restartLibrary(); r.GetCatalog().FromEmpty == nil || r.GetCatalog().FromEmpty.File != expected {
		t.Fatalf("before the first step, the layer from the empty state is %+v, expected %s", r.GetCatalog().FromEmpty, expected)
	}
}

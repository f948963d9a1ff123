package snapshot

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type replica struct {
	*store.Store
	t    testing.TB
	name string
	fs   *vfs.MemFS
}

func openReplica(t testing.TB, name string, fs *vfs.MemFS) *replica {
	t.Helper()
	return openReplicaThrough(t, name, fs, fs)
}

func openReplicaThrough(t testing.TB, name string, fs *vfs.MemFS, wrapper vfs.FS) *replica {
	t.Helper()
	opened, err := store.Open(store.Options{FS: wrapper, Directory: "data", Manual: true, MemtableEntries: 400, ValueRunBytes: 8 << 10})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, opened.Close()) })
	return &replica{opened, t, name, fs}
}

func (r *replica) writeRandom(random *rand.Rand, keyCount, count int) {
	for range count {
		operation := store.Operation{Key: fmt.Appendf(nil, "key/%03d", random.IntN(keyCount)), Deleted: random.IntN(6) == 0}
		if !operation.Deleted {
			operation.Value = fmt.Appendf(nil, "%s %d", r.name, random.Uint64())
		}
		requireNoError(r.t, r.Write(&store.Write{Author: r.name, Now: time.UnixMilli(random.Int64N(1000)), Operations: []store.Operation{operation}}))
		_, err := r.Maintain()
		requireNoError(r.t, err)
	}
}

// pull merges the retained log of source.
func (r *replica) pull(source *replica) {
	r.pullRange(source, store.Range{First: source.View().Horizon.End, End: source.View().End})
}

// pullRange ingests the blocks at positions of the log of source.
func (r *replica) pullRange(source *replica, positions store.Range) {
	for position := positions.First; position < positions.End; {
		p, err := source.ReadPack(position, store.DepthValues)
		requireNoError(r.t, err)
		selected, err := p.Select(func(index int) bool { return positions.Contains(p.First + uint64(index)) })
		requireNoError(r.t, err)
		_, err = r.Ingest(selected, nil, time.Time{})
		requireNoError(r.t, err)
		position = p.Range().End
	}
	requireNoError(r.t, r.Sync())
}

// describe lists everything observable: heads, block count, and each live version with its content.
func (r *replica) describe() []string {
	lines := []string{fmt.Sprint(r.View().Digest(), r.View().End)}
	scanner, err := r.NewScanner(nil, nil)
	requireNoError(r.t, err)
	defer scanner.Close()
	for {
		key, live, err := scanner.Next()
		if requireNoError(r.t, err); key == nil {
			return lines
		}
		for _, entry := range live {
			content, err := r.ReadContent(key, entry)
			requireNoError(r.t, err)
			lines = append(lines, fmt.Sprintf("%s %s %v %s %s", key, entry.Version, entry.Deleted, content.Author, content.Value))
		}
	}
}

func makeTarget(pin *store.Pin) Target {
	return Target{pin.View.Genesis, store.ListHashes(pin.View.Heads), pin.View.End}
}

func listContained(t testing.TB, tablet *replica, first uint64, relay *replica, pin *store.Pin) (contains []bool) {
	t.Helper()
	for position := first; position < tablet.View().End; position++ {
		hash, err := tablet.ReadHash(position)
		requireNoError(t, err)
		contained, err := Contains(relay.Store, pin, hash.ID())
		requireNoError(t, err)
		contains = append(contains, contained)
	}
	return contains
}

func completeCoverage(t testing.TB, tablet *replica, baseEnd uint64, relay *replica, pin *store.Pin) *store.StagedCoverage {
	t.Helper()
	for coverage := tablet.NewStagedCoverage(baseEnd); ; {
		ids, err := coverage.NextQuery(1)
		if requireNoError(t, err); len(ids) == 0 {
			return coverage
		}
		coverage.Answer([]bool{ContainsAll(relay.Store, pin, ids)})
	}
}

// download fetches up to chunkLimit chunks from pin, and reports whether the download is finished.
func download(t testing.TB, d *Download, relay *replica, pin *store.Pin, chunkLimit int) bool {
	t.Helper()
	d.SetTarget(makeTarget(pin))
	cache := NewCache(vfs.NewMem(), "cache", 300)
	for request, found := d.NextRequest(); found; request, found = d.NextRequest() {
		producer, err := NewProducer(relay.Store, pin, cache, request)
		requireNoError(t, err)
		defer producer.Close()
		// Another tablet, with an earlier base, has come first.
		floor := producer.base.Floor()
		cache.findSeries(floor-min(floor, (pin.View.End-floor)/2), pin.View.End, true)
		for isLast := false; !isLast; chunkLimit-- {
			if chunkLimit == 0 {
				return false
			}
			encoded, _, err := producer.Next(300, chunkLimit%3)
			requireNoError(t, err)
			chunk, err := DecodeChunk(encoded)
			requireNoError(t, err)
			isLast, err = d.Add(chunk)
			requireNoError(t, err)
		}
	}
	return true
}

// The download changes relay and view after every few chunks, loses power, and
// everyone keeps writing. The result must equal a replica that merged every block.
func TestInstallEqualsMergingEveryBlock(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			relays := []*replica{openReplica(t, "relay-0", vfs.NewMem()), openReplica(t, "relay-1", vfs.NewMem())}
			requireNoError(t, relays[0].Write(&store.Write{Author: "relay-0"}))
			tablet := openReplica(t, "tablet", vfs.NewCrashableMem())
			for round := range 2 {
				if round == 0 && seed%3 > 0 {
					relays[0].writeRandom(random, 100, 100)
					tablet.pull(relays[0])
				}
				relays[1].pull(relays[0])
				tablet = takeSnapshot(t, random, relays, tablet)
			}
		})
	}
}

func takeSnapshot(t *testing.T, random *rand.Rand, relays []*replica, tablet *replica) *replica {
	t.Helper()
	base := tablet.View().Horizon
	if base.End == 0 {
		base = store.Horizon{End: tablet.View().End, Heads: tablet.View().Heads}
	}
	baseTarget := Target{Heads: store.ListHashes(base.Heads)}
	d, err := Start(tablet.fs, "download", base.End, baseTarget.ListHeadIDs())
	requireNoError(t, err)
	writeOnTablet := func() {
		if tablet.View().End > 0 {
			tablet.writeRandom(random, 100, random.IntN(4))
		}
	}
	var relay *replica
	var pin *store.Pin
	for attempt, finished := 0, false; !finished; attempt++ {
		if writeOnTablet(); random.IntN(3) == 0 {
			relays[0].pull(tablet)
		}
		for _, writer := range relays {
			writer.writeRandom(random, 100, max(2, 150>>(4*attempt)))
		}
		relays[0].pull(relays[1])
		relays[1].pull(relays[0])
		relay = relays[random.IntN(2)]
		pin, err = relay.NewPin()
		requireNoError(t, err)
		defer pin.Close()
		relay.writeRandom(random, 100, 3) // The pin must not see these.
		chunkLimit := 2 + attempt
		if attempt == 0 {
			// A new download is joined as it arrives. Half of them finish with that view.
			d.SetTarget(makeTarget(pin))
			requireNoError(t, d.Prepare(tablet.Store, listContained(t, tablet, base.End, relay, pin)))
			writeOnTablet()
			chunkLimit += 1000 * random.IntN(2)
		}
		finished = download(t, d, relay, pin, chunkLimit)
		if requireNoError(t, d.Save()); random.IntN(3) == 0 {
			tablet = openReplica(t, "tablet", tablet.fs.CrashClone(vfs.CrashCloneCfg{}))
			d, err = Resume(tablet.fs, "download")
			requireNoError(t, err)
		}
	}
	contains := listContained(t, tablet, base.End, relay, pin)
	writeOnTablet()

	reference := openReplica(t, "reference", vfs.NewMem())
	reference.pullRange(relay, store.Range{End: pin.View.End})
	reference.pull(tablet)
	unreplicated := tablet.View().Replication.CountUnreplicated()

	previousEnd := tablet.View().End
	result, err := d.Install(t.Context(), tablet.Store, contains, completeCoverage(t, tablet, base.End, relay, pin))
	if requireNoError(t, errors.Join(err, d.Discard())); previousEnd+result.SkippedCount != reference.View().End {
		t.Fatalf("%d blocks were skipped, expected %d", result.SkippedCount, reference.View().End-previousEnd)
	}
	for _, installed := range []*replica{tablet, openReplica(t, "tablet", tablet.fs.CrashClone(vfs.CrashCloneCfg{}))} {
		if actual, expected := installed.describe(), reference.describe(); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("state after the snapshot:\n%s\nexpected:\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
		}
		view := installed.View()
		if count := view.Replication.CountUnreplicated(); count != view.End-view.Horizon.End || count > unreplicated {
			t.Fatalf("%d blocks are unreplicated, expected the %d that the snapshot lacks", count, view.End-view.Horizon.End)
		}
	}
	return tablet
}

func makeChunk() []byte {
	builder := chunkBuilder{interval: Interval{After: []byte("a"), Through: []byte("z")}}
	builder.addKey([]byte("key"), 2)
	builder.addVersion(store.SnapshotVersion{Version: block.Version{Time: 1, HashPrefix: 2}})
	builder.addVersion(store.SnapshotVersion{Version: block.Version{Time: 3}, Content: &store.Content{Author: []byte("a"), Value: make([]byte, 500)}})
	return builder.encode()
}

func TestDecodeChunkRejectsEveryChangedByte(t *testing.T) {
	for i := range makeChunk() {
		encoded := makeChunk()
		encoded[i] ^= 1
		if _, err := DecodeChunk(encoded); !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("DecodeChunk with byte %d changed = %v, expected ErrMalformed", i, err)
		}
	}
}

func FuzzDecodeChunk(f *testing.F) {
	encoded := makeChunk()
	f.Add(encoded[:len(encoded)-len(block.Hash{})])
	f.Fuzz(func(t *testing.T, body []byte) {
		chunk, err := DecodeChunk(appendDigest(body))
		if err != nil {
			return
		}
		for _, state := range chunk.Keys {
			if !chunk.contains(state.Key) || len(state.Versions) == 0 {
				t.Fatalf("accepted key %q with %d versions in interval %q", state.Key, len(state.Versions), chunk.Interval)
			}
		}
	})
}

package snapshot

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// pinnedRelay has a history of two writers, and the heads that one of them had along the way.
type pinnedRelay struct {
	*replica
	pin   *store.Pin
	bases [][]block.Ref
}

func (r *pinnedRelay) addBase(source *replica) {
	r.bases = append(r.bases, store.ListRefs(source.View().Heads))
}

// newPinnedRelay starts the history with a batch of batchSize keys, which every base but the first has.
func newPinnedRelay(t *testing.T, batchSize int) *pinnedRelay {
	t.Helper()
	open := func(name string) *replica {
		// Requests that take turns reopen their scans, which visits every run, so there are few.
		opened, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "data", Manual: true, MemtableEntries: 2000, ValueRunBytes: 256 << 10})
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, opened.Close()) })
		return &replica{Store: opened, t: t, name: name}
	}
	r, other := &pinnedRelay{replica: open("relay")}, open("other")
	r.addBase(r.replica)
	requireNoError(t, r.Write(&store.Write{Author: "relay"}))
	batch, random := &store.Write{Author: "relay"}, rand.New(rand.NewPCG(1, 0))
	for index := range batchSize {
		batch.Operations = append(batch.Operations, store.Operation{Key: fmt.Appendf(nil, "key/%03d/batch", index), Value: make([]byte, 100)})
	}
	requireNoError(t, r.Write(batch))
	for round := range 30 {
		if round%3 == 0 {
			other.pull(r.replica)
		}
		r.addBase(other)
		r.writeRandom(random, 1000, 30)
		other.writeRandom(random, 1000, 10)
		r.pull(other)
	}
	var err error
	r.pin, err = r.NewPin()
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, r.pin.Close()) })
	return r
}

// stream returns the changed keys as a tablet decodes them, and the number of other keys that came with them.
func (r *pinnedRelay) stream(cache *Cache, request Request, getSizeLimit func() int) (changes []string, excessCount int, err error) {
	producer, err := NewProducer(r.Store, r.pin, cache, request)
	if err != nil {
		return nil, 0, err
	}
	defer producer.Close()
	for cursor := request.After; ; {
		encoded, isLast, err := producer.Next(getSizeLimit(), 2)
		if err != nil {
			return nil, 0, err
		}
		chunk, err := DecodeChunk(encoded)
		if err != nil {
			return nil, 0, err
		}
		if !bytes.Equal(chunk.After, cursor) || isLast != bytes.Equal(chunk.Through, request.Through) {
			return nil, 0, fmt.Errorf("chunk %q does not continue request %q after %q", chunk.Interval, request.Interval, cursor)
		}
		for _, version := range chunk.Versions {
			live, err := r.FindVersions(version.Key)
			if err != nil {
				return nil, 0, err
			}
			index := slices.IndexFunc(live, func(entry store.Entry) bool { return entry.Version == version.Version })
			if !slices.ContainsFunc(live, func(entry store.Entry) bool { return !producer.base.Contains(entry.Position) }) {
				excessCount++
				continue
			}
			if producer.base.Contains(live[index].Position) {
				version.Content = nil // The receiver ignores it.
			}
			changes = append(changes, fmt.Sprint(string(version.Key), version.Version, version.Dot, version.Deleted, version.Content))
		}
		if cursor = chunk.Through; isLast {
			return changes, excessCount, nil
		}
	}
}

// checkStream compares a request through cache with the same one in chunks that are too small for it.
func (r *pinnedRelay) checkStream(cache *Cache, request Request, getSizeLimit func() int) (excessCount int) {
	expected, _, expectedError := r.stream(cache, request, func() int { return testChunkBytes - 1 })
	actual, excessCount, err := r.stream(cache, request, getSizeLimit)
	if err != nil || expectedError != nil || !slices.Equal(actual, expected) {
		r.t.Errorf("request %q has %d versions (%v), which differ from the %d without the cache (%v)", request.Interval, len(actual), err, len(expected), expectedError)
	}
	return excessCount
}

func getFullSize() int { return testChunkBytes }

func TestSharedChunksDecodeToTheSameChanges(t *testing.T) {
	relay := newPinnedRelay(t, 1)
	for round := range uint64(2) {
		cache := NewCache(vfs.NewMem(), "cache", testChunkBytes)
		var group sync.WaitGroup
		for index, base := range relay.bases {
			group.Go(func() {
				random, request := rand.New(rand.NewPCG(round, uint64(index))), Request{Base: base}
				if random.IntN(2) == 0 {
					request.After = fmt.Appendf(nil, "key/%03d", random.IntN(500))
				}
				if random.IntN(2) == 0 {
					request.Through = fmt.Appendf(nil, "key/%03d", 500+random.IntN(500))
				}
				relay.checkStream(cache, request, func() int { return random.IntN(8 * testChunkBytes) })
			})
		}
		group.Wait()
	}
}

func TestRepeatedBaseBuildsNoChunk(t *testing.T) {
	relay, fs := newPinnedRelay(t, 1), vfs.NewMem()
	cache := NewCache(fs, "snapshot/cache", testChunkBytes)
	relay.checkStream(cache, Request{Base: relay.bases[4]}, getFullSize)
	size := cache.fileSize
	if relay.checkStream(cache, Request{Base: relay.bases[4]}, getFullSize); size == 0 || cache.fileSize != size {
		t.Errorf("the cache has %d bytes, expected the first request's %d bytes", cache.fileSize, size)
	}
	if relay.checkStream(cache, Request{Base: relay.bases[8]}, getFullSize); cache.fileSize > size*125/100 {
		t.Errorf("after a similar base the cache has %d bytes, expected at most 25%% more than the first request's %d", cache.fileSize, size)
	}
	requireNoError(t, cache.Close())
	if names, err := fs.List("snapshot"); len(names) > 0 || err != nil {
		t.Errorf("files after Close = %v, %v, expected none", names, err)
	}
}

func TestRequestTakesNoChunksThatRepeatALargeBatch(t *testing.T) {
	const batchSize = 1000
	relay, cache := newPinnedRelay(t, batchSize), NewCache(vfs.NewMem(), "cache", testChunkBytes)
	relay.checkStream(cache, Request{}, getFullSize)
	if excessCount := relay.checkStream(cache, Request{Base: relay.bases[1]}, getFullSize); excessCount > batchSize/20 {
		t.Errorf("%d of the batch's %d keys were sent again, expected at most %d", excessCount, batchSize, batchSize/20)
	}
}

// The keys after "new/" are later than every base, so their chunks suit all absences, in either order of arrival.
func TestDifferentAbsencesShareTheRangesThatBothLack(t *testing.T) {
	relay := newPinnedRelay(t, 1)
	batch := &store.Write{Author: "relay"}
	for index := range 500 {
		batch.Operations = append(batch.Operations, store.Operation{Key: fmt.Appendf(nil, "new/%03d", index), Value: make([]byte, 100)})
	}
	requireNoError(t, relay.Write(batch))
	pin, err := relay.NewPin()
	requireNoError(t, err)
	relay.pin, pin = pin, relay.pin
	requireNoError(t, pin.Close())
	countNewChunks := func(cache *Cache) (count int) {
		for _, chunk := range cache.chunks {
			if bytes.HasPrefix(chunk.After, []byte("new/")) {
				count++
			}
		}
		return count
	}
	for _, indexes := range [][]int{{0, 10, 28}, {28, 10, 0}} {
		cache, firstCount := NewCache(vfs.NewMem(), "cache", testChunkBytes), 0
		for order, index := range indexes {
			excessCount := relay.checkStream(cache, Request{Base: relay.bases[index]}, getFullSize)
			if order == 0 {
				firstCount = countNewChunks(cache)
			}
			if count := countNewChunks(cache); firstCount < 100 || count > firstCount+order || excessCount > 20 {
				t.Errorf("base %d: %d chunks of new keys after the first request's %d, and %d excess keys; expected one more per request, and at most 20",
					index, count, firstCount, excessCount)
			}
		}
	}
}

func TestDamagedCacheFailsOneRequest(t *testing.T) {
	relay, cache := newPinnedRelay(t, 1), NewCache(vfs.NewMem(), "cache", testChunkBytes)
	relay.checkStream(cache, Request{}, getFullSize)
	_, err := cache.file.WriteAt([]byte("damage"), cache.fileSize/2)
	requireNoError(t, err)
	if _, _, err := relay.stream(cache, Request{}, getFullSize); err == nil || cache.err == nil {
		t.Errorf("stream = %v, expected the cache's checksum error", err)
	}
	relay.checkStream(cache, Request{}, getFullSize)
}

func TestUnwritableCacheFailsNoRequest(t *testing.T) {
	relay, cache := newPinnedRelay(t, 1), NewCache(errorfs.Wrap(vfs.NewMem(), errorfs.ErrInjected), "cache", testChunkBytes)
	for range 2 {
		relay.checkStream(cache, Request{}, getFullSize)
	}
}

package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layout"
)

// recentStore counts the reads of its files outside the value cache.
type recentStore struct {
	*testStore
	disk           *vfs.MemFS
	otherReadCount atomic.Int64
	// versions and values have an element for each write.
	versions []KeyVersion
	values   []string
}

func openRecentStore(t *testing.T) *recentStore {
	s := &recentStore{disk: vfs.NewMem()}
	options := makeTestOptions(errorfs.Wrap(s.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && !strings.Contains(operation.Path, layout.ValueDirectoryName) {
			s.otherReadCount.Add(1)
		}
		return nil
	})), 2000)
	options.ValueRunBytes, options.CacheBytes = 64<<10, 1
	// The cache drops a record whose short hash collides with a later one, so the versions must not be random.
	options.Random = rand.New(rand.NewPCG(1, 1)).Uint64
	s.testStore = openTestStore(t, options)
	requireNoError(t, errors.Join(s.Write(&Write{Author: "local", Now: testTime}), s.flushToIndex()))
	return s
}

func (s *recentStore) writeValues(count, keyCount int) {
	s.t.Helper()
	for range count {
		key := fmt.Sprintf("key/%05d", len(s.values)%keyCount)
		value := fmt.Sprintf(`{"index":%d,"notes":%q}`, len(s.values), strings.Repeat("inspect the pump, ", 20))
		requireNoError(s.t, s.Write(makePut(key, value)))
		entries, err := s.FindVersions([]byte(key))
		requireNoError(s.t, err)
		s.versions, s.values = append(s.versions, KeyVersion{Key: []byte(key), Version: entries[0].Version}), append(s.values, value)
	}
}

// countVisited returns how many of the writes VisitValues finds.
func (s *recentStore) countVisited() (count int) {
	s.t.Helper()
	s.VisitValues(s.versions, func(index int, value []byte) bool {
		if count++; string(value) != s.values[index] {
			s.t.Fatalf("write %d has the value %q, expected %q", index, value, s.values[index])
		}
		return true
	})
	return count
}

func TestRecentValuesNeedNeitherIndexNorLogAfterRestart(t *testing.T) {
	s := openRecentStore(t)
	s.writeValues(300, 100)
	requireNoError(t, s.Checkpoint())
	s.reopen()
	s.otherReadCount.Store(0)
	if count := s.countVisited(); count != 300 || s.otherReadCount.Load() > 0 {
		t.Errorf("VisitValues finds %d of 300 values, with %d reads outside the cache", count, s.otherReadCount.Load())
	}
	s.close()
	requireNoError(t, s.disk.RemoveAll("/data/"+layout.ValueDirectoryName))
	s.open()
	if count := s.countVisited(); count != 300 {
		t.Errorf("VisitValues finds %d of 300 values without the cache", count)
	}
}

func TestPruningErasesCachedValues(t *testing.T) {
	s := openRecentStore(t)
	s.writeValues(300, 100)
	requireNoError(t, s.Checkpoint())
	prefix, err := s.ReadPrefix(s.View().End)
	for more := true; more && err == nil; {
		more, err = s.Prune(prefix)
	}
	names, listError := s.directory.GetChild(layout.ValueDirectoryName).List()
	requireNoError(t, errors.Join(err, listError))
	if count := s.countVisited(); count != 100 || len(names) > 0 {
		t.Errorf("VisitValues finds %d values, expected the 100 live ones, and the cache has the files %q", count, names)
	}
}

func TestValueCacheYieldsToLowSpace(t *testing.T) {
	s := openRecentStore(t)
	s.writeValues(1000, 1000)
	if s.valueCache.GetSize() == 0 {
		t.Fatal("the cache is empty on a disk with room")
	}
	s.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(2 * s.GetSpace().ReserveBytes), TotalBytes: 1 << 30})
	s.MeasureSpace()
	s.writeValues(1000, 1000)
	if size, level := s.valueCache.GetSize(), s.GetSpace().GetLevel(); size > 0 || level != SpaceAmple {
		t.Errorf("the cache has %d bytes at level %d, expected none before pruning starts", size, level)
	}
}

func (s *recentStore) countIndexedValues() (count int) {
	requireNoError(s.t, s.index.Visit([]byte{keyspace.Value}, func(_, _ []byte) error {
		count++
		return nil
	}))
	return count
}

// requireScan reads all of scanner, which must show the last keyCount of the first end writes.
func (s *recentStore) requireScan(scanner *Scanner, keyCount, end int) {
	s.t.Helper()
	defer func() { requireNoError(s.t, scanner.Close()) }()
	for _, expected := range s.values[end-keyCount : end] {
		key, entries, err := scanner.Next()
		requireNoError(s.t, err)
		content, err := scanner.ReadContent(entries[0])
		if requireNoError(s.t, err); string(content.Value) != expected {
			s.t.Fatalf("key %q has the value %q, expected %q", key, content.Value, expected)
		}
	}
}

func (s *recentStore) startScan() *Scanner {
	scanner, err := s.NewScanner(nil, nil)
	requireNoError(s.t, err)
	return scanner
}

func TestCachedValuesAreReadWithoutCopy(t *testing.T) {
	s := openRecentStore(t)
	s.writeValues(1000, 1000)
	s.reopen()
	s.settle()
	s.requireScan(s.startScan(), 1000, 1000)
	if end := s.state.GetCopiedEnd(); end > 1 {
		t.Errorf("values are copied up to position %d, expected none", end)
	}
}

func TestEvictedValuesAreCopied(t *testing.T) {
	s := openRecentStore(t)
	for range 30 {
		s.writeValues(100, 3000)
		s.settle()
	}
	if end, evictedEnd := s.state.GetCopiedEnd(), s.valueCache.GetEvictedEnd(); evictedEnd < 1000 || end < evictedEnd || end > 2500 {
		t.Errorf("values are copied up to position %d of 3000, and evicted up to %d", end, evictedEnd)
	}
	s.requireScan(s.startScan(), 3000, 3000)
}

func TestSupersededValuesAreNotCopied(t *testing.T) {
	s := openRecentStore(t)
	s.writeValues(1600, 800)
	requireNoError(t, errors.Join(s.Checkpoint(), s.state.CopyValues()))
	if count, end := s.countIndexedValues(), s.state.GetCopiedEnd(); end < 400 || count != max(0, int(end)-801) {
		t.Errorf("the index has %d values of the first %d blocks, expected none of the first 801", count, end)
	}
	s.pruneAll()
	s.requireScan(s.startScan(), 800, 1600)
}

// A cut of the log after the checkpoint would make such a value live again.
func TestValueThatIsSupersededAfterCheckpointIsCopied(t *testing.T) {
	s := openRecentStore(t)
	s.writeValues(300, 300)
	requireNoError(t, s.Checkpoint())
	for range 100 {
		requireNoError(t, s.Write(makePut(string(s.versions[0].Key), "later")))
	}
	requireNoError(t, s.state.CopyValues())
	if count, end := s.countIndexedValues(), s.state.GetCopiedEnd(); end > 301 || count != int(end)-1 {
		t.Errorf("the index has %d values of the first %d blocks, expected all", count, end)
	}
}

func TestScanKeepsSupersededValuesAcrossDelayedCopyAndPruning(t *testing.T) {
	s := openRecentStore(t)
	s.writeValues(400, 400)
	scanner := s.startScan()
	s.writeValues(400, 400)
	s.pruneAll()
	s.requireScan(scanner, 400, 400)
}

func TestUncachedValuesAreCopiedAfterRestart(t *testing.T) {
	s := openRecentStore(t)
	s.writeValues(100, 100)
	for index := range 200 {
		requireNoError(t, s.Write(makePut(fmt.Sprint("opaque/", index), strings.Repeat("x", 1000))))
	}
	s.reopen()
	if s.settle(); s.state.GetCopiedEnd() != s.View().End {
		t.Errorf("values are copied up to position %d of %d", s.state.GetCopiedEnd(), s.View().End)
	}
}

func TestOnlyLargeDeletionsEndCopyDelay(t *testing.T) {
	s := openRecentStore(t)
	s.writeValues(1000, 1000)
	requireNoError(t, s.flushToIndex())
	now := testTime
	for _, deleted := range [][]KeyVersion{s.versions[:3], s.versions[3:900]} {
		deletion := &Write{Author: "local", Now: testTime}
		for _, version := range deleted {
			deletion.Operations = append(deletion.Operations, Operation{Key: version.Key, Deleted: true})
		}
		requireNoError(t, s.Write(deletion))
		now = now.Add(deletionCopyDelay)
		if s.checkDelayedDeletions(now, s.index.MeasureUsage().TotalBytes); s.isValueCopyDue() != (len(deleted) > 3) {
			t.Errorf("after %d deletions, isValueCopyDue returns %v", len(deleted), s.isValueCopyDue())
		}
	}
}

func TestCatchUpIsDecodedOnlyForCacheWithValueRun(t *testing.T) {
	for writeCount, isDecoded := range map[int]bool{300: false, 1500: true} {
		source, s := openRecentStore(t), openRecentStore(t)
		source.values = []string{""} // The value then differs from that of s.
		source.writeValues(1, 1)
		source.reopen()
		s.writeValues(writeCount, writeCount)
		stored, err := source.ReadPack(1, DecodeKeys)
		if requireNoError(t, err); stored.HasValues() {
			t.Fatal("ReadPack with DecodeKeys has decoded the values")
		}
		size := s.valueCache.GetSize()
		stored.First = s.View().End
		s.commitMutex.Lock()
		s.cacheValues(stored)
		s.commitMutex.Unlock()
		isCached := false
		name := ValueName{Key: source.versions[0].Key, Selector: uint16(source.versions[0].Version.HashPrefix)}
		s.VisitRecentValues([]ValueName{name}, func(_ int, record RecentValue) bool {
			isCached = record.Version == source.versions[0].Version
			return false
		})
		if size == 0 || isCached != isDecoded {
			t.Errorf("isCached = %t with a cache of %d bytes, expected %t", isCached, size, isDecoded)
		}
	}
}

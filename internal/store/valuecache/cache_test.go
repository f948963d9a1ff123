package valuecache

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
)

const testCacheBytes = 3 << 20

type write struct {
	key []byte
	Record
}

// harness appends one block per write to a cache in memory.
type harness struct {
	*testing.T
	*Cache
	disk *vfs.MemFS
	// failure is the result of every write to the disk.
	failure error
	writes  []write
	live    map[string]block.Version
}

func newHarness(t *testing.T) *harness {
	h := &harness{T: t, disk: vfs.NewMem(), live: make(map[string]block.Version)}
	h.openCache(0)
	return h
}

func (h *harness) openCache(prunedEnd uint64) {
	disk := errorfs.Wrap(h.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			return h.failure
		}
		return nil
	}))
	h.Cache = New(layout.Directory{FS: disk, Path: "values"}, testCacheBytes)
	h.Load(prunedEnd, uint64(len(h.writes)))
}

func makeValue(index int) []byte {
	return fmt.Appendf(nil, `{"index":"value-%d-end","notes":%q,"id":"%x"}`, index, strings.Repeat("inspect the pump, ", 30), sha256.Sum256(fmt.Append(nil, index)))
}

// appendWrite deletes key if value is nil, and returns the result of Append.
func (h *harness) appendWrite(key string, value []byte) int {
	position := uint64(len(h.writes))
	operation := block.Operation{Key: []byte(key), Value: value, Deleted: value == nil}
	if previous, found := h.live[key]; found {
		operation.Supersedes = []block.Version{previous}
	}
	var builder pack.Builder
	hash, written := block.Hash(sha256.Sum256(fmt.Append(nil, position))), &block.Block{Time: position + 1, Author: []byte("author")}
	written.Operations = []block.Operation{operation}
	builder.Add(hash, nil, written)
	built, err := builder.BuildQuickly()
	if err != nil {
		h.Fatal(err)
	}
	h.live[key] = written.GetVersion(0, &hash)
	h.writes = append(h.writes, write{operation.Key, Record{Version: h.live[key], Author: written.Author, Value: value}})
	return h.Append(built, position)
}

func (h *harness) appendWrites(count, keyCount int) {
	for range count {
		h.appendWrite(fmt.Sprint("key-", len(h.writes)%keyCount), makeValue(len(h.writes)))
	}
}

// countCached returns how many of the writes from first up to end the cache has, and fails if it returns a wrong record.
func (h *harness) countCached(first, end int) (count int) {
	h.Helper()
	var names []Name
	for _, expected := range h.writes[first:end] {
		names = append(names, MakeName(expected.key, expected.Version))
	}
	h.Visit(names, func(index int, record Record) bool {
		expected := h.writes[first+index]
		if record.Version != expected.Version {
			return true // Two versions of the key have the same selector.
		}
		if count++; !bytes.Equal(record.Value, expected.Value) || !bytes.Equal(record.Author, expected.Author) {
			h.Fatalf("write %d has the value %q, expected %q", first+index, record.Value, expected.Value)
		}
		return true
	})
	return count
}

func (h *harness) expectCached(first, end, expectedCount int) {
	h.Helper()
	if count := h.countCached(first, end); count != expectedCount {
		h.Fatalf("the cache has %d of the writes %d to %d, expected %d", count, first, end-1, expectedCount)
	}
}

// readFiles returns the buffer of each file, which the caller may modify.
func (h *harness) readFiles() (contents [][]byte) {
	names, _ := h.directory.List()
	for _, name := range names {
		content, err := h.disk.UnsafeGetFileDataBuffer(h.directory.Join(name))
		if err != nil {
			h.Fatal(err)
		}
		contents = append(contents, content)
	}
	return contents
}

func (h *harness) countFileBytes() int { return len(bytes.Join(h.readFiles(), nil)) }

func TestRecordsSurviveRestart(t *testing.T) {
	h := newHarness(t)
	h.appendWrites(1000, 700)
	h.expectCached(0, 1000, 1000)
	h.Close()
	h.openCache(0)
	h.expectCached(0, 1000, 1000)
	if size, rawBytes := h.countFileBytes(), 1000*len(makeValue(0)); size != int(h.GetSize()) || size > rawBytes/3 {
		t.Errorf("the files have %d bytes and GetSize returns %d, for values of %d bytes", size, h.GetSize(), rawBytes)
	}
}

func TestCrashLosesOnlyBufferedRecords(t *testing.T) {
	h := newHarness(t)
	h.appendWrites(1000, 1000)
	h.openCache(0)
	h.expectCached(0, 500, 500)
	h.appendWrites(100, 1000)
	h.expectCached(1000, 1100, 100)
}

func TestDamageNeverChangesRecord(t *testing.T) {
	h := newHarness(t)
	h.appendWrites(600, 600)
	h.Close()
	for _, content := range h.readFiles() {
		for offset := 0; offset < len(content); offset += 1 + len(content)/150 {
			content[offset] ^= 0x10
			h.openCache(0)
			h.countCached(0, 600)
			h.Close()
			content[offset] ^= 0x10
		}
	}
	h.openCache(0)
	h.expectCached(0, 600, 600)
}

func TestSizeIsBounded(t *testing.T) {
	h := newHarness(t)
	for index := range 1500 {
		var value []byte
		for part := range 64 {
			value = fmt.Appendf(value, `["%x"]`, sha256.Sum256(fmt.Append(nil, index, part)))
		}
		if h.appendWrite(fmt.Sprint("key-", index), value); h.GetSize() > testCacheBytes+maxBodyBytes {
			t.Fatalf("the cache has %d bytes, limit %d", h.GetSize(), testCacheBytes)
		}
	}
	h.expectCached(0, 500, 0)
	h.expectCached(1000, 1500, 500)
}

// The writes also make the numbers of the files wrap around.
func TestLiveRecordsOutlastSupersededOnes(t *testing.T) {
	h := newHarness(t)
	h.appendWrites(140_000, 50)
	first := len(h.writes)
	for index := range 1000 {
		h.appendWrite(fmt.Sprint("idle-", index), makeValue(index))
	}
	h.appendWrites(10_000, 50)
	// A later name with the same 15 bits of hash in the same set replaces a record.
	for _, moment := range []string{"before", "after"} {
		if count := h.countCached(first, first+1000); count < 990 {
			t.Errorf("the cache has %d of 1000 live records %s a restart", count, moment)
		}
		h.Close()
		h.openCache(0)
	}
	h.expectCached(len(h.writes)-100, len(h.writes), 100)
}

func TestRemoveBelowErasesValues(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		h := newHarness(t)
		h.appendWrites(2000, 2000)
		if isRestarted {
			h.Close()
			h.openCache(600)
		} else if err := h.RemoveBelow(600); err != nil {
			t.Fatal(err)
		}
		h.expectCached(0, 600, 0)
		h.expectCached(1200, 2000, 800)
		for index, content := 0, bytes.Join(h.readFiles(), nil); index < 600; index++ {
			if bytes.Contains(content, fmt.Appendf(nil, "value-%d-end", index)) {
				t.Fatalf("a file still contains the value of write %d", index)
			}
		}
		if err := h.Clear(); err != nil || len(h.readFiles()) > 0 {
			t.Fatalf("Clear returns %v and leaves %d files", err, len(h.readFiles()))
		}
	}
}

func TestDeletionsFreeFiles(t *testing.T) {
	h := newHarness(t)
	h.appendWrites(2000, 2000)
	for index := range 2000 {
		h.appendWrite(fmt.Sprint("key-", index), nil)
	}
	if h.RemoveDeleted(); len(h.files) > keptFileCount {
		t.Errorf("%d files remain, expected %d", len(h.files), keptFileCount)
	}
	h.expectCached(0, 2000, 0)
}

func TestFailedWriteLosesOneFile(t *testing.T) {
	h := newHarness(t)
	h.appendWrites(600, 2000)
	h.failure = errorfs.ErrInjected
	h.appendWrites(600, 2000)
	h.failure = nil
	h.appendWrites(600, 2000)
	h.expectCached(0, 500, 500)
	h.expectCached(1200, 1800, 600)
	if h.countCached(500, 1200) == 700 || h.countFileBytes() != int(h.GetSize()) {
		t.Errorf("no record is lost, or the files have %d bytes and GetSize returns %d", h.countFileBytes(), h.GetSize())
	}
}

func TestLargeAndOpaqueValuesAreSkipped(t *testing.T) {
	h := newHarness(t)
	for _, value := range [][]byte{bytes.Repeat([]byte("x"), maxOpaqueValueBytes+1), bytes.Repeat([]byte("["), maxBodyBytes)} {
		if skippedBytes := h.appendWrite("key", value); skippedBytes != len(value) {
			t.Errorf("Append returns %d, expected %d", skippedBytes, len(value))
		}
	}
	h.expectCached(0, 2, 0)
}

func TestSuccessorsAreCountedAcrossRestarts(t *testing.T) {
	h := newHarness(t)
	h.appendWrites(1, 1) // This live value keeps the first file.
	h.appendWrite("key", makeValue(0))
	base := h.live["key"]
	for _, expectedCount := range []int{0, 1, 2, 2} {
		h.Close()
		h.openCache(0)
		if record, found := h.Read(new(Reader), MakeName([]byte("key"), base)); !found || record.SuccessorCount != expectedCount {
			t.Fatalf("found %t, %d successors, expected %d", found, record.SuccessorCount, expectedCount)
		}
		// This opens the file that records the next change.
		h.appendWrite(fmt.Sprint(len(h.writes)), makeValue(1))
		h.live["key"] = base
		h.appendWrite("key", makeValue(2))
	}
}

func TestLiveTotalsMatchTheSlots(t *testing.T) {
	h := newHarness(t)
	h.appendWrites(30_000, 9000)
	var expected table
	for _, s := range h.table.slots {
		expected.countLive(s, 1)
	}
	if h.GetEvictedEnd() == 0 || expected.liveCounts != h.table.liveCounts || expected.liveBytes != h.table.liveBytes {
		t.Errorf("evicted end %d, live counts %v, expected %v", h.GetEvictedEnd(), h.table.liveCounts, expected.liveCounts)
	}
}

package dagkv_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/car"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

// openSerialTablet does not make the test parallel, so that it can measure the heap of the whole process.
func openSerialTablet(t *testing.T) *dagkv.Node {
	t.Helper()
	options := dagkv.Options{
		DataDirectory: filepath.Join(t.TempDir(), "data"), DisableMDNS: true,
		CredentialsFile: identitytest.NewFleet(t).Enroll(t, "tablet", identity.RoleTablet),
	}
	requireNoError(t, dagkv.Init(options.DataDirectory, options.CredentialsFile))
	node, err := dagkv.Open(options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, node.Close()) })
	return node
}

func makeRandomValue(sizeBytes int) []byte {
	value := make([]byte, sizeBytes)
	_, _ = rand.Read(value)
	return value
}

func pullSequence[Element any](t *testing.T, sequence iter.Seq2[Element, error]) func() (Element, error, bool) {
	t.Helper()
	next, stop := iter.Pull2(sequence)
	t.Cleanup(stop)
	return next
}

func TestVersionsAboveTheResultLimitAreStreamed(t *testing.T) {
	node := openSerialTablet(t)
	values := make([][]byte, 40)
	for i := range values {
		values[i] = makeRandomValue(dagkv.MaxValueBytes)
	}
	conflicttest.ImportVersions(t, node, "hot", 1000, values...)
	slices.Reverse(values)
	if versions, err := node.Versions(t.Context(), "hot"); !errors.Is(err, dagkv.ErrTooLarge) || versions != nil {
		t.Errorf("Versions returned %d versions and %v, expected ErrTooLarge", len(versions), err)
	}
	var listed []dagkv.Version
	initialBytes := measureLiveHeap()
	for version, err := range node.StreamVersions(t.Context(), "hot", dagkv.VersionOptions{}) {
		if err != nil || !bytes.Equal(version.Value, values[len(listed)]) {
			t.Fatalf("version %d has another value, or error %v", len(listed), err)
		}
		if listed = append(listed, version.Version); len(listed) == 1 {
			if growth := measureLiveHeap() - initialBytes; growth > 24<<20 {
				t.Errorf("the stream retains %d bytes", growth)
			}
			putValue(t, node, "hot", "resolved")
		}
	}
	if len(listed) != len(values) {
		t.Errorf("the stream had %d versions, expected the %d of its start", len(listed), len(values))
	}
}

// With cgo, Pebble keeps its blocks outside the Go heap, so .ci/run repeats this test without it.
func TestPausedScansKeepTheirViewWithinTheBudget(t *testing.T) {
	node := openSerialTablet(t)
	const keyCount, scanCount = 96, 96
	formatKey := func(i int) string { return fmt.Sprintf("key/%03d", i) }
	for i := range keyCount {
		_, err := node.Put(t.Context(), formatKey(i), append(makeRandomValue(dagkv.MaxValueBytes-1), byte(i)))
		requireNoError(t, err)
	}
	scanAll(t, node, dagkv.ScanOptions{}) // It copies the values into the index.
	initialBytes := measureLiveHeap()
	var scans []func() (dagkv.Record, error, bool)
	for i := range scanCount {
		scans = append(scans, pullSequence(t, node.Scan(t.Context(), dagkv.ScanOptions{StartAfter: formatKey(i - 1), Limit: 3})))
		_, err, _ := scans[i]()
		requireNoError(t, err)
	}
	// iter.Pull2 itself retains the last record of each scan.
	if growth := measureLiveHeap() - initialBytes - scanCount*dagkv.MaxValueBytes; growth > 48<<20 {
		t.Errorf("%d paused scans retain %d bytes", scanCount, growth)
	}
	putValue(t, node, formatKey(1), "later")
	for i, next := range scans[:8] {
		for expected := i + 1; expected < i+3; expected++ {
			if record, err, _ := next(); err != nil || record.Key != formatKey(expected) || !bytes.HasSuffix(record.Value, []byte{byte(expected)}) {
				t.Fatalf("scan %d resumed with key %q, %d bytes and error %v", i, record.Key, len(record.Value), err)
			}
		}
	}
}

func TestStalledScansOfOldViewsAreEvicted(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	var scans []func() (dagkv.Record, error, bool)
	for generation := range 4 {
		importChain(t, node, fmt.Sprint(generation, "/"), 130_000) // More than one overfull memtable.
		startAfter, expectedKey := "", "0/0000000"
		if generation == 3 {
			checkShortScan(t, node)
			for _, next := range scans {
				if record, err, _ := next(); err != nil || record.Key != "0/0000001" {
					t.Fatalf("after a short scan, an old one resumed with key %q and error %v", record.Key, err)
				}
			}
			startAfter, expectedKey = "0/0000000", "0/0000001"
		}
		// The scan stays open during the later imports, which take minutes under the race detector, so it has no deadline.
		scans = append(scans, pullSequence(t, node.Scan(t.Context(), dagkv.ScanOptions{StartAfter: startAfter})))
		if record, err, _ := scans[generation](); err != nil || record.Key != expectedKey {
			t.Fatalf("a scan started with key %q and error %v, expected %q", record.Key, err, expectedKey)
		}
	}
	evictedCount := 0
	for _, next := range scans {
		if record, err, _ := next(); errors.Is(err, dagkv.ErrBusy) {
			evictedCount++
		} else if err != nil || record.Key != "0/0000002" {
			t.Errorf("a scan resumed with key %q and error %v", record.Key, err)
		}
	}
	if evictedCount != 1 {
		t.Errorf("%d of 4 scans were evicted, expected 1", evictedCount)
	}
}

// checkShortScan evicts an old scan if it waits for a memtable.
func checkShortScan(t *testing.T, node *dagkv.Node) {
	t.Helper()
	putValue(t, node, "order/1", `{"n":1}`)
	putValue(t, node, "order/2", `{"n":2}`)
	var keys []string
	for document, err := range node.ScanDocuments(newTestContext(t), dagkv.ScanOptions{Prefix: "order/"}) {
		requireNoError(t, err)
		expected, err := node.GetDocument(t.Context(), document.Key)
		if requireNoError(t, err); !slices.Equal(document.Versions, expected.Versions) || !bytes.Equal(document.Value, expected.Value) {
			t.Errorf("the scan has %+v, expected %+v", document, expected)
		}
		keys = append(keys, document.Key)
	}
	if !slices.Equal(keys, []string{"order/1", "order/2"}) {
		t.Errorf("the scan has the keys %q, expected both orders", keys)
	}
}

// headCountSampler records the largest head count of node at any Read.
type headCountSampler struct {
	io.Reader
	node         *dagkv.Node
	maxHeadCount int
}

func (s *headCountSampler) Read(buffer []byte) (int, error) {
	s.maxHeadCount = max(s.maxHeadCount, s.node.Status().HeadCount)
	return s.Reader.Read(buffer)
}

func TestHistoryImportLimitsHeads(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	genesis, err := block.ParseHash(string(node.Status().Dataset))
	requireNoError(t, err)
	const blockCount = 40_000
	file, encoder := car.AppendHeader(nil, []block.Hash{genesis}), block.Encoder{}
	for i := range blockCount {
		content := &block.Block{Time: 1000, Author: []byte("author"), Operations: []block.Operation{{Key: fmt.Append(nil, "key/", i)}}}
		canonical, err := encoder.Encode(content, []block.Hash{genesis}, []uint16{0})
		requireNoError(t, err)
		file = car.AppendBlock(file, sha256.Sum256(canonical), canonical)
	}
	// The import ends with a join, so only the samples from its course show the limit.
	input := &headCountSampler{Reader: bytes.NewReader(file), node: node}
	if count, err := node.ImportHistory(newTestContext(t), input); err != nil || count != blockCount {
		t.Fatalf("ImportHistory = %d, %v, expected %d", count, err, blockCount)
	}
	if input.maxHeadCount > 20<<10 {
		t.Errorf("the node has had %d heads, expected at most 16,384 and one pack of 4,096", input.maxHeadCount)
	}
	if count := node.Status().HeadCount; count > 16<<10 {
		t.Errorf("the node has %d heads, expected at most 16,384", count)
	}
	var keyCount int
	for _, err := range node.Scan(newTestContext(t), dagkv.ScanOptions{}) {
		requireNoError(t, err)
		keyCount++
	}
	if keyCount != blockCount {
		t.Errorf("the node has %d keys, expected %d", keyCount, blockCount)
	}
}

func TestSuspendedScansMissNoKey(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	importChain(t, node, "key/", 100_000)
	scans := make([]func() (dagkv.Record, error, bool), 300) // More than the budget has room for.
	for i := range scans {
		scans[i] = pullSequence(t, node.Scan(newTestContext(t), dagkv.ScanOptions{Prefix: fmt.Sprintf("key/0%05d", 33*i)}))
		_, err, _ := scans[i]()
		requireNoError(t, err)
	}
	for i, next := range scans {
		for number := 330*i + 1; number < 330*i+10; number++ {
			if record, err, _ := next(); err != nil || string(record.Value) != fmt.Sprint("value ", number) {
				t.Fatalf("scan %d has value %q and error %v, expected number %d", i, record.Value, err, number)
			}
		}
		if record, err, hasMore := next(); hasMore {
			t.Fatalf("scan %d has the extra key %q, or error %v", i, record.Key, err)
		}
	}
}

type callbackWriter func() error

func (w callbackWriter) Write(data []byte) (int, error) { return len(data), w() }

func TestOpenHistoryExportsAreLimited(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	openCount := 0
	var nestedExport callbackWriter
	nestedExport = func() error {
		if openCount++; openCount > 100 {
			return nil
		}
		return node.ExportHistory(t.Context(), nestedExport)
	}
	if err := node.ExportHistory(t.Context(), nestedExport); !errors.Is(err, dagkv.ErrBusy) || openCount != 4 {
		t.Errorf("ExportHistory returned %v with %d exports open, expected ErrBusy with 4", err, openCount)
	}
	requireNoError(t, node.ExportHistory(t.Context(), io.Discard))
}

func TestWatchersThatPauseInDifferentPacksRetainNone(t *testing.T) {
	node := openSerialTablet(t)
	initialBytes := measureLiveHeap()
	for i := range 30 {
		events, err := node.Watch(newTestContext(t), dagkv.WatchOptions{Prefix: "small"})
		requireNoError(t, err)
		operations := []dagkv.Operation{{Key: fmt.Sprint("small", i)}}
		for j := range 3 {
			operations = append(operations, dagkv.Operation{Key: fmt.Sprint("large", j), Value: makeRandomValue(dagkv.MaxValueBytes)})
		}
		_, err = node.Apply(t.Context(), operations)
		requireNoError(t, err)
		_, err, _ = pullSequence(t, events)()
		requireNoError(t, err)
	}
	if growth := measureLiveHeap() - initialBytes; growth > 80<<20 {
		t.Errorf("30 paused watchers retain %d bytes", growth)
	}
}

func TestWatchReportsALosingEditOnlyOnRequest(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	for _, reportsConflicts := range []bool{false, true} {
		key := fmt.Sprint(reportsConflicts)
		events, err := node.Watch(newTestContext(t), dagkv.WatchOptions{Conflicts: reportsConflicts})
		requireNoError(t, err)
		putValue(t, node, key, "winner")
		conflicttest.ImportVersions(t, node, key, 1000, []byte("loser"), []byte("loser"))
		putValue(t, node, "end", "end")
		var values []string
		for event, err := range events {
			if requireNoError(t, err); event.Key == "end" {
				break
			}
			values = append(values, string(event.Value))
		}
		if expected := map[bool]string{false: "[winner]", true: "[winner winner winner]"}[reportsConflicts]; fmt.Sprint(values) != expected {
			t.Errorf("with Conflicts %t the events are %v, expected %s", reportsConflicts, values, expected)
		}
	}
}

func TestQuietWatchReportsProgress(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	ctx, cancel := context.WithCancel(newTestContext(t))
	defer cancel()
	var present, progress string
	events, err := node.Watch(ctx, dagkv.WatchOptions{Prefix: "mine/", OnProgress: func(cursor string) {
		if progress = cursor; cursor == present {
			cancel()
		}
	}})
	requireNoError(t, err)
	importChain(t, node, "other/", 100)
	_, err = node.Watch(ctx, dagkv.WatchOptions{OnStart: func(cursor string) { present = cursor }})
	requireNoError(t, err)
	for event, err := range events {
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("got event %+v and error %v with progress %q, expected progress %q", event, err, progress, present)
		}
	}
}

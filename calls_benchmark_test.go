package dagkv_test

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/workload"
)

// callsFixture is a tablet without peers, and the data that it holds.
type callsFixture struct {
	options  dagkv.Options
	node     *dagkv.Node
	keyCount int
	// values are taken in turn, so that generating them is not timed.
	values [][]byte
}

// BenchmarkCalls times each call of the Go API. The sub-benchmarks of a dataset share one node, and run in order.
func BenchmarkCalls(b *testing.B) {
	for _, dataset := range []struct {
		name                 string
		keyCount, valueBytes int
	}{{"1k-orders", 1000, 0}, {"2M-orders", 2_000_000, 0}, {"20k-16KiB", 20_000, 16 << 10}, {"400-1MiB", 400, dagkv.MaxValueBytes}} {
		b.Run(dataset.name, func(b *testing.B) {
			f := newCallsFixture(b, dataset.keyCount, dataset.valueBytes)
			b.Run("Import", f.measureImport)
			b.Run("FirstScan", f.measureScan)
			waitUntilFilesAreStable(b, f.options.DataDirectory)
			b.Run("Restart", f.measureRestart)
			b.Run("Scan", f.measureScan)
			b.Run("Get", f.measureGet)
			b.Run("ScanPage", f.measureScanPage)
			b.Run("Status", func(b *testing.B) {
				for b.Loop() {
					f.node.Status()
				}
			})
			b.Run("Put", func(b *testing.B) { f.measurePut(b, 1) })
			b.Run("Put64Writers", func(b *testing.B) { f.measurePut(b, 64) })
			b.Run("Batch", f.measureBatch)
			b.Run("Watch", f.measureWatch)
		})
	}
}

// newCallsFixture uses work orders if valueBytes is 0, and otherwise random bytes.
func newCallsFixture(b *testing.B, keyCount, valueBytes int) *callsFixture {
	b.Helper()
	f := &callsFixture{keyCount: keyCount, options: dagkv.Options{
		DataDirectory:    filepath.Join(b.TempDir(), "data"),
		CredentialsFile:  identitytest.NewFleet(b).Enroll(b, "tablet", identity.RoleTablet),
		DisableDiscovery: true, DisableMDNS: true,
	}}
	generator, random := workload.NewGenerator(1, keyCount), rand.NewChaCha8([32]byte{})
	for size := 0; size < 16<<20; size += len(f.values[len(f.values)-1]) {
		value := make([]byte, valueBytes)
		if _, _ = random.Read(value); valueBytes == 0 {
			value = generator.GenerateValue(len(f.values))
		}
		f.values = append(f.values, value)
	}
	checkCall(b, dagkv.Init(f.options.DataDirectory, f.options.CredentialsFile))
	f.open(b)
	b.Cleanup(func() { checkCall(b, f.node.Close()) })
	return f
}

// waitUntilFilesAreStable returns once the compactions that follow an import have ended.
func waitUntilFilesAreStable(b *testing.B, dataDirectory string) {
	for previous := []string(nil); ; time.Sleep(2 * time.Second) {
		paths, err := filepath.Glob(filepath.Join(dataDirectory, "*", "*"))
		if checkCall(b, err); slices.Equal(paths, previous) {
			return
		}
		previous = paths
	}
}

func checkCall(b *testing.B, err error) {
	if err != nil {
		b.Helper()
		b.Fatal(err)
	}
}

func (f *callsFixture) open(b *testing.B) {
	var err error
	f.node, err = dagkv.Open(f.options)
	checkCall(b, err)
}

func (f *callsFixture) makeOperation(keyIndex int) dagkv.Operation {
	return dagkv.Operation{Key: workload.FormatKey(keyIndex), Value: f.values[keyIndex%len(f.values)]}
}

func (f *callsFixture) listOperations(count int) iter.Seq2[dagkv.Operation, error] {
	return func(yield func(dagkv.Operation, error) bool) {
		for i := range count {
			if !yield(f.makeOperation(i), nil) {
				return
			}
		}
	}
}

func reportRate(b *testing.B, countPerIteration int) {
	b.ReportMetric(float64(b.N*countPerIteration)/b.Elapsed().Seconds(), "keys/s")
}

func (f *callsFixture) measureImport(b *testing.B) {
	for b.Loop() {
		_, err := f.node.Import(b.Context(), f.listOperations(f.keyCount), 1)
		checkCall(b, err)
	}
	reportRate(b, f.keyCount)
}

func (f *callsFixture) countRecords(b *testing.B, options dagkv.ScanOptions) (count int) {
	for _, err := range f.node.Scan(b.Context(), options) {
		checkCall(b, err)
		count++
	}
	return count
}

func (f *callsFixture) measureScan(b *testing.B) {
	for b.Loop() {
		if count := f.countRecords(b, dagkv.ScanOptions{}); count != f.keyCount {
			b.Fatalf("scanned %d keys, expected %d", count, f.keyCount)
		}
	}
	reportRate(b, f.keyCount)
}

func (f *callsFixture) measureScanPage(b *testing.B) {
	for b.Loop() {
		f.countRecords(b, dagkv.ScanOptions{StartAfter: workload.FormatKey(rand.IntN(f.keyCount)), Limit: 100})
	}
}

// measureGet reads uniformly chosen keys, the worst case for the caches.
func (f *callsFixture) measureGet(b *testing.B) {
	for b.Loop() {
		expected := f.makeOperation(rand.IntN(f.keyCount))
		if record, err := f.node.Get(b.Context(), expected.Key); err != nil || string(record.Value) != string(expected.Value) {
			b.Fatalf("key %s has another value, or fails: %v", expected.Key, err)
		}
	}
}

func (f *callsFixture) measureRestart(b *testing.B) {
	for b.Loop() {
		checkCall(b, f.node.Close())
		f.open(b)
		_, err := f.node.Get(b.Context(), workload.FormatKey(0))
		checkCall(b, err)
	}
}

func (f *callsFixture) measurePut(b *testing.B, writerCount int) {
	var group sync.WaitGroup
	var count atomic.Int64
	for writer := range writerCount {
		group.Go(func() {
			for generator := workload.NewGenerator(uint64(b.N+writer), f.keyCount); count.Add(1) <= int64(b.N); {
				operation := f.makeOperation(generator.ChooseKeyIndex())
				if _, err := f.node.Put(b.Context(), operation.Key, operation.Value); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
	reportRate(b, 1)
}

// measureBatch overwrites consecutive keys in the largest batch that the limits allow.
func (f *callsFixture) measureBatch(b *testing.B) {
	operations := make([]dagkv.Operation, min(f.keyCount, dagkv.MaxBatchOperations, dagkv.MaxBatchBytes/(len(f.values[0])+200)))
	for b.Loop() {
		for i, first := 0, rand.IntN(f.keyCount); i < len(operations); i++ {
			operations[i] = f.makeOperation((first + i) % f.keyCount)
		}
		_, err := f.node.Apply(b.Context(), operations)
		checkCall(b, err)
	}
	reportRate(b, len(operations))
}

// measureWatch reads a backlog of changes.
func (f *callsFixture) measureWatch(b *testing.B) {
	count := min(f.keyCount, 200_000)
	events, err := f.node.Watch(b.Context(), dagkv.WatchOptions{})
	checkCall(b, err)
	_, err = f.node.Import(b.Context(), f.listOperations(count), 1)
	checkCall(b, err)
	for b.Loop() {
		remaining := count
		for event, err := range events {
			if err == nil && event.Key != workload.FormatKey(count-remaining) {
				err = fmt.Errorf("event %d has key %s", count-remaining, event.Key)
			}
			checkCall(b, err)
			if remaining--; remaining == 0 {
				break
			}
		}
	}
	reportRate(b, count)
}

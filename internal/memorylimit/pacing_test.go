package memorylimit_test

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/memorylimit"
	"github.com/norvane/dagkv/internal/store"
)

func TestLargeReadsCollectGarbageAboveTheHeapLimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // As when the runtime has capped the collector.
	defer memorylimit.IsTabletProcess.Store(memorylimit.IsTabletProcess.Swap(true))
	runtime.GC()
	const heapMetric = "/memory/classes/heap/objects:bytes"
	limitBytes, content := max(memorylimit.ReadMetric(heapMetric), memorylimit.MaxHeapBytes)+8<<20, store.Content{Value: make([]byte, api.MaxValueBytes)}
	for range 200 {
		if value := keyvalue.CopyValue(store.Entry{}, content); memorylimit.ReadMetric(heapMetric) > limitBytes {
			t.Fatalf("the heap has %d bytes after a read of %d, expected at most %d", memorylimit.ReadMetric(heapMetric), len(value), limitBytes)
		}
	}
}

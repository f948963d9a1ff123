package dagkv_test

import (
	"fmt"
	"iter"
	"runtime"
	"testing"

	"github.com/norvane/dagkv"
)

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The test is not parallel, since it measures the heap of the whole process.
func TestPausedWatchersRetainNoPack(t *testing.T) {
	node := openSerialTablet(t)
	const watcherCount, largeValueCount = 100, 3
	var readers []func() (dagkv.Event, error, bool)
	for range watcherCount {
		events, err := node.Watch(newTestContext(t), dagkv.WatchOptions{Prefix: "small/"})
		requireNoError(t, err)
		readEvent, stop := iter.Pull2(events)
		t.Cleanup(stop)
		readers = append(readers, readEvent)
	}
	operations := []dagkv.Operation{{Key: "small/1", Value: []byte("1")}, {Key: "small/2", Value: []byte("2")}}
	for i := range largeValueCount {
		operations = append(operations, dagkv.Operation{Key: fmt.Sprint("large/", i), Value: makeRandomValue(dagkv.MaxValueBytes)})
	}
	_, err := node.Apply(t.Context(), operations)
	requireNoError(t, err)

	initialBytes := measureLiveHeap()
	for _, expected := range []string{"1", "2"} {
		for _, readEvent := range readers {
			if event, err, _ := readEvent(); err != nil || string(event.Value) != expected {
				t.Fatalf("the event has value %.20q and error %v, expected %q", event.Value, err, expected)
			}
		}
		if growth := measureLiveHeap() - initialBytes; growth > 32<<20 {
			t.Fatalf("%d paused watchers retain %d bytes", watcherCount, growth)
		}
	}
}

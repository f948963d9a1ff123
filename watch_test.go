package dagkv_test

import (
	"errors"
	"fmt"
	"iter"
	"runtime"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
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

func TestWatchExpiresAtAMergeThatOnlyRemovesVersions(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "key", "superseded")
	var cursor string
	options := dagkv.WatchOptions{Conflicts: true, OnStart: func(start string) { cursor = start }}
	events, err := relay.Watch(newTestContext(t), options)
	requireNoError(t, err)
	if requireNoError(t, dagkv.RemoveWinner(relay, "key")); len(scanAll(t, relay, dagkv.ScanOptions{})) != 0 {
		t.Fatal("the key has a version, expected its removal")
	}
	if _, err := relay.Watch(t.Context(), dagkv.WatchOptions{Cursor: cursor}); !errors.Is(err, dagkv.ErrCursorExpired) {
		t.Fatalf("Watch from the earlier cursor gave %v, expected ErrCursorExpired", err)
	}
	for event, err := range events {
		if !errors.Is(err, dagkv.ErrCursorExpired) {
			t.Fatalf("the open watch gave %+v, %v, expected ErrCursorExpired", event, err)
		}
	}

	earlierCursor := cursor
	_, err = relay.Watch(t.Context(), options)
	requireNoError(t, errors.Join(err, relay.Close()))
	relay = fleet.openReady("relay", identity.RoleRelay)
	firstReleaseCursor, _, _ := strings.Cut(cursor, ".")
	for text, expected := range map[string]error{earlierCursor: dagkv.ErrCursorExpired, firstReleaseCursor: nil, cursor: nil} {
		if _, err := relay.Watch(t.Context(), dagkv.WatchOptions{Cursor: text}); !errors.Is(err, expected) {
			t.Errorf("Watch from cursor %s gave %v after a restart, expected %v", text, err, expected)
		}
	}
}

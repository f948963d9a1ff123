package dagkv_test

import (
	"errors"
	"fmt"
	"iter"
	"testing"

	"github.com/norvane/dagkv"
)

// readWatchEvent resumes a watch at cursor for one event, and advances cursor as a consumer does.
func readWatchEvent(t *testing.T, node *dagkv.Node, cursor *string) (dagkv.Event, error) {
	t.Helper()
	events, err := node.Watch(newTestContext(t), dagkv.WatchOptions{Cursor: *cursor, OnProgress: func(progress string) { *cursor = progress }})
	requireNoError(t, err)
	for event, err := range events {
		if err == nil {
			*cursor = event.Cursor
		}
		return event, err
	}
	return dagkv.Event{}, errors.New("the watch ended without an error")
}

func TestWatchExpiresOnlyForAnEditBelowAPurgedTombstone(t *testing.T) {
	relay, technician, other := openPurgingNodes(t)
	var cursor string
	_, err := relay.Watch(t.Context(), dagkv.WatchOptions{OnStart: func(start string) { cursor = start }})
	requireNoError(t, err)
	expectEvent := func(key string, version dagkv.Version) {
		t.Helper()
		if event, err := readWatchEvent(t, relay, &cursor); err != nil || event.Key != key || event.Version != version {
			t.Fatalf("the watch gives %+v, %v, expected key %s at version %s", event, err, key, version)
		}
	}
	deleteKey(t, other, "order")
	edit := putValue(t, other, "other", "late")
	putValue(t, technician, "order", "late")
	waitForLaterClock(t, other, "other")
	waitForLaterClock(t, technician, "order")
	tombstone := deleteKey(t, relay, "order")
	expectEvent("order", tombstone.Version)
	waitForPurge(t, relay, "order")

	// Neither a lesser tombstone of the key nor an older edit of another key misleads the consumer.
	copyHistory(t, other, relay)
	expectEvent("order", tombstone.Version)
	expectEvent("other", edit.Version)
	waitForPurge(t, relay, "order")

	copyHistory(t, technician, relay)
	requireValue(t, relay, "order", "late")
	if event, err := readWatchEvent(t, relay, &cursor); !errors.Is(err, dagkv.ErrCursorExpired) {
		t.Fatalf("the watch gives %+v, %v after the greater tombstone, expected ErrCursorExpired", event, err)
	}
	if _, err := relay.Watch(t.Context(), dagkv.WatchOptions{Cursor: cursor}); !errors.Is(err, dagkv.ErrCursorExpired) {
		t.Fatalf("Watch with the last cursor gives %v, expected ErrCursorExpired", err)
	}
}

func TestLastEventCursorIsRefusedOnceAPurgeHasEndedItsWatch(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		t.Run(fmt.Sprint("isResumed=", isResumed), func(t *testing.T) {
			relay, technician, _ := openPurgingNodes(t)
			events, err := relay.Watch(newTestContext(t), dagkv.WatchOptions{})
			requireNoError(t, err)
			readNext, stop := iter.Pull2(events)
			defer stop()
			putValue(t, technician, "order", "late")
			waitForLaterClock(t, technician, "order")
			deleteKey(t, relay, "order")
			last, err, _ := readNext()
			requireNoError(t, err)
			waitForPurge(t, relay, "order")
			copyHistory(t, technician, relay)

			if isResumed {
				_, err = readWatchEvent(t, relay, new(last.Cursor))
			} else {
				_, err, _ = readNext()
			}
			if !errors.Is(err, dagkv.ErrCursorExpired) {
				t.Fatalf("the watch ends with %v, expected ErrCursorExpired", err)
			}
			if _, err := relay.Watch(t.Context(), dagkv.WatchOptions{Cursor: last.Cursor}); !errors.Is(err, dagkv.ErrCursorExpired) {
				t.Fatalf("Watch with the cursor of the last event gives %v, expected ErrCursorExpired", err)
			}
			_, err = relay.Watch(t.Context(), dagkv.WatchOptions{Cursor: last.Cursor, Prefix: "other"})
			requireNoError(t, err)
		})
	}
}

package dagkv_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/identity"
)

func TestRevertKeepsEarlierWriteOverAFutureVersion(t *testing.T) {
	relay := newTestFleet(t).openReady("relay", identity.RoleRelay)
	file, _ := makeForeignFile(t, relay, block.Block{
		Dot: block.Dot{Writer: 1, Sequence: 1}, Time: uint64(time.Now().AddDate(1, 0, 0).UnixMilli()), Operations: []block.Operation{{Key: []byte("key")}},
	})
	_, err := relay.ImportHistory(t.Context(), bytes.NewReader(file))
	requireNoError(t, err)
	putValue(t, relay, "key", "good")
	since := time.Now().Add(2 * time.Millisecond)
	waitUntil(t, "the clock has passed since", func() bool { return time.Now().After(since) })
	putValue(t, relay, "key", "bad")
	collectAll(t, relay.Revert(t.Context(), dagkv.RevertOptions{Author: "relay", Since: since}))
	if record, err := relay.Get(t.Context(), "key"); string(record.Value) != "good" {
		t.Errorf("Get = %q, %v; expected the value from before Since", record.Value, err)
	}
}

// countdownContext is canceled after remainingCount calls of Err.
type countdownContext struct {
	context.Context
	remainingCount int
}

func (c *countdownContext) Err() error {
	if c.remainingCount--; c.remainingCount < 0 {
		return context.Canceled
	}
	return nil
}

func TestRevertThatIsCanceledWhilePlanningWritesNothing(t *testing.T) {
	relay := newTestFleet(t).openReady("relay", identity.RoleRelay)
	operations := make([]dagkv.Operation, 1000)
	for i := range operations {
		operations[i].Key = fmt.Sprint(i)
	}
	_, err := relay.Apply(t.Context(), operations)
	requireNoError(t, err)
	for _, revertError := range relay.Revert(&countdownContext{t.Context(), 100}, dagkv.RevertOptions{Author: "relay", Since: time.Unix(1, 0)}) {
		err = errors.Join(err, revertError)
	}
	if keyCount := len(scanAll(t, relay, dagkv.ScanOptions{})); !errors.Is(err, context.Canceled) || keyCount != len(operations) {
		t.Errorf("Revert = %v with %d keys left, expected context.Canceled and all keys", err, keyCount)
	}
}

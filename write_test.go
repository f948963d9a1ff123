package dagkv_test

import (
	"context"
	"errors"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

// lateCancelContext is canceled right after its first check, as if during a wait for the store.
type lateCancelContext struct {
	context.Context
	cancel context.CancelFunc
}

func (c lateCancelContext) Err() error {
	defer c.cancel()
	return c.Context.Err()
}

func TestWriteCanceledBeforeItsCommitIsNotSaved(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := node.Put(lateCancelContext{ctx, cancel}, "a", []byte("abandoned")); !errors.Is(err, context.Canceled) {
		t.Errorf("Put returned %v, expected context.Canceled", err)
	}
	if records := scanAll(t, node, dagkv.ScanOptions{}); len(records) > 0 {
		t.Errorf("the node has %v, expected no record", records)
	}
}

func TestImportSupersedesMoreVersionsThanOneBlockHolds(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.openReady("relay", identity.RoleRelay)
	keys := conflicttest.ImportExcessiveConflicts(t, node)
	lastKey := keys[len(keys)-1]
	savedCount, err := node.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
		for _, key := range keys {
			if !yield(dagkv.Operation{Key: key, Value: []byte("imported")}, nil) {
				return
			}
		}
		yield(dagkv.Operation{Key: lastKey, Value: []byte("later line")}, nil)
	}, len(keys))
	if err != nil || savedCount != len(keys)+1 {
		t.Fatalf("Import returned %d and %v, expected %d", savedCount, err, len(keys)+1)
	}
	peer := fleet.openReady("peer", identity.RoleRelay, node)
	waitForConvergence(t, node, peer)
	records := scanAll(t, peer, dagkv.ScanOptions{})
	if len(records) != len(keys) {
		t.Fatalf("the peer has %d records, expected %d", len(records), len(keys))
	}
	for _, record := range records {
		expected := "imported"
		if record.Key == lastKey {
			expected = "later line"
		}
		if string(record.Value) != expected || record.ConflictCount != 0 {
			t.Fatalf("%s has the value %q and %d conflicts, expected %q and none", record.Key, record.Value, record.ConflictCount, expected)
		}
	}
}

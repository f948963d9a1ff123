package datastore

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	ds "github.com/ipfs/go-datastore"
	"github.com/ipfs/go-datastore/query"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

func TestConcurrentBatchesCommitWhole(t *testing.T) {
	const keyCount = 200
	datastore, ctx := openDatastore(t), t.Context()
	for round := range 30 {
		puts, _ := datastore.Batch(ctx)
		makeKey := func(i int) ds.Key { return ds.NewKey(fmt.Sprint(round, "/", i)) }
		for i := range keyCount {
			expectNoError(t, puts.Put(ctx, makeKey(i), nil))
		}
		result := make(chan error, 1)
		go func() { result <- puts.Commit(ctx) }()
		for len(result) == 0 {
			deletes, _ := datastore.Batch(ctx)
			for i := range keyCount {
				expectNoError(t, deletes.Delete(ctx, makeKey(i)))
			}
			expectNoError(t, deletes.Commit(ctx))
		}
		expectNoError(t, <-result)
	}
	changes, err := datastore.node.Changes(ctx, dagkv.ChangeOptions{})
	expectNoError(t, err)
	for change, err := range changes {
		if expectNoError(t, err); len(change.Operations)%keyCount != 0 {
			t.Fatalf("a block has %d operations, expected %d", len(change.Operations), keyCount)
		}
	}
}

func TestLargeBatchCommitsItsPutsFirst(t *testing.T) {
	datastore, ctx := openDatastore(t), t.Context()
	batch, _ := datastore.Batch(ctx)
	for i := range 8 {
		key := ds.NewKey(fmt.Sprint(i))
		expectNoError(t, errors.Join(datastore.Put(ctx, key, nil), batch.Delete(ctx, key), batch.Put(ctx, key.ChildString("new"), make([]byte, dagkv.MaxValueBytes))))
	}
	expectNoError(t, batch.Commit(ctx))
	changes, err := datastore.node.Changes(ctx, dagkv.ChangeOptions{})
	expectNoError(t, err)
	hasDeleted := false
	for change, err := range changes {
		if expectNoError(t, err); hasDeleted && len(change.Operations) > 0 {
			t.Fatal("a delete precedes the last block of the batch")
		}
		for _, operation := range change.Operations {
			hasDeleted = hasDeleted || operation.Deleted
		}
	}
}

func TestQueryOnLockedThread(t *testing.T) {
	datastore := openDatastore(t)
	expectNoError(t, datastore.Put(t.Context(), ds.NewKey("a"), nil))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	results, err := datastore.Query(t.Context(), query.Query{})
	expectNoError(t, err)
	if result := <-results.Next(); result.Key != "/a" {
		t.Errorf("got %+v, expected the key /a", result)
	}
	expectNoError(t, results.Close())
}

func TestBatchOverManyConflictsCommitsInItsFirstBlock(t *testing.T) {
	datastore, ctx := openDatastore(t), t.Context()
	keys := conflicttest.ImportExcessiveConflicts(t, datastore.node)
	changes, err := datastore.node.Changes(ctx, dagkv.ChangeOptions{Since: "now"})
	expectNoError(t, err)
	var cursor string
	for change, err := range changes {
		expectNoError(t, err)
		cursor = change.Cursor
	}
	batch, _ := datastore.Batch(ctx)
	for _, key := range keys {
		expectNoError(t, batch.Put(ctx, ds.NewKey(key), []byte("new")))
	}
	expectNoError(t, batch.Commit(ctx))
	changes, err = datastore.node.Changes(ctx, dagkv.ChangeOptions{Since: cursor, Limit: 1})
	expectNoError(t, err)
	operationCount := 0
	for change, err := range changes {
		expectNoError(t, err)
		operationCount += len(change.Operations)
	}
	if operationCount != len(keys) {
		t.Errorf("the first block has %d operations, expected %d", operationCount, len(keys))
	}
	for record, err := range datastore.node.Conflicts(ctx, dagkv.ScanOptions{Limit: 1}) {
		t.Errorf("got the conflict %q and the error %v, expected none", record.Key, err)
	}
}

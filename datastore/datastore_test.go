package datastore

import (
	"errors"
	"fmt"
	"path"
	"reflect"
	"runtime"
	"testing"

	ds "github.com/ipfs/go-datastore"
	"github.com/ipfs/go-datastore/autobatch"
	"github.com/ipfs/go-datastore/query"
	dstest "github.com/ipfs/go-datastore/test"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func openDatastore(t *testing.T) *Datastore {
	t.Helper()
	options := dagkv.Options{
		DataDirectory: t.TempDir(), DisableDiscovery: true, DisableMDNS: true,
		CredentialsFile: identitytest.NewFleet(t).Enroll(t, "relay", identity.RoleRelay),
	}
	expectNoError(t, dagkv.Init(options.DataDirectory, options.CredentialsFile))
	node, err := dagkv.Open(options)
	expectNoError(t, err)
	datastore := New(node)
	t.Cleanup(func() { expectNoError(t, datastore.Close()) })
	return datastore
}

func expectNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getFunctionName(function any) string {
	return path.Ext(runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name())[1:]
}

func TestGoDatastoreSuite(t *testing.T) {
	dstest.ElemCount = 20 // The suite's own setting for slow stores.
	for _, subtest := range dstest.BasicSubtests {
		name := getFunctionName(subtest)
		t.Run(name, func(t *testing.T) {
			var datastore ds.Datastore = openDatastore(t)
			if name == "SubtestCombinations" {
				// Its 1,152 queries are set up by about 100,000 writes, which would each wait for an fsync.
				// autobatch flushes before each query, so the adapter still stores every write and answers every query.
				datastore = autobatch.NewAutoBatching(datastore.(ds.Batching), dagkv.MaxBatchOperations)
			}
			subtest(t, datastore)
		})
	}
	for _, subtest := range dstest.BatchSubtests {
		t.Run(getFunctionName(subtest), func(t *testing.T) { subtest(t, openDatastore(t)) })
	}
}

func TestBatchBlockCount(t *testing.T) {
	for operationCount, expectedBlocks := range map[int]uint64{0: 0, dagkv.MaxBatchOperations: 1, dagkv.MaxBatchOperations + 1: 2} {
		datastore := openDatastore(t)
		blocksBefore := datastore.node.Status().MergedBlocks
		batch, err := datastore.Batch(t.Context())
		expectNoError(t, err)
		for index := range operationCount {
			expectNoError(t, batch.Put(t.Context(), ds.NewKey(fmt.Sprint(index)), []byte("value")))
		}
		expectNoError(t, batch.Commit(t.Context()))
		results, err := datastore.Query(t.Context(), query.Query{KeysOnly: true})
		expectNoError(t, err)
		entries, err := results.Rest()
		expectNoError(t, err)
		if blockCount := datastore.node.Status().MergedBlocks - blocksBefore; blockCount != expectedBlocks || len(entries) != operationCount {
			t.Errorf("%d operations gave %d blocks and %d keys, expected %d blocks", operationCount, blockCount, len(entries), expectedBlocks)
		}
	}
}

func TestDeleteOfAbsentKeyWritesNothing(t *testing.T) {
	datastore := openDatastore(t)
	digest := datastore.node.Status().HeadsDigest
	expectNoError(t, datastore.Delete(t.Context(), ds.NewKey("absent")))
	if datastore.node.Status().HeadsDigest != digest {
		t.Fatal("Delete of an absent key wrote a block")
	}
}

func TestBatchRefusesOversizedValue(t *testing.T) {
	batch, err := openDatastore(t).Batch(t.Context())
	expectNoError(t, err)
	if err := batch.Put(t.Context(), ds.NewKey("key"), make([]byte, dagkv.MaxValueBytes+1)); !errors.Is(err, dagkv.ErrTooLarge) {
		t.Fatalf("Put returned %v, expected ErrTooLarge", err)
	}
}

func TestBatchDeleteAppliesAtCommit(t *testing.T) {
	datastore, key := openDatastore(t), ds.NewKey("key")
	batch, err := datastore.Batch(t.Context())
	expectNoError(t, err)
	expectNoError(t, batch.Delete(t.Context(), key))
	expectNoError(t, datastore.Put(t.Context(), key, []byte("value")))
	expectNoError(t, batch.Commit(t.Context()))
	if _, err := datastore.Get(t.Context(), key); !errors.Is(err, ds.ErrNotFound) {
		t.Fatalf("Get returned %v, expected ErrNotFound", err)
	}
}

package dagkv_test

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func makeBatch(count, valueBytes int) []dagkv.Operation {
	operations := make([]dagkv.Operation, count)
	for i := range operations {
		operations[i] = dagkv.Operation{Key: fmt.Sprintf("%08d", i), Value: makeRandomBytes(byte(i), valueBytes)}
	}
	return operations
}

func TestLimitsAreExact(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.openReady("relay", identity.RoleRelay)
	for name, test := range map[string]struct {
		operations []dagkv.Operation
		expected   error
	}{
		"longest key":         {[]dagkv.Operation{{Key: strings.Repeat("k", dagkv.MaxKeyBytes)}}, nil},
		"key too long":        {[]dagkv.Operation{{Key: strings.Repeat("k", dagkv.MaxKeyBytes+1)}}, dagkv.ErrTooLarge},
		"empty key":           {[]dagkv.Operation{{}}, dagkv.ErrInvalid},
		"key not UTF-8":       {[]dagkv.Operation{{Key: "\xff"}}, dagkv.ErrInvalid},
		"largest value":       {makeBatch(1, dagkv.MaxValueBytes), nil},
		"value too large":     {makeBatch(1, dagkv.MaxValueBytes+1), dagkv.ErrTooLarge},
		"most operations":     {makeBatch(dagkv.MaxBatchOperations, 1), nil},
		"too many operations": {makeBatch(dagkv.MaxBatchOperations+1, 1), dagkv.ErrTooLarge},
		"largest batch":       {makeBatch(8192, dagkv.MaxBatchBytes/8192-8), nil},
		"batch too large":     {append(makeBatch(4, dagkv.MaxBatchBytes/4-8), dagkv.Operation{Key: "k"}), dagkv.ErrTooLarge},
		"empty batch":         {nil, dagkv.ErrInvalid},
		"repeated key":        {[]dagkv.Operation{{Key: "k"}, {Key: "k"}}, dagkv.ErrInvalid},
		"delete with a value": {[]dagkv.Operation{{Key: "k", Delete: true, Value: []byte("v")}}, dagkv.ErrInvalid},
	} {
		before := node.Status().MergedBlocks
		if _, err := node.Apply(t.Context(), test.operations); !errors.Is(err, test.expected) || (node.Status().MergedBlocks == before) != (err != nil) {
			t.Fatalf("%s: Apply = %v, expected %v", name, err, test.expected)
		} else if err == nil {
			last := test.operations[len(test.operations)-1]
			requireValue(t, node, last.Key, string(last.Value))
		}
	}
	requireNoError(t, node.Close())
	node = fleet.openReady("relay", identity.RoleRelay)
	requireSameState(t, node, fleet.openReady("tablet", identity.RoleTablet, node))
}

func TestConditionsGuardTheWholeBatch(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	old, current := putValue(t, node, "present", "1").Version, putValue(t, node, "present", "2").Version
	deleted, err := node.Delete(t.Context(), "deleted")
	requireNoError(t, err)
	for _, operation := range []dagkv.Operation{
		{Key: "present", IfVersion: old},
		{Key: "present", IfVersions: []dagkv.Version{old, current}},
		{Key: "present", IfAbsent: true},
		{Key: "deleted", IfPresent: true},
		{Key: "absent", IfPresent: true},
		{Key: "absent", IfVersion: current},
	} {
		_, err := node.Apply(t.Context(), []dagkv.Operation{{Key: "other"}, operation})
		if _, readError := node.Get(t.Context(), "other"); !errors.Is(err, dagkv.ErrConditionFailed) || !errors.Is(readError, dagkv.ErrNotFound) {
			t.Fatalf("Apply(%+v) = %v and Get = %v, expected ErrConditionFailed and ErrNotFound", operation, err, readError)
		}
	}
	_, err = node.Apply(t.Context(), []dagkv.Operation{
		{Key: "present", IfVersion: current, IfVersions: []dagkv.Version{current}, IfPresent: true},
		{Key: "deleted", IfVersion: deleted.Version, IfAbsent: true},
		{Key: "absent", IfAbsent: true},
	})
	requireNoError(t, err)
}

func TestConcurrentConditionalWritesLoseNoUpdate(t *testing.T) {
	const writerCount, updateCount = 8, 20
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	putValue(t, node, "tally", "")
	var group sync.WaitGroup
	for range writerCount {
		group.Go(func() {
			for done := 0; done < updateCount; {
				record, err := node.Get(t.Context(), "tally")
				if err == nil {
					_, err = node.Apply(t.Context(), []dagkv.Operation{{Key: "tally", Value: append(record.Value, 'x'), IfVersion: record.Version}})
				}
				if err == nil {
					done++
				} else if !errors.Is(err, dagkv.ErrConditionFailed) {
					t.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
	requireValue(t, node, "tally", strings.Repeat("x", writerCount*updateCount))
}

// yieldOperations ends with lastError unless that is nil.
func yieldOperations(operations []dagkv.Operation, lastError error) iter.Seq2[dagkv.Operation, error] {
	return func(yield func(dagkv.Operation, error) bool) {
		for _, operation := range operations {
			if !yield(operation, nil) {
				return
			}
		}
		if lastError != nil {
			yield(dagkv.Operation{}, lastError)
		}
	}
}

func TestImportSavesEverythingBeforeAnError(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	repeated := []dagkv.Operation{{Key: "k", Value: []byte("first")}, {Key: "k", Delete: true}, {Key: "k", Value: []byte("last")}}
	for _, test := range []struct {
		operations            []dagkv.Operation
		readError, expected   error
		batchSize, savedCount int
		blockCount            uint64
	}{
		{repeated, nil, nil, 1, 3, 3},
		{repeated, nil, nil, 1000, 3, 1},
		{makeBatch(5, dagkv.MaxValueBytes), nil, nil, 1000, 5, 2},
		{makeBatch(5005, 1), io.ErrUnexpectedEOF, io.ErrUnexpectedEOF, 10, 5005, 501},
		{slices.Insert(makeBatch(9, 1), 7, dagkv.Operation{}), nil, dagkv.ErrInvalid, 5, 7, 2},
		{[]dagkv.Operation{{Key: "k", IfAbsent: true}}, nil, dagkv.ErrInvalid, 1, 0, 0},
		{repeated, nil, dagkv.ErrInvalid, 0, 0, 0},
		{repeated, nil, dagkv.ErrTooLarge, dagkv.MaxBatchOperations + 1, 0, 0},
	} {
		// An import skips the values that a previous one has written.
		var deletes []dagkv.Operation
		for record, err := range node.Scan(t.Context(), dagkv.ScanOptions{}) {
			requireNoError(t, err)
			deletes = append(deletes, dagkv.Operation{Key: record.Key, Delete: true})
		}
		_, err := node.Import(t.Context(), yieldOperations(deletes, nil), dagkv.MaxBatchOperations)
		requireNoError(t, err)
		before := node.Status().MergedBlocks
		saved, err := node.Import(t.Context(), yieldOperations(test.operations, test.readError), test.batchSize)
		if blockCount := node.Status().MergedBlocks - before; saved != test.savedCount || !errors.Is(err, test.expected) || blockCount != test.blockCount {
			t.Fatalf("Import = %d, %v in %d blocks, expected %d, %v in %d", saved, err, blockCount, test.savedCount, test.expected, test.blockCount)
		}
		if saved > 0 {
			requireValue(t, node, test.operations[saved-1].Key, string(test.operations[saved-1].Value))
		}
	}
}

func TestWatchResumesFromEachCursorAcrossRestarts(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, node, "order/before", "not reported")
	events, err := node.Watch(newTestContext(t), dagkv.WatchOptions{Prefix: "order/"})
	requireNoError(t, err)
	_, err = node.Apply(t.Context(), []dagkv.Operation{{Key: "order/1"}, {Key: "order/2"}, {Key: "order/3"}, {Key: "other"}})
	requireNoError(t, err)
	_, err = node.Delete(t.Context(), "order/2")
	requireNoError(t, err)
	putValue(t, node, "order/4", "")

	var cursor string
	for _, expected := range []string{"order/1 false", "order/3 false", "order/2 true", "order/4 false"} {
		next, stop := iter.Pull2(events)
		event, err, _ := next()
		if stop(); err != nil || fmt.Sprint(event.Key, " ", event.Deleted) != expected {
			t.Fatalf("event = %+v, %v, expected %s", event, err, expected)
		}
		requireNoError(t, node.Close())
		node, cursor = fleet.openReady("relay", identity.RoleRelay), event.Cursor
		events, err = node.Watch(newTestContext(t), dagkv.WatchOptions{Prefix: "order/", Cursor: cursor})
		requireNoError(t, err)
	}
	if _, err := node.Watch(t.Context(), dagkv.WatchOptions{Cursor: "yesterday"}); !errors.Is(err, dagkv.ErrInvalid) {
		t.Errorf("Watch with a malformed cursor = %v, expected ErrInvalid", err)
	}
	fleet.restore("restored", takeBackup(t, node))
	if _, err := fleet.openReady("restored", identity.RoleTablet, node).Watch(t.Context(), dagkv.WatchOptions{Cursor: cursor}); !errors.Is(err, dagkv.ErrCursorExpired) {
		t.Errorf("Watch with a cursor from before a restore = %v, expected ErrCursorExpired", err)
	}
}

func findError[T any](sequence iter.Seq2[T, error]) error {
	for _, err := range sequence {
		if err != nil {
			return err
		}
	}
	return nil
}

func dropResult[T any](_ T, err error) error { return err }

func TestCloseEndsEveryCallWithErrClosed(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.openReady("tablet", identity.RoleTablet)
	importChain(t, node, "key/", 3000)
	written, ctx := putValue(t, node, "key", ""), newTestContext(t)
	events, err := node.Watch(ctx, dagkv.WatchOptions{})
	requireNoError(t, err)
	acknowledged := 0
	var started, finished sync.WaitGroup
	for name, call := range map[string]func() error{
		"Put": func() (err error) {
			if _, err = node.Put(ctx, fmt.Sprintf("put/%07d", acknowledged), nil); err == nil {
				acknowledged++
			}
			return err
		},
		"Get":           func() error { return dropResult(node.Get(ctx, "key")) },
		"Versions":      func() error { return dropResult(node.Versions(ctx, "key")) },
		"Import":        func() error { return dropResult(node.Import(ctx, yieldOperations(makeBatch(100, 1), nil), 1)) },
		"Scan":          func() error { return findError(node.Scan(ctx, dagkv.ScanOptions{})) },
		"Verify":        func() error { return dropResult(node.Verify(ctx)) },
		"Backup":        func() error { return node.Backup(ctx, io.Discard) },
		"ExportHistory": func() error { return node.ExportHistory(ctx, io.Discard) },
		"Watch":         func() error { return findError(events) },
		"WaitForRelay":  func() error { return node.WaitForRelay(ctx, written.Block) },
	} {
		started.Add(1)
		finished.Go(func() {
			var err error
			if name != "Watch" && name != "WaitForRelay" {
				err = call()
			}
			for started.Done(); err == nil; {
				err = call()
			}
			if !errors.Is(err, dagkv.ErrClosed) {
				t.Errorf("%s = %v, expected ErrClosed", name, err)
			}
		})
	}
	started.Wait()
	var scanErrors []error
	for _, err := range node.Scan(ctx, dagkv.ScanOptions{}) {
		scanErrors = append(scanErrors, err)
		requireNoError(t, node.Close())
	}
	if !slices.Equal(scanErrors, []error{nil, dagkv.ErrClosed}) {
		t.Errorf("a scan that closes the node yields %v, expected one record and ErrClosed", scanErrors)
	}
	finished.Wait()
	reopened := fleet.openReady("tablet", identity.RoleTablet)
	if count := len(scanAll(t, reopened, dagkv.ScanOptions{Prefix: "put/"})); count != acknowledged {
		t.Fatalf("%d writes are stored, expected the %d acknowledged ones", count, acknowledged)
	}
}

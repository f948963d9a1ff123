// Package datastore adapts a dagkv node to the go-datastore interfaces, so that
// code written for go-ds-crdt or another datastore can use it.
//
// A datastore key is stored under its string form, such as "/orders/17". Keys
// that do not start with "/" are invisible to the adapter. Keys and values
// have dagkv's limits.
package datastore

import (
	"bytes"
	"context"
	"errors"
	"slices"

	ds "github.com/ipfs/go-datastore"
	"github.com/ipfs/go-datastore/query"

	"github.com/norvane/dagkv"
)

// Datastore is a replicated ds.Batching. It is safe for concurrent use.
type Datastore struct {
	node *dagkv.Node
}

var _ ds.Batching = (*Datastore)(nil)

// New returns a datastore that owns node: closing it closes node.
func New(node *dagkv.Node) *Datastore { return &Datastore{node: node} }

// Get returns the winning value of key, or ds.ErrNotFound.
func (d *Datastore) Get(ctx context.Context, key ds.Key) ([]byte, error) {
	record, err := d.node.Get(ctx, key.String())
	if errors.Is(err, dagkv.ErrNotFound) {
		return nil, ds.ErrNotFound
	}
	return record.Value, err
}

// Has reports whether key has a value.
func (d *Datastore) Has(ctx context.Context, key ds.Key) (bool, error) {
	return ds.GetBackedHas(ctx, d, key)
}

// GetSize returns the size of key's value, or ds.ErrNotFound.
func (d *Datastore) GetSize(ctx context.Context, key ds.Key) (int, error) {
	return ds.GetBackedSize(ctx, d, key)
}

// Put returns once the value is on stable storage.
func (d *Datastore) Put(ctx context.Context, key ds.Key, value []byte) error {
	_, err := d.node.Put(ctx, key.String(), value)
	return err
}

// Delete returns once the tombstone is on stable storage. An absent key is no
// error and writes nothing, so it cannot hide a write that is still on its way here.
func (d *Datastore) Delete(ctx context.Context, key ds.Key) error {
	_, err := d.node.Apply(ctx, []dagkv.Operation{{Key: key.String(), Delete: true, IfPresent: true}})
	if errors.Is(err, dagkv.ErrConditionFailed) || errors.Is(err, dagkv.ErrNotFound) {
		return nil
	}
	return err
}

// Sync does nothing, since every write is durable when it returns.
func (d *Datastore) Sync(context.Context, ds.Key) error { return nil }

// Close closes the node.
func (d *Datastore) Close() error { return d.node.Close() }

// Query streams from one consistent view in key order. Any other order sorts in memory, and
// fails with dagkv.ErrTooLarge if the entries up to its limit exceed dagkv.Node.MaxResultBytes.
func (d *Datastore) Query(ctx context.Context, request query.Query) (query.Results, error) {
	prefix := ds.NewKey(request.Prefix).String()
	if prefix != "/" {
		prefix += "/"
	}
	next, stop := pullRecords(d.node.Scan(ctx, dagkv.ScanOptions{Prefix: prefix}))
	results := query.ResultsFromIterator(request, query.Iterator{
		Next: func() (query.Result, bool) {
			element, ok := next()
			record := element.record
			entry := query.Entry{Key: record.Key, Size: len(record.Value)}
			if !request.KeysOnly {
				entry.Value = record.Value
			}
			return query.Result{Entry: entry, Error: element.err}, ok
		},
		Close: func() error {
			stop()
			return nil
		},
	})
	remaining := request
	remaining.Prefix = ""
	remaining.Orders = nil
	if len(request.Orders) == 0 || request.Orders[0] == (query.OrderByKey{}) {
		return query.NaiveQueryApply(remaining, results), nil
	}
	keepCount := 0
	if request.Limit > 0 {
		keepCount = request.Offset + request.Limit
	}
	entries, err := sortResults(query.NaiveQueryApply(query.Query{Filters: request.Filters}, results), request.Orders, keepCount, d.node.MaxResultBytes())
	if err != nil {
		return nil, err
	}
	remaining.Filters = nil
	return query.NaiveQueryApply(remaining, query.ResultsWithEntries(request, entries)), nil
}

// Batch returns an empty batch. Its Commit is atomic on every replica if the
// batch fits dagkv.MaxBatchOperations and dagkv.MaxBatchBytes. A larger one is
// committed as several blocks, the puts first, so that no delete is saved after a failed put.
func (d *Datastore) Batch(context.Context) (ds.Batch, error) {
	return &batch{datastore: d, operations: map[ds.Key]dagkv.Operation{}}, nil
}

type batch struct {
	datastore  *Datastore
	operations map[ds.Key]dagkv.Operation
}

func (b *batch) Put(_ context.Context, key ds.Key, value []byte) error {
	return b.addOperation(key, dagkv.Operation{Key: key.String(), Value: bytes.Clone(value)})
}

func (b *batch) Delete(_ context.Context, key ds.Key) error {
	return b.addOperation(key, dagkv.Operation{Key: key.String(), Delete: true})
}

func (b *batch) addOperation(key ds.Key, operation dagkv.Operation) error {
	if err := dagkv.ValidateOperation(operation); err != nil {
		return err
	}
	b.operations[key] = operation
	return nil
}

func (b *batch) Commit(ctx context.Context) error {
	var puts, deletes []dagkv.Operation
	for _, operation := range b.operations {
		if operation.Delete {
			deletes = append(deletes, operation)
		} else {
			puts = append(puts, operation)
		}
	}
	for operations := slices.Concat(puts, deletes); len(operations) > 0; {
		count := countBlockOperations(operations)
		if err := b.datastore.node.ApplyWithoutAbsentDeletes(ctx, operations[:count]); err != nil {
			return err
		}
		operations = operations[count:]
	}
	clear(b.operations)
	return nil
}

// countBlockOperations returns how many of the first operations fit one block.
func countBlockOperations(operations []dagkv.Operation) int {
	sizeBytes := 0
	for i, operation := range operations {
		if sizeBytes += len(operation.Key) + len(operation.Value); sizeBytes > dagkv.MaxBatchBytes || i == dagkv.MaxBatchOperations {
			return i
		}
	}
	return len(operations)
}

package mobile

import (
	"bytes"
	"context"
	"fmt"

	"github.com/norvane/dagkv"
)

// WriteResult identifies a write that is on stable storage.
type WriteResult struct {
	Version string
	Block   string
}

// Batch collects the operations of one atomic write, each on a different key.
type Batch struct {
	operations []dagkv.Operation
}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return &Batch{} }

// Put adds a write of value under key.
func (b *Batch) Put(key string, value []byte) {
	b.addOperation(dagkv.Operation{Key: key, Value: value})
}

// PutIfVersion is Put, provided that version is the local winner of key. An
// empty version requires that key has no value.
func (b *Batch) PutIfVersion(key string, value []byte, version string) {
	b.addOperation(dagkv.Operation{Key: key, Value: value, IfVersion: dagkv.Version(version), IfAbsent: version == ""})
}

// PutIfVersions is Put, provided that the live versions of key are still those
// that ListVersions returned. It resolves a conflict without dropping a later edit.
func (b *Batch) PutIfVersions(key string, value []byte, versions *RecordList) {
	operation := dagkv.Operation{Key: key, Value: value, IfAbsent: versions == nil || versions.Size() == 0}
	if !operation.IfAbsent {
		for _, record := range versions.records {
			operation.IfVersions = append(operation.IfVersions, dagkv.Version(record.Version))
		}
	}
	b.addOperation(operation)
}

// Delete adds a deletion of key.
func (b *Batch) Delete(key string) { b.addOperation(dagkv.Operation{Key: key, Delete: true}) }

func (b *Batch) addOperation(operation dagkv.Operation) {
	operation.Value = bytes.Clone(operation.Value) // The binding frees an argument when the call returns.
	b.operations = append(b.operations, operation)
}

// Apply writes batch as one block, or nothing if a condition fails.
func (n *Node) Apply(batch *Batch) (*WriteResult, error) {
	if batch == nil {
		return nil, prefixErrorCode(fmt.Errorf("%w: batch is null", dagkv.ErrInvalid))
	}
	result, err := n.node.Apply(context.Background(), batch.operations)
	if err != nil {
		return nil, prefixErrorCode(err)
	}
	return &WriteResult{Version: string(result.Version), Block: string(result.Block)}, nil
}

// Put writes value under key. It needs no network.
func (n *Node) Put(key string, value []byte) (*WriteResult, error) {
	batch := NewBatch()
	batch.Put(key, value)
	return n.Apply(batch)
}

// Delete writes a tombstone for key.
func (n *Node) Delete(key string) (*WriteResult, error) {
	batch := NewBatch()
	batch.Delete(key)
	return n.Apply(batch)
}

package mobile

import (
	"bytes"
	"context"
	"fmt"

	"github.com/norvane/dagkv"
)

// WriteResult identifies a write that is on stable storage.
type WriteResult struct {
	// Version, Block and Position are those of dagkv.WriteResult.
	Version, Block, Position string
	versions                 []dagkv.Version
}

// GetOperationVersion returns the version of the operation at index in the batch, or "" if there is none.
func (r *WriteResult) GetOperationVersion(index int) string {
	if index < 0 || index >= len(r.versions) {
		return ""
	}
	return string(r.versions[index])
}

// Batch collects the operations of one atomic write, each on a different key.
type Batch struct {
	operations []dagkv.Operation
	// failure is an invalid argument of a method without a result. Apply returns it.
	failure error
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
	b.addIfVersion(dagkv.Operation{Key: key, Value: value}, version)
}

// PutIfVersions is Put, provided that the live versions of key are still those
// that ListVersions returned. It resolves a conflict without dropping a later edit.
func (b *Batch) PutIfVersions(key string, value []byte, versions *RecordList) {
	b.addIfVersions(dagkv.Operation{Key: key, Value: value}, versions)
}

// Delete adds a deletion of key.
func (b *Batch) Delete(key string) { b.addOperation(dagkv.Operation{Key: key, Delete: true}) }

// DeleteIfVersion is Delete with the condition of PutIfVersion.
func (b *Batch) DeleteIfVersion(key, version string) {
	b.addIfVersion(dagkv.Operation{Key: key, Delete: true}, version)
}

// DeleteIfVersions is Delete with the condition of PutIfVersions.
func (b *Batch) DeleteIfVersions(key string, versions *RecordList) {
	b.addIfVersions(dagkv.Operation{Key: key, Delete: true}, versions)
}

func (b *Batch) addIfVersion(operation dagkv.Operation, version string) {
	operation.IfVersion, operation.IfAbsent = dagkv.Version(version), version == ""
	b.addOperation(operation)
}

func (b *Batch) addIfVersions(operation dagkv.Operation, versions *RecordList) {
	if operation.IfNoVersions = versions == nil || versions.Size() == 0; !operation.IfNoVersions {
		for _, record := range versions.records {
			operation.IfVersions = append(operation.IfVersions, dagkv.Version(record.Version))
		}
	}
	b.addOperation(operation)
}

func (b *Batch) addOperation(operation dagkv.Operation) {
	operation.Value = bytes.Clone(operation.Value) // The binding frees an argument when the call returns.
	b.operations = append(b.operations, operation)
}

// Apply writes batch as one block, or nothing if a condition fails.
func (n *Node) Apply(batch *Batch) (*WriteResult, error) {
	if batch == nil {
		return nil, prefixErrorCode(fmt.Errorf("%w: batch is null", dagkv.ErrInvalid))
	}
	if batch.failure != nil {
		return nil, prefixErrorCode(batch.failure)
	}
	return convertWriteResult(n.node.Apply(context.Background(), batch.operations))
}

func convertWriteResult(result dagkv.WriteResult, err error) (*WriteResult, error) {
	if err != nil {
		return nil, prefixErrorCode(err)
	}
	return &WriteResult{Version: string(result.Version), Block: string(result.Block), Position: string(result.Position), versions: result.Versions.Split()}, nil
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

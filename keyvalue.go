package dagkv

import (
	"context"
	"iter"

	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/keyvalue"
)

// Get returns the winning version of key, or the merged document if that has been patched.
// For a deleted key it returns ErrNotFound together with the tombstone's record.
func (n *Node) Get(ctx context.Context, key string) (record Record, err error) {
	return n.table.Get(ctx, key)
}

// GetRaw is Get without a merge: it returns the stored bytes of the winner, and counts the other live versions as conflicts.
func (n *Node) GetRaw(ctx context.Context, key string) (record Record, err error) {
	return n.table.GetRaw(ctx, key)
}

// Scan yields the keys that have a value, in key order, from one consistent view. It merges documents as Get does. An error ends it.
// It ends with ErrBusy if its consumer stalls while newer scans need the memory of that view.
func (n *Node) Scan(ctx context.Context, options ScanOptions) iter.Seq2[Record, error] {
	return n.table.Scan(ctx, options)
}

// Versions returns the live versions of key, the winner first. More than one is a conflict, unless they are patches that merge. The next put or delete
// of the key resolves it, and a patch does only with Operation.IfVersions. Above MaxResultBytes it returns ErrTooLarge; StreamVersions has no limit.
func (n *Node) Versions(ctx context.Context, key string) (versions []KeyVersion, err error) {
	return n.table.Versions(ctx, key)
}

// StreamVersions yields the versions of key that are live at its start, the winner first, and holds one value at a time.
// An error ends it: ErrNotFound if key was never written, and ErrBusy if a prune or a snapshot has removed a version meanwhile.
func (n *Node) StreamVersions(ctx context.Context, key string, options VersionOptions) iter.Seq2[KeyVersion, error] {
	return n.table.StreamVersions(ctx, key, options)
}

// Conflicts is like Scan for the keys whose ConflictCount is positive. Their winner may be a tombstone. It ignores options.Raw.
func (n *Node) Conflicts(ctx context.Context, options ScanOptions) iter.Seq2[Record, error] {
	return n.table.Conflicts(ctx, options)
}

// GetDocument returns the merge of the live versions of key. If the winner is a tombstone, it returns ErrNotFound
// together with the Versions. It returns ErrInvalid if the winner is not a JSON object, and ErrTooLarge above MaxDocumentBytes.
func (n *Node) GetDocument(ctx context.Context, key string) (result Document, err error) {
	return n.table.GetDocument(ctx, key)
}

// ScanDocuments is Scan with the result of GetDocument for each key. It omits the keys whose winner is not a JSON object.
func (n *Node) ScanDocuments(ctx context.Context, options ScanOptions) iter.Seq2[Document, error] {
	return n.table.ScanDocuments(ctx, options)
}

// Put sets key to value. The write is on stable storage when Put returns.
func (n *Node) Put(ctx context.Context, key string, value []byte) (WriteResult, error) {
	return n.table.Put(ctx, key, value)
}

// Delete writes a tombstone for key. It is on stable storage when Delete returns.
func (n *Node) Delete(ctx context.Context, key string) (WriteResult, error) {
	return n.table.Delete(ctx, key)
}

// Apply writes operations as one block, which every replica merges atomically.
// A key may appear once. The block is on stable storage when Apply returns.
// It fails with ErrTooLarge if its keys have over 131,072 live versions together.
// A batch with a patch fails with ErrBusy if other writes keep changing that key while it reads the document.
func (n *Node) Apply(ctx context.Context, operations []Operation) (WriteResult, error) {
	return n.table.Apply(ctx, operations)
}

// ApplyWithoutAbsentDeletes is Apply for unconditional puts and deletes, except that it omits each delete of a key
// that has no value at the commit. If no operation remains, it writes nothing. Its block has all operations, but need not
// supersede all their conflicts: further blocks then repeat those operations.
func (n *Node) ApplyWithoutAbsentDeletes(ctx context.Context, operations []Operation) error {
	return n.table.ApplyWithoutAbsentDeletes(ctx, operations)
}

// Import writes operations in order, batchSize of them per block, or fewer where MaxBatchBytes or a patch of a repeated key requires it.
// Of two operations on one key the later wins. It returns how many are on stable storage or skipped: after an error, all before the failed one.
//
// An import hides no edit. It skips a value that the key already has, or on which its patches build, and fails with ErrConditionFailed
// at any other put or delete of a patched key. Operation.Previous writes only what has changed, and Operation.Overwrite replaces the key.
func (n *Node) Import(ctx context.Context, operations iter.Seq2[Operation, error], batchSize int) (saved int, err error) {
	return n.table.Import(ctx, operations, batchSize, nil)
}

// ImportWithSkips is Import, except that it continues after an operation that the state of its key refuses. It passes the index and the error
// of each to reportSkip, in order and on another goroutine than the iteration of operations. The count that it returns includes them.
// After a skipped put or patch it also skips each delete, except a staged one, since the two may be a rename.
func (n *Node) ImportWithSkips(
	ctx context.Context, operations iter.Seq2[Operation, error], batchSize int, reportSkip func(index int, err error),
) (saved int, err error) {
	return n.table.Import(ctx, operations, batchSize, reportSkip)
}

// MaxResultBytes returns the limit of a result that is returned whole, such as that of Versions: 16 MiB on a tablet, 1 GiB on a relay.
func (n *Node) MaxResultBytes() int {
	return n.gate.MaxResultBytes()
}

// IssueTicket returns the present point. It works in every state, and the node keeps no record of it.
func (n *Node) IssueTicket() Ticket {
	return n.gate.IssueTicket()
}

// Ticket is a point in a node's merge order and clock. An HTTP write that carries it supersedes no later version.
// A caller in this process needs none, since the node sees the end of its context before each commit.
type Ticket = instance.Ticket

// Limits of a document.
const (
	// MaxDocumentBytes limits a document that is read. The merge of concurrent patches can exceed MaxValueBytes, which limits each write.
	MaxDocumentBytes = keyvalue.MaxDocumentBytes
	// MaxDocumentWriters limits Document.WriterCount.
	MaxDocumentWriters = keyvalue.MaxDocumentWriters
)

// Document is a JSON object whose concurrent patches are merged. See Operation.Patch.
type Document = keyvalue.Document

// ConflictKind says what a Conflict would have done.
type ConflictKind = keyvalue.ConflictKind

// The kinds of conflicts.
const (
	// ConflictValue set the member to Conflict.Value.
	ConflictValue = keyvalue.ConflictValue
	// ConflictRemoved removed the member, or deleted the key.
	ConflictRemoved = keyvalue.ConflictRemoved
	// ConflictTotal added Conflict.Total to a value that another patch has set meanwhile.
	ConflictTotal = keyvalue.ConflictTotal
	// ConflictTruncated stands for the conflicts of a leaf beyond its last 16, or for those beyond 1 MiB of the list.
	// With a Version, it is a value that is not a JSON object.
	ConflictTruncated = keyvalue.ConflictTruncated
)

// Conflict is an edit that is not part of a Document's value.
type Conflict = keyvalue.Conflict

// ValidateOperation checks one operation against the limits, and the syntax of its patch.
func ValidateOperation(operation Operation) error { return keyvalue.ValidateOperation(operation) }

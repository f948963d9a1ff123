package mobile

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/norvane/dagkv"
)

// Document is a JSON object whose concurrent patches are merged.
type Document struct {
	Key string
	// Value is the merged object in UTF-8, without its stamps.
	Value []byte
	// Exists is false for a key that is deleted or was never written.
	Exists bool
	// ConflictCount is the number of edits that are not part of Value: members that have lost, and a concurrent Put or Delete.
	ConflictCount int
	// ListedConflictCount is how many of them GetConflict returns. It is 0 in the result of ScanDocuments, as is WriterCount.
	ListedConflictCount int
	// WriterCount is that of dagkv.Document.
	WriterCount int
	versions    []dagkv.Version
	conflicts   []dagkv.Conflict
}

// Conflict is an edit that is not part of a Document's value. Its fields are those of dagkv.Conflict.
type Conflict struct {
	// Path is a JSON Pointer. It is empty for a whole version.
	Path string
	// Kind is "value", "removed", "total" or "truncated".
	Kind             string
	Value            []byte
	Total            int64
	UnixMilliseconds int64
}

// GetConflict returns the conflict at index, which is below ListedConflictCount.
func (d *Document) GetConflict(index int) (*Conflict, error) {
	if index < 0 || index >= len(d.conflicts) {
		return nil, prefixErrorCode(fmt.Errorf("%w: index %d in a list of %d conflicts", dagkv.ErrInvalid, index, len(d.conflicts)))
	}
	conflict := d.conflicts[index]
	return &Conflict{
		Path: conflict.Path, Kind: string(conflict.Kind), Value: conflict.Value, Total: conflict.Total, UnixMilliseconds: conflict.Time.UnixMilli(),
	}, nil
}

func convertDocument(document dagkv.Document) *Document {
	return &Document{
		Key: document.Key, Value: document.Value, Exists: document.Value != nil, ConflictCount: document.ConflictCount,
		ListedConflictCount: len(document.Conflicts), WriterCount: document.WriterCount, versions: document.Versions, conflicts: document.Conflicts,
	}
}

// DocumentList is one page of ScanDocuments.
type DocumentList struct {
	// HasMore says that another page follows the last document of this one.
	HasMore   bool
	documents []*Document
}

// Size returns the number of documents.
func (l *DocumentList) Size() int { return len(l.documents) }

// Get returns the document at index.
func (l *DocumentList) Get(index int) (*Document, error) {
	if index < 0 || index >= len(l.documents) {
		return nil, prefixErrorCode(fmt.Errorf("%w: index %d in a list of %d documents", dagkv.ErrInvalid, index, len(l.documents)))
	}
	return l.documents[index], nil
}

// GetDocument returns the merge of the live versions of key. An absent key is no error: check Exists.
func (n *Node) GetDocument(key string) (*Document, error) {
	document, err := n.node.GetDocument(context.Background(), key)
	if err != nil && !errors.Is(err, dagkv.ErrNotFound) {
		return nil, prefixErrorCode(err)
	}
	document.Key = key
	return convertDocument(document), nil
}

// ScanDocuments is Scan with the result of GetDocument for each key. It omits the keys whose winner is not a JSON object.
func (n *Node) ScanDocuments(prefix, startAfter string, limit int) (*DocumentList, error) {
	return n.ScanDocumentRange(prefix, startAfter, "", false, limit)
}

// ScanDocumentRange is ScanDocuments with the bounds and the order of ScanRange.
func (n *Node) ScanDocumentRange(prefix, startAfter, end string, reverse bool, limit int) (*DocumentList, error) {
	options := dagkv.ScanOptions{Prefix: prefix, StartAfter: startAfter, End: end, Reverse: reverse}
	return collectDocuments(n.node.ScanDocuments(context.Background(), options), limit)
}

func collectDocuments(documents iter.Seq2[dagkv.Document, error], limit int) (*DocumentList, error) {
	page, hasMore, err := collectElements(documents, limit, func(document dagkv.Document) (*Document, int) {
		return convertDocument(document), len(document.Key) + len(document.Value) + len(dagkv.JoinVersions(document.Versions))
	})
	if err != nil {
		return nil, err
	}
	return &DocumentList{HasMore: hasMore, documents: page}, nil
}

// Patch adds a JSON merge patch (RFC 7396) of the document key: nested objects merge, and null removes a member.
func (b *Batch) Patch(key string, patch []byte) {
	// The binding passes an empty array as nil, which would make the operation a put.
	b.addOperation(dagkv.Operation{Key: key, Patch: append([]byte{}, patch...)})
}

// PatchChanged adds a patch of the leaves in which the JSON object current differs from previous, as when a form is saved.
// A leaf that somebody else has changed since previous becomes a conflict.
func (b *Batch) PatchChanged(key string, previous, current []byte) {
	b.addOperation(dagkv.Operation{Key: key, Value: current, Previous: append([]byte{}, previous...)})
}

// Add adds amount to the integer at the JSON Pointer path of the document key, in the patch of key if one was added before.
// Concurrent additions all count.
func (b *Batch) Add(key, path string, amount int64) {
	if b.findPatch(key) == nil {
		b.Patch(key, []byte("{}"))
	}
	operation := b.findPatch(key)
	if _, isRepeated := operation.Add[path]; isRepeated {
		b.failure = fmt.Errorf("%w: member %.64q of key %.64q has two additions", dagkv.ErrInvalid, path, key)
	} else if operation.Add == nil {
		operation.Add = make(map[string]int64)
	}
	operation.Add[path] = amount
}

// Replace makes the patch of key that was added before replace the object at the JSON Pointer path whole. Otherwise Apply fails with invalid.
func (b *Batch) Replace(key, path string) {
	if operation := b.findPatch(key); operation != nil {
		operation.Replace = append(operation.Replace, path)
	} else {
		b.failure = fmt.Errorf("%w: Replace of key %.64q must follow its Patch", dagkv.ErrInvalid, key)
	}
}

func (b *Batch) findPatch(key string) *dagkv.Operation {
	for i := range slices.Backward(b.operations) {
		if operation := &b.operations[i]; operation.Key == key && (operation.Patch != nil || operation.Previous != nil) {
			return operation
		}
	}
	return nil
}

// PatchIfUnchanged is Patch, provided that the key of document still has the versions that it was read from.
// It clears the conflicts of the members that it sets, and may lower their ranks.
func (b *Batch) PatchIfUnchanged(document *Document, patch []byte) {
	if document == nil {
		b.failure = fmt.Errorf("%w: document is null", dagkv.ErrInvalid)
		return
	}
	b.Patch(document.Key, patch)
	operation := &b.operations[len(b.operations)-1]
	operation.IfVersions, operation.IfNoVersions = document.versions, len(document.versions) == 0
}

// SetRank sets the rank, from 0 to 4294967295, of a member in the patch of key that was added before. Otherwise Apply fails with invalid.
// A higher rank wins over any concurrent edit of the member, and a lower rank than the member's fails with condition_failed.
func (b *Batch) SetRank(key, member string, rank int64) {
	if rank < 0 || rank > math.MaxUint32 {
		b.failure = fmt.Errorf("%w: rank %d of member %.64q is not between 0 and %d", dagkv.ErrInvalid, rank, member, uint32(math.MaxUint32))
		return
	}
	operation := b.findPatch(key)
	if operation == nil {
		b.failure = fmt.Errorf("%w: SetRank of key %.64q must follow its Patch", dagkv.ErrInvalid, key)
		return
	}
	if operation.Ranks == nil {
		operation.Ranks = make(map[string]uint32)
	}
	operation.Ranks[member] = uint32(rank)
}

package mobile

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/norvane/dagkv"
)

// Document is a JSON object whose concurrent patches are merged by top-level member.
type Document struct {
	Key string
	// Value is the merged object in UTF-8, without its stamps.
	Value []byte
	// Exists is false for a key that is deleted or was never written.
	Exists bool
	// ConflictCount is the number of live versions that are not part of Value, such as a concurrent Put or Delete.
	ConflictCount int
	versions      []dagkv.Version
}

func convertDocument(document dagkv.Document) *Document {
	return &Document{
		Key: document.Key, Value: document.Value, Exists: document.Value != nil, ConflictCount: document.ConflictCount, versions: document.Versions,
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
	documents := n.node.ScanDocuments(context.Background(), dagkv.ScanOptions{Prefix: prefix, StartAfter: startAfter})
	page, hasMore, err := collectElements(documents, limit, func(document dagkv.Document) (*Document, int) {
		return convertDocument(document), len(document.Key) + len(document.Value) + len(dagkv.JoinVersions(document.Versions))
	})
	if err != nil {
		return nil, err
	}
	return &DocumentList{HasMore: hasMore, documents: page}, nil
}

// Patch adds a change of the top-level members of the document key to those of the JSON object patch, in which null removes a member.
func (b *Batch) Patch(key string, patch []byte) {
	// The binding passes an empty array as nil, which would make the operation a put.
	b.addOperation(dagkv.Operation{Key: key, Patch: append([]byte{}, patch...)})
}

// PatchIfUnchanged is Patch, provided that the key of document still has the versions that it was read from.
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
	for i := range slices.Backward(b.operations) {
		if operation := &b.operations[i]; operation.Key == key && operation.Patch != nil {
			if operation.Ranks == nil {
				operation.Ranks = make(map[string]uint32)
			}
			operation.Ranks[member] = uint32(rank)
			return
		}
	}
	b.failure = fmt.Errorf("%w: SetRank of key %.64q must follow its Patch", dagkv.ErrInvalid, key)
}

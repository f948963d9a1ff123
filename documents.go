package dagkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

// Limits of a document.
const (
	// MaxDocumentBytes limits a document that is read. The merge of concurrent patches can exceed MaxValueBytes, which limits each write.
	MaxDocumentBytes = document.MaxMergedBytes
	// MaxDocumentWriters limits Document.WriterCount.
	MaxDocumentWriters = document.MaxWriters
)

const (
	// smallDocumentBytes is the size up to which a read parses a value, and a batch holds its patched values, without a slot.
	smallDocumentBytes = 32 << 10
	// maxConflictListBytes bounds Document.Conflicts. It holds the largest value.
	maxConflictListBytes = MaxValueBytes + 64<<10
)

// Document is a JSON object whose concurrent patches are merged. See Operation.Patch.
type Document struct {
	Key string
	// Value is the merged object, without its stamps and without whitespace between tokens.
	Value []byte
	// Versions has all live versions of the key, the winner first. As Operation.IfVersions, it requires an unchanged document.
	Versions []Version
	// ConflictCount is the number of edits that are not part of Value: each leaf that has lost to another value, and each live version that
	// does not merge, which is a concurrent Put or Delete, or a patch of what the key held before it was replaced or deleted.
	ConflictCount int
	// Conflicts lists them, in the same order on every replica. ScanDocuments omits it, and WriterCount.
	Conflicts []Conflict
	// WriterCount is the number of processes that have patched the document since it was put. A patch beyond MaxDocumentWriters
	// fails with ErrTooLarge. A put of Value with IfVersions resets the count.
	WriterCount int
}

// ConflictKind says what a Conflict would have done.
type ConflictKind string

// The kinds of conflicts.
const (
	// ConflictValue set the member to Conflict.Value.
	ConflictValue ConflictKind = "value"
	// ConflictRemoved removed the member, or deleted the key.
	ConflictRemoved ConflictKind = "removed"
	// ConflictTotal added Conflict.Total to a value that another patch has set meanwhile.
	ConflictTotal ConflictKind = "total"
	// ConflictTruncated stands for the conflicts of a leaf beyond its last 16, or for those beyond 1 MiB of the list.
	// With a Version, it is a value that is not a JSON object.
	ConflictTruncated ConflictKind = "truncated"
)

// Conflict is an edit that is not part of a Document's value.
type Conflict struct {
	// Path is the JSON Pointer of a leaf. It is empty for a whole version.
	Path string
	// Time follows the clock of the device that made the edit.
	Time time.Time
	Kind ConflictKind
	// Value is JSON.
	Value []byte
	Total int64
	// Version is set for a whole version, whose stored bytes Versions returns.
	Version Version
}

// GetDocument returns the merge of the live versions of key. If the winner is a tombstone, it returns ErrNotFound
// together with the Versions. It returns ErrInvalid if the winner is not a JSON object, and ErrTooLarge above MaxDocumentBytes.
func (n *Node) GetDocument(ctx context.Context, key string) (result Document, err error) {
	if err := validateKey(key); err != nil {
		return Document{}, err
	}
	var merged document.Document
	err = n.useDocuments(ctx, func() error {
		return n.readVersions([]byte(key), func(live []store.Entry) error {
			result = Document{Key: key, Versions: listVersions(live), ConflictCount: len(live) - 1}
			if live[0].Deleted {
				return ErrNotFound
			}
			unmerged, err := n.readDocument(&merged, key, live)
			if err != nil {
				return err
			}
			result.Value, result.WriterCount = merged.EncodeObject(), merged.CountWriters()
			if result.ConflictCount = merged.CountConflicts() + len(unmerged); result.ConflictCount > 0 {
				result.Conflicts, err = listConflicts(&merged, unmerged, n.newContentReader([]byte(key)))
			}
			return err
		})
	})
	if err != nil && !errors.Is(err, ErrNotFound) {
		return Document{}, err
	}
	return result, err
}

// listConflicts returns the unmerged versions, the newest first, and then the conflicts of merged, which it overwrites.
func listConflicts(merged *document.Document, unmerged []store.Entry, readContent contentReader) (conflicts []Conflict, err error) {
	const versionOverheadBytes = 128
	leaves, sizeBytes := merged.ListConflicts(maxConflictListBytes)
	for _, entry := range unmerged {
		conflict := Conflict{Time: convertBlockTime(entry.Version.Time), Kind: ConflictRemoved, Version: Version(entry.Version.String())}
		if !entry.Deleted {
			content, err := readContent(entry)
			if err != nil {
				return nil, err
			}
			if conflict.Kind = ConflictTruncated; merged.Parse(content.Value, 0) == nil {
				conflict.Kind, conflict.Value = ConflictValue, merged.EncodeObject()
			}
		}
		if sizeBytes += versionOverheadBytes + len(conflict.Value); sizeBytes > maxConflictListBytes {
			conflicts = append(conflicts, Conflict{Time: conflict.Time, Kind: ConflictTruncated})
			break
		}
		conflicts = append(conflicts, conflict)
	}
	for _, leaf := range leaves {
		conflict := Conflict{Path: leaf.Path, Time: convertBlockTime(leaf.Time), Kind: ConflictValue, Value: leaf.Value, Total: leaf.Total}
		switch {
		case leaf.IsTruncated:
			conflict.Kind = ConflictTruncated
		case leaf.IsTotal:
			conflict.Kind = ConflictTotal
		case leaf.Value == nil:
			conflict.Kind = ConflictRemoved
		}
		conflicts = append(conflicts, conflict)
	}
	return conflicts, nil
}

// ScanDocuments is Scan with the result of GetDocument for each key. It omits the keys whose winner is not a JSON object.
func (n *Node) ScanDocuments(ctx context.Context, options ScanOptions) iter.Seq2[Document, error] {
	return func(yield func(Document, error) bool) {
		reader := &documentScanner{slots: n.readBudget.documentSlots, versions: make(map[string][]Version)}
		for record, err := range n.scan(ctx, options, store.WithValue, reader.readDocument) {
			if err != nil {
				yield(Document{}, err)
				return
			}
			versions := reader.versions[record.Key]
			delete(reader.versions, record.Key)
			if !yield(Document{Key: record.Key, Value: record.Value, Versions: versions, ConflictCount: record.ConflictCount}, nil) {
				return
			}
		}
	}
}

// documentScanner merges the documents of one scan.
type documentScanner struct {
	slots  chan struct{}
	merged document.Document
	// versions has those of the documents that are read and not yet yielded.
	versions map[string][]Version
}

// startMerge prepares the merge of live, whose winner was read last. The caller calls end.
func (s *documentScanner) startMerge(scanner *store.Scanner, live []store.Entry, winnerValue []byte) (end func()) {
	needsSlot := needsDocumentSlot(live, winnerValue)
	if needsSlot {
		s.slots <- struct{}{}
	}
	if len(live) > 1 {
		scanner.RewindValues()
	}
	return func() {
		if s.merged.Reset(0); needsSlot {
			<-s.slots
		}
	}
}

func needsDocumentSlot(live []store.Entry, winnerValue []byte) bool {
	return len(live) > 1 || len(winnerValue) > smallDocumentBytes
}

func (s *documentScanner) readDocument(scanner *store.Scanner, key []byte, live []store.Entry) (Record, error) {
	if live[0].Deleted {
		return Record{}, nil
	}
	winner, err := scanner.ReadContent(live[0])
	if err != nil {
		return Record{}, err
	}
	if len(live) > 1 {
		winner.Value = bytes.Clone(winner.Value)
	}
	defer s.startMerge(scanner, live, winner.Value)()
	unmerged, err := mergeVersions(&s.merged, winner.Value, live, scanner.ReadContent)
	if errors.Is(err, document.ErrNotDocument) {
		return Record{}, nil
	}
	if err != nil {
		return Record{}, convertDocumentError(string(key), err)
	}
	record := Record{Key: string(key), Value: s.merged.EncodeObject(), ConflictCount: s.merged.CountConflicts() + len(unmerged)}
	s.versions[record.Key] = listVersions(live)
	return record, nil
}

// readRecord is a recordReader for any key, which merges a patched one.
func (s *documentScanner) readRecord(scanner *store.Scanner, key []byte, live []store.Entry) (Record, error) {
	record, err := makeRawRecord(key, live, scanner.ReadContent)
	if err != nil || !document.MayHaveStamps(record.Value) {
		return record, err
	}
	defer s.startMerge(scanner, live, record.Value)()
	isMerged, err := mergeRecord(&record, &s.merged, live, scanner.ReadContent)
	if isMerged {
		record.Ranks = s.merged.ListRanks()
	}
	return record, err
}

// useDocuments runs use with a slot for parsed documents, and with fixed positions.
// It takes the slot first, since a scan that holds one may wait for the switch to a snapshot.
func (n *Node) useDocuments(ctx context.Context, use func() error) error {
	return n.useData(ctx, func() error {
		select {
		case n.readBudget.documentSlots <- struct{}{}:
			defer func() { <-n.readBudget.documentSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
		n.store.LockPositions()
		defer n.store.UnlockPositions()
		return use()
	})
}

// readDocument sets merged to the document of live, whose winner is not a tombstone, and returns the versions that do not merge.
func (n *Node) readDocument(merged *document.Document, key string, live []store.Entry) (unmerged []store.Entry, err error) {
	readContent := n.newContentReader([]byte(key))
	winner, err := readContent(live[0])
	if err != nil {
		return nil, err
	}
	unmerged, err = mergeVersions(merged, winner.Value, live, readContent)
	return unmerged, convertDocumentError(key, err)
}

// mergeVersions reads the losers one at a time and in ascending order, as a store.Scanner requires. merged aliases winnerValue.
// The versions that do not merge descend.
func mergeVersions(merged *document.Document, winnerValue []byte, live []store.Entry, readContent contentReader) (unmerged []store.Entry, err error) {
	if err := merged.Parse(winnerValue, live[0].Version.Time); err != nil {
		return nil, err
	}
	for _, entry := range slices.Backward(live[1:]) {
		isMerged := false
		if !entry.Deleted {
			content, err := readContent(entry)
			if err != nil {
				return nil, err
			}
			if isMerged, err = merged.Merge(content.Value, entry.Version.Time); err != nil {
				return nil, err
			}
			paceAllocation(len(content.Value))
		}
		if !isMerged {
			unmerged = append(unmerged, entry)
		}
	}
	slices.Reverse(unmerged)
	return unmerged, nil
}

// mergeRecord turns the raw record of live into that of its document, unless the winner has no stamps.
// Above MaxDocumentBytes it merges no version, and counts each as a conflict, so that one key does not end a scan, a watch or a feed.
func mergeRecord(record *Record, merged *document.Document, live []store.Entry, readContent contentReader) (isMerged bool, err error) {
	unmerged, err := mergeVersions(merged, record.Value, live, readContent)
	if errors.Is(err, document.ErrTooLarge) {
		unmerged, err = live[1:], merged.Parse(record.Value, live[0].Version.Time)
	}
	if errors.Is(err, document.ErrNotDocument) {
		return false, nil
	}
	if err != nil || !merged.HasStamps() {
		return false, err
	}
	record.Value, record.Version = merged.EncodeObject(), CombineVersions(listVersions(live))
	record.ConflictCount = merged.CountConflicts() + len(unmerged)
	return true, nil
}

// parseStamped reports whether value is a document with stamps, which it parses into parsed.
func parseStamped(parsed *document.Document, value []byte) bool {
	return document.MayHaveStamps(value) && parsed.Parse(value, 0) == nil && parsed.HasStamps()
}

func hasStamps(value []byte) bool {
	var parsed document.Document
	return parseStamped(&parsed, value)
}

func convertDocumentError(key string, err error) error {
	switch {
	case errors.Is(err, document.ErrNotDocument), errors.Is(err, document.ErrNotCounter):
		return fmt.Errorf("%w: key %.64q: %w", ErrInvalid, key, err)
	case errors.Is(err, document.ErrLowerRank):
		return fmt.Errorf("%w for key %.64q: %w", ErrConditionFailed, key, err)
	case errors.Is(err, document.ErrTooLarge):
		return fmt.Errorf("%w: key %.64q: %w; read it, and replace it with a put that has a version condition", ErrTooLarge, key, err)
	}
	return err
}

func listVersions(live []store.Entry) []Version {
	versions := make([]Version, len(live))
	for i, entry := range live {
		versions[i] = Version(entry.Version.String())
	}
	return versions
}

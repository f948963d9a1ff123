package keyvalue

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/memorylimit"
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
	// SmallDocumentBytes is the size up to which a read parses a value, and a batch holds its patched values, without a slot.
	SmallDocumentBytes = 32 << 10
	// maxConflictListBytes bounds Document.Conflicts. It holds the largest value.
	maxConflictListBytes = api.MaxValueBytes + 64<<10
)

// Document is a JSON object whose concurrent patches are merged. See Operation.Patch.
type Document struct {
	Key string
	// Value is the merged object, without its stamps and without whitespace between tokens.
	Value []byte
	// Versions has all live versions of the key, the winner first. As Operation.IfVersions, it requires an unchanged document.
	Versions []api.Version
	// ConflictCount is the number of edits that are not part of Value: each leaf that has lost to another value, and each live version that
	// does not merge, which is a concurrent Put or Delete, or a patch of what the key held before it was replaced or deleted.
	ConflictCount int
	// Conflicts lists them, in the same order on every replica. ScanDocuments omits it, and WriterCount.
	Conflicts []Conflict
	// WriterCount is the number of writers, of which each patching process has one or more, since the document was put. A patch beyond MaxDocumentWriters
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
	Version api.Version
}

// GetDocument implements dagkv.Node.GetDocument.
func (t *Table) GetDocument(ctx context.Context, key string) (result Document, err error) {
	if err := api.ValidateKey(key); err != nil {
		return Document{}, err
	}
	var merged document.Document
	err = t.UseDocuments(ctx, func() error {
		return t.ReadVersions([]byte(key), func(live []store.Entry) error {
			result = Document{Key: key, Versions: ListVersions(live), ConflictCount: len(live) - 1}
			if live[0].Deleted {
				return api.ErrNotFound
			}
			unmerged, err := t.readDocument(&merged, key, live)
			if err != nil {
				return err
			}
			result.Value, result.WriterCount = merged.EncodeObject(), merged.CountWriters()
			if result.ConflictCount = merged.CountConflicts() + len(unmerged); result.ConflictCount > 0 {
				result.Conflicts, err = listConflicts(&merged, unmerged, t.NewContentReader([]byte(key)))
			}
			return err
		})
	})
	if err != nil && !errors.Is(err, api.ErrNotFound) {
		return Document{}, err
	}
	return result, err
}

// listConflicts returns the unmerged versions, the newest first, and then the conflicts of merged, which it overwrites.
func listConflicts(merged *document.Document, unmerged []store.Entry, readContent ContentReader) (conflicts []Conflict, err error) {
	const versionOverheadBytes = 128
	leaves, sizeBytes := merged.ListConflicts(maxConflictListBytes)
	for _, entry := range unmerged {
		conflict := Conflict{Time: api.ConvertBlockTime(entry.Version.Time), Kind: ConflictRemoved, Version: api.Version(entry.Version.String())}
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
		conflict := Conflict{Path: leaf.Path, Time: api.ConvertBlockTime(leaf.Time), Kind: ConflictValue, Value: leaf.Value, Total: leaf.Total}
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

// ScanDocuments implements dagkv.Node.ScanDocuments.
func (t *Table) ScanDocuments(ctx context.Context, options api.ScanOptions) iter.Seq2[Document, error] {
	return func(yield func(Document, error) bool) {
		reader := &documentScanner{slots: t.ReadBudget.DocumentSlots, versions: make(map[string][]api.Version)}
		for record, err := range t.scan(ctx, options, store.WithValue, reader.readDocument) {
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
	versions map[string][]api.Version
}

// startMerge prepares the merge of live. The caller calls end.
func (s *documentScanner) startMerge(live []store.Entry, winnerValue []byte) (end func()) {
	needsSlot := needsDocumentSlot(live, winnerValue)
	if needsSlot {
		s.slots <- struct{}{}
	}
	return func() {
		if s.merged.Reset(0); needsSlot {
			<-s.slots
		}
	}
}

func needsDocumentSlot(live []store.Entry, winnerValue []byte) bool {
	return len(live) > 1 || len(winnerValue) > SmallDocumentBytes
}

func (s *documentScanner) readDocument(scanner *store.Scanner, key []byte, live []store.Entry) (api.Record, error) {
	if live[0].Deleted {
		return api.Record{}, nil
	}
	winner, err := scanner.ReadContent(live[0])
	if err != nil {
		return api.Record{}, err
	}
	if len(live) > 1 {
		winner.Value = bytes.Clone(winner.Value)
	}
	defer s.startMerge(live, winner.Value)()
	unmerged, err := mergeVersions(&s.merged, winner.Value, live, scanner.ReadContent)
	if errors.Is(err, document.ErrNotDocument) {
		return api.Record{}, nil
	}
	if err != nil {
		return api.Record{}, convertDocumentError(string(key), err)
	}
	record := api.Record{Key: string(key), Value: s.merged.EncodeObject(), ConflictCount: s.merged.CountConflicts() + len(unmerged)}
	s.versions[record.Key] = ListVersions(live)
	return record, nil
}

// readRecord is a recordReader for any key, which merges a patched one.
func (s *documentScanner) readRecord(scanner *store.Scanner, key []byte, live []store.Entry) (api.Record, error) {
	record, err := makeUnmergedRecord(key, live, scanner.ReadContent)
	if err != nil || !document.MayHaveStamps(record.Value) {
		return record, err
	}
	defer s.startMerge(live, record.Value)()
	isMerged, err := MergeRecord(&record, &s.merged, live, scanner.ReadContent)
	if isMerged {
		record.Ranks = s.merged.ListRanks()
	}
	return record, err
}

// UseDocuments runs use with a slot for parsed documents, and with fixed positions.
// It takes the slot first, since a scan that holds one may wait for the switch to a snapshot.
func (t *Table) UseDocuments(ctx context.Context, use func() error) error {
	return t.UseData(ctx, func() error {
		select {
		case t.ReadBudget.DocumentSlots <- struct{}{}:
			defer func() { <-t.ReadBudget.DocumentSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
		t.Store.LockPositions()
		defer t.Store.UnlockPositions()
		return use()
	})
}

// readDocument sets merged to the document of live, whose winner is not a tombstone, and returns the versions that do not merge.
func (t *Table) readDocument(merged *document.Document, key string, live []store.Entry) (unmerged []store.Entry, err error) {
	readContent := t.NewContentReader([]byte(key))
	winner, err := readContent(live[0])
	if err != nil {
		return nil, err
	}
	unmerged, err = mergeVersions(merged, winner.Value, live, readContent)
	return unmerged, convertDocumentError(key, err)
}

// mergeVersions reads the losers one at a time and in ascending order, in which a store.Scanner is fastest. merged aliases winnerValue.
// The versions that do not merge descend.
func mergeVersions(merged *document.Document, winnerValue []byte, live []store.Entry, readContent ContentReader) (unmerged []store.Entry, err error) {
	if err := merged.Parse(winnerValue, live[0].Version.Time); err != nil {
		return nil, err
	}
	unmerged, err = mergeLosers(merged, live[1:], readContent)
	if err == nil && merged.AcceptsOtherOrigins() {
		unmerged, err = mergeLosers(merged, unmerged, readContent) // A late patch of an undone or replaced put merges only after a version that names that put.
	}
	if err == nil && merged.HasUndoneTimes() && len(live) > 1 {
		return addUncertainVersions(merged, winnerValue, live, unmerged, readContent)
	}
	return unmerged, err
}

// addUncertainVersions returns unmerged with the versions that have merged only by the time of their origin, so that their other members stay conflicts.
func addUncertainVersions(merged *document.Document, winnerValue []byte, live, unmerged []store.Entry, readContent ContentReader) (conflicts []store.Entry, err error) {
	var parsed document.Document
	for i, entry := range slices.Backward(live) {
		content := store.Content{Value: winnerValue}
		if last := len(unmerged) - 1; last >= 0 && unmerged[last].Version == entry.Version {
			conflicts, unmerged = append(conflicts, entry), unmerged[:last]
			continue
		} else if i > 0 {
			if content, err = readContent(entry); err != nil {
				return nil, err
			}
		}
		if parsed.Parse(content.Value, entry.Version.Time) == nil && merged.HasUndoneTime(parsed.GetOrigin()) {
			conflicts = append(conflicts, entry)
		}
	}
	slices.Reverse(conflicts)
	return conflicts, nil
}

func mergeLosers(merged *document.Document, losers []store.Entry, readContent ContentReader) (unmerged []store.Entry, err error) {
	for _, entry := range slices.Backward(losers) {
		isMerged := false
		if !entry.Deleted {
			content, err := readContent(entry)
			if err != nil {
				return nil, err
			}
			if isMerged, err = merged.Merge(content.Value, entry.Version.Time); err != nil {
				return nil, err
			}
			memorylimit.PaceAllocation(len(content.Value))
		}
		if !isMerged {
			unmerged = append(unmerged, entry)
		}
	}
	slices.Reverse(unmerged)
	return unmerged, nil
}

// MergeRecord turns the raw record of live into that of its document, unless the winner has no stamps.
// Above MaxDocumentBytes it merges no version, and counts each as a conflict, so that one key does not end a scan, a watch or a feed.
func MergeRecord(record *api.Record, merged *document.Document, live []store.Entry, readContent ContentReader) (isMerged bool, err error) {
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
	record.Value, record.Version = merged.EncodeValue(), api.CombineVersions(ListVersions(live))
	record.ConflictCount = merged.CountConflicts() + len(unmerged)
	return true, nil
}

// ParseStamped reports whether value is a document with stamps, which it parses into parsed.
func ParseStamped(parsed *document.Document, value []byte) bool {
	return document.MayHaveStamps(value) && parsed.Parse(value, 0) == nil && parsed.HasStamps()
}

// HasStamps reports whether value is a document that has been patched.
func HasStamps(value []byte) bool {
	var parsed document.Document
	return ParseStamped(&parsed, value)
}

func convertDocumentError(key string, err error) error {
	switch {
	case errors.Is(err, document.ErrNotDocument), errors.Is(err, document.ErrNotCounter):
		return fmt.Errorf("%w: key %.64q: %w", api.ErrInvalid, key, err)
	case errors.Is(err, document.ErrLowerRank):
		return fmt.Errorf("%w for key %.64q: %w", api.ErrConditionFailed, key, err)
	case errors.Is(err, document.ErrTooLarge):
		return fmt.Errorf("%w: key %.64q: %w; read it, and replace it with a put that has a version condition", api.ErrTooLarge, key, err)
	}
	return err
}

// ListVersions returns the versions of live, in that order.
func ListVersions(live []store.Entry) []api.Version {
	versions := make([]api.Version, len(live))
	for i, entry := range live {
		versions[i] = api.Version(entry.Version.String())
	}
	return versions
}

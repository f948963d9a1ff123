package dagkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

// MaxDocumentBytes limits a document that is read. The merge of concurrent patches can exceed MaxValueBytes, which limits each write.
const MaxDocumentBytes = document.MaxMergedBytes

// smallDocumentBytes is the size up to which a scan parses a value, and a batch holds its patched values, without a slot.
const smallDocumentBytes = 32 << 10

// Document is a JSON object whose concurrent patches are merged by top-level member. See Operation.Patch.
type Document struct {
	Key string
	// Value is the merged object, without its stamps and without whitespace between tokens.
	Value []byte
	// Versions has all live versions of the key, the winner first. As Operation.IfVersions, it requires an unchanged document.
	Versions []Version
	// ConflictCount is the number of live versions that are not part of Value: a concurrent
	// Put or Delete, or a patch of what the key held before it was replaced or deleted.
	ConflictCount int
}

// GetDocument returns the merge of the live versions of key. If the winner is a tombstone, it returns ErrNotFound
// together with the Versions. It returns ErrInvalid if the winner is not a JSON object, and ErrTooLarge above MaxDocumentBytes.
func (n *Node) GetDocument(ctx context.Context, key string) (result Document, err error) {
	if err := validateKey(key); err != nil {
		return Document{}, err
	}
	var merged document.Document
	err = n.useDocuments(ctx, func() error {
		return n.readVersions([]byte(key), func(live []store.Entry) (err error) {
			result = Document{Key: key, Versions: listVersions(live), ConflictCount: len(live) - 1}
			if live[0].Deleted {
				return ErrNotFound
			}
			if result.ConflictCount, err = n.readDocument(&merged, key, live); err == nil {
				result.Value = merged.EncodeObject()
			}
			return err
		})
	})
	if err != nil && !errors.Is(err, ErrNotFound) {
		return Document{}, err
	}
	return result, err
}

// ScanDocuments is Scan with the result of GetDocument for each key. It omits the keys whose winner is not a JSON object.
func (n *Node) ScanDocuments(ctx context.Context, options ScanOptions) iter.Seq2[Document, error] {
	return func(yield func(Document, error) bool) {
		reader := &documentScanner{slots: n.readBudget.documentSlots, versions: make(map[string][]Version)}
		for record, err := range n.scan(ctx, options, store.WithValue, reader.readRecord) {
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

type documentScanner struct {
	slots  chan struct{}
	merged document.Document
	// versions has those of the records that are read and not yet yielded.
	versions map[string][]Version
}

func (s *documentScanner) readRecord(scanner *store.Scanner, key []byte, live []store.Entry) (Record, error) {
	if live[0].Deleted {
		return Record{}, nil
	}
	winner, err := scanner.ReadContent(live[0])
	if err != nil {
		return Record{}, err
	}
	if len(live) > 1 || len(winner.Value) > smallDocumentBytes {
		s.slots <- struct{}{}
		defer func() { <-s.slots }()
	}
	if len(live) > 1 {
		winner.Value = bytes.Clone(winner.Value)
		scanner.RewindValues()
	}
	defer s.merged.Reset(0)
	record := Record{Key: string(key)}
	record.ConflictCount, err = mergeVersions(&s.merged, winner.Value, live, scanner.ReadContent)
	if errors.Is(err, document.ErrNotDocument) {
		return Record{}, nil
	}
	if err != nil {
		return Record{}, convertDocumentError(record.Key, err)
	}
	record.Value, s.versions[record.Key] = s.merged.EncodeObject(), listVersions(live)
	return record, nil
}

// useDocuments runs use with a slot for parsed documents, and with fixed positions.
// It takes the slot first, since a scan that holds one may wait for the switch to a snapshot.
func (n *Node) useDocuments(ctx context.Context, use func() error) error {
	return n.useDocumentSlot(ctx, func() error {
		n.store.LockPositions()
		defer n.store.UnlockPositions()
		return use()
	})
}

func (n *Node) useDocumentSlot(ctx context.Context, use func() error) error {
	return n.useData(ctx, func() error {
		select {
		case n.readBudget.documentSlots <- struct{}{}:
			defer func() { <-n.readBudget.documentSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
		return use()
	})
}

// readDocument sets merged to the document of live, whose winner is not a tombstone.
func (n *Node) readDocument(merged *document.Document, key string, live []store.Entry) (conflictCount int, err error) {
	readContent := func(entry store.Entry) (store.Content, error) { return n.store.ReadContent([]byte(key), entry) }
	winner, err := readContent(live[0])
	if err != nil {
		return 0, err
	}
	conflictCount, err = mergeVersions(merged, winner.Value, live, readContent)
	return conflictCount, convertDocumentError(key, err)
}

// mergeVersions reads the losers one at a time and in ascending order, as a store.Scanner requires. merged aliases winnerValue.
func mergeVersions(
	merged *document.Document, winnerValue []byte, live []store.Entry, readContent func(store.Entry) (store.Content, error),
) (conflictCount int, err error) {
	if err := merged.Parse(winnerValue, live[0].Version.Time); err != nil {
		return 0, err
	}
	for _, entry := range slices.Backward(live[1:]) {
		isMerged := false
		if !entry.Deleted {
			content, err := readContent(entry)
			if err != nil {
				return 0, err
			}
			if isMerged, err = merged.Merge(content.Value, entry.Version.Time); err != nil {
				return 0, err
			}
			paceAllocation(len(content.Value))
		}
		if !isMerged {
			conflictCount++
		}
	}
	return conflictCount, nil
}

func convertDocumentError(key string, err error) error {
	switch {
	case errors.Is(err, document.ErrNotDocument):
		return fmt.Errorf("%w: key %.64q: %w", ErrInvalid, key, err)
	case errors.Is(err, document.ErrLowerRank):
		return fmt.Errorf("%w for key %.64q: %w", ErrConditionFailed, key, err)
	case errors.Is(err, document.ErrTooLarge):
		return fmt.Errorf("%w: key %.64q: %w; read its versions, and replace them with a put", ErrTooLarge, key, err)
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

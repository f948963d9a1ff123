package dagkv

import (
	"context"
	"iter"

	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

// Conflicts is like Scan for the keys whose ConflictCount is positive. Their winner may be a tombstone. It ignores options.Raw.
func (n *Node) Conflicts(ctx context.Context, options ScanOptions) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		reader := &documentScanner{slots: n.readBudget.documentSlots}
		n.scan(ctx, options, store.WithConflict, reader.readConflict)(yield)
	}
}

// readConflict also reads a key with one version, since a patch stores the conflicts that it has merged.
func (s *documentScanner) readConflict(scanner *store.Scanner, key []byte, live []store.Entry) (record Record, err error) {
	if len(live) == 1 {
		if live[0].Deleted {
			return Record{}, nil
		}
		content, err := scanner.ReadContent(live[0])
		if err == nil && !document.MayHaveConflicts(content.Value) {
			return Record{}, nil
		}
	}
	if record, err = s.readRecord(scanner, key, live); record.ConflictCount == 0 && err == nil {
		return Record{}, nil
	}
	scanner.SelectKey()
	return record, err
}

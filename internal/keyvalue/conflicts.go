package keyvalue

import (
	"context"
	"iter"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

// Conflicts implements dagkv.Node.Conflicts.
func (t *Table) Conflicts(ctx context.Context, options api.ScanOptions) iter.Seq2[api.Record, error] {
	return func(yield func(api.Record, error) bool) {
		reader := &documentScanner{slots: t.ReadBudget.DocumentSlots}
		t.scan(ctx, options, store.WithConflict, reader.readConflict)(yield)
	}
}

// readConflict also reads a key with one version, since a patch stores the conflicts that it has merged.
func (s *documentScanner) readConflict(scanner *store.Scanner, key []byte, live []store.Entry) (record api.Record, err error) {
	if len(live) == 1 {
		if live[0].Deleted {
			return api.Record{}, nil
		}
		content, err := scanner.ReadContent(live[0])
		if err == nil && !document.MayHaveConflicts(content.Value) {
			return api.Record{}, nil
		}
	}
	if record, err = s.readRecord(scanner, key, live); record.ConflictCount == 0 && err == nil {
		return api.Record{}, nil
	}
	scanner.SelectKey()
	return record, err
}

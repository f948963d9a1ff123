package keyvalue

import (
	"bytes"
	"errors"

	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/query"
	"github.com/norvane/dagkv/internal/store"
)

// NewIndexedDocumentReader returns a reader of documents for one goroutine of a declared index.
func (t *Table) NewIndexedDocumentReader() query.DocumentReader {
	return (&documentScanner{slots: t.ReadBudget.DocumentSlots}).readIndexed
}

// readIndexed is a query.DocumentReader. Above MaxDocumentBytes it merges no version, as mergeRecord does.
func (s *documentScanner) readIndexed(scanner *store.Scanner, live []store.Entry) (query.Document, error) {
	winner, err := scanner.ReadContent(live[0])
	if err != nil {
		return query.Document{}, err
	}
	if len(live) > 1 {
		winner.Value = bytes.Clone(winner.Value)
	}
	defer s.startMerge(live, winner.Value)()
	unmerged, err := mergeVersions(&s.merged, winner.Value, live, scanner.ReadContent)
	if errors.Is(err, document.ErrTooLarge) {
		unmerged, err = live[1:], s.merged.Parse(winner.Value, live[0].Version.Time)
	}
	if errors.Is(err, document.ErrNotDocument) {
		return query.Document{}, nil
	} else if err != nil {
		return query.Document{}, err
	}
	return query.Document{Value: s.merged.EncodeObject(), ConflictCount: s.merged.CountConflicts() + len(unmerged)}, nil
}

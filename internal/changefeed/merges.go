package changefeed

import (
	"context"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
)

// changedDocument is a key whose merge a change may have altered.
type changedDocument struct {
	key string
	// version is that of the write. It is empty for a purge.
	version api.Version
}

// yieldChange yields a block or a part of a gap without its stamps, and then the merges that it has altered.
func (f *changeFeed) yieldChange(ctx context.Context, change Change) error {
	var changed []changedDocument
	for i := 0; i < len(change.Operations) && !f.options.Raw; i++ {
		operation := &change.Operations[i]
		isStamped, err := f.removeStamps(ctx, operation)
		if err != nil {
			return err
		}
		// A put or a delete alters a merge if it supersedes a patch, and loses to another one.
		mayLose := (change.Gap || len(operation.Supersedes) > 0) && (f.hasStampedValues || f.options.Since != "")
		if isStamped || mayLose {
			changed = append(changed, changedDocument{operation.Key, operation.Version})
		}
	}
	for i := 0; i < len(change.Purges) && !f.options.Raw; i++ {
		changed = append(changed, changedDocument{key: change.Purges[i].Key})
		if _, err := f.removeStamps(ctx, change.Purges[i].Winner); err != nil {
			return err
		}
	}
	if !f.yield(change, nil) {
		return ErrIterationStopped
	}
	for _, candidate := range changed {
		merge, err := f.readMerge(ctx, candidate)
		if err != nil {
			return err
		}
		if merge != nil && !f.yield(Change{Merged: true, Operations: []ChangeOperation{*merge}}, nil) {
			return ErrIterationStopped
		}
	}
	return nil
}

// removeStamps accepts a nil operation.
func (f *changeFeed) removeStamps(ctx context.Context, operation *ChangeOperation) (isStamped bool, err error) {
	if operation == nil || !document.MayHaveStamps(operation.Value) {
		return false, nil
	}
	parseValue := func() error {
		var parsed document.Document
		if isStamped = keyvalue.ParseStamped(&parsed, operation.Value); isStamped {
			operation.Value, f.hasStampedValues = parsed.EncodeValue(), true
		}
		return nil
	}
	if len(operation.Value) > keyvalue.SmallDocumentBytes {
		err = f.table.UseDocuments(ctx, parseValue)
	} else {
		err = parseValue()
	}
	return isStamped, err
}

// readMerge returns nil unless the key is a document that differs from its winner. A write that is superseded leaves that to its successor.
func (f *changeFeed) readMerge(ctx context.Context, changed changedDocument) (merge *ChangeOperation, err error) {
	if f.merges.HasLoser(changed.key, changed.version) {
		return nil, nil
	}
	key := []byte(changed.key)
	needsMerge := func(live []store.Entry) bool {
		isLive := len(live) > 1 && slices.Contains(keyvalue.ListVersions(live), changed.version)
		return len(live) > 0 && !live[0].Deleted && (isLive || changed.version == "")
	}
	var live []store.Entry
	if err := f.useStore(ctx, func() (err error) {
		f.run.Store.LockPositions()
		defer f.run.Store.UnlockPositions()
		live, err = f.run.Store.FindVersions(key)
		return err
	}); err != nil || !needsMerge(live) {
		return nil, err
	}
	err = f.table.UseDocuments(ctx, func() error {
		return f.table.ReadVersions(key, func(live []store.Entry) error {
			merge = nil
			readContent := f.table.NewContentReader(key)
			record, err := keyvalue.MakeRawRecord(key, live, readContent)
			if err != nil || !document.MayHaveStamps(record.Value) {
				return err
			}
			winnerVersion := record.Version
			isMerged, err := keyvalue.MergeRecord(&record, new(document.Document), live, readContent)
			if isMerged {
				f.merges.AddMerge(changed.key, live)
				merge, f.hasStampedValues = &ChangeOperation{Key: record.Key, Value: record.Value, Version: winnerVersion, Supersedes: []api.Version{}}, true
			}
			return err
		})
	})
	if errors.Is(err, api.ErrNotFound) {
		return nil, nil
	}
	return merge, err
}

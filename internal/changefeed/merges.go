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

// maxBufferedMergeBytes limits the merges that are read before the line of their block.
const maxBufferedMergeBytes = 1 << 20

// yieldChange yields a block or a part of a gap without its stamps, and then the merges that it has altered.
// It reads those first, so that an error precedes the line. If isYielded, the next cursor must cover change even after an error.
func (f *changeFeed) yieldChange(ctx context.Context, change Change) (isYielded bool, err error) {
	changed, err := f.listChangedDocuments(ctx, change)
	if err != nil {
		return false, err
	}
	lines, changed, err := f.readMergeLines(ctx, changed)
	if err != nil {
		return false, err
	}
	for lines = slices.Insert(lines, 0, change); len(lines) > 0; {
		for _, line := range lines {
			if !f.yield(line, nil) {
				return true, ErrIterationStopped
			}
		}
		// No cursor lies between a block and its merges, so a cancellation waits for them.
		if lines, changed, err = f.readMergeLines(context.WithoutCancel(ctx), changed); err != nil {
			f.cursor.needsReset = true
			return true, err
		}
	}
	return true, nil
}

// readMergeLines reads the merges of a prefix of changed, up to maxBufferedMergeBytes. It returns no line only if remaining is empty.
func (f *changeFeed) readMergeLines(ctx context.Context, changed []changedDocument) (lines []Change, remaining []changedDocument, err error) {
	for size := 0; len(changed) > 0 && size < maxBufferedMergeBytes; changed = changed[1:] {
		merge, err := f.readMerge(ctx, changed[0])
		if err != nil {
			return nil, nil, err
		}
		if merge != nil {
			lines, size = append(lines, Change{Merged: true, Operations: []ChangeOperation{*merge}}), size+len(merge.Key)+len(merge.Value)
		}
	}
	return lines, changed, nil
}

// listChangedDocuments also removes the stamps from the values of change.
func (f *changeFeed) listChangedDocuments(ctx context.Context, change Change) (changed []changedDocument, err error) {
	for i := 0; i < len(change.Operations) && !f.options.Raw; i++ {
		operation := &change.Operations[i]
		isStamped, err := f.removeStamps(ctx, operation)
		if err != nil {
			return nil, err
		}
		// A put or a delete alters a merge if it supersedes a patch, and loses to another one.
		mayLose := (change.Gap || len(operation.Supersedes) > 0) && (f.cursor.hasStampedValues || f.options.Since != "")
		if isStamped || mayLose {
			changed = append(changed, changedDocument{operation.Key, operation.Version})
		}
	}
	for i := 0; i < len(change.Purges) && !f.options.Raw; i++ {
		changed = append(changed, changedDocument{key: change.Purges[i].Key})
		if _, err := f.removeStamps(ctx, change.Purges[i].Winner); err != nil {
			return nil, err
		}
	}
	return changed, nil
}

// removeStamps accepts a nil operation.
func (f *changeFeed) removeStamps(ctx context.Context, operation *ChangeOperation) (isStamped bool, err error) {
	if operation == nil || !document.MayHaveStamps(operation.Value) {
		return false, nil
	}
	parseValue := func() error {
		var parsed document.Document
		if isStamped = keyvalue.ParseStamped(&parsed, operation.Value); isStamped {
			operation.Value, f.cursor.hasStampedValues = parsed.EncodeValue(), true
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
	// The absence of a line depends on the present versions too.
	defer func() {
		if err == nil && f.cursor.hasStampedValues && (len(live) > 0 || changed.version != "") {
			f.requireLiveVersions(live)
		}
	}()
	if err := f.useStore(ctx, func() (err error) {
		f.run.Store.LockPositions()
		defer f.run.Store.UnlockPositions()
		live, err = f.run.Store.FindVersions(key)
		return err
	}); err != nil || !needsMerge(live) {
		return nil, err
	}
	err = f.table.UseDocuments(ctx, func() error {
		return f.table.ReadVersions(key, func(current []store.Entry) error {
			merge, live = nil, current
			readContent := f.table.NewContentReader(key)
			record, err := keyvalue.MakeRawRecord(key, live, readContent)
			if err != nil || !document.MayHaveStamps(record.Value) {
				return err
			}
			winnerVersion := record.Version
			isMerged, err := keyvalue.MergeRecord(&record, new(document.Document), live, readContent)
			if isMerged {
				f.merges.AddMerge(changed.key, live)
				merge, f.cursor.hasStampedValues = &ChangeOperation{Key: record.Key, Value: record.Value, Version: winnerVersion, Supersedes: []api.Version{}}, true
			}
			return err
		})
	})
	if errors.Is(err, api.ErrNotFound) {
		live = nil
		return nil, nil
	}
	return merge, err
}

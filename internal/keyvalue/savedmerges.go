package keyvalue

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

// Each of several concurrent patches stores the whole document, with the members that the others have replaced. An erasure removes
// only superseded versions, so a node with a retention age supersedes them by their merge.

// savedMergeGroupKeys bounds the keys that SaveMerges lists from one view.
const savedMergeGroupKeys = 1024

// SaveMerges writes the merge of each document whose live versions are all below log position end, if one of them has a replaced value.
func (t *Table) SaveMerges(ctx context.Context, end uint64) error {
	selectKey := func(_ *store.Scanner, key []byte, live []store.Entry) (api.Record, error) {
		if len(live) < 2 || live[0].Deleted || slices.ContainsFunc(live, func(entry store.Entry) bool { return isMergedFrom(entry, end) }) {
			return api.Record{}, nil
		}
		return api.Record{Key: string(key)}, nil
	}
	var failure error
	for options := (api.ScanOptions{Limit: savedMergeGroupKeys}); ; {
		var keys []string
		for record, err := range t.scan(ctx, options, store.WithValue, selectKey) {
			if err != nil {
				return err
			}
			keys = append(keys, record.Key)
		}
		for _, key := range keys {
			switch err := t.saveMerge(ctx, key); {
			case err == nil || errors.Is(err, api.ErrNotFound) || errors.Is(err, api.ErrConditionFailed) || errors.Is(err, document.ErrNotDocument):
			case errors.Is(err, document.ErrTooLarge):
				failure = convertDocumentError(key, err)
			default:
				return err
			}
		}
		if len(keys) < savedMergeGroupKeys {
			return failure
		}
		options.StartAfter = keys[len(keys)-1]
	}
}

// saveMerge dates the merge 1 ms after the winner, so that it wins against no put or delete that is still offline and would have won.
func (t *Table) saveMerge(ctx context.Context, key string) error {
	var write *store.Write
	err := t.UseDocuments(ctx, func() error {
		return t.ReadVersions([]byte(key), func(live []store.Entry) error {
			operation, err := t.makeMergeOperation([]byte(key), live)
			if operation != nil {
				write = t.MakeWrite(nil, limitToPresent(api.ConvertBlockTime(live[0].Version.Time)))
				write.Operations = append(write.Operations, *operation)
			}
			return err
		})
	})
	if write == nil || err != nil {
		return err
	}
	return t.commitWrites(ctx, nil, write)
}

func limitToPresent(moment time.Time) time.Time {
	return time.UnixMilli(min(moment.UnixMilli(), time.Now().UnixMilli()))
}

// makeMergeOperation returns nil if each version that merges has the content of the merge, as the merges of several nodes do.
func (t *Table) makeMergeOperation(key []byte, live []store.Entry) (*store.Operation, error) {
	if live[0].Deleted {
		return nil, api.ErrNotFound
	}
	readContent := t.NewContentReader(key)
	winner, err := readContent(live[0])
	if err != nil || !document.MayHaveStamps(winner.Value) {
		return nil, err
	}
	var merged, version document.Document
	unmerged, err := mergeVersions(&merged, winner.Value, live, readContent)
	if err != nil || len(unmerged) == len(live)-1 {
		return nil, err
	}
	operation := &store.Operation{Key: key, Condition: func(current []store.Entry) bool { return HaveSameVersions(current, live) }}
	for _, entry := range unmerged {
		operation.Kept = append(operation.Kept, entry.Version)
	}
	for _, entry := range live {
		if slices.Contains(operation.Kept, entry.Version) {
			continue
		}
		content, err := readContent(entry)
		if err == nil {
			err = version.Parse(content.Value, entry.Version.Time)
		}
		if err != nil {
			return nil, err
		}
		if version.CountConflicts() > merged.CountConflicts() || !merged.HasVisibleObject(content.Value) {
			merged.ClearLastEdits()
			operation.Value, err = merged.EncodeStored(api.MaxValueBytes)
			return operation, err
		}
	}
	return nil, nil //nolint:nilnil // No write is needed.
}

// isMergedFrom reports whether entry is from a block at log position first or later.
func isMergedFrom(entry store.Entry, first uint64) bool {
	return !entry.IsInstalled() && !store.IsFilledPosition(entry.Position) && entry.Position >= first
}

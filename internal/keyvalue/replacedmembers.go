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

// Each of several concurrent patches stores the whole document, with the members that the others have replaced.
// An erasure removes only superseded versions, so those members stay until the next write of the key.

// replacedMemberGroupKeys bounds the keys that FindReplacedMembers lists from one view.
const replacedMemberGroupKeys = 1024

// FindReplacedMembers returns the document whose live versions have held a replaced member for the longest, and since when. key is empty if none has.
func (t *Table) FindReplacedMembers(ctx context.Context) (key string, since time.Time, err error) {
	selectKey := func(_ *store.Scanner, key []byte, live []store.Entry) (api.Record, error) {
		if len(live) < 2 || live[0].Deleted {
			return api.Record{}, nil
		}
		return api.Record{Key: string(key)}, nil
	}
	for options := (api.ScanOptions{Limit: replacedMemberGroupKeys}); ; {
		var candidates []string
		for record, err := range t.scan(ctx, options, store.WithValue, selectKey) {
			if err != nil {
				return "", time.Time{}, err
			}
			candidates = append(candidates, record.Key)
		}
		for _, candidate := range candidates {
			err := t.UseDocuments(ctx, func() error {
				return t.ReadVersions([]byte(candidate), func(live []store.Entry) error {
					if len(live) < 2 || live[0].Deleted {
						return nil
					}
					// A replacement needs two versions.
					replacedAt := api.ConvertBlockTime(live[len(live)-2].Version.Time)
					if key != "" && !replacedAt.Before(since) {
						return nil
					}
					hasReplaced, err := t.hasReplacedMember([]byte(candidate), live)
					// A merge that is too large to compare probably has one.
					if hasReplaced || errors.Is(err, document.ErrTooLarge) {
						key, since, err = candidate, replacedAt, nil
					}
					return err
				})
			})
			if err != nil && !errors.Is(err, api.ErrNotFound) && !errors.Is(err, document.ErrNotDocument) {
				return "", time.Time{}, err
			}
		}
		if len(candidates) < replacedMemberGroupKeys {
			return key, since, nil
		}
		options.StartAfter = candidates[len(candidates)-1]
	}
}

// hasReplacedMember reports whether one of the versions that merge has other content than the merge.
func (t *Table) hasReplacedMember(key []byte, live []store.Entry) (bool, error) {
	readContent := t.NewContentReader(key)
	winner, err := readContent(live[0])
	if err != nil || !document.MayHaveStamps(winner.Value) {
		return false, err
	}
	var merged, version document.Document
	unmerged, err := mergeVersions(&merged, winner.Value, live, readContent)
	if err != nil || len(unmerged) == len(live)-1 {
		return false, err
	}
	for _, entry := range live {
		if slices.ContainsFunc(unmerged, func(other store.Entry) bool { return other.Version == entry.Version }) {
			continue
		}
		content, err := readContent(entry)
		if err == nil {
			err = version.Parse(content.Value, entry.Version.Time)
		}
		if err != nil {
			return false, err
		}
		if version.CountConflicts() > merged.CountConflicts() || !merged.HasVisibleObject(content.Value) {
			return true, nil
		}
	}
	return false, nil
}

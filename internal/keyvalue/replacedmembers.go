package keyvalue

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

// Each of several concurrent patches stores the whole document, with the members that the others have replaced.
// An erasure removes only superseded versions, so those members stay until the next write of the key.

// replacedMemberGroupKeys bounds the keys that FindReplacedMembers lists from one view.
const replacedMemberGroupKeys = 1024

// FindReplacedMembers returns the document whose live versions have held a replaced member for the longest, and the log position from which they have.
// key is empty if none has. The times of versions say nothing about that, since their authors' clocks may be wrong.
func (t *Table) FindReplacedMembers(ctx context.Context) (key string, position uint64, err error) {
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
				return "", 0, err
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
					merged := slices.SortedFunc(slices.Values(live), func(a, b store.Entry) int { return cmp.Compare(a.Position, b.Position) })
					if key != "" && merged[1].Position >= position {
						return nil
					}
					hasReplaced, err := t.hasReplacedMember([]byte(candidate), live)
					// A merge that is too large to compare probably has one.
					if hasReplaced || errors.Is(err, document.ErrTooLarge) {
						key, position, err = candidate, merged[1].Position, nil
					}
					return err
				})
			})
			if err != nil && !errors.Is(err, api.ErrNotFound) && !errors.Is(err, document.ErrNotDocument) {
				return "", 0, err
			}
		}
		if len(candidates) < replacedMemberGroupKeys {
			return key, position, nil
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

package changefeed

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/memorylimit"
	"github.com/norvane/dagkv/internal/store"
)

// versionSet has the sorted hashes of keys with their versions.
type versionSet []uint64

func hashVersion(key []byte, version block.Version) uint64 {
	return xxhash.Sum64(append(version.Append(nil), key...))
}

func (s versionSet) contains(key []byte, version block.Version) (found bool) {
	if len(s) > 0 {
		_, found = slices.BinarySearch(s, hashVersion(key, version))
	}
	return found
}

// listCoveredRepeats returns the versions that a covered block repeats, and whose first block in this log may be uncovered.
// A replica that has merged the two in the other order has reported them with the covered one. The caller is inside useStore.
func (f *changeFeed) listCoveredRepeats(ctx context.Context) (repeats versionSet, err error) {
	var source *store.LogPack
	for positions := f.traversal.ListCoveredAhead().Iterator(); positions.HasNext(); {
		position := positions.Next()
		if source == nil || !source.Range().Contains(position) {
			if source, err = f.run.Store.ReadPack(position, store.DecodeKeys); err != nil || ctx.Err() != nil {
				return nil, cmp.Or(err, ctx.Err())
			}
			memorylimit.PaceAllocation(source.RawSize())
		}
		index := int(position - source.First)
		content := &source.Blocks[index]
		if !f.run.Store.MayRepeatVersions(content) {
			continue
		}
		isNew, err := f.run.Store.ListNewOperations(source, index)
		if err != nil {
			return nil, err
		}
		for i, operation := range content.Operations {
			if !isNew(i) && bytes.HasPrefix(operation.Key, f.prefix) {
				repeats = append(repeats, hashVersion(operation.Key, content.GetVersion(i, &source.Hashes()[index])))
			}
		}
	}
	slices.Sort(repeats)
	return repeats, nil
}

package migration

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

var errEndOfMovedBlocks = errors.New("the moved blocks end here")

// correctMovedVersions repairs a store that format 1 has pruned. Its snapshot moved the local blocks that it lacked
// to the start of the stored log, and left their versions with the old positions, which lie below the horizon.
func (m *Migration) correctMovedVersions(ctx context.Context) error {
	f := m.Store.GetFrontier()
	if !f.HasVersion1Horizon {
		return nil
	}
	if err := m.Store.WriteIndex(func(run *index.Run) error {
		corrected := make(map[string]state.Entry)
		err := m.visitPacks(ctx, mergelog.Range{First: f.Horizon.End, End: f.End}, mergelog.DecodeKeys, func(source *mergelog.Pack, visited mergelog.Range) error {
			for position := visited.First; position < visited.End; position++ {
				if err := m.findMovedVersions(corrected, source, position); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errEndOfMovedBlocks) {
			return err
		}
		for _, key := range slices.Sorted(maps.Keys(corrected)) {
			run.Put([]byte(key), corrected[key].AppendValue(nil))
		}
		return nil
	}); err != nil {
		return err
	}
	// No prune runs before this commit.
	return m.Store.Commit(f.MakeMutation())
}

// findMovedVersions adds the live versions of the block at position to corrected, by index key.
func (m *Migration) findMovedVersions(corrected map[string]state.Entry, source *mergelog.Pack, position uint64) error {
	content, hash := &source.Blocks[position-source.First], &source.Hashes()[position-source.First]
	for i, operation := range content.Operations {
		key := keyspace.AppendVersionKey(nil, keyspace.State, operation.Key, content.GetVersion(i, hash))
		value, err := m.Index.Get(key)
		if err != nil {
			return err
		}
		if value == nil {
			continue
		}
		entry := state.DecodeEntry(key, value)
		if entry.Position == position {
			return errEndOfMovedBlocks
		}
		entry.Position = position
		corrected[string(key)] = entry
	}
	return nil
}

// carryUnconfirmedWrites writes a carrier for each stored local block of format 1 that no relay has confirmed.
// The journal can neither keep nor confirm a block without a dot.
func (m *Migration) carryUnconfirmedWrites(ctx context.Context) error {
	f := m.Store.GetFrontier()
	earlier := &f.Earlier
	positions := mergelog.Range{First: earlier.RelayEnd, End: earlier.GetEnd()}
	if m.IsRelay {
		positions.First = earlier.PeerEnd
	}
	if m.IsSuccessor {
		positions = mergelog.Range{End: f.End}
	}
	positions.First = max(positions.First, m.cursor)
	return m.visitPacks(ctx, positions, mergelog.DecodeKeys, func(source *mergelog.Pack, visited mergelog.Range) error {
		carriers, err := source.ListCarriers(func(index int) bool {
			content, position := &source.Blocks[index], source.First+uint64(index)
			return content.Dot == block.Dot{} && visited.Contains(position) && (string(content.Author) == m.Author || earlier.Contains(position))
		})
		if len(carriers) == 0 || err != nil {
			return err
		}
		for _, carrier := range carriers {
			carrier.Origin.IsAncestor = true
		}
		if err := m.Store.CarryOwnWrites(carriers); err != nil {
			return err
		}
		return m.saveProgress(visited.End)
	})
}

package migration

import (
	"context"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// Formats 2 and 3 marked a writer as forked once two of its blocks had one dot. Their context counted each later
// block of that writer as a writer of its own, whose first bit is set.

// forksKey has the last unambiguous dot of each forked writer.
const forksKey = "af"

// firstSingleWriter precedes no ordinary writer.
const firstSingleWriter block.Writer = 1 << 63

// forkLimits has the last unambiguous sequence number of each forked writer.
type forkLimits map[block.Writer]uint64

func (l forkLimits) isAmbiguous(dot block.Dot) bool {
	limit, isForked := l[dot.Writer]
	return isForked && dot.Sequence > limit
}

// removeForks counts the ambiguous blocks under their own writers, and then gives their versions the zero dot, so that no count removes one.
func (m *Migration) removeForks(ctx context.Context) error {
	value, err := m.State.GetLatest(forksKey)
	limits := make(forkLimits)
	for reader := codec.NewReader(value); reader.Len() > 0 && reader.Err() == nil; {
		dot := block.ReadDot(reader)
		limits[dot.Writer] = dot.Sequence
	}
	if len(limits) == 0 || err != nil {
		return err
	}
	if err := m.Store.WriteIndex(func(run *index.Run) error {
		for _, space := range []causal.Space{causal.Merged, causal.Unstored} {
			run.DeleteRange([]byte(space.MakeKey(firstSingleWriter)), append([]byte(space.MakeKey(1<<64-1)), 0))
		}
		return nil
	}); err != nil {
		return err
	}
	if err := m.countAmbiguousBlocks(ctx, limits); err != nil {
		return err
	}
	if err := m.Store.WriteIndex(func(run *index.Run) error {
		return m.Index.Visit([]byte{keyspace.State}, func(key, value []byte) error {
			if entry := state.DecodeEntry(key, value); limits.isAmbiguous(entry.Dot) {
				entry.Dot = block.Dot{}
				run.Put(key, entry.AppendValue(nil))
			}
			return ctx.Err()
		})
	}); err != nil {
		return err
	}
	return m.Store.RecountBlocks()
}

// countAmbiguousBlocks raises the count of each forked writer to its greatest sequence number in the log, the holes' heads and the state.
func (m *Migration) countAmbiguousBlocks(ctx context.Context, limits forkLimits) error {
	f := m.Store.GetFrontier()
	greatest := map[causal.Space]map[block.Writer]causal.Entry{causal.Merged: {}, causal.Unstored: {}}
	addBlock := func(dot block.Dot, hashPrefix uint64, isStored bool) {
		for space, entries := range greatest {
			if limits.isAmbiguous(dot) && (space == causal.Merged || !isStored) && dot.Sequence > entries[dot.Writer].Count {
				entries[dot.Writer] = causal.NewEntry(dot, hashPrefix, f.End-1)
			}
		}
	}
	for _, hole := range f.Holes {
		for _, head := range hole.Heads {
			addBlock(head.Dot, head.Hash.ID().HashPrefix(), false)
		}
	}
	if err := m.visitPacks(ctx, mergelog.Range{End: f.End}, mergelog.DecodeLinks, func(source *mergelog.Pack, visited mergelog.Range) error {
		for position := visited.First; position < visited.End; position++ {
			link := source.GetBlockLink(int(position - source.First))
			addBlock(link.Dot, link.Hash.ID().HashPrefix(), true)
		}
		return nil
	}); err != nil {
		return err
	}
	if err := m.Index.Visit([]byte{keyspace.State}, func(key, value []byte) error {
		entry := state.DecodeEntry(key, value)
		addBlock(entry.Dot, entry.Version.HashPrefix, !entry.IsInstalled() && !f.IsInHole(entry.Position))
		return ctx.Err()
	}); err != nil {
		return err
	}
	var mutations []mergelog.Mutation
	for _, space := range []causal.Space{causal.Merged, causal.Unstored} {
		for _, writer := range slices.Sorted(maps.Keys(greatest[space])) {
			value, err := m.Index.Get([]byte(space.MakeKey(writer)))
			if err != nil {
				return err
			}
			if entry := greatest[space][writer]; entry.Count > causal.DecodeEntry(writer, value).Count {
				mutations = append(mutations, space.MakeMutation(entry))
			}
		}
	}
	return m.Store.Commit(mutations...)
}

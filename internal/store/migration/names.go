package migration

import (
	"bytes"
	"context"
	"slices"

	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

const (
	// maxNameBatchBytes limits the memory of the names that one run sorts.
	maxNameBatchBytes = 12 << 20
	// bytesPerName is the size of a keyName without its key.
	bytesPerName = 40
)

type keyName struct {
	key  []byte
	name state.Name
}

// deriveNames writes the name of each version that a stored block supersedes. Filled blocks have the highest positions.
func (m *Migration) deriveNames(ctx context.Context) error {
	f := m.Store.GetFrontier()
	ranges := []mergelog.Range{{End: f.End}}
	for _, fill := range f.Fills {
		ranges = append(ranges, fill.Positions)
	}
	var batch []keyName
	batchBytes := 0
	for _, positions := range ranges {
		positions.First = max(positions.First, m.cursor)
		if err := m.visitPacks(ctx, positions, mergelog.DecodeKeys, func(source *mergelog.Pack, visited mergelog.Range) error {
			for _, content := range source.Blocks[visited.First-source.First : visited.End-source.First] {
				for _, operation := range content.Operations {
					if len(operation.Supersedes) == 0 {
						continue
					}
					key := bytes.Clone(operation.Key)
					for _, version := range operation.Supersedes {
						batch = append(batch, keyName{key, state.MakeName(version)})
					}
					batchBytes += len(key) + len(operation.Supersedes)*bytesPerName
				}
			}
			if batchBytes < maxNameBatchBytes {
				return nil
			}
			if err := m.writeNames(batch); err != nil {
				return err
			}
			batch, batchBytes = batch[:0], 0
			return m.saveProgress(visited.End)
		}); err != nil {
			return err
		}
	}
	return m.writeNames(batch)
}

func (m *Migration) writeNames(batch []keyName) error {
	if len(batch) == 0 {
		return nil
	}
	slices.SortFunc(batch, func(a, b keyName) int {
		if order := bytes.Compare(a.key, b.key); order != 0 {
			return order
		}
		return a.name.Compare(b.name)
	})
	return m.Store.WriteIndex(func(run *index.Run) error {
		writer := state.NameWriter{Run: run}
		for i, current := range batch {
			if i == 0 || current.name != batch[i-1].name || !bytes.Equal(current.key, batch[i-1].key) {
				writer.Put(current.key, state.NameSet{Names: []state.Name{current.name}})
			}
		}
		return nil
	})
}

// setFloors raises the floor of each key to its greatest entry, if a block that is not stored may have superseded a version.
// A version with a dot then merges by that dot, as it did in the earlier formats.
func (m *Migration) setFloors(ctx context.Context) error {
	if f := m.Store.GetFrontier(); len(f.Holes) == 0 && m.Store.CountDamaged() == 0 {
		return nil
	}
	return m.Store.WriteIndex(func(run *index.Run) error {
		writer := state.NameWriter{Run: run}
		var key, previousKey []byte
		var greatest state.NameSet
		err := m.Index.Visit([]byte{keyspace.State}, func(indexKey, value []byte) error {
			if key = keyspace.AppendUserKey(key[:0], indexKey); !bytes.Equal(key, previousKey) {
				writer.Put(previousKey, greatest)
				previousKey = append(previousKey[:0], key...)
			}
			greatest.Floor = state.MakeName(state.DecodeEntry(indexKey, value).Version)
			return ctx.Err()
		})
		writer.Put(previousKey, greatest)
		return err
	})
}

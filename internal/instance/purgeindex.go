package instance

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/store"
)

// purgeIndex lists the stored blocks that have purges. No version refers to a purged tombstone, so only those blocks lead to one.
// Its first use after a purge reads the keys of the whole history, and later uses read only the new blocks.
type purgeIndex struct {
	// mutex is held for one pack at a time.
	mutex     sync.Mutex
	traversal *dag.Traversal
	// filledCounts has the number of filled blocks that traversal has found in each incomplete hole, by the end of the hole.
	filledCounts map[uint64]uint64
	// blocks is only appended to, or replaced.
	blocks []PurgeBlock
}

// PurgeBlock locates a stored block that has purges.
type PurgeBlock struct {
	Position          uint64
	firstKey, lastKey []byte
	// MaxTime is the time of the greatest tombstone.
	MaxTime uint64
}

// ListPurgeBlocks returns the stored blocks with purges that were merged before the call.
func (g *Gate) ListPurgeBlocks(ctx context.Context, run *Run) (blocks []PurgeBlock, err error) {
	index, view := &run.purgeIndex, run.Store.View()
	for isFirstStep, isDone := true, !view.Purges.Exist(); err == nil && !isDone; isFirstStep = false {
		err = errors.Join(ctx.Err(), g.UseRun(run, func() (err error) {
			index.mutex.Lock()
			defer index.mutex.Unlock()
			if index.traversal == nil || isFirstStep && index.hasMissedFill(view) {
				index.filledCounts, index.blocks = make(map[uint64]uint64), nil
				if index.traversal, err = dag.NewTraversal(run.Store, nil); err != nil {
					return err
				}
			}
			if isDone, err = index.readNextPack(view.End); err != nil {
				index.traversal = nil // It has passed the blocks that failed.
			}
			blocks = index.blocks
			return err
		}))
	}
	return blocks, err
}

func (x *purgeIndex) hasMissedFill(view *store.View) bool {
	return slices.ContainsFunc(view.Holes, func(hole store.Hole) bool {
		count, isEntered := x.filledCounts[hole.End]
		return isEntered && view.Fills.FindFill(hole).Positions.Len() > count
	})
}

func (x *purgeIndex) readNextPack(end uint64) (isDone bool, err error) {
	visit, err := x.traversal.Next(end)
	switch {
	case err != nil:
		return false, err
	case visit.Hole != nil:
		if fill, _ := x.traversal.EnterHole(*visit.Hole); len(fill.Missing) > 0 {
			x.filledCounts[visit.Hole.End] = fill.Positions.Len()
		}
		return false, nil
	case visit.Source == nil:
		return true, nil
	}
	if err := visit.Source.DecodeKeys(); err != nil {
		return false, err
	}
	for _, i := range visit.Indexes {
		operations := visit.Source.Blocks[i].Operations
		hasPurge, maxTime := false, uint64(0)
		for j := range operations {
			if operations[j].Purged {
				hasPurge, maxTime = true, max(maxTime, GetMaxTombstoneTime(&operations[j]))
			}
		}
		if hasPurge {
			firstKey, lastKey := bytes.Clone(operations[0].Key), bytes.Clone(operations[len(operations)-1].Key)
			x.blocks = append(x.blocks, PurgeBlock{visit.Source.First + uint64(i), firstKey, lastKey, maxTime})
		}
	}
	return false, nil
}

// GetMaxTombstoneTime returns the time of the greatest version that purge supersedes.
func GetMaxTombstoneTime(purge *block.Operation) uint64 {
	return purge.Supersedes[len(purge.Supersedes)-1].Time
}

// HasPurgeFrom reports whether view may have merged a purge at log position first or later.
func HasPurgeFrom(view *store.View, first uint64) bool {
	return view.Purges.Exist() && first < view.Purges.MergedEnd
}

// MayLackPurge reports whether an unstored block after position may be a purge, or a delete that is purged.
func MayLackPurge(view *store.View, position uint64) bool {
	return view.Purges.Exist() && slices.ContainsFunc(view.Holes, func(hole store.Hole) bool {
		isLater := position < hole.End || store.IsFilledPosition(position) && store.GetFilledHoleEnd(position) <= hole.End
		return isLater && HasPurgeFrom(view, hole.First) && view.Fills.CountUnstored(hole) > 0
	})
}

// ListPurgedTombstones returns the tombstones of key that the stored blocks have purged for which isIncluded holds.
func (g *Gate) ListPurgedTombstones(ctx context.Context, run *Run, key []byte, isIncluded func(PurgeBlock) bool) (purged []block.Version, err error) {
	blocks, err := g.ListPurgeBlocks(ctx, run)
	for i := 0; i < len(blocks) && err == nil; i++ {
		if bytes.Compare(key, blocks[i].firstKey) < 0 || bytes.Compare(key, blocks[i].lastKey) > 0 || !isIncluded(blocks[i]) {
			continue
		}
		err = errors.Join(ctx.Err(), g.UseRun(run, func() error {
			g.ReadBudget.HistorySlots <- struct{}{}
			defer func() { <-g.ReadBudget.HistorySlots }()
			return VisitPurges(run.Store, blocks[i].Position, func(purgedKey []byte, tombstones []block.Version) {
				if bytes.Equal(purgedKey, key) {
					purged = append(purged, tombstones...)
				}
			})
		}))
	}
	return purged, err
}

// VisitPurges calls visit with each purge in the block at position, unless that has been pruned. visit must copy what it keeps.
func VisitPurges(replicaStore *store.Store, position uint64, visit func(key []byte, tombstones []block.Version)) error {
	source, err := replicaStore.ReadPack(position, store.DecodePayload)
	if errors.Is(err, store.ErrPruned) {
		return nil
	}
	if err == nil {
		err = source.DecodeKeys()
	}
	if err != nil {
		return err
	}
	for _, operation := range source.Blocks[position-source.First].Operations {
		if operation.Purged {
			visit(operation.Key, operation.Supersedes)
		}
	}
	return nil
}

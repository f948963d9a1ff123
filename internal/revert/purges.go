package revert

import (
	"bytes"
	"context"
	"errors"
	"math/big"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/keyhistory"
	"github.com/norvane/dagkv/internal/store"
)

// A revert acts as if no selected tombstone had been purged. Each write of a key whose block descends
// from a purge would then have superseded its tombstones, and every other write would be concurrent with them.

// keyPurge is one purge of a listed key.
type keyPurge struct {
	position   uint64
	tombstones []block.Version
}

// purgeAncestry records from which tracked purge blocks each block descends. Blocks must be added after their parents.
type purgeAncestry struct {
	// bitIndexes has the bit of each tracked purge block in a mask, by position.
	bitIndexes map[uint64]int
	// groups partition descendants, which are the positions with a mask other than 0.
	groups      []*descendantGroup
	descendants roaring64.Bitmap
}

type descendantGroup struct {
	mask      big.Int
	positions roaring64.Bitmap
}

// addBlock sets mask to the tracked purges among block index of source and its stored ancestors.
func (a *purgeAncestry) addBlock(log *store.Store, source *store.LogPack, index int, isTracked bool, mask *big.Int) error {
	if mask.SetUint64(0); len(a.groups) == 0 && !isTracked {
		return nil
	}
	for _, parent := range source.Parents(index) {
		position, found, err := log.FindParentPosition(source, parent)
		if err != nil {
			return err
		}
		if found && a.descendants.Contains(position) {
			mask.Or(mask, &a.findGroup(func(group *descendantGroup) bool { return group.positions.Contains(position) }).mask)
		}
	}
	position := source.First + uint64(index)
	if isTracked {
		bitIndex := len(a.bitIndexes)
		a.bitIndexes[position] = bitIndex
		mask.SetBit(mask, bitIndex, 1)
	}
	if mask.Sign() == 0 {
		return nil
	}
	group := a.findGroup(func(group *descendantGroup) bool { return group.mask.Cmp(mask) == 0 })
	if group == nil {
		group = &descendantGroup{}
		group.mask.Set(mask)
		a.groups = append(a.groups, group)
	}
	group.positions.Add(position)
	a.descendants.Add(position)
	return nil
}

// findGroup starts with the newest group, which has most new blocks.
func (a *purgeAncestry) findGroup(isMatch func(*descendantGroup) bool) *descendantGroup {
	for _, group := range slices.Backward(a.groups) {
		if isMatch(group) {
			return group
		}
	}
	return nil
}

// trackPurges tracks the block at index of source if it purges a listed key, and records which purges its unselected writes follow.
func (r *reverter) trackPurges(source *store.LogPack, index int, isSelected bool) error {
	operations := source.Blocks[index].Operations
	isTracked := slices.ContainsFunc(operations, func(operation block.Operation) bool { return operation.Purged && r.isListed[string(operation.Key)] })
	var mask big.Int
	if err := r.ancestry.addBlock(r.run.Store, source, index, isTracked, &mask); err != nil || mask.Sign() == 0 {
		return err
	}
	for _, operation := range operations {
		followed := r.followedPurges[string(operation.Key)]
		if operation.Purged && followed == nil && r.isListed[string(operation.Key)] {
			r.followedPurges[string(operation.Key)] = new(big.Int)
		} else if !operation.Purged && followed != nil && !isSelected && new(big.Int).AndNot(&mask, followed).Sign() != 0 {
			followed.Or(followed, &mask)
			r.isPlanOutdated = true
		}
	}
	return nil
}

// isSupersededAfterPurge reports whether an unselected write of key descends from a purge of tombstone.
func (r *reverter) isSupersededAfterPurge(key []byte, tombstone block.Version) bool {
	followed := r.followedPurges[string(key)]
	return followed != nil && slices.ContainsFunc(r.purges[string(key)], func(purge keyPurge) bool {
		bitIndex, isTracked := r.ancestry.bitIndexes[purge.position]
		return isTracked && followed.Bit(bitIndex) == 1 && slices.Contains(purge.tombstones, tombstone)
	})
}

// updatePurges reads the blocks that are new since its last call, and sets isPlanOutdated if they change what is known of a listed key's purges.
func (r *reverter) updatePurges(ctx context.Context) error {
	if !r.run.Store.View().Purges.Exist() {
		return nil
	}
	blocks, err := r.table.ListPurgeBlocks(ctx, r.run)
	for i := 0; i < len(blocks) && err == nil; i++ {
		if !r.purgePositions.CheckedAdd(blocks[i].Position) {
			continue
		}
		err = errors.Join(ctx.Err(), r.table.UseRun(r.run, func() error {
			return instance.VisitPurges(r.run.Store, blocks[i].Position, func(key []byte, tombstones []block.Version) {
				if r.isListed[string(key)] {
					r.purges[string(key)] = append(r.purges[string(key)], keyPurge{blocks[i].Position, slices.Clone(tombstones)})
					r.isPlanOutdated = true
				}
			})
		}))
	}
	if err != nil {
		return err
	}
	return r.visitBlocks(ctx, r.trackPurges)
}

// mayHavePurged reports whether a merged purge may have superseded a version from minTime on, of a key with prefix, or of prefix itself if isWholeKey.
// Until the markers are collected, they name each purged key, also if the purge is not stored.
func mayHavePurged(replicaStore *store.Store, prefix []byte, isWholeKey bool, minTime uint64) (_ bool, err error) {
	if purges := replicaStore.View().Purges; !purges.MayHaveSuperseded(block.Version{Time: minTime}) {
		return false, nil
	}
	scanner, err := replicaStore.NewScanner(prefix, nil)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	scanner.IncludeMarkers(0)
	for replicaStore.View().Purges.CollectedEnd == 0 {
		key, entries, err := scanner.Next()
		if key == nil || err != nil || isWholeKey && len(key) > len(prefix) {
			return false, err
		}
		if slices.ContainsFunc(entries, func(entry store.Entry) bool { return entry.Purged }) {
			break
		}
	}
	return true, nil
}

// mayLackPurge reports whether an unstored block after position may have purged a version of the walk's key from minTime on.
func (w *revertWalk) mayLackPurge(position, minTime uint64) (bool, error) {
	if !instance.MayLackPurge(w.walk.Store.View(), position) {
		return false, nil
	}
	return mayHavePurged(w.walk.Store, w.walk.Key, true, minTime)
}

// classifyLaterWrite returns the outcome for a key whose selected writes are all superseded. It ends the walk.
//
// Without the purge, an earlier revert would have kept a tombstone that lost against the restored version. No block tells such a revert
// from an edit. But a winner that repeats a version which won against the tombstone, and did not follow it, is as without that delete.
func (w *revertWalk) classifyLaterWrite(winner keyhistory.Step) (Outcome, error) {
	if len(w.followedTombstones) == 0 || !winner.HasBlock {
		return Edited, nil
	}
	newest, value := slices.MaxFunc(w.followedTombstones, block.Version.Compare), bytes.Clone(winner.Value)
	for w.walk.Pending = slices.Clone(winner.SupersededVersions); len(w.walk.Pending) > 0; {
		version := w.walk.RemoveNext()
		if version.Compare(newest) <= 0 {
			break
		}
		step, err := w.readVersion(version)
		if err != nil {
			return "", err
		}
		isConcurrent := step.HasBlock && !w.ancestry.descendants.Contains(step.Position) && !w.isSelected(step.Author, step.WriteTime)
		if isConcurrent && step.Deleted == winner.Deleted && bytes.Equal(step.Value, value) {
			return Unchanged, nil
		}
		w.walk.AddPending(step.SupersededVersions)
	}
	return Edited, nil
}

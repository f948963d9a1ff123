// Package keyhistory follows the versions of one key through the stored blocks.
package keyhistory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
)

// Stream implements dagkv.Node.History.
func Stream(ctx context.Context, table *keyvalue.Table, key string, options api.VersionOptions) iter.Seq2[api.KeyVersion, error] {
	return func(yield func(api.KeyVersion, error) bool) {
		if options.Limit < 0 {
			yield(api.KeyVersion{}, fmt.Errorf("%w: limit %d is negative", api.ErrInvalid, options.Limit))
			return
		}
		walk, err := startHistory(ctx, table, key)
		for count := 0; err == nil && len(walk.Pending) > 0; {
			var page []api.KeyVersion
			err = table.UseData(ctx, func() (err error) {
				page, err = readHistoryPage(table, walk, options.StartAfter)
				return err
			})
			for _, version := range page {
				if count++; !yield(version, nil) || count == options.Limit {
					return
				}
			}
		}
		if err == nil {
			err = walk.checkHistoryEnd(options.StartAfter)
		}
		if err != nil {
			yield(api.KeyVersion{}, err)
		}
	}
}

// startHistory returns a walk from the live versions of key and from its purged tombstones.
func startHistory(ctx context.Context, table *keyvalue.Table, key string) (*Walk, error) {
	run, walk := table.GetRun(), &Walk{}
	walk.Start(run.Store, []byte(key), nil)
	err := table.UseVersions(ctx, key, func(live []store.Entry) error {
		walk.Start(run.Store, walk.Key, live)
		return nil
	})
	if err != nil && !errors.Is(err, api.ErrNotFound) {
		return nil, err
	}
	// A fill or a prune may change the holes while the purges are read, so both views count.
	earlierView := run.Store.View()
	tombstones, err := table.ListPurgedTombstones(ctx, run, walk.Key, func(instance.PurgeBlock) bool { return true })
	if err != nil {
		return nil, err
	}
	err = table.UseRun(run, func() error { return walk.addStoredPending(tombstones) })
	walk.hasUnreportedGap = instance.MayLackPurge(earlierView, 0) || instance.MayLackPurge(run.Store.View(), 0)
	return walk, err
}

// checkHistoryEnd returns the error with which a history ends once no version is pending.
func (w *Walk) checkHistoryEnd(startAfter api.Version) error {
	isAbsent := len(w.live) == 0 && !w.hasReadContent
	if w.hasUnreportedGap && (!isAbsent || startAfter != "") {
		return fmt.Errorf("%w: this node does not store the rest of the history of key %q; read it from its start, or use a relay that keeps all history",
			api.ErrCursorExpired, w.Key)
	} else if isAbsent {
		return api.ErrNotFound
	}
	return nil
}

// readHistoryPage leaves no pack in walk, so that a stalled consumer retains none.
func readHistoryPage(table *keyvalue.Table, walk *Walk, startAfter api.Version) (page []api.KeyVersion, err error) {
	if walk.Store != table.Store {
		return nil, instance.ErrRebuilding
	}
	table.ReadBudget.HistorySlots <- struct{}{}
	defer func() { <-table.ReadBudget.HistorySlots }()
	defer func() { walk.Source = nil }()
	// The count bounds the time for which the slot is held, since each version may need another pack.
	const maxVersionCount = 16
	for count, sizeBytes := 0, 0; len(walk.Pending) > 0 && count < maxVersionCount && sizeBytes < keyvalue.VersionPageBytes; count++ {
		step, err := walk.ReadVersion(walk.RemoveNext())
		if err != nil {
			return page, err
		}
		if !step.HasContent {
			walk.hasUnreportedGap = walk.hasUnreportedGap || walk.mayLackBlocks()
			continue
		}
		walk.hasReadContent = true
		if step.Truncated, err = walk.addSuperseded(step); err != nil {
			return page, err
		}
		if startAfter != "" && step.Version >= startAfter {
			// It may not have been truncated when an earlier page listed it.
			walk.hasUnreportedGap = walk.hasUnreportedGap || step.Truncated
			continue
		}
		if len(walk.Pending) == 0 && walk.hasUnreportedGap {
			step.Truncated, walk.hasUnreportedGap = true, false
		}
		superseded := make([]api.Version, len(step.SupersededVersions))
		for i, version := range step.SupersededVersions {
			superseded[i] = api.Version(version.String())
		}
		step.Supersedes = api.JoinVersions(superseded)
		step.Value, step.Time = bytes.Clone(step.Value), step.WriteTime
		page, sizeBytes = append(page, step.KeyVersion), sizeBytes+len(step.Value)
	}
	return page, nil
}

// Walk follows the versions of one key through those that they supersede, which are lesser.
type Walk struct {
	Store *store.Store
	Key   []byte
	live  []store.Entry
	// Pending ascends.
	Pending []block.Version
	// Source is the pack that was last read.
	Source *store.LogPack
	// hasReadContent says that a history has found a version that is live or stored.
	hasReadContent bool
	// hasUnreportedGap says that a history may omit versions for which it has yielded no Truncated one.
	hasUnreportedGap bool
}

// Step is one version. Its Value must not be modified.
type Step struct {
	api.KeyVersion
	BlockVersion block.Version
	// Position is that of the block, if HasBlock.
	Position uint64
	// HasContent holds for a version that is live or whose block is stored. HasBlock holds for the latter, which has supersedes.
	HasContent, HasBlock bool
	SupersededVersions   []block.Version
	// HasUnknownPredecessors says that the version may come from another dataset, or from the index of a store that had lost its block.
	// SupersededVersions may omit them, and may have earlier ones, also without a block in this dataset.
	HasUnknownPredecessors bool
	// WriteTime is the time of the block, which a superseded version from a fast clock does not raise. Without the block it is Time.
	WriteTime time.Time
}

// Start makes the live versions of key the pending ones.
func (w *Walk) Start(replicaStore *store.Store, key []byte, live []store.Entry) {
	w.Store, w.Key, w.live, w.Pending = replicaStore, key, live, nil
	for _, entry := range slices.Backward(live) {
		w.Pending = append(w.Pending, entry.Version)
	}
}

// AddPending adds the versions that are not pending yet.
func (w *Walk) AddPending(versions []block.Version) {
	for _, version := range versions {
		if index, found := slices.BinarySearchFunc(w.Pending, version, block.Version.Compare); !found {
			w.Pending = slices.Insert(w.Pending, index, version)
		}
	}
}

// RemoveNext removes the greatest pending version.
func (w *Walk) RemoveNext() block.Version {
	version := w.Pending[len(w.Pending)-1]
	w.Pending = w.Pending[:len(w.Pending)-1]
	return version
}

func (w *Walk) findLive(version block.Version) (index int, isLive bool) {
	return slices.BinarySearchFunc(w.live, version, func(entry store.Entry, target block.Version) int { return target.Compare(entry.Version) })
}

// IsLive reports whether version was live at the start of the walk.
func (w *Walk) IsLive(version block.Version) bool {
	_, isLive := w.findLive(version)
	return isLive
}

// ReadVersion returns what this replica stores of version.
func (w *Walk) ReadVersion(version block.Version) (step Step, err error) {
	step.BlockVersion, step.Version, step.Time = version, api.Version(version.String()), api.ConvertBlockTime(version.Time)
	step.WriteTime = step.Time
	w.Store.LockPositions()
	defer w.Store.UnlockPositions()
	positions, err := w.Store.FindVersionPositions(w.Key, version)
	if err != nil {
		return step, err
	}
	for _, position := range positions {
		if err = w.ReadBlock(position, version, &step); step.HasBlock || err != nil && !errors.Is(err, store.ErrPruned) {
			return step, err
		}
	}
	index, isLive := w.findLive(version)
	if !isLive {
		return step, nil
	}
	content, err := w.Store.ReadContent(w.Key, w.live[index])
	if errors.Is(err, store.ErrPruned) {
		return step, nil // It has been superseded since the start.
	}
	step.setContent(content, w.live[index].Deleted)
	return step, err
}

// addSuperseded adds the stored versions that step has superseded to pending, and returns isTruncatedAt(step).
func (w *Walk) addSuperseded(step Step) (isTruncated bool, err error) {
	if isTruncated, err = w.isTruncatedAt(step); err != nil {
		return false, err
	} else if isTruncated {
		return true, w.addStoredPending(step.SupersededVersions)
	}
	w.AddPending(step.SupersededVersions)
	return false, nil
}

// addStoredPending omits the versions whose blocks are not stored, so a pending version without content has been pruned during the walk.
func (w *Walk) addStoredPending(versions []block.Version) error {
	for i, version := range versions {
		if isUnstored, err := w.isUnstored(version); err != nil {
			return err
		} else if !isUnstored {
			w.AddPending(versions[i : i+1])
		}
	}
	return nil
}

// isTruncatedAt reports whether step has unknown predecessors, or its block is not stored, or that of a version that it superseded.
func (w *Walk) isTruncatedAt(step Step) (bool, error) {
	for _, version := range step.SupersededVersions {
		if isUnstored, err := w.isUnstored(version); isUnstored || err != nil {
			return isUnstored, err
		}
	}
	return !step.HasBlock || step.HasUnknownPredecessors, nil
}

func (w *Walk) mayLackBlocks() bool {
	return len(w.Store.View().Holes) > 0 || w.Store.IsReleased(0)
}

// isUnstored reports whether a replica that may lack blocks lacks that of version.
func (w *Walk) isUnstored(version block.Version) (bool, error) {
	if !w.mayLackBlocks() {
		return false, nil
	}
	return w.lacksBlock(version)
}

// OmitForeignVersions removes from the superseded versions of a step with unknown predecessors those that this dataset has never had.
// A replica that may lack blocks cannot tell them from pruned ones, and keeps them.
func (w *Walk) OmitForeignVersions(step *Step) error {
	if !step.HasUnknownPredecessors || w.mayLackBlocks() {
		return nil
	}
	w.Store.LockPositions()
	defer w.Store.UnlockPositions()
	var stored []block.Version
	for _, version := range step.SupersededVersions {
		if isForeign, err := w.lacksBlock(version); err != nil {
			return err
		} else if !isForeign {
			stored = append(stored, version)
		}
	}
	step.SupersededVersions = stored
	return nil
}

func (w *Walk) lacksBlock(version block.Version) (bool, error) {
	positions, err := w.Store.FindVersionPositions(w.Key, version)
	if err != nil {
		return false, err
	}
	for _, position := range positions {
		link, err := w.Store.ReadLink(position)
		if errors.Is(err, store.ErrPruned) || w.Store.View().IsUnstored(position) || w.Store.IsReleased(position) {
			continue
		}
		if err != nil || link.Hash.ID().HashPrefix() == version.HashPrefix {
			return false, err
		}
		var carried Step
		if err := w.ReadBlock(position, version, &carried); carried.HasBlock || err != nil && !errors.Is(err, store.ErrPruned) {
			return false, err
		}
	}
	return true, nil
}

// ReadBlock completes step if the block at position wrote version.
func (w *Walk) ReadBlock(position uint64, version block.Version, step *Step) (err error) {
	if w.Source == nil || !w.Source.Range().Contains(position) {
		if w.Source, err = w.Store.ReadPack(position, store.DecodeValues); w.Store.IsReleased(position) {
			w.Source = nil
			return store.ErrPruned
		} else if err != nil {
			return err
		}
	}
	content, hash := &w.Source.Blocks[position-w.Source.First], &w.Source.Hashes()[position-w.Source.First]
	index, found := slices.BinarySearchFunc(content.Operations, w.Key, func(operation block.Operation, key []byte) int { return bytes.Compare(operation.Key, key) })
	if found && content.GetVersion(index, hash) == version {
		operation := &content.Operations[index]
		step.HasBlock, step.Position, step.SupersededVersions, step.WriteTime = true, position, operation.Supersedes, api.ConvertBlockTime(content.Time)
		step.HasUnknownPredecessors = content.MayLackPredecessors()
		step.setContent(store.Content{Author: content.Author, Value: operation.Value}, operation.Deleted)
	}
	return nil
}

func (s *Step) setContent(content store.Content, isDeleted bool) {
	s.HasContent, s.Author, s.Deleted = true, string(content.Author), isDeleted
	if s.Value = content.Value; isDeleted {
		s.Value = nil
	} else if s.Value == nil {
		s.Value = []byte{}
	}
}

package dagkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// History yields the versions of key that this replica retains, superseded ones included, newest first. It reads one block
// per version, and cannot look behind a block that it does not store: see KeyVersion.Truncated.
// A key without any retained version gives ErrNotFound. If versions may be missing and no version is left that could be Truncated,
// as after a prune during the iteration or between two pages, it ends with ErrCursorExpired.
func (n *Node) History(ctx context.Context, key string, options VersionOptions) iter.Seq2[KeyVersion, error] {
	return func(yield func(KeyVersion, error) bool) {
		if options.Limit < 0 {
			yield(KeyVersion{}, fmt.Errorf("%w: limit %d is negative", ErrInvalid, options.Limit))
			return
		}
		walk, err := n.startHistory(ctx, key)
		for count := 0; err == nil && len(walk.pending) > 0; {
			var page []KeyVersion
			err = n.useData(ctx, func() (err error) {
				page, err = n.readHistoryPage(walk, options.StartAfter)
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
			yield(KeyVersion{}, err)
		}
	}
}

// startHistory returns a walk from the live versions of key and from its purged tombstones.
func (n *Node) startHistory(ctx context.Context, key string) (*versionWalk, error) {
	run, walk := n.getRun(), &versionWalk{}
	walk.start(run.store, []byte(key), nil)
	err := n.useVersions(ctx, key, func(live []store.Entry) error {
		walk.start(run.store, walk.key, live)
		return nil
	})
	if err != nil && !errors.Is(err, ErrNotFound) {
		return nil, err
	}
	// A fill or a prune may change the holes while the purges are read, so both views count.
	earlierView := run.store.View()
	tombstones, err := n.listPurgedTombstones(ctx, run, walk.key, func(purgeBlock) bool { return true })
	if err != nil {
		return nil, err
	}
	err = n.useRun(run, func() error { return walk.addStoredPending(tombstones) })
	walk.hasUnreportedGap = mayLackPurge(earlierView, 0) || mayLackPurge(run.store.View(), 0)
	return walk, err
}

// checkHistoryEnd returns the error with which a history ends once no version is pending.
func (w *versionWalk) checkHistoryEnd(startAfter Version) error {
	isAbsent := len(w.live) == 0 && !w.hasReadContent
	if w.hasUnreportedGap && (!isAbsent || startAfter != "") {
		return fmt.Errorf("%w: this node does not store the rest of the history of key %q; read it from its start, or use a relay that keeps all history",
			ErrCursorExpired, w.key)
	} else if isAbsent {
		return ErrNotFound
	}
	return nil
}

// readHistoryPage leaves no pack in walk, so that a stalled consumer retains none.
func (n *Node) readHistoryPage(walk *versionWalk, startAfter Version) (page []KeyVersion, err error) {
	if walk.store != n.store {
		return nil, errRebuilding
	}
	n.readBudget.historySlots <- struct{}{}
	defer func() { <-n.readBudget.historySlots }()
	defer func() { walk.source = nil }()
	// The count bounds the time for which the slot is held, since each version may need another pack.
	const maxVersionCount = 16
	for count, sizeBytes := 0, 0; len(walk.pending) > 0 && count < maxVersionCount && sizeBytes < versionPageBytes; count++ {
		step, err := walk.readVersion(walk.removeNext())
		if err != nil {
			return page, err
		}
		if !step.hasContent {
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
		if len(walk.pending) == 0 && walk.hasUnreportedGap {
			step.Truncated, walk.hasUnreportedGap = true, false
		}
		superseded := make([]Version, len(step.supersedes))
		for i, version := range step.supersedes {
			superseded[i] = Version(version.String())
		}
		step.Supersedes = JoinVersions(superseded)
		step.Value, step.Time = bytes.Clone(step.Value), step.writeTime
		page, sizeBytes = append(page, step.KeyVersion), sizeBytes+len(step.Value)
	}
	return page, nil
}

// versionWalk follows the versions of one key through those that they supersede, which are lesser.
type versionWalk struct {
	store *store.Store
	key   []byte
	live  []store.Entry
	// pending ascends.
	pending []block.Version
	// source is the pack that was last read.
	source *store.LogPack
	// hasReadContent says that a history has found a version that is live or stored.
	hasReadContent bool
	// hasUnreportedGap says that a history may omit versions for which it has yielded no Truncated one.
	hasUnreportedGap bool
}

// walkStep is one version. Its Value must not be modified.
type walkStep struct {
	KeyVersion
	version block.Version
	// position is that of the block, if hasBlock.
	position uint64
	// hasContent holds for a version that is live or whose block is stored. hasBlock holds for the latter, which has supersedes.
	hasContent, hasBlock bool
	supersedes           []block.Version
	// writeTime is the time of the block, which a superseded version from a fast clock does not raise. Without the block it is Time.
	writeTime time.Time
}

func (w *versionWalk) start(replicaStore *store.Store, key []byte, live []store.Entry) {
	w.store, w.key, w.live, w.pending = replicaStore, key, live, nil
	for _, entry := range slices.Backward(live) {
		w.pending = append(w.pending, entry.Version)
	}
}

func (w *versionWalk) addPending(versions []block.Version) {
	for _, version := range versions {
		if index, found := slices.BinarySearchFunc(w.pending, version, block.Version.Compare); !found {
			w.pending = slices.Insert(w.pending, index, version)
		}
	}
}

// removeNext removes the greatest pending version.
func (w *versionWalk) removeNext() block.Version {
	version := w.pending[len(w.pending)-1]
	w.pending = w.pending[:len(w.pending)-1]
	return version
}

func (w *versionWalk) findLive(version block.Version) (index int, isLive bool) {
	return slices.BinarySearchFunc(w.live, version, func(entry store.Entry, target block.Version) int { return target.Compare(entry.Version) })
}

func (w *versionWalk) isLive(version block.Version) bool {
	_, isLive := w.findLive(version)
	return isLive
}

func (w *versionWalk) readVersion(version block.Version) (step walkStep, err error) {
	step.version, step.Version, step.Time = version, Version(version.String()), convertBlockTime(version.Time)
	step.writeTime = step.Time
	w.store.LockPositions()
	defer w.store.UnlockPositions()
	positions, err := w.store.FindVersionPositions(w.key, version)
	if err != nil {
		return step, err
	}
	for _, position := range positions {
		if err = w.readBlock(position, version, &step); step.hasBlock || err != nil && !errors.Is(err, store.ErrPruned) {
			return step, err
		}
	}
	index, isLive := w.findLive(version)
	if !isLive {
		return step, nil
	}
	content, err := w.store.ReadContent(w.key, w.live[index])
	if errors.Is(err, store.ErrPruned) {
		return step, nil // It has been superseded since the start.
	}
	step.setContent(content, w.live[index].Deleted)
	return step, err
}

// addSuperseded adds the stored versions that step has superseded to pending, and returns isTruncatedAt(step).
func (w *versionWalk) addSuperseded(step walkStep) (isTruncated bool, err error) {
	if isTruncated, err = w.isTruncatedAt(step); err != nil {
		return false, err
	} else if isTruncated {
		return true, w.addStoredPending(step.supersedes)
	}
	w.addPending(step.supersedes)
	return false, nil
}

// addStoredPending omits the versions whose blocks are not stored, so a pending version without content has been pruned during the walk.
func (w *versionWalk) addStoredPending(versions []block.Version) error {
	for i, version := range versions {
		if isUnstored, err := w.isUnstored(version); err != nil {
			return err
		} else if !isUnstored {
			w.addPending(versions[i : i+1])
		}
	}
	return nil
}

// isTruncatedAt reports whether the block of step is not stored, or that of a version that it superseded.
func (w *versionWalk) isTruncatedAt(step walkStep) (bool, error) {
	for _, version := range step.supersedes {
		if isUnstored, err := w.isUnstored(version); isUnstored || err != nil {
			return isUnstored, err
		}
	}
	return !step.hasBlock, nil
}

func (w *versionWalk) mayLackBlocks() bool {
	return len(w.store.View().Holes) > 0 || w.store.IsReleased(0)
}

// isUnstored reports whether a replica that may lack blocks lacks that of version.
func (w *versionWalk) isUnstored(version block.Version) (bool, error) {
	if !w.mayLackBlocks() {
		return false, nil
	}
	positions, err := w.store.FindVersionPositions(w.key, version)
	if err != nil {
		return false, err
	}
	for _, position := range positions {
		link, err := w.store.ReadLink(position)
		if errors.Is(err, store.ErrPruned) || w.store.View().IsUnstored(position) || w.store.IsReleased(position) {
			continue
		}
		if err != nil || link.Hash.ID().HashPrefix() == version.HashPrefix {
			return false, err
		}
		var carried walkStep
		if err := w.readBlock(position, version, &carried); carried.hasBlock || err != nil && !errors.Is(err, store.ErrPruned) {
			return false, err
		}
	}
	return true, nil
}

// readBlock completes step if the block at position wrote version.
func (w *versionWalk) readBlock(position uint64, version block.Version, step *walkStep) (err error) {
	if w.source == nil || !w.source.Range().Contains(position) {
		if w.source, err = w.store.ReadPack(position, store.DecodeValues); w.store.IsReleased(position) {
			w.source = nil
			return store.ErrPruned
		} else if err != nil {
			return err
		}
	}
	content, hash := &w.source.Blocks[position-w.source.First], &w.source.Hashes()[position-w.source.First]
	index, found := slices.BinarySearchFunc(content.Operations, w.key, func(operation block.Operation, key []byte) int { return bytes.Compare(operation.Key, key) })
	if found && content.GetVersion(index, hash) == version {
		operation := &content.Operations[index]
		step.hasBlock, step.position, step.supersedes, step.writeTime = true, position, operation.Supersedes, convertBlockTime(content.Time)
		step.setContent(store.Content{Author: content.Author, Value: operation.Value}, operation.Deleted)
	}
	return nil
}

func (s *walkStep) setContent(content store.Content, isDeleted bool) {
	s.hasContent, s.Author, s.Deleted = true, string(content.Author), isDeleted
	if s.Value = content.Value; isDeleted {
		s.Value = nil
	} else if s.Value == nil {
		s.Value = []byte{}
	}
}

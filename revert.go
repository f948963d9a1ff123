package dagkv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

// revertKeyOverheadBytes is the memory of one listed key without its text.
const revertKeyOverheadBytes = 64

// RevertOptions selects the writes that Revert undoes. Author and Since are required.
type RevertOptions struct {
	// Author is the name of the device that wrote them.
	Author string
	// Since is the earliest time of their blocks, which follows the author's clock.
	Since  time.Time
	Prefix string
	// DryRun reports the outcomes, and writes nothing.
	DryRun bool
}

// RevertOutcome says what Revert does with one key.
type RevertOutcome string

// The outcomes.
const (
	// RevertRestored means that the key gets the value that it would have without the selected writes.
	RevertRestored RevertOutcome = "restored"
	// RevertDeleted means that the key had no value before them, and is deleted.
	RevertDeleted RevertOutcome = "deleted"
	// RevertUnchanged means that the key already is as before them.
	RevertUnchanged RevertOutcome = "unchanged"
	// RevertEdited means that the key is skipped, since later writes have superseded the selected ones.
	RevertEdited RevertOutcome = "edited"
	// RevertPruned means that the key is skipped, since this replica no longer has its earlier value.
	RevertPruned RevertOutcome = "pruned"
)

// RevertResult is the outcome for one key. Its JSON form is a line of POST /v1/revert.
type RevertResult struct {
	Key     string        `json:"key"`
	Outcome RevertOutcome `json:"outcome"`
	// Version is that of the new write, which is on stable storage. It is empty if there is none.
	Version Version `json:"version,omitzero"`
}

// Revert undoes the selected writes with new batches of this node, and yields each key that they wrote. It reads the whole
// stored history first. A large revert is several batches, and may be repeated after an interruption.
// If the keys exceed MaxResultBytes, it writes nothing and gives ErrTooLarge.
func (n *Node) Revert(ctx context.Context, options RevertOptions) iter.Seq2[RevertResult, error] {
	return func(yield func(RevertResult, error) bool) {
		r := &reverter{node: n, run: n.getRun(), options: options, prefix: []byte(options.Prefix), isListed: make(map[string]bool)}
		r.checkCanceled = func() error { return cmp.Or(ctx.Err(), context.Cause(r.run.running)) }
		if err := r.revertKeys(ctx, yield); err != nil {
			yield(RevertResult{}, err)
		}
	}
}

type reverter struct {
	node    *Node
	run     *replicaRun
	options RevertOptions
	prefix  []byte
	// checkCanceled fails once the context of the call or the run has ended.
	checkCanceled func() error
	// keys are in the order of the log, so that consecutive ones share packs.
	keys      []revertKey
	isListed  map[string]bool
	sizeBytes int
	walk      versionWalk
	// purged has the greatest purged tombstone of each of keys.
	purged map[string]block.Version
}

type revertKey struct {
	text string
	// isFirstOfBlock marks where a batch of the revert may end without splitting a selected one.
	isFirstOfBlock bool
}

func (r *reverter) revertKeys(ctx context.Context, yield func(RevertResult, error) bool) error {
	if r.options.Author == "" || r.options.Since.IsZero() {
		return fmt.Errorf("%w: a revert requires the author and the earliest time of the writes", ErrInvalid)
	}
	release, err := r.node.readBudget.acquirePackReader()
	if err != nil {
		return err
	}
	defer release()
	if err := r.listKeys(ctx); err != nil {
		return err
	}
	for len(r.keys) > 0 {
		var results []RevertResult
		err := r.node.useData(ctx, func() (err error) {
			results, err = r.revertBatch()
			return err
		})
		if errors.Is(err, ErrConditionFailed) {
			continue // A key has changed since it was planned.
		}
		for _, result := range results {
			if !yield(result, nil) {
				return nil
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reverter) isSelected(author string, at time.Time) bool {
	return author == r.options.Author && !at.Before(r.options.Since.Truncate(time.Millisecond))
}

func (r *reverter) addKey(key []byte, isFirstOfBlock bool) error {
	if !bytes.HasPrefix(key, r.prefix) || r.isListed[string(key)] {
		return nil
	}
	if r.sizeBytes += len(key) + revertKeyOverheadBytes; r.sizeBytes > r.node.MaxResultBytes() {
		return fmt.Errorf("%w: the selected writes have more than %d keys; use a relay, or one prefix at a time", ErrTooLarge, len(r.keys))
	}
	text := string(key)
	r.keys, r.isListed[text] = append(r.keys, revertKey{text, isFirstOfBlock}), true
	return nil
}

// listKeys reads the whole stored history, since a block may be merged at any time after it was written.
func (r *reverter) listKeys(ctx context.Context) error {
	if err := r.visitPacks(ctx, r.listPackKeys); err != nil {
		return err
	}
	err := r.node.useRun(r.run, func() error { return r.listUnstoredKeys(ctx) })
	if err != nil || len(r.keys) == 0 || !r.run.store.View().Purges.Exist() {
		return err
	}
	r.purged = make(map[string]block.Version)
	return r.visitPacks(ctx, r.listPackPurges)
}

func (r *reverter) listPackPurges(visit dag.Visit) error {
	if err := visit.Source.DecodeKeys(); err != nil {
		return err
	}
	for _, i := range visit.Indexes {
		for _, operation := range visit.Source.Blocks[i].Operations {
			if !operation.Purged || !r.isListed[string(operation.Key)] {
				continue
			}
			if key, tombstone := string(operation.Key), operation.Supersedes[len(operation.Supersedes)-1]; tombstone.Compare(r.purged[key]) > 0 {
				r.purged[key] = tombstone
			}
		}
	}
	return nil
}

func (r *reverter) visitPacks(ctx context.Context, visitPack func(dag.Visit) error) error {
	var traversal *dag.Traversal
	err := r.node.useData(ctx, func() (err error) {
		traversal, err = dag.NewTraversal(r.run.store, nil)
		return err
	})
	for end, isDone := r.run.store.View().End, false; err == nil && !isDone; {
		err = errors.Join(ctx.Err(), r.node.useRun(r.run, func() error {
			switch visit, err := traversal.Next(end); {
			case err != nil:
				return err
			case visit.Hole != nil:
				traversal.EnterHole(*visit.Hole)
				return nil
			case visit.Source != nil:
				return visitPack(visit)
			}
			isDone = true
			return nil
		}))
	}
	return err
}

func (r *reverter) listPackKeys(visit dag.Visit) error {
	if err := visit.Source.DecodeKeys(); err != nil {
		return err
	}
	for _, i := range visit.Indexes {
		content := &visit.Source.Blocks[i]
		if !r.isSelected(string(content.Author), convertBlockTime(content.Time)) {
			continue
		}
		listedCount := len(r.keys)
		for index := range content.Operations {
			if !content.Operations[index].Purged {
				if err := r.addKey(content.Operations[index].Key, len(r.keys) == listedCount); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// listUnstoredKeys adds the keys whose selected live version is not in the log, so that they are reported.
func (r *reverter) listUnstoredKeys(ctx context.Context) (err error) {
	view := r.node.store.View()
	if view.CountUnstored() == 0 {
		return nil
	}
	scanner, err := r.node.store.NewScanner(r.prefix, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	for {
		key, live, err := scanner.Next()
		if err = errors.Join(err, ctx.Err(), context.Cause(r.run.running)); key == nil || err != nil {
			return err
		}
		for _, entry := range live {
			at := convertBlockTime(entry.Version.Time)
			if entry.Position >= view.Horizon.End || !r.isSelected(r.options.Author, at) {
				continue
			}
			content, err := r.node.store.ReadContent(key, entry)
			if err == nil && r.isSelected(string(content.Author), at) {
				err = r.addKey(key, true)
			}
			// A pruned version has been superseded since the scan began.
			if err != nil && !errors.Is(err, store.ErrPruned) {
				return err
			}
		}
	}
}

// revertBatch reverts the next keys in one block. It splits a selected batch only if the restored values exceed the limits of one.
func (r *reverter) revertBatch() (results []RevertResult, err error) {
	write := r.node.makeWrite(nil)
	var resultIndexes []int
	sizeBytes := 0
	for _, key := range r.keys {
		if key.isFirstOfBlock && (len(results) >= importGroupOperations || sizeBytes >= importGroupBytes) || len(results) == MaxBatchOperations {
			break
		}
		outcome, operation, err := r.planKey([]byte(key.text))
		if err != nil {
			return nil, err
		}
		if operation != nil {
			if sizeBytes += len(operation.Key) + len(operation.Value); sizeBytes > MaxBatchBytes {
				break
			}
			write.Operations, resultIndexes = append(write.Operations, *operation), append(resultIndexes, len(results))
		}
		results = append(results, RevertResult{Key: key.text, Outcome: outcome})
	}
	if count := r.findBatchEnd(len(results)); count < len(results) {
		operationCount, _ := slices.BinarySearch(resultIndexes, count)
		results, write.Operations = results[:count], write.Operations[:operationCount]
	}
	if len(write.Operations) > 0 && !r.options.DryRun {
		if err := r.checkCanceled(); err != nil {
			return nil, err
		}
		if err := r.node.store.Write(write); err != nil {
			return nil, err
		}
		for i, operation := range write.Operations {
			results[resultIndexes[i]].Version = Version(operation.Version.String())
		}
	}
	r.keys = r.keys[len(results):]
	return results, nil
}

// findBatchEnd returns the greatest count of keys up to maxCount that splits no selected batch, or else maxCount.
func (r *reverter) findBatchEnd(maxCount int) int {
	for count := maxCount; count > 0; count-- {
		if count == len(r.keys) || r.keys[count].isFirstOfBlock {
			return count
		}
	}
	return maxCount
}

// planKey returns the write that reverts key, or nil. It supersedes the selected live versions, and repeats the version that
// would win without them. The concurrent edits of other devices stay conflicts.
func (r *reverter) planKey(key []byte) (RevertOutcome, *store.Operation, error) {
	replicaStore := r.node.store
	replicaStore.LockPositions()
	live, err := replicaStore.FindVersions(key)
	if replicaStore.UnlockPositions(); err != nil {
		return "", nil, err
	}
	if len(live) == 0 {
		return RevertPruned, nil, nil // A purge is final.
	}
	if r.walk.store != replicaStore {
		r.walk.source = nil
	}
	operation := &store.Operation{Key: key, Condition: func(current []store.Entry) bool {
		return slices.EqualFunc(current, live, func(a, b store.Entry) bool { return a.Version == b.Version })
	}}
	var winner, concurrent walkStep
	var superseded []block.Version
	hasBlocks := true
	r.walk.start(replicaStore, key, live)
	for i, entry := range live {
		step, err := r.readNextVersion()
		if err != nil {
			return "", nil, err
		}
		if i == 0 {
			winner = step
		}
		if r.isSelected(step.Author, step.writeTime) {
			superseded, hasBlocks = append(superseded, step.supersedes...), hasBlocks && step.hasBlock
		} else if operation.Kept = append(operation.Kept, entry.Version); len(operation.Kept) == 1 {
			concurrent = step
		}
	}
	if len(operation.Kept) == len(live) {
		return RevertEdited, nil, nil
	}
	r.walk.addPending(superseded)
	target, err := r.findTarget()
	if err != nil {
		return "", nil, err
	}
	// The selected write may have been concurrent with a delete of the target, whose tombstone is purged.
	if tombstone, isPurged := r.purged[string(key)]; isPurged && target.Version < Version(tombstone.String()) {
		target = walkStep{KeyVersion: KeyVersion{Deleted: true}, hasContent: true}
	}
	previous := target
	if tombstone, isPurged := r.purged[string(key)]; isPurged {
		// Versions below the tombstone are deleted, so none of their members is restored.
		r.walk.pending = slices.DeleteFunc(r.walk.pending, func(version block.Version) bool { return version.Compare(tombstone) < 0 })
	}
	// A pruned target yields to a concurrent edit, since the alternative is to leave the selected value.
	if isPruned := !hasBlocks || !target.hasContent; concurrent.hasContent && (isPruned || concurrent.Version > target.Version) {
		target, operation.Kept = concurrent, operation.Kept[1:]
	} else if isPruned {
		return RevertPruned, nil, nil
	}
	var isComplete bool
	if target.Value, isComplete, err = r.mergeSupersededPatches(target, previous); err != nil {
		return "", nil, err
	} else if !isComplete && !concurrent.hasContent {
		return RevertPruned, nil, nil
	}
	switch {
	case len(live) == 1 && target.Deleted == winner.Deleted && bytes.Equal(target.Value, winner.Value):
		return RevertUnchanged, nil, nil
	case target.Deleted:
		operation.Deleted = true
		return RevertDeleted, operation, nil
	}
	operation.Value = bytes.Clone(target.Value)
	return RevertRestored, operation, nil
}

// readNextVersion checks for an interruption, since one batch may walk millions of versions while Close waits for it.
func (r *reverter) readNextVersion() (walkStep, error) {
	if err := r.checkCanceled(); err != nil {
		return walkStep{}, err
	}
	return r.walk.readNext()
}

// findTarget returns the first version of the walk that is not selected, or else a tombstone.
func (r *reverter) findTarget() (walkStep, error) {
	for len(r.walk.pending) > 0 {
		step, err := r.readNextVersion()
		if err != nil || !r.isSelected(step.Author, step.writeTime) {
			return step, err
		}
		r.walk.addPending(step.supersedes)
	}
	return walkStep{KeyVersion: KeyVersion{Deleted: true}, hasContent: true}, nil
}

// mergeSupersededPatches returns the value of target. If that is a patched document, it adds the other versions that the selected
// writes superseded, previous and the rest of the walk, since a read would have merged them. isComplete is false if one is pruned.
func (r *reverter) mergeSupersededPatches(target, previous walkStep) (value []byte, isComplete bool, err error) {
	var merged document.Document
	if !bytes.Contains(target.Value, []byte(document.StampsName)) || merged.Parse(target.Value, uint64(target.Time.UnixMilli())) != nil {
		return target.Value, true, nil //nolint:nilerr // Any other value is restored as it is.
	}
	unmerged := merged.EncodeStored()
	isComplete = true
	for step := previous; ; {
		isComplete = isComplete && step.hasContent
		if _, err := merged.Merge(step.Value, uint64(step.Time.UnixMilli())); err != nil {
			return target.Value, isComplete, nil //nolint:nilerr // The merge is too large for a write.
		}
		if len(r.walk.pending) == 0 {
			break
		}
		if step, err = r.findTarget(); err != nil {
			return nil, false, err
		}
	}
	if value = merged.EncodeStored(); bytes.Equal(value, unmerged) || len(value) > MaxValueBytes {
		value = target.Value
	}
	return value, isComplete, nil
}

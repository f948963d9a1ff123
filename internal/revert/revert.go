// Package revert undoes one device's writes.
package revert

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/big"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/keyhistory"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
)

// revertKeyOverheadBytes is the memory of one listed key without its text, and revertChainOverheadBytes that of one writeChain.
const revertKeyOverheadBytes, revertChainOverheadBytes = 64, 128

// Options selects the writes that Revert undoes. Author and Since are required.
type Options struct {
	// Author is the name of the device that wrote them.
	Author string
	// Since is the earliest time of their blocks, which follows the author's clock.
	Since  time.Time
	Prefix string
	// DryRun reports the outcomes, and writes nothing.
	DryRun bool
}

// Outcome says what Revert does with one key.
type Outcome string

// The outcomes.
const (
	// Restored means that the key gets the value that it would have without the selected writes.
	Restored Outcome = "restored"
	// Deleted means that the key had no value before them, and is deleted.
	Deleted Outcome = "deleted"
	// Unchanged means that the key already is as before them.
	Unchanged Outcome = "unchanged"
	// Edited means that the key is skipped, since later writes have superseded the selected ones.
	Edited Outcome = "edited"
	// Pruned means that the key is skipped, since this replica lacks a block on which the result depends, as it does for the past of a forwarded version.
	Pruned Outcome = "pruned"
	// Ambiguous means that the key is skipped, since an earlier release may have made a selected write before Since, and raised its time.
	Ambiguous Outcome = "ambiguous"
)

// Result is the outcome for one key. Its JSON form is a line of POST /v1/revert.
type Result struct {
	Key     string  `json:"key"`
	Outcome Outcome `json:"outcome"`
	// Version is that of the new write, which is on stable storage. It is empty if there is none.
	Version api.Version `json:"version,omitzero"`
}

// Run implements dagkv.Node.Revert.
func Run(ctx context.Context, table *keyvalue.Table, options Options) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		r := &reverter{table: table, run: table.GetRun(), options: options, prefix: []byte(options.Prefix), isListed: make(map[string]bool)}
		r.chains, r.purges = make(map[string]writeChain), make(map[string][]keyPurge)
		r.followedPurges, r.ancestry.bitIndexes = make(map[string]*big.Int), make(map[uint64]int)
		r.raceGuard, r.firstPatchTimes = table.NewRaceGuard(ctx), make(map[string]uint64)
		r.checkCanceled = func() error { return cmp.Or(ctx.Err(), context.Cause(r.run.Running)) }
		if err := r.revertKeys(ctx, yield); err != nil {
			yield(Result{}, err)
		}
	}
}

type reverter struct {
	table   *keyvalue.Table
	run     *instance.Run
	options Options
	prefix  []byte
	// checkCanceled fails once the context of the call or the run has ended.
	checkCanceled func() error
	// raceGuard is nil without a ticket. With one, the keys that were written after it are skipped.
	raceGuard *store.RaceGuard
	// keys are in the order of the log, so that consecutive ones share packs.
	keys      []revertKey
	isListed  map[string]bool
	sizeBytes int
	walk      keyhistory.Walk
	// chains has the last selected writes of each key that has several, as far as chainBytes fits MaxResultBytes.
	chains     map[string]writeChain
	chainBytes int
	// traversal has passed the blocks that visitBlocks has read. gapEnd is the end of the last hole of which it may have missed a block.
	traversal *dag.Traversal
	gapEnd    uint64
	// incompleteFills are the fills that lacked blocks when traversal entered them. It does not read the blocks that they get later.
	incompleteFills []store.Fill
	// hasUnreportedGap says that keys may omit a selected delete that is purged, and that no result has been Pruned.
	hasUnreportedGap bool
	// mayHideEdits says that a block since Since has unknown predecessors, and that no result has been Pruned.
	mayHideEdits bool
	// purges has the purges of each listed key. purgePositions are the blocks that it covers.
	purges         map[string][]keyPurge
	purgePositions roaring64.Bitmap
	// followedPurges has, for each purged key, the mask in ancestry of the purges from which an unselected write of that key descends.
	followedPurges map[string]*big.Int
	ancestry       purgeAncestry
	// isPlanOutdated says that gapEnd, purges or followedPurges has changed since the batch was planned.
	isPlanOutdated bool
	// ambiguousPositions are the selected blocks that may have been written before Since.
	ambiguousPositions roaring64.Bitmap
	// unselectedEnd is the log position of the author's last stored block before its selected ones. No earlier hole has a selected block.
	unselectedEnd uint64
	// firstPatchTimes has the time of the earliest selected patch of each listed key that has one.
	firstPatchTimes map[string]uint64
	// sharedPutCount is the part of sharedUndonePuts that is used.
	sharedPutCount int
	// ownReverts has the time and the hash prefix of each block in which options.Author, if it is this node, has reverted writes before Since.
	ownReverts map[[2]uint64]bool
}

// writeChain stands for selected writes of one key that each supersede the previous one, so that planning reads only the last.
type writeChain struct {
	last block.Version
	// bases are the versions outside the chain that it supersedes.
	bases []block.Version
}

type revertKey struct {
	text string
	// isFirstOfBlock marks where a batch of the revert may end without splitting a selected one.
	isFirstOfBlock bool
}

func (r *reverter) revertKeys(ctx context.Context, yield func(Result, error) bool) error {
	if r.options.Author == "" || r.options.Since.IsZero() {
		return fmt.Errorf("%w: a revert requires the author and the earliest time of the writes", api.ErrInvalid)
	}
	release, err := r.table.ReadBudget.AcquirePackReader()
	if err != nil {
		return err
	}
	defer release()
	if err := r.listKeys(ctx); err != nil {
		return err
	}
	for len(r.keys) > 0 {
		results, err := r.revertBatch(ctx)
		if errors.Is(err, api.ErrConditionFailed) {
			continue // A key has changed since it was planned.
		}
		for _, result := range results {
			r.hasUnreportedGap = r.hasUnreportedGap && result.Outcome != Pruned
			r.mayHideEdits = r.mayHideEdits && result.Outcome != Pruned
			if !yield(result, nil) {
				return nil
			}
		}
		if err != nil {
			return err
		}
	}
	if r.hasUnreportedGap {
		return fmt.Errorf("%w: this node's history was incomplete, so the revert may have omitted deletes of %s whose tombstones are purged; "+
			"repeat it on a relay with complete history", api.ErrInvalid, r.options.Author)
	}
	if r.mayHideEdits {
		return r.table.UseRun(r.run, r.checkUnlistedDocuments)
	}
	return nil
}

func (r *reverter) isSelected(author string, at time.Time) bool {
	return author == r.options.Author && !at.Before(r.options.Since.Truncate(time.Millisecond))
}

func (r *reverter) getSinceMillis() uint64 { return uint64(max(r.options.Since.UnixMilli(), 0)) }

func (r *reverter) addKey(key []byte, isFirstOfBlock bool) error {
	if !bytes.HasPrefix(key, r.prefix) || r.isListed[string(key)] {
		return nil
	}
	if r.sizeBytes += len(key) + revertKeyOverheadBytes; r.sizeBytes > r.table.MaxResultBytes() {
		return fmt.Errorf("%w: the selected writes have more than %d keys; use a relay, or one prefix at a time", api.ErrTooLarge, len(r.keys))
	}
	text := string(key)
	r.keys, r.isListed[text] = append(r.keys, revertKey{text, isFirstOfBlock}), true
	return nil
}

// listKeys reads the whole stored history, since a block may be merged at any time after it was written.
func (r *reverter) listKeys(ctx context.Context) error {
	if err := r.table.UseData(ctx, func() (err error) {
		r.traversal, err = dag.NewTraversal(r.run.Store, nil)
		return cmp.Or(err, r.loadOwnReverts())
	}); err != nil {
		return err
	}
	if err := r.visitBlocks(ctx, func(source *store.LogPack, index int, isSelected bool) error {
		return cmp.Or(r.listBlockKeys(source, index, isSelected), r.trackPurges(source, index, isSelected))
	}); err != nil {
		return err
	}
	if err := r.table.UseRun(r.run, func() error { return r.listUnstoredKeys(ctx) }); err != nil {
		return err
	}
	// This view has the purge of each tombstone that the scan has missed.
	view := r.run.Store.View()
	r.hasUnreportedGap = slices.ContainsFunc(r.incompleteFills, func(fill store.Fill) bool {
		return r.unselectedEnd < fill.Hole.End && instance.HasPurgeFrom(view, fill.Hole.First)
	})
	if r.hasUnreportedGap {
		if err := r.table.UseRun(r.run, func() (err error) {
			r.hasUnreportedGap, err = mayHavePurged(r.run.Store, r.prefix, false, r.getSinceMillis())
			return err
		}); err != nil {
			return err
		}
	}
	if len(r.keys) == 0 {
		return nil
	}
	return r.updatePurges(ctx)
}

// visitBlocks calls visitBlock, with the keys decoded, for each stored block that traversal has not passed.
func (r *reverter) visitBlocks(ctx context.Context, visitBlock func(source *store.LogPack, index int, isSelected bool) error) (err error) {
	for end, isDone := r.run.Store.View().End, false; err == nil && !isDone; {
		err = errors.Join(ctx.Err(), r.table.UseRun(r.run, func() error {
			visit, err := r.traversal.Next(end)
			switch {
			case err != nil:
			case visit.Hole != nil:
				fill, hasGap := r.traversal.EnterHole(*visit.Hole)
				if len(fill.Missing) > 0 {
					r.incompleteFills = append(r.incompleteFills, fill)
				}
				if hasGap {
					r.gapEnd, r.isPlanOutdated = visit.Hole.End, true
				}
			case visit.Source != nil:
				err = visit.Source.DecodeKeys()
				for i := 0; i < len(visit.Indexes) && err == nil; i++ {
					content := &visit.Source.Blocks[visit.Indexes[i]]
					err = visitBlock(visit.Source, visit.Indexes[i], r.isSelected(string(content.Author), api.ConvertBlockTime(content.Time)))
				}
			default:
				isDone = true
			}
			return err
		}))
	}
	return err
}

func (r *reverter) listBlockKeys(source *store.LogPack, blockIndex int, isSelected bool) error {
	content, position := &source.Blocks[blockIndex], source.First+uint64(blockIndex)
	r.mayHideEdits = r.mayHideEdits || content.MayLackPredecessors() && slices.ContainsFunc(content.Operations, func(operation block.Operation) bool {
		return max(content.Time, operation.Time) >= r.getSinceMillis() && bytes.HasPrefix(operation.Key, r.prefix)
	})
	if string(content.Author) != r.options.Author {
		return nil
	}
	if !isSelected {
		if len(r.keys) == 0 && !store.IsFilledPosition(position) {
			r.unselectedEnd = position
		}
		return nil
	}
	if r.mayPrecedeSince(content) {
		r.ambiguousPositions.Add(position)
	}
	listedCount := len(r.keys)
	isNew, err := r.run.Store.ListNewOperations(source, blockIndex)
	if err != nil {
		return err
	}
	for index := range content.Operations {
		operation := &content.Operations[index]
		// A carrier that adds nothing may repeat a write that is in a hole.
		if operation.Purged || !isNew(index) && (r.gapEnd == 0 || r.isListed[string(operation.Key)]) {
			continue
		}
		if r.isListed[string(operation.Key)] && !r.ambiguousPositions.Contains(position) && !content.MayLackPredecessors() {
			r.extendChain(operation, content.GetVersion(index, &source.Hashes()[blockIndex]))
		} else if err := r.addKey(operation.Key, len(r.keys) == listedCount); err != nil {
			return err
		}
	}
	return r.recordPatchTimes(source, blockIndex)
}

// extendChain adds a selected write to the chain of its key, or starts a new chain if it does not supersede the last write.
func (r *reverter) extendChain(operation *block.Operation, version block.Version) {
	chain, found := r.chains[string(operation.Key)]
	bases := slices.Clone(operation.Supersedes)
	if index := slices.Index(bases, chain.last); found && index >= 0 {
		bases = slices.Concat(chain.bases, bases[:index], bases[index+1:])
	}
	addedBytes := (len(bases) - len(chain.bases)) * block.VersionBytes
	if !found {
		addedBytes += len(operation.Key) + revertChainOverheadBytes
	}
	if r.chainBytes+addedBytes <= r.table.MaxResultBytes() {
		r.chains[string(operation.Key)], r.chainBytes = writeChain{version, bases}, r.chainBytes+addedBytes
	}
}

// getChainBases returns the bases of the chain that ends with version, or else supersedes.
func (r *reverter) getChainBases(key []byte, version block.Version, supersedes []block.Version) []block.Version {
	if chain, found := r.chains[string(key)]; found && chain.last == version {
		return chain.bases
	}
	return supersedes
}

// listUnstoredKeys adds the keys whose selected live version was not stored when traversal passed it, so that they are reported.
func (r *reverter) listUnstoredKeys(ctx context.Context) (err error) {
	view := r.table.Store.View()
	if view.CountUnstored() == 0 && len(r.incompleteFills) == 0 {
		return nil
	}
	scanner, err := r.table.Store.NewScanner(r.prefix, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	for {
		key, live, err := scanner.Next()
		if err = errors.Join(err, ctx.Err(), context.Cause(r.run.Running)); key == nil || err != nil {
			return err
		}
		for _, entry := range live {
			at := api.ConvertBlockTime(entry.Version.Time)
			if entry.Position >= view.Horizon.End || !r.isSelected(r.options.Author, at) {
				continue
			}
			content, err := r.table.Store.ReadContent(key, entry)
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

// revertBatch reverts the next keys in one block.
func (r *reverter) revertBatch(ctx context.Context) (results []Result, err error) {
	write := r.table.MakeWrite(nil, instance.GetWriteTime(ctx))
	var resultIndexes []int
	if err := r.table.UseData(ctx, func() (err error) {
		results, resultIndexes, err = r.planBatch(write)
		return err
	}); err != nil {
		return nil, err
	}
	r.isPlanOutdated = false
	if err := r.updatePurges(ctx); err != nil {
		return nil, err
	} else if r.isPlanOutdated {
		return nil, fmt.Errorf("%w: a listed key was purged, or written after a purge, while the batch was planned", api.ErrConditionFailed)
	}
	if len(write.Operations) > 0 && !r.options.DryRun {
		if err := r.table.UseData(ctx, func() error {
			if err := r.checkCanceled(); err != nil {
				return err
			}
			return r.table.UseWriteAccess(func() error { return r.commitWrite(write) })
		}); err != nil {
			return nil, err
		}
		time.Sleep(time.Until(write.ReturnTime))
		for i, operation := range write.Operations {
			results[resultIndexes[i]].Version = api.Version(operation.Version.String())
		}
	}
	r.keys = r.keys[len(results):]
	return results, nil
}

// planBatch adds the operations of the next keys to write, and returns the index in results of each.
// It splits a selected batch only if the restored values exceed the limits of one.
func (r *reverter) planBatch(write *store.Write) (results []Result, resultIndexes []int, err error) {
	sizeBytes := 0
	for _, key := range r.keys {
		if key.isFirstOfBlock && (len(results) >= keyvalue.ImportGroupOperations || sizeBytes >= keyvalue.ImportGroupBytes) || len(results) == api.MaxBatchOperations {
			break
		}
		outcome, operation, err := r.planKey([]byte(key.text))
		switch {
		case errors.Is(err, errHistoryPruned):
			outcome = Pruned
		case errors.Is(err, errAmbiguousTime):
			outcome = Ambiguous
		case err != nil:
			return nil, nil, err
		}
		if operation != nil {
			if sizeBytes += len(operation.Key) + len(operation.Value); sizeBytes > api.MaxBatchBytes {
				break
			}
			write.Operations, resultIndexes = append(write.Operations, *operation), append(resultIndexes, len(results))
		}
		results = append(results, Result{Key: key.text, Outcome: outcome})
	}
	if count := r.findBatchEnd(len(results)); count < len(results) {
		operationCount, _ := slices.BinarySearch(resultIndexes, count)
		results, write.Operations = results[:count], write.Operations[:operationCount]
	}
	return results, resultIndexes, nil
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
// would win without them, or its document without the selected patches. The concurrent edits of other devices stay conflicts.
func (r *reverter) planKey(key []byte) (Outcome, *store.Operation, error) {
	replicaStore := r.table.Store
	replicaStore.LockPositions()
	live, err := replicaStore.FindVersions(key)
	if replicaStore.UnlockPositions(); err != nil {
		return "", nil, err
	}
	if len(live) == 0 && len(r.purges[string(key)]) == 0 {
		return "", nil, errHistoryPruned
	}
	if slices.ContainsFunc(live, func(entry store.Entry) bool { return r.raceGuard.IsProtected(entry.Position, entry.Version.Time) }) {
		return Edited, nil, nil
	}
	if r.walk.Store != replicaStore {
		r.walk.Source = nil
	}
	walk, err := r.startWalk(key, live)
	if err != nil {
		return "", nil, err
	}
	operation := &store.Operation{Key: key, Condition: func(current []store.Entry) bool { return keyvalue.HaveSameVersions(current, live) }}
	winner, isPatched := keyhistory.Step{KeyVersion: api.KeyVersion{Deleted: true}}, false
	for i, entry := range live {
		step, err := r.readVersion(entry.Version)
		if err != nil {
			return "", nil, err
		}
		if isPatched = isPatched || keyvalue.HasStamps(step.Value); i == 0 {
			winner = step
			winner.Value = bytes.Clone(step.Value)
		}
		if !r.isSelected(step.Author, step.WriteTime) {
			operation.Kept = append(operation.Kept, entry.Version)
		} else if err := r.checkSelected(step); err != nil {
			return "", nil, err
		}
	}
	isRevertible := len(operation.Kept) < len(live)
	if !isRevertible {
		if isRevertible, err = walk.hasRevertibleTombstone(); err != nil {
			return "", nil, err
		} else if !isRevertible && !isPatched {
			outcome, err := walk.classifyLaterWrite(winner)
			return outcome, nil, err
		}
	}
	target, err := walk.findTarget()
	if err != nil {
		return "", nil, err
	}
	// The versions that an earlier revert has kept as conflicts are no reason to write its value again.
	isOnlyWinnerSelected := len(operation.Kept) == len(live)-1 && r.isSelected(winner.Author, winner.WriteTime) && !r.walk.IsLive(target.BlockVersion)
	isUnchanged := (len(live) <= 1 || isOnlyWinnerSelected) && target.Deleted == winner.Deleted && bytes.Equal(target.Value, winner.Value)
	if target.Value = bytes.Clone(target.Value); isPatched || !isUnchanged {
		outcome, err := r.planDocument(operation, live, target)
		if outcome == Restored && err == nil {
			return outcome, operation, nil
		} else if !errors.Is(err, document.ErrNotDocument) && !errors.Is(err, document.ErrTooLarge) {
			return outcome, nil, err
		}
	}
	operation.Kept = slices.DeleteFunc(operation.Kept, func(version block.Version) bool { return version == target.BlockVersion })
	switch {
	case !isRevertible:
		return Edited, nil, nil
	case isUnchanged:
		return Unchanged, nil, nil
	case target.Deleted:
		operation.Value, operation.Deleted = nil, true
		return Deleted, operation, nil
	}
	operation.Value = target.Value
	return Restored, operation, nil
}

// checkSelected fails if a version whose writeTime is selected may have been written before Since, or if its predecessors are unknown.
func (r *reverter) checkSelected(step keyhistory.Step) error {
	switch {
	case !step.HasBlock || r.hasMissedBlock(step.Position):
		return errHistoryPruned
	case r.ambiguousPositions.Contains(step.Position):
		return errAmbiguousTime
	case step.HasUnknownPredecessors:
		return errHistoryPruned
	}
	return nil
}

// hasMissedBlock reports whether the block at position was filled after traversal had entered its hole.
func (r *reverter) hasMissedBlock(position uint64) bool {
	return store.IsFilledPosition(position) && slices.ContainsFunc(r.incompleteFills, func(fill store.Fill) bool {
		return fill.Hole.End == store.GetFilledHoleEnd(position) && !fill.Positions.Contains(position)
	})
}

// readVersion checks for an interruption, since one batch may walk millions of versions while Close waits for it.
func (r *reverter) readVersion(version block.Version) (keyhistory.Step, error) {
	if err := r.checkCanceled(); err != nil {
		return keyhistory.Step{}, err
	}
	step, err := r.walk.ReadVersion(version)
	if r.attributeRevert(&step); err == nil {
		err = r.walk.OmitForeignVersions(&step)
	}
	return step, err
}

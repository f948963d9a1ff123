package keyvalue

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/store"
)

// maxPatchAttempts bounds how often a batch reads its documents. Only a peer's write or a local put or delete causes a further attempt.
const maxPatchAttempts = 64

// lateWriterPrefix, with which no key starts, selects a key's second writer, for the patches that are dated too early for the first.
const lateWriterPrefix = "\xff"

var errNeedsPatchSlot = errors.New("the patched values exceed smallDocumentBytes, and no slot is free")

func isPatch(o *api.Operation) bool { return o.Patch != nil || o.Previous != nil || len(o.Add) > 0 }

// parsePatch returns nil for an operation that is not a patch.
func parsePatch(o *api.Operation) (*document.Patch, error) {
	options := document.PatchOptions{Object: o.Patch, Ranks: o.Ranks, Replace: o.Replace, Add: o.Add, Previous: o.Previous}
	switch {
	case o.Delete && (isPatch(o) || len(o.Ranks) > 0):
		return nil, fmt.Errorf("%w: the delete of key %.64q also has a patch, an addition, a previous value or ranks", api.ErrInvalid, o.Key)
	case o.Patch == nil && len(o.Replace) > 0:
		return nil, fmt.Errorf("%w: key %.64q has paths to replace and no patch", api.ErrInvalid, o.Key)
	case !isPatch(o):
		return nil, nil //nolint:nilnil // A nil patch marks a put or a delete.
	case o.Patch == nil && o.Previous != nil:
		options.Object, options.IsWhole = append([]byte{}, o.Value...), true
	case len(o.Value) > 0:
		return nil, fmt.Errorf("%w: the patch of key %.64q also has a value", api.ErrInvalid, o.Key)
	}
	if sizeBytes := max(len(o.Patch), len(o.Previous)); sizeBytes > api.MaxValueBytes {
		return nil, fmt.Errorf("%w: patch has %d bytes, limit %d", api.ErrTooLarge, sizeBytes, api.MaxValueBytes)
	}
	patch, err := document.ParsePatch(options)
	if err != nil {
		return nil, fmt.Errorf("%w: key %.64q: %w", api.ErrInvalid, o.Key, err)
	}
	return patch, nil
}

// preparePut gives a put of a document its ranks and a new origin. It changes no other operation.
func preparePut(o *api.Operation) error {
	if o.Delete || isPatch(o) {
		return nil
	}
	value, err := document.PreparePut(o.Value, o.Ranks, time.Now().UnixMilli(), api.MaxValueBytes)
	switch {
	case errors.Is(err, document.ErrTooLarge) || len(value) > api.MaxValueBytes:
		return fmt.Errorf("%w: the value of key %.64q has over %d bytes with its ranks", api.ErrTooLarge, o.Key, api.MaxValueBytes)
	case err != nil:
		return fmt.Errorf("%w: key %.64q: %w", api.ErrInvalid, o.Key, err)
	}
	o.Value, o.Ranks = value, nil
	return nil
}

// patcher turns patches into puts of whole documents, on condition that each key's versions are those that it read.
type patcher struct {
	table *Table
	// startTime dates the edits, so that a wait does not make them newer than a write that starts meanwhile.
	startTime time.Time
	// importer is nil unless the patches are rows of an import.
	importer *importer
	// isStale says that a condition has failed because the versions of a patched key had changed.
	isStale bool
	// usedDots are those of the operations whose conditions have held.
	usedDots map[string]usedDot
}

type usedDot struct {
	// writerKey is the key in patchWriters.
	key, writerKey string
	last, next     document.Dot
}

// patchBatch is the patcher of one Apply.
type patchBatch struct {
	patcher
	operations []api.Operation
	// hasSlot says that the batch holds one of readBudget.patchSlots.
	hasSlot bool
}

// writePatches writes a valid batch that has at least one patch.
func (t *Table) writePatches(ctx context.Context, guard *store.RaceGuard, operations []api.Operation, commitTime time.Time) (*store.Write, error) {
	batch := &patchBatch{patcher: patcher{table: t, startTime: instance.GetWriteTime(ctx)}, operations: operations}
	predecessors, leaveQueue := t.patchQueue.enqueue(operations)
	defer leaveQueue()
	t.waitForCommitTime(ctx, commitTime)
	for _, done := range predecessors {
		select {
		case <-done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	defer func() {
		if batch.hasSlot {
			t.ReadBudget.PatchSlots.Release(1)
		}
	}()
	for range maxPatchAttempts {
		write, err := batch.buildWrite(ctx)
		if errors.Is(err, errNeedsPatchSlot) {
			// A batch that waits holds no value.
			if err = t.ReadBudget.PatchSlots.Acquire(ctx, 1); err == nil {
				batch.hasSlot = true
				write, err = batch.buildWrite(ctx)
			}
		}
		if err != nil {
			return nil, err
		}
		batch.isStale, batch.usedDots = false, nil
		err = t.commitLimitedWrite(ctx, guard, write, operations)
		batch.releaseDots(write)
		if !batch.isStale || !errors.Is(err, api.ErrConditionFailed) {
			return write, err
		}
	}
	return nil, fmt.Errorf("%w: other writes changed a patched key during each of %d attempts; nothing was written", api.ErrBusy, maxPatchAttempts)
}

func (b *patchBatch) buildWrite(ctx context.Context) (*store.Write, error) {
	write := b.table.MakeWrite(b.operations, b.startTime)
	batchBytes, patchedBytes := 0, 0
	for i := range b.operations {
		operation, target := &b.operations[i], &write.Operations[i]
		if isPatch(operation) {
			if _, err := b.buildOperation(ctx, target, operation); err != nil {
				return nil, err
			}
			patchedBytes += len(target.Value)
		}
		if batchBytes += len(target.Key) + len(target.Value); batchBytes > api.MaxBatchBytes {
			return nil, fmt.Errorf("%w: with its whole patched documents, the batch exceeds %d bytes of keys and values", api.ErrTooLarge, api.MaxBatchBytes)
		}
		if patchedBytes > SmallDocumentBytes && !b.hasSlot {
			if b.hasSlot = b.table.ReadBudget.PatchSlots.TryAcquire(1); !b.hasSlot {
				return nil, errNeedsPatchSlot
			}
		}
	}
	return write, nil
}

// buildOperation sets the value of target, and replaces the caller's condition by the versions on which that holds.
func (p *patcher) buildOperation(ctx context.Context, target *store.Operation, operation *api.Operation) (hasEdits bool, err error) {
	err = p.table.UseDocuments(ctx, func() error {
		patch, err := parsePatch(operation)
		if err != nil {
			return err
		}
		patch.IsNewEdit, patch.YieldsToHigherRanks = p.importer == nil, p.importer != nil
		applyPatch := func(live []store.Entry) (err error) {
			hasEdits, err = p.applyPatch(target, operation, patch, live)
			return convertDocumentError(operation.Key, err)
		}
		if err = p.table.ReadVersions(target.Key, applyPatch); errors.Is(err, api.ErrNotFound) {
			err = applyPatch(nil)
		}
		return err
	})
	return hasEdits, err
}

func (p *patcher) applyPatch(target *store.Operation, operation *api.Operation, patch *document.Patch, live []store.Entry) (hasEdits bool, err error) {
	if target.Condition != nil && !target.Condition(live) {
		return false, fmt.Errorf("%w for key %q", api.ErrConditionFailed, operation.Key)
	}
	var merged document.Document
	unmerged, err := p.readBase(&merged, target.Key, live)
	if err != nil {
		return false, err
	}
	if (len(live) == 0 || live[0].Deleted) && patch.IgnorePrevious() && !isConditional(operation) {
		unmerged = live // The caller has edited a value that somebody has deleted meanwhile, so the delete stays a conflict.
	}
	if p.importer != nil {
		if err := p.importer.protectBackdatedEdits(patch, operation, live); err != nil {
			return false, err
		}
	}
	mayBeRepeat := p.importer != nil && !operation.Overwrite
	if mayBeRepeat && merged.MayHaveLostImportedRow(patch) {
		patch.RepeatPolicy = document.YieldChangedLeaves
	}
	used := p.selectDot(&merged, operation.Key, patch, live)
	result, err := merged.Apply(patch, used.next, namesVersions(operation))
	if err != nil {
		return false, err
	}
	if p.importer != nil && result.HasEdits {
		// The edits that have followed a repeated row must stay. The same change may instead have recurred, so the row becomes a conflict.
		if mayBeRepeat && merged.HasImportedRow(patch) && result.HasChangedLeaf && patch.RepeatPolicy != document.YieldAllLeaves {
			patch.RepeatPolicy = document.YieldAllLeaves
			return p.applyPatch(target, operation, patch, live)
		}
		merged.RecordImportedRow(patch, used.next)
	}
	if target.Value, err = merged.EncodeStored(api.MaxValueBytes); err != nil {
		return false, err
	}
	if !namesVersions(operation) {
		target.ReplacedTime = result.ReplacedTime
	}
	for i := 0; i < len(unmerged) && (!namesVersions(operation) || !patch.IsEmpty()); i++ {
		target.Kept = append(target.Kept, unmerged[i].Version)
	}
	// IfAbsent would also accept a new tombstone, which changes the origin.
	target.Condition = func(current []store.Entry) bool {
		p.isStale = !HaveSameVersions(current, live) || result.HasEdits && !p.useDot(used)
		return !p.isStale
	}
	return result.HasEdits, nil
}

// selectDot continues a writer if it can. A patch that has waited, as the rows of an import do, may be dated too early to follow the last dot.
func (p *patcher) selectDot(merged *document.Document, key string, patch *document.Patch, live []store.Entry) usedDot {
	clock, now, clockJumpCount := p.startTime.UnixMilli(), time.Now().UnixMilli(), p.table.Store.CountClockJumps()
	if patch.HasOnlyAdditions() && len(live) > 0 {
		clock = max(clock, min(int64(live[0].Version.Time), now)) // An addition wins against no edit, whatever its time.
	}
	used := usedDot{key: key, writerKey: key, last: p.table.patchWriters.getLastDot(key, clockJumpCount)}
	if !used.last.CanContinueAt(clock) && used.last.CanContinueAt(now) {
		used.writerKey = lateWriterPrefix + key
		used.last = p.table.patchWriters.getLastDot(used.writerKey, clockJumpCount)
	}
	used.next = merged.NextDot(used.last, clock)
	return used
}

// readBase sets merged to the document that a patch of live changes, and returns the versions that are not part of it.
func (p *patcher) readBase(merged *document.Document, key []byte, live []store.Entry) (unmerged []store.Entry, err error) {
	if len(live) == 0 {
		return nil, nil
	}
	if live[0].Deleted {
		merged.Reset(live[0].Version.Time)
		return slices.DeleteFunc(slices.Clone(live), func(entry store.Entry) bool { return entry.Deleted }), nil
	}
	readContent := p.table.NewContentReader(key)
	winner, err := readContent(live[0])
	if err != nil {
		return nil, err
	}
	if unmerged, err = mergeVersions(merged, winner.Value, live, readContent); err == nil {
		merged.RecordOriginAuthor(winner.Author)
	}
	return unmerged, err
}

// useDot runs before the commit, so that a write with an unknown outcome ends its writer.
func (p *patcher) useDot(used usedDot) bool {
	if !p.table.patchWriters.replaceDot(used.writerKey, used.last, used.next) {
		return false
	}
	if p.usedDots == nil {
		p.usedDots = make(map[string]usedDot)
	}
	p.usedDots[used.key] = used
	return true
}

// releaseDots lets the writers of write continue if the store has refused it before it became a block. Otherwise each refusal would add one.
func (p *patcher) releaseDots(write *store.Write) {
	if write.Dot.Sequence > 0 {
		return
	}
	for i := range write.Operations {
		if used, found := p.usedDots[string(write.Operations[i].Key)]; found {
			p.table.patchWriters.replaceDot(used.writerKey, used.next, used.last)
		}
	}
}

// HaveSameVersions reports whether two lists of entries have equal versions.
func HaveSameVersions(first, second []store.Entry) bool {
	return slices.EqualFunc(first, second, func(a, b store.Entry) bool { return a.Version == b.Version })
}

// patchQueue orders the local batches that patch a common key, so that they do not use up each other's attempts.
// Correctness does not depend on it, so a canceled batch may leave before its predecessors.
type patchQueue struct {
	mutex sync.Mutex
	// last has, for each key, the channel that its newest batch closes when it leaves.
	last map[string]chan struct{}
}

// enqueue joins the queues of all patched keys at once, so no two batches wait for each other.
func (q *patchQueue) enqueue(operations []api.Operation) (predecessors []chan struct{}, leaveQueue func()) {
	done := make(chan struct{})
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.last == nil {
		q.last = make(map[string]chan struct{})
	}
	for i := range operations {
		if operation := &operations[i]; isPatch(operation) {
			if predecessor, found := q.last[operation.Key]; found {
				predecessors = append(predecessors, predecessor)
			}
			q.last[operation.Key] = done
		}
	}
	return predecessors, func() {
		close(done)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		for i := range operations {
			if q.last[operations[i].Key] == done {
				delete(q.last, operations[i].Key)
			}
		}
	}
}

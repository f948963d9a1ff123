package dagkv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
)

// maxPatchAttempts bounds how often a batch reads its documents. Only a peer's write or a local put or delete causes a further attempt.
const maxPatchAttempts = 64

var errNeedsPatchSlot = errors.New("the patched values exceed smallDocumentBytes, and no slot is free")

func (o *Operation) isPatch() bool { return o.Patch != nil }

// parsePatch returns nil for an operation that is not a patch.
func (o *Operation) parsePatch() (*document.Patch, error) {
	switch {
	case !o.isPatch() && len(o.Ranks) > 0:
		return nil, fmt.Errorf("%w: key %.64q has ranks and no patch", ErrInvalid, o.Key)
	case !o.isPatch():
		return nil, nil //nolint:nilnil // A nil patch marks a put or a delete.
	case o.Delete || len(o.Value) > 0:
		return nil, fmt.Errorf("%w: the patch of key %.64q also has a value or a delete", ErrInvalid, o.Key)
	case len(o.Patch) > MaxValueBytes:
		return nil, fmt.Errorf("%w: patch has %d bytes, limit %d", ErrTooLarge, len(o.Patch), MaxValueBytes)
	}
	patch, err := document.ParsePatch(o.Patch, o.Ranks)
	if err != nil {
		return nil, fmt.Errorf("%w: key %.64q: %w", ErrInvalid, o.Key, err)
	}
	return patch, nil
}

// patchBatch turns each patch of a batch into a put of the whole document, on condition that the key's versions are those that it read.
type patchBatch struct {
	node       *Node
	operations []Operation
	// startTime dates the batch and its stamps, so that a wait does not make them newer than a write that starts meanwhile.
	startTime time.Time
	putFinder putFinder
	// hasSlot says that the batch holds one of readBudget.patchSlots.
	hasSlot bool
	// isStale says that the last write failed because the versions of a patched key had changed.
	isStale bool
}

// writePatches writes a valid batch that has at least one patch.
func (n *Node) writePatches(ctx context.Context, guard *store.RaceGuard, operations []Operation, commitTime time.Time) (*store.Write, error) {
	batch := &patchBatch{node: n, operations: operations, startTime: getWriteTime(ctx), putFinder: putFinder{guard: guard, queue: &n.patchQueue}}
	predecessors, leaveQueue := n.patchQueue.enqueue(operations)
	defer leaveQueue()
	n.waitForCommitTime(ctx, commitTime)
	for _, done := range predecessors {
		select {
		case <-done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	defer func() {
		if batch.hasSlot {
			n.readBudget.patchSlots.Release(1)
		}
	}()
	for range maxPatchAttempts {
		write, err := batch.buildWrite(ctx)
		if errors.Is(err, errNeedsPatchSlot) {
			// A batch that waits holds no value.
			if err = n.readBudget.patchSlots.Acquire(ctx, 1); err == nil {
				batch.hasSlot = true
				write, err = batch.buildWrite(ctx)
			}
		}
		if err != nil {
			return nil, err
		}
		batch.isStale = false
		err = n.commitLimitedWrite(ctx, guard, write, operations)
		if !batch.isStale || !errors.Is(err, ErrConditionFailed) {
			return write, err
		}
	}
	return nil, fmt.Errorf("%w: other writes changed a patched key during each of %d attempts; nothing was written", ErrBusy, maxPatchAttempts)
}

func (b *patchBatch) buildWrite(ctx context.Context) (*store.Write, error) {
	write := b.node.makeWrite(b.operations, b.startTime)
	var merged document.Document
	batchBytes, patchedBytes := 0, 0
	for i := range b.operations {
		operation, target := &b.operations[i], &write.Operations[i]
		if operation.isPatch() {
			var live []store.Entry
			err := b.node.useDocuments(ctx, func() (err error) {
				defer merged.Reset(0)
				live, err = b.buildOperation(target, operation, &merged)
				return err
			})
			if err == nil && !operation.namesVersions() {
				err = b.protectNewerPuts(ctx, target, live)
			}
			if err != nil {
				return nil, err
			}
			patchedBytes += len(target.Value)
		}
		if batchBytes += len(target.Key) + len(target.Value); batchBytes > MaxBatchBytes {
			return nil, fmt.Errorf("%w: with its whole patched documents, the batch exceeds %d bytes of keys and values", ErrTooLarge, MaxBatchBytes)
		}
		if patchedBytes > smallDocumentBytes && !b.hasSlot {
			if b.hasSlot = b.node.readBudget.patchSlots.TryAcquire(1); !b.hasSlot {
				return nil, errNeedsPatchSlot
			}
		}
	}
	return write, nil
}

// buildOperation sets the value of target, and replaces the caller's condition by the versions on which that holds, which it returns.
func (b *patchBatch) buildOperation(target *store.Operation, operation *Operation, merged *document.Document) (expected []store.Entry, err error) {
	patch, err := operation.parsePatch()
	if err != nil {
		return nil, err
	}
	conflictCount := 0
	readDocument := func(live []store.Entry) (err error) {
		switch expected = live; {
		case target.Condition != nil && !target.Condition(live):
			err = fmt.Errorf("%w for key %q", ErrConditionFailed, operation.Key)
		case len(live) == 0:
			merged.Reset(0)
		case live[0].Deleted:
			merged.Reset(live[0].Version.Time)
		default:
			conflictCount, err = b.node.readDocument(merged, operation.Key, live)
		}
		return err
	}
	if err = b.node.readVersions(target.Key, readDocument); errors.Is(err, ErrNotFound) {
		err = readDocument(nil)
	}
	if err != nil {
		return nil, err
	}
	if !operation.namesVersions() {
		target.ReplacedTime = merged.GetReplacedTime(patch)
		if conflictCount > 0 { // The patch replaces each version that has not merged.
			target.ReplacedTime = max(target.ReplacedTime, expected[1].Version.Time)
		}
	}
	if err := merged.Apply(patch, b.startTime.UnixMilli()); err != nil {
		return nil, convertDocumentError(operation.Key, err)
	}
	if target.Value = merged.EncodeStored(); len(target.Value) > MaxValueBytes {
		return nil, fmt.Errorf("%w: the patched document of key %.64q has %d bytes with its stamps, limit %d",
			ErrTooLarge, operation.Key, len(target.Value), MaxValueBytes)
	}
	// IfAbsent would also accept a new tombstone, which changes the origin.
	target.Condition = func(live []store.Entry) bool {
		b.isStale = !slices.EqualFunc(live, expected, func(a, b store.Entry) bool { return a.Version == b.Version })
		return !b.isStale
	}
	return expected, nil
}

// protectNewerPuts subjects target to the RaceGuard if a put has replaced the document since the grace period, whatever its stamps are.
func (b *patchBatch) protectNewerPuts(ctx context.Context, target *store.Operation, live []store.Entry) error {
	if !b.putFinder.hasProtectedVersion(live) {
		return nil
	}
	return b.node.useDocumentSlot(ctx, func() error {
		found, err := b.putFinder.findPut(b.node.store, string(target.Key), live)
		if found {
			target.ReplacedTime = live[0].Version.Time
		}
		return err
	})
}

// patchQueue orders the local batches that patch a common key, so that they do not use up each other's attempts.
// Correctness does not depend on it, so a canceled batch may leave before its predecessors.
type patchQueue struct {
	mutex sync.Mutex
	// last has, for each key, the channel that its newest batch closes when it leaves.
	last map[string]chan struct{}
	// searches has the last putSearch of each key in last. Without it, each batch would read the versions of all its predecessors.
	searches map[string]putSearch
}

// enqueue joins the queues of all patched keys at once, so no two batches wait for each other.
func (q *patchQueue) enqueue(operations []Operation) (predecessors []chan struct{}, leaveQueue func()) {
	done := make(chan struct{})
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.last == nil {
		q.last = make(map[string]chan struct{})
	}
	for i := range operations {
		if operation := &operations[i]; operation.isPatch() {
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
				delete(q.searches, operations[i].Key)
			}
		}
	}
}

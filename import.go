package dagkv

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// An import commits about this much per fsync, which also bounds how long it delays other writers.
const (
	importGroupBytes      = 1 << 20
	importGroupOperations = 2048
)

// Import writes operations in order, batchSize of them per block, or fewer where
// MaxBatchBytes requires it. Of two operations on one key the later wins. It
// returns how many are on stable storage: after an error, all before the failed one.
func (n *Node) Import(ctx context.Context, operations iter.Seq2[Operation, error], batchSize int) (saved int, err error) {
	if batchSize < 1 {
		return 0, fmt.Errorf("%w: batch size %d is below 1", ErrInvalid, batchSize)
	}
	if batchSize > MaxBatchOperations {
		return 0, fmt.Errorf("%w: batch size %d exceeds %d", ErrTooLarge, batchSize, MaxBatchOperations)
	}
	if err := n.useData(ctx, func() error { return nil }); err != nil {
		return 0, err
	}
	im := &importer{node: n, batchSize: batchSize, raceGuard: n.newRaceGuard(ctx), indexes: make(map[string]int)}
	for operation, readError := range operations {
		if err = readError; err == nil {
			err = im.add(ctx, operation)
		}
		if err != nil {
			break
		}
	}
	im.endBatch(ctx)
	// A failed commit concerns an earlier operation than a failure of the input.
	err = cmp.Or(im.commit(ctx), im.wait(), err)
	return im.saved, err
}

// importer reads the next group of blocks while the previous one commits.
type importer struct {
	node      *Node
	batchSize int
	raceGuard *store.RaceGuard

	batch                  []Operation
	indexes                map[string]int
	batchCount, batchBytes int

	writes []*store.Write
	// counts[i] is the number of imported operations that writes[i] stands for.
	counts                 []int
	groupCount, groupBytes int
	// keys has the key of each operation of writes.
	keys []string

	// committed receives the result of the commit in progress, which updates saved.
	committed chan error
	saved     int
	failed    bool
}

func (im *importer) add(ctx context.Context, operation Operation) error {
	if err := ValidateOperation(operation); err != nil {
		return err
	}
	if operation.isConditional() {
		return fmt.Errorf("%w: an import has no conditional operations", ErrInvalid)
	}
	if operation.isPatch() {
		return fmt.Errorf("%w: an import has no patches; use a batch", ErrInvalid)
	}
	size := len(operation.Key) + len(operation.Value)
	if im.batchCount == im.batchSize || im.batchBytes+size > MaxBatchBytes {
		if im.endBatch(ctx); im.groupBytes >= importGroupBytes || im.groupCount >= importGroupOperations {
			if err := im.commit(ctx); err != nil {
				return err
			}
		}
	}
	operation.Value = bytes.Clone(operation.Value) // The iterator may reuse its buffer.
	if index, repeated := im.indexes[operation.Key]; repeated {
		im.batch[index] = operation
	} else {
		im.indexes[operation.Key], im.batch = len(im.batch), append(im.batch, operation)
	}
	im.batchCount++
	im.batchBytes += size
	return nil
}

func (im *importer) endBatch(ctx context.Context) {
	if im.batchCount == 0 {
		return
	}
	write := im.node.makeWrite(im.batch, getWriteTime(ctx))
	write.AllowsRepeats = true
	im.writes, im.counts = append(im.writes, write), append(im.counts, im.batchCount)
	im.keys = appendLimitedKeys(im.keys, im.batch)
	im.groupCount += im.batchCount
	im.groupBytes += im.batchBytes
	im.batch, im.batchCount, im.batchBytes = im.batch[:0], 0, 0
	clear(im.indexes)
}

// commit starts writing the finished batches, once the previous group is saved.
func (im *importer) commit(ctx context.Context) error {
	_ = im.node.useStore(func() error { // The write reports a closed node.
		im.node.store.PrefetchVersions(im.writes)
		return nil
	})
	if err := im.wait(); err != nil || im.failed || len(im.writes) == 0 {
		return err
	}
	writes, counts, committed := im.writes, im.counts, make(chan error, 1)
	im.writes, im.counts, im.groupCount, im.groupBytes, im.committed = nil, nil, 0, 0, committed
	commitTime, release := im.node.reserveVersions(im.keys)
	im.keys = nil
	go func() {
		im.node.waitForCommitTime(ctx, commitTime)
		err := im.node.useData(ctx, func() error {
			err := im.node.writeToStore(ctx, im.raceGuard, writes)
			for i := 0; i < len(writes) && writes[i].Err == nil; i++ {
				im.saved += counts[i]
			}
			return err
		})
		for _, write := range writes {
			time.Sleep(time.Until(write.ReturnTime))
		}
		release()
		committed <- err
	}()
	return nil
}

func (im *importer) wait() error {
	if im.committed == nil {
		return nil
	}
	err := <-im.committed
	im.committed, im.failed = nil, err != nil
	return err
}

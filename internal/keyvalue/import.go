package keyvalue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/store"
)

// An import commits about this much per fsync, which also bounds how long it delays other writers.
const (
	ImportGroupBytes      = 1 << 20
	ImportGroupOperations = 2048
	// maxUnlimitedImportBlocks of one commit cannot date a key beyond store.MaxClockLead, so they skip the check of the version rate.
	maxUnlimitedImportBlocks = 200
)

// Import implements dagkv.Node.Import.
func (t *Table) Import(ctx context.Context, operations iter.Seq2[api.Operation, error], batchSize int) (saved int, err error) {
	if batchSize < 1 {
		return 0, fmt.Errorf("%w: batch size %d is below 1", api.ErrInvalid, batchSize)
	}
	if batchSize > api.MaxBatchOperations {
		return 0, fmt.Errorf("%w: batch size %d exceeds %d", api.ErrTooLarge, batchSize, api.MaxBatchOperations)
	}
	if err := t.UseData(ctx, func() error { return t.UseWriteAccess(func() error { return nil }) }); err != nil {
		return 0, err
	}
	im := &importer{table: t, batchSize: batchSize, raceGuard: t.NewRaceGuard(ctx)}
	for operation, readError := range operations {
		if err = readError; err == nil {
			err = im.add(ctx, operation)
		}
		if err != nil {
			break
		}
	}
	// A failed commit concerns an earlier operation than a failure of the input.
	err = cmp.Or(im.commit(ctx), im.wait(), err)
	return im.saved, err
}

// importer reads the next group of rows while the previous one commits.
type importer struct {
	table     *Table
	batchSize int
	raceGuard *store.RaceGuard

	// rows is the group that is being read. batchCount and batchBytes describe its last batch.
	rows                               []api.Operation
	groupBytes, batchCount, batchBytes int

	// committed receives the result of the commit in progress, which updates saved and ownBlocks.
	committed chan error
	saved     int
	ownBlocks importedBlocks
	failed    bool
}

func (im *importer) add(ctx context.Context, operation api.Operation) error {
	if err := ValidateOperation(operation); err != nil {
		return err
	}
	if isConditional(&operation) {
		return fmt.Errorf("%w: an import has no conditional operations", api.ErrInvalid)
	}
	if err := preparePut(&operation); err != nil {
		return err
	}
	size := len(operation.Key) + len(operation.Value) + len(operation.Patch)
	if im.batchCount == im.batchSize || im.batchBytes+size > api.MaxBatchBytes {
		if im.batchCount, im.batchBytes = 0, 0; im.groupBytes >= ImportGroupBytes || len(im.rows) >= ImportGroupOperations {
			if err := im.commit(ctx); err != nil {
				return err
			}
		}
	}
	// The iterator may reuse its buffers.
	if operation.Value = bytes.Clone(operation.Value); isPatch(&operation) {
		operation.Patch, operation.Previous, size = bytes.Clone(operation.Patch), bytes.Clone(operation.Previous), size+len(operation.Previous)
		operation.Ranks, operation.Add, operation.Replace = maps.Clone(operation.Ranks), maps.Clone(operation.Add), slices.Clone(operation.Replace)
	}
	im.rows = append(im.rows, operation)
	im.groupBytes, im.batchCount, im.batchBytes = im.groupBytes+size, im.batchCount+1, im.batchBytes+size
	return nil
}

// commit starts writing the rows, once the previous group is saved.
func (im *importer) commit(ctx context.Context) error {
	rows := im.rows
	im.rows, im.groupBytes = make([]api.Operation, 0, len(rows)), 0
	// Most imports write new keys, so the first plan reads none, and can run while the previous group commits.
	plan := im.planRows(ctx, rows, instance.GetWriteTime(ctx), false)
	_ = im.table.UseStore(func() error { // The write reports a closed node.
		im.table.Store.PrefetchVersions(plan.writes)
		return nil
	})
	if err := im.wait(); err != nil || im.failed || len(rows) == 0 {
		return err
	}
	committed := make(chan error, 1)
	im.committed = committed
	commitTime, release := im.table.ReserveVersions(plan.listKeys(rows))
	go func() {
		im.table.waitForCommitTime(ctx, commitTime)
		err := im.writeRows(ctx, rows, plan)
		release()
		committed <- err
	}()
	return nil
}

// writeRows commits plan, and then further plans for the rows that it has omitted, or whose keys were not as it expected.
// They keep its time, which precedes the wait for the versions of a repeated key.
func (im *importer) writeRows(ctx context.Context, rows []api.Operation, plan *importPlan) error {
	for ; ; plan = im.planRows(ctx, rows, plan.patcher.startTime, true) {
		var err error
		count := plan.rowCount
		if len(plan.writes) > 0 {
			count, err = im.writePlan(ctx, plan)
		}
		im.saved, rows = im.saved+count, rows[count:]
		switch {
		case err == nil:
			err = plan.failure
		case errors.Is(err, api.ErrConditionFailed):
			err = nil
		case errors.Is(err, store.ErrVersionRate):
			err = nil
			time.Sleep(time.Millisecond) // That frees one version, if other calls have caused the lead.
		}
		if err != nil || len(rows) == 0 {
			return err
		}
	}
}

// writePlan returns the number of rows before the first write that has failed.
func (im *importer) writePlan(ctx context.Context, plan *importPlan) (rowCount int, err error) {
	im.ownBlocks.pending = plan.putWrites
	// The blocks of one key follow its newest version by 1 ms each, which may be from the end of the wait for their reservations.
	for i := 0; i < len(plan.writes) && len(plan.writes) > maxUnlimitedImportBlocks; i++ {
		write := plan.writes[i]
		for j := range write.Operations {
			write.LimitedKeys = append(write.LimitedKeys, string(write.Operations[j].Key))
		}
	}
	err = im.table.UseData(ctx, func() error {
		err := im.table.WriteToStore(ctx, im.raceGuard, plan.writes)
		if failed := slices.IndexFunc(plan.writes, func(write *store.Write) bool { return write.Err != nil }); failed >= 0 {
			rowCount = plan.firstRows[failed]
		} else {
			rowCount = plan.rowCount
		}
		return err
	})
	im.ownBlocks.addPending()
	for _, write := range plan.writes {
		plan.patcher.releaseDots(write)
		time.Sleep(time.Until(write.ReturnTime))
	}
	return rowCount, err
}

func (im *importer) wait() error {
	if im.committed == nil {
		return nil
	}
	err := <-im.committed
	im.committed, im.failed = nil, err != nil
	return err
}

package keyvalue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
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
	// maxImportDelay is how long a complete batch waits for the rest of its group.
	maxImportDelay = 500 * time.Millisecond
	// listEntryBytes is the memory of a rank, an addition, a path to replace or a version, without its text.
	listEntryBytes = 64
	// resultBytesPerConfirmedKey gives a tablet a record of 65,536 to 131,072 confirmed keys. maxConfirmedKeys applies to a relay.
	resultBytesPerConfirmedKey, maxConfirmedKeys = 256, 1 << 21
)

type documentRowsKey struct{}

// WithDocumentRows returns a child of ctx with which Import takes each JSON object for the next state of a document.
// The patches that the node has yet to receive then merge with a changed row, at the cost of stamps.
func WithDocumentRows(ctx context.Context) context.Context {
	return context.WithValue(ctx, documentRowsKey{}, true)
}

// Import implements dagkv.Node.Import, and dagkv.Node.ImportWithSkips unless reportSkippedRow is nil.
func (t *Table) Import(
	ctx context.Context, operations iter.Seq2[api.Operation, error], batchSize int, reportSkippedRow func(index int, err error),
) (saved int, err error) {
	if batchSize < 1 {
		return 0, fmt.Errorf("%w: batch size %d is below 1", api.ErrInvalid, batchSize)
	}
	if batchSize > api.MaxBatchOperations {
		return 0, fmt.Errorf("%w: batch size %d exceeds %d", api.ErrTooLarge, batchSize, api.MaxBatchOperations)
	}
	if err := t.UseData(ctx, func() error { return t.UseWriteAccess(func() error { return nil }) }); err != nil {
		return 0, err
	}
	im := &importer{table: t, batchSize: batchSize, raceGuard: t.NewRaceGuard(ctx), reportSkippedRow: reportSkippedRow, firstPatchPosition: math.MaxUint64}
	im.backdatedKeys, im.hasDocumentRows = make(map[string]bool), ctx.Value(documentRowsKey{}) != nil
	for operation, readError := range operations {
		if err = readError; err == nil {
			im.mutex.Lock()
			err = im.add(ctx, operation)
			im.mutex.Unlock()
		}
		if err != nil {
			break
		}
	}
	im.mutex.Lock()
	defer im.mutex.Unlock()
	im.commit(ctx, len(im.rows))
	im.wait()
	// A failed commit concerns an earlier operation than a failure of the input.
	return im.saved, cmp.Or(im.failure, err, im.replicateConfirmations(ctx))
}

// replicateConfirmations writes a join block if a row was unchanged, so that older requests for other nodes cannot overwrite that either.
// A call in the process of a dataset's only relay writes none.
func (im *importer) replicateConfirmations(ctx context.Context) error {
	if !im.hasUnchangedRow || im.raceGuard == nil && !im.table.GetRun().Replica.HasOtherRelay() {
		return nil
	}
	write := &store.Write{IsJoin: true, Now: time.Now()}
	return im.table.UseData(ctx, func() error { return im.table.WriteToStore(ctx, nil, []*store.Write{write}) })
}

// importer reads the next group of rows while the previous one commits.
type importer struct {
	table            *Table
	batchSize        int
	raceGuard        *store.RaceGuard
	reportSkippedRow func(index int, err error)
	// hasDocumentRows is set by WithDocumentRows.
	hasDocumentRows bool

	// mutex guards the next fields against delayTimer, which commits the complete batches of a slow input.
	mutex      sync.Mutex
	delayTimer *time.Timer
	// rows is the group that is being read. batchCount and batchBytes describe its last batch.
	rows                               []api.Operation
	groupBytes, batchCount, batchBytes int
	// committed receives the result of the commit in progress, which becomes failure.
	committed chan error
	failure   error

	// The commit in progress updates the remaining fields.
	saved     int
	ownBlocks importedBlocks
	// firstPatchPosition is the log position of the first block with a patch.
	firstPatchPosition uint64
	// hasSkippedValue says that a reported row was a put or a patch.
	hasSkippedValue bool
	// hasUnchangedRow says that a row needed no write.
	hasUnchangedRow bool
	// backdatedKeys has the keys for which hasBackdatedWrite has held.
	backdatedKeys map[string]bool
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
	size := countRowBytes(&operation)
	if im.batchCount == im.batchSize || im.batchBytes+size > api.MaxBatchBytes {
		if im.batchCount, im.batchBytes = 0, 0; im.groupBytes >= ImportGroupBytes || len(im.rows) >= ImportGroupOperations {
			im.commit(ctx, len(im.rows))
		}
	}
	if im.failure != nil {
		return im.failure
	}
	im.rows = append(im.rows, cloneRow(operation)) // The iterator may reuse its buffers.
	im.groupBytes, im.batchCount, im.batchBytes = im.groupBytes+size, im.batchCount+1, im.batchBytes+size
	if im.delayTimer == nil {
		im.delayTimer = time.AfterFunc(maxImportDelay, func() { im.commitCompleteBatches(ctx) })
	}
	return nil
}

func (im *importer) commitCompleteBatches(ctx context.Context) {
	im.mutex.Lock()
	defer im.mutex.Unlock()
	if im.delayTimer != nil {
		im.commit(ctx, len(im.rows)-im.batchCount%im.batchSize)
		im.wait()
	}
}

// countRowBytes returns the memory of the fields of row.
func countRowBytes(row *api.Operation) int {
	sizeBytes := len(row.Key) + len(row.Value) + len(row.Patch) + len(row.Previous)
	for path := range row.Ranks {
		sizeBytes += listEntryBytes + len(path)
	}
	for path := range row.Add {
		sizeBytes += listEntryBytes + len(path)
	}
	for _, path := range row.Replace {
		sizeBytes += listEntryBytes + len(path)
	}
	if row.Staged != nil {
		sizeBytes += listEntryBytes * len(row.Staged.Supersedes)
	}
	return sizeBytes
}

func cloneRow(row api.Operation) api.Operation {
	row.Value, row.Patch, row.Previous = bytes.Clone(row.Value), bytes.Clone(row.Patch), bytes.Clone(row.Previous)
	row.Ranks, row.Add, row.Replace = maps.Clone(row.Ranks), maps.Clone(row.Add), slices.Clone(row.Replace)
	if row.Staged != nil {
		row.Staged = &api.StagedVersion{Version: row.Staged.Version, Supersedes: slices.Clone(row.Staged.Supersedes)}
	}
	return row
}

// commit starts writing the first rowCount rows, once the previous group is saved. Any further rows are the last batch.
func (im *importer) commit(ctx context.Context, rowCount int) {
	if im.delayTimer != nil {
		im.delayTimer.Stop()
		im.delayTimer = nil
	}
	rows := im.rows[:rowCount]
	if im.rows = append(make([]api.Operation, 0, len(im.rows)), im.rows[rowCount:]...); len(im.rows) == 0 {
		im.batchCount, im.batchBytes = 0, 0
	}
	im.groupBytes = im.batchBytes
	// Most imports write new keys, so the first plan reads none, and can run while the previous group commits.
	plan := im.planRows(ctx, rows, instance.GetWriteTime(ctx), false)
	_ = im.table.UseStore(func() error { // The write reports a closed node.
		im.table.Store.PrefetchVersions(plan.writes)
		return nil
	})
	if im.wait(); im.failure != nil || len(rows) == 0 {
		return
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
}

// writeRows commits plan, and then further plans for the rows that it has omitted, or whose keys were not as it expected.
// They keep its time, which precedes the wait for the versions of a repeated key.
func (im *importer) writeRows(ctx context.Context, rows []api.Operation, plan *importPlan) error {
	if im.hasSkippedValue && slices.ContainsFunc(rows, func(row api.Operation) bool { return row.Delete }) {
		plan = &importPlan{patcher: plan.patcher} // It was planned before the previous group had reported its rows.
	}
	for isConfirmed := false; ; plan = im.planRows(ctx, rows, plan.patcher.startTime, true) {
		var err error
		count := plan.rowCount
		if len(plan.writes) > 0 {
			count, err = im.writePlan(ctx, plan)
		}
		for _, skipped := range plan.skippedRows {
			if skipped.index < count {
				im.reportSkippedRow(im.saved+skipped.index, skipped.err)
				im.hasSkippedValue = im.hasSkippedValue || !rows[skipped.index].Delete
			}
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
		if err == nil && len(rows) > 0 && !isConfirmed {
			err, isConfirmed = im.confirmKeys(ctx, rows, plan.patcher.startTime), true
		}
		if err != nil || len(rows) == 0 {
			return err
		}
	}
}

// confirmKeys precedes the reads by which rows may be skipped as unchanged, so that those too defeat an older request.
func (im *importer) confirmKeys(ctx context.Context, rows []api.Operation, writeTime time.Time) error {
	var keys []string
	for i := range rows {
		if row := &rows[i]; !isPatch(row) || row.Previous != nil {
			keys = append(keys, row.Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	maxKeyCount := min(im.table.MaxResultBytes()/resultBytesPerConfirmedKey, maxConfirmedKeys)
	return im.table.UseData(ctx, func() error {
		return im.table.Store.ConfirmKeys(store.Confirmation{RaceGuard: im.raceGuard, Time: writeTime}, keys, maxKeyCount)
	})
}

// writePlan returns the number of rows before the first write that has failed.
func (im *importer) writePlan(ctx context.Context, plan *importPlan) (rowCount int, err error) {
	im.ownBlocks.pending = plan.ownWrites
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
		if write.Err == nil && write.Dot.Sequence > 0 && !write.AllowsRepeats {
			im.firstPatchPosition = min(im.firstPatchPosition, write.Position)
		}
		plan.patcher.releaseDots(write)
		time.Sleep(time.Until(write.ReturnTime))
	}
	return rowCount, err
}

func (im *importer) wait() {
	if im.committed != nil {
		im.failure, im.committed = <-im.committed, nil
	}
}

package keyvalue

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// importedBlocks has the blocks of one import whose values contain no patch of another call. A later row may replace those unread.
type importedBlocks struct {
	sequences map[block.Writer]*roaring64.Bitmap
	// pending are the writes of the commit in progress that are not in sequences. The store gives them their dots in order.
	pending []*store.Write
}

func (b *importedBlocks) addPending() {
	for ; len(b.pending) > 0 && b.pending[0].Dot.Sequence > 0; b.pending = b.pending[1:] {
		dot := b.pending[0].Dot
		if b.sequences == nil {
			b.sequences = make(map[block.Writer]*roaring64.Bitmap)
		}
		if b.sequences[dot.Writer] == nil {
			b.sequences[dot.Writer] = roaring64.New()
		}
		b.sequences[dot.Writer].Add(dot.Sequence)
	}
}

// hasAllValues reports whether each version of live is a tombstone or is from these blocks.
func (b *importedBlocks) hasAllValues(live []store.Entry) bool {
	b.addPending()
	return !slices.ContainsFunc(live, func(entry store.Entry) bool { return !entry.Deleted && !b.hasVersion(entry) })
}

func (b *importedBlocks) hasVersion(entry store.Entry) bool {
	sequences := b.sequences[entry.Dot.Writer]
	return sequences != nil && sequences.Contains(entry.Dot.Sequence)
}

// skippedRow is a row that the state of its key refuses.
type skippedRow struct {
	index int
	err   error
}

// importPlan has the blocks for the first rowCount rows of a group.
type importPlan struct {
	// ownWrites are those of writes that belong in importedBlocks.
	writes, ownWrites []*store.Write
	// firstRows has the index of the first row of each write.
	firstRows []int
	rowCount  int
	// keys has the key of each operation of writes.
	keys []string
	// failure is the error of the next row, if that is why the plan ends.
	failure error
	// skippedRows has the errors of earlier rows, if the import continues after them.
	skippedRows []skippedRow
	patcher     patcher
}

// listKeys returns a key for each version that rows may get.
func (p *importPlan) listKeys(rows []api.Operation) []string {
	if p.rowCount < len(rows) {
		return appendLimitedKeys(nil, rows)
	}
	return p.keys
}

// importPlanner builds one importPlan.
type importPlanner struct {
	importPlan
	importer *importer
	// isPatched has the keys that the plan writes, if it reads keys. It says which of them have a patch.
	isPatched map[string]bool
	// patchesForeignEdits says that the last prepared patch builds on one of another call.
	patchesForeignEdits bool
	// hasSkippedValue says that an earlier put or patch of the import is skipped. It is valid if the plan reads keys.
	hasSkippedValue bool

	// The remaining fields describe the last block. indexes finds its operations by key.
	operations           []store.Operation
	indexes              map[string]int
	firstRow, blockBytes int
	// hasForeignEdits says that a patch builds on one of another call.
	hasPatch, hasForeignEdits bool
}

// needsVersions reports whether row cannot be written without a read of its key.
func needsVersions(row *api.Operation) bool {
	return isPatch(row) || row.Staged != nil && !row.Overwrite
}

// planRows plans a prefix of rows. Unless readsKeys, it expects keys without a value, and ends at the first patch.
func (im *importer) planRows(ctx context.Context, rows []api.Operation, startTime time.Time, readsKeys bool) *importPlan {
	p := &importPlanner{importer: im, indexes: make(map[string]int)}
	p.patcher = patcher{table: im.table, startTime: startTime, importer: im}
	if readsKeys {
		p.isPatched, p.hasSkippedValue = make(map[string]bool), im.hasSkippedValue
	} else if slices.ContainsFunc(rows, func(row api.Operation) bool { return needsVersions(&row) }) {
		return &p.importPlan
	}
	hasAllValues := im.ownBlocks.hasAllValues
	for patchedBytes := 0; p.rowCount < len(rows); p.rowCount++ {
		row := &rows[p.rowCount]
		if p.rowCount-p.firstRow == im.batchSize {
			if p.endBlock(); patchedBytes >= ImportGroupBytes {
				break
			}
		}
		operation := store.Operation{Key: []byte(row.Key), Value: row.Value, Deleted: row.Delete, ReplacedTime: math.MaxInt64}
		if !row.Overwrite && !isPatch(row) {
			operation.Condition = hasAllValues
		}
		if readsKeys {
			// A patch reads its key, and a later row must see that patch, so either waits for the commit of the other.
			isPatched, isWritten := p.isPatched[row.Key]
			if isPatched || isWritten && needsVersions(row) || patchedBytes > api.MaxBatchBytes {
				break
			}
			isSkipped, err := false, p.checkRename(row)
			if err == nil {
				isSkipped, err = p.prepareRow(ctx, &operation, row, isWritten)
			}
			if im.reportSkippedRow != nil && isRowError(err) {
				p.skippedRows, p.hasSkippedValue = append(p.skippedRows, skippedRow{p.rowCount, err}), p.hasSkippedValue || !row.Delete
				continue
			} else if p.failure = err; err != nil {
				break
			} else if isSkipped {
				im.hasUnchangedRow = true
				continue
			}
			if p.isPatched[row.Key] = isPatch(row); isPatch(row) {
				patchedBytes += len(operation.Value)
			}
		}
		p.addOperation(row, operation)
	}
	p.endBlock()
	return &p.importPlan
}

// checkRename refuses a delete after a skipped value. A staged one has the effect that its merge would have.
func (p *importPlanner) checkRename(row *api.Operation) error {
	if !row.Delete || !p.hasSkippedValue || row.Staged != nil {
		return nil
	}
	return fmt.Errorf("%w: key %.64q is not deleted, since an earlier row that was skipped may have been its new name; "+
		"correct or remove that row, and repeat the import", api.ErrConditionFailed, row.Key)
}

// isRowError reports whether err, from prepareRow, concerns only that row.
func isRowError(err error) bool {
	return errors.Is(err, api.ErrConditionFailed) || errors.Is(err, api.ErrInvalid) || errors.Is(err, api.ErrTooLarge)
}

func (p *importPlanner) addOperation(row *api.Operation, operation store.Operation) {
	size := len(operation.Key) + len(operation.Value)
	if p.blockBytes+size > api.MaxBatchBytes {
		p.endBlock()
	}
	if p.operations == nil {
		p.operations = make([]store.Operation, 0, min(p.importer.batchSize, ImportGroupOperations))
	}
	if index, isRepeated := p.indexes[row.Key]; !isRepeated {
		p.indexes[row.Key], p.operations, p.keys = len(p.operations), append(p.operations, operation), append(p.keys, row.Key)
	} else {
		// The condition of the first row is about the versions that the block supersedes.
		p.operations[index].Value, p.operations[index].Deleted = operation.Value, operation.Deleted
		if row.Overwrite {
			p.operations[index].Condition, p.operations[index].Kept = nil, nil
		}
	}
	p.blockBytes, p.hasPatch = p.blockBytes+size, p.hasPatch || isPatch(row)
	p.hasForeignEdits = p.hasForeignEdits || isPatch(row) && p.patchesForeignEdits
}

func (p *importPlanner) endBlock() {
	if len(p.operations) > 0 {
		write := p.importer.table.MakeWrite(nil, p.patcher.startTime)
		write.Operations, write.AllowsRepeats = p.operations, !p.hasPatch
		if p.writes, p.firstRows = append(p.writes, write), append(p.firstRows, p.firstRow); !p.hasForeignEdits {
			p.ownWrites = append(p.ownWrites, write)
		}
	}
	p.operations, p.firstRow, p.blockBytes, p.hasPatch, p.hasForeignEdits = nil, p.rowCount, 0, false, false
	clear(p.indexes)
}

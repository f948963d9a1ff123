package keyvalue

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/memorylimit"
	"github.com/norvane/dagkv/internal/store"
)

// importedBlocks has the blocks of one import that have only puts and deletes. A later row may replace their values unread.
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
	return !slices.ContainsFunc(live, func(entry store.Entry) bool {
		sequences := b.sequences[entry.Dot.Writer]
		return !entry.Deleted && (sequences == nil || !sequences.Contains(entry.Dot.Sequence))
	})
}

// importPlan has the blocks for the first rowCount rows of a group.
type importPlan struct {
	// putWrites are those of writes that have no patch.
	writes, putWrites []*store.Write
	// firstRows has the index of the first row of each write.
	firstRows []int
	rowCount  int
	// keys has the key of each operation of writes.
	keys []string
	// failure is the error of the next row, if that is why the plan ends.
	failure error
	patcher patcher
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

	// The remaining fields describe the last block. indexes finds its operations by key.
	operations           []store.Operation
	indexes              map[string]int
	firstRow, blockBytes int
	hasPatch             bool
}

// planRows plans a prefix of rows. Unless readsKeys, it expects keys without a value, and ends at the first patch.
func (im *importer) planRows(ctx context.Context, rows []api.Operation, startTime time.Time, readsKeys bool) *importPlan {
	p := &importPlanner{importer: im, indexes: make(map[string]int)}
	p.patcher = patcher{table: im.table, startTime: startTime}
	if readsKeys {
		p.isPatched = make(map[string]bool)
	} else if slices.ContainsFunc(rows, func(row api.Operation) bool { return isPatch(&row) }) {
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
			if isPatched || isWritten && isPatch(row) || patchedBytes > api.MaxBatchBytes {
				break
			}
			isSkipped, err := p.prepareRow(ctx, &operation, row, isWritten)
			if p.failure = err; err != nil {
				break
			} else if isSkipped {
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
			p.operations[index].Condition = nil
		}
	}
	p.blockBytes, p.hasPatch = p.blockBytes+size, p.hasPatch || isPatch(row)
}

func (p *importPlanner) endBlock() {
	if len(p.operations) > 0 {
		write := p.importer.table.MakeWrite(nil, p.patcher.startTime)
		write.Operations, write.AllowsRepeats = p.operations, !p.hasPatch
		if p.writes, p.firstRows = append(p.writes, write), append(p.firstRows, p.firstRow); !p.hasPatch {
			p.putWrites = append(p.putWrites, write)
		}
	}
	p.operations, p.firstRow, p.blockBytes, p.hasPatch = nil, p.rowCount, 0, false
	clear(p.indexes)
}

// prepareRow completes operation from the live versions of its key. isWritten says that an earlier row of the plan replaces those.
func (p *importPlanner) prepareRow(ctx context.Context, operation *store.Operation, row *api.Operation, isWritten bool) (isSkipped bool, err error) {
	if isPatch(row) {
		if patch, err := parsePatch(row); err != nil || !patch.HasDifference() {
			return err == nil, err
		}
		hasEdits, err := p.patcher.buildOperation(ctx, operation, row)
		return !hasEdits && row.Previous != nil, err
	}
	if row.Overwrite || isWritten {
		return false, nil
	}
	table := p.importer.table
	err = table.UseDocuments(ctx, func() error {
		return table.ReadVersions(operation.Key, func(live []store.Entry) (err error) {
			if p.importer.ownBlocks.hasAllValues(live) {
				return nil
			}
			// The store repeats an operation that supersedes very many versions, and checks its condition again.
			hasHeld := false
			operation.Condition = func(current []store.Entry) bool {
				hasHeld = hasHeld || HaveSameVersions(current, live)
				return hasHeld
			}
			isSkipped, err = table.checkImportedRow(row, live)
			return err
		})
	})
	if errors.Is(err, api.ErrNotFound) {
		return false, nil
	}
	return isSkipped, err
}

// checkImportedRow reports whether a put has nothing new, and refuses any other put or delete that would supersede a patch.
func (t *Table) checkImportedRow(row *api.Operation, live []store.Entry) (isUnchanged bool, err error) {
	var parsed document.Document
	isPatched := false
	for i, entry := range live {
		if entry.Deleted {
			continue
		}
		content, err := t.Store.ReadContent([]byte(row.Key), entry)
		if err != nil {
			return false, err
		}
		memorylimit.PaceAllocation(len(content.Value))
		isStamped := ParseStamped(&parsed, content.Value)
		isPatched = isPatched || isStamped && parsed.HasEditsToKeep()
		switch {
		case i > 0 || row.Delete:
		case !isStamped && bytes.Equal(content.Value, row.Value):
			return true, nil
		case isStamped:
			if _, err := t.readDocument(&parsed, row.Key, live); err != nil || parsed.IsUnchangedBy(row.Value) {
				return err == nil, err
			}
		}
	}
	if row.Delete && live[0].Deleted && isPatched {
		return true, nil
	}
	if isPatched {
		return false, fmt.Errorf("%w: key %.64q has been patched, and this row would hide those edits; "+
			"import it with its previous value (--previous), or replace the key (--overwrite)", api.ErrConditionFailed, row.Key)
	}
	return false, nil
}

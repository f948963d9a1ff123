package keyvalue

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/memorylimit"
	"github.com/norvane/dagkv/internal/store"
)

// prepareRow completes operation from the live versions of its key. isWritten says that an earlier row of the plan replaces those.
func (p *importPlanner) prepareRow(ctx context.Context, operation *store.Operation, row *api.Operation, isWritten bool) (isSkipped bool, err error) {
	p.patchesForeignEdits = false
	switch {
	case row.Patch == nil && len(row.Add) == 0 && string(row.Previous) == "{}":
		return p.prepareNewRow(ctx, operation, row)
	case isPatch(row):
		return p.preparePatchRow(ctx, operation, row)
	case row.Overwrite || isWritten:
		return false, nil
	}
	err = p.readRowVersions(ctx, operation, func(live []store.Entry) (err error) {
		switch {
		case row.Staged != nil:
			isSkipped, err = p.prepareStagedRow(operation, row, live)
		case p.importer.ownBlocks.hasAllValues(live):
			operation.Condition = p.importer.ownBlocks.hasAllValues
		default:
			if isSkipped, err = p.checkImportedRow(row, live); !isSkipped && err == nil && p.importer.hasDocumentRows {
				err = p.stampReplacedOrigin(operation, live[0])
			}
		}
		return err
	})
	return isSkipped, err
}

// stampReplacedOrigin lets the late patches of winner merge with the value of operation.
func (p *importPlanner) stampReplacedOrigin(operation *store.Operation, winner store.Entry) error {
	if operation.Deleted || winner.Deleted {
		return nil
	}
	content, err := p.importer.table.Store.ReadContent(operation.Key, winner)
	var replaced document.Document
	if err == nil && replaced.Parse(content.Value, winner.Version.Time) == nil {
		operation.Value = replaced.ReplaceByRow(operation.Value, p.patcher.startTime.UnixMilli(), api.MaxValueBytes)
	}
	return err
}

// readRowVersions passes the live versions of operation's key to use, also if it has none, and makes them its condition.
func (p *importPlanner) readRowVersions(ctx context.Context, operation *store.Operation, use func(live []store.Entry) error) error {
	useVersions := func(live []store.Entry) error {
		// The store repeats an operation that supersedes very many versions, and checks its condition again.
		hasHeld := false
		operation.Condition = func(current []store.Entry) bool {
			hasHeld = hasHeld || HaveSameVersions(current, live)
			return hasHeld
		}
		return use(live)
	}
	table := p.importer.table
	return table.UseDocuments(ctx, func() error {
		if err := table.ReadVersions(operation.Key, useVersions); !errors.Is(err, api.ErrNotFound) {
			return err
		}
		return useVersions(nil)
	})
}

// prepareNewRow takes a value whose previous one is empty. That is a put if the key has no value, so that the document has an origin
// of its own, and a repeated import can skip it after it has been patched.
func (p *importPlanner) prepareNewRow(ctx context.Context, operation *store.Operation, row *api.Operation) (isSkipped bool, err error) {
	put := api.Operation{Key: row.Key, Value: row.Value, Ranks: row.Ranks}
	if err := preparePut(&put); err != nil {
		return false, err
	}
	hasValue := false
	err = p.readRowVersions(ctx, operation, func(live []store.Entry) (err error) {
		if hasValue = slices.ContainsFunc(live, func(entry store.Entry) bool { return !entry.Deleted }); hasValue {
			isSkipped, err = p.checkImportedRow(&put, live)
		}
		return err
	})
	if isSkipped || !hasValue || err != nil && !errors.Is(err, api.ErrConditionFailed) {
		operation.Value = put.Value
		return isSkipped, err
	}
	return p.preparePatchRow(ctx, operation, row)
}

func (p *importPlanner) preparePatchRow(ctx context.Context, operation *store.Operation, row *api.Operation) (isSkipped bool, err error) {
	patch, err := parsePatch(row)
	if err != nil {
		return false, err
	}
	// buildOperation calls the condition with the versions that it patches, while it may read the store.
	isUnchanged := false
	operation.Condition = func(live []store.Entry) bool {
		isUnchanged = len(live) > 0 && !patch.HasDifference()
		p.patchesForeignEdits = slices.ContainsFunc(live, func(entry store.Entry) bool {
			if entry.Deleted || p.importer.ownBlocks.hasVersion(entry) {
				return false
			}
			content, err := p.importer.table.Store.ReadContent(operation.Key, entry)
			return err != nil || document.MayHaveStamps(content.Value)
		})
		return !isUnchanged
	}
	hasEdits, err := p.patcher.buildOperation(ctx, operation, row)
	if isUnchanged {
		return true, nil
	}
	return !hasEdits && row.Previous != nil, err
}

// prepareStagedRow gives the key the value that a merge of the staged write would, and refuses the row if that write would lose.
func (p *importPlanner) prepareStagedRow(operation *store.Operation, row *api.Operation, live []store.Entry) (isSkipped bool, err error) {
	unseen := slices.DeleteFunc(slices.Clone(live), func(entry store.Entry) bool {
		return p.importer.ownBlocks.hasVersion(entry) || slices.Contains(row.Staged.Supersedes, api.Version(entry.Version.String()))
	})
	if len(unseen) == 0 {
		return false, nil
	}
	if unseen[0].Version == live[0].Version {
		isSkipped, err = p.checkImportedRow(row, live)
		if isSkipped = isSkipped || row.Delete && live[0].Deleted; isSkipped {
			return true, nil
		}
	}
	if version := api.Version(unseen[0].Version.String()); version > row.Staged.Version {
		return false, fmt.Errorf("%w: key %.64q has the version %s, which is later than this staged write; "+
			"compare the values, and import the line with --overwrite if it is the better one", api.ErrConditionFailed, row.Key, version)
	}
	operation.Kept = nil
	for _, entry := range unseen {
		operation.Kept = append(operation.Kept, entry.Version)
	}
	return false, err
}

// checkImportedRow reports whether a put has nothing new, and refuses any other put or delete that would supersede a patch.
func (p *importPlanner) checkImportedRow(row *api.Operation, live []store.Entry) (isUnchanged bool, err error) {
	table := p.importer.table
	var parsed document.Document
	isPatched := false
	for i, entry := range live {
		if entry.Deleted {
			continue
		}
		content, err := table.Store.ReadContent([]byte(row.Key), entry)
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
			if _, err := table.readDocument(&parsed, row.Key, live); err != nil || p.isDocumentUnchanged(&parsed, row.Value, live) {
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

// isDocumentUnchanged accepts the origin of merged only if that can have no patch of an earlier row, which value would have to undo.
func (p *importPlanner) isDocumentUnchanged(merged *document.Document, value []byte, live []store.Entry) bool {
	if !merged.IsUnchangedBy(value) {
		return false
	}
	mayHaveOwnPatch := slices.ContainsFunc(live, func(entry store.Entry) bool { return entry.Position >= p.importer.firstPatchPosition })
	return merged.HasVisibleObject(value) || !mayHaveOwnPatch && merged.HasUnpatchedLeavesOf(value)
}

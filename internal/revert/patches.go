package revert

import (
	"bytes"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/keyhistory"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
)

// documentReverter undoes the selected patches of one key leaf by leaf, also those that later patches have merged.
type documentReverter struct {
	*reverter
	key  []byte
	live []store.Entry
	// origin is that of the version that would win without the selected writes.
	origin document.Origin
	// originVersion is a version of origin, of which only the other origins that it accepts are valid.
	originVersion document.Document
	reversion     document.Reversion
	// heads are the versions of origin that are live, or that only selected versions of other origins supersede.
	heads []block.Version
	// earlierReverts caches findEarlierRevert.
	earlierReverts map[document.Origin]block.Version
}

// planDocument completes operation, whose Kept has the unselected live versions, for a key whose target is a JSON object.
// It returns document.ErrNotDocument for another target, and document.ErrTooLarge if the versions do not merge, or a put does not fit with stamps.
//
// The result has the origin of target, so that late patches of that merge. It names the selected puts and deletes, whose late patches would otherwise win whole.
func (r *reverter) planDocument(operation *store.Operation, live []store.Entry, target *keyhistory.Step) (Outcome, error) {
	var merged document.Document
	if err := merged.Parse(target.Value, target.BlockVersion.Time); err != nil {
		return "", err
	}
	isPlainTarget := !merged.HasStamps()
	d := &documentReverter{reverter: r, key: operation.Key, live: live, origin: merged.GetOrigin(), reversion: document.Reversion{Document: &merged}}
	d.earlierReverts, d.originVersion = make(map[document.Origin]block.Version), merged
	stamp := &document.RevertStamp{Author: r.options.Author, SinceMillis: r.getSinceMillis()}
	if merged.IsPatched() {
		if err := d.findImportedOrigin(); err != nil {
			return "", err
		}
	}
	if err := d.findRestoredOrigin(); err != nil {
		return "", err
	}
	undone, err := d.listUndoneWrites(target.BlockVersion)
	if err != nil {
		return "", err
	}
	if isPlainTarget && len(live) == 1 && !undone.hasRestoredOrigin && live[0].Version != target.BlockVersion {
		d.heads = []block.Version{target.BlockVersion} // No unselected patch builds on it, since that would be the target.
	} else if err := d.mergeHeads(); err != nil {
		return "", err
	} else if err := d.undoPatches(); err != nil {
		return "", err
	}
	kept := slices.DeleteFunc(slices.Clone(operation.Kept), func(version block.Version) bool { return slices.Contains(d.heads, version) })
	if !d.reversion.IsChanged() && len(kept)+len(d.heads) == len(live) && !slices.ContainsFunc(d.heads, d.isSuperseded) {
		if len(operation.Kept) == len(live) {
			return Edited, nil
		}
		return Unchanged, nil
	}
	stamp.RestoresPut = !merged.HasEditsToKeep()
	value := target.Value
	if !isPlainTarget {
		value = nil
		if earlier := merged.GetRevertStamp(); earlier != nil && !d.reversion.IsChanged() {
			value = earlier.Text
		}
	}
	undone.addToDocument(&merged, r.options.Author)
	err = d.reversion.Finish(merged.NextDot(document.Dot{}, time.Now().UnixMilli()))
	if stamp.RestoresPut && value != nil && !bytes.Equal(value, merged.EncodeObject()) {
		if stamp.Text = value; !utf8.Valid(value) {
			return "", document.ErrNotDocument // Stamps cannot have the bytes of UTF-16.
		}
	}
	if merged.SetRevertStamp(stamp); err == nil {
		operation.Value, err = merged.EncodeStored(api.MaxValueBytes)
	}
	if errors.Is(err, document.ErrTooLarge) && (!stamp.RestoresPut || !isPlainTarget) {
		// The reverted device may have filled the document on purpose. A put resets its writers, and keeps each unselected version as a conflict.
		if operation.Value = merged.EncodeValue(); len(operation.Value) <= api.MaxValueBytes {
			return Restored, nil
		}
	}
	if err == nil {
		operation.Kept = kept
	}
	return Restored, err
}

func (d *documentReverter) isSuperseded(version block.Version) bool {
	return !slices.ContainsFunc(d.live, func(entry store.Entry) bool { return entry.Version == version })
}

// parseVersion reports whether step is a version of d.origin, which it parses into parsed.
func (d *documentReverter) parseVersion(parsed *document.Document, step *keyhistory.Step) bool {
	return !step.Deleted && parsed.Parse(step.Value, step.BlockVersion.Time) == nil && d.origin.Matches(parsed.GetOrigin())
}

// isLatePatch reports whether step is a patch that has merged with the versions of d.origin, although it has another origin.
func (d *documentReverter) isLatePatch(step *keyhistory.Step) bool {
	var parsed document.Document
	return keyvalue.ParseStamped(&parsed, step.Value) && parsed.IsPatched() &&
		d.originVersion.AcceptsPatchesOf(parsed.GetOrigin()) && !d.originVersion.HasUndoneTime(parsed.GetOrigin())
}

// mergeHeads sets d.heads and their merge, with the late patches of an earlier revert or of an imported row.
func (d *documentReverter) mergeHeads() error {
	var otherOrigins []block.Version
	walk, err := d.startWalk(d.key, d.live)
	if err != nil {
		return err
	}
	var parsed document.Document
	// A selected late patch needs new edits of its leaves too, since an offline patch of its merge lacks those of the put.
	walk.isRetained = func(step *keyhistory.Step) bool { return d.parseVersion(&parsed, step) || d.isLatePatch(step) }
	for {
		step, isCertain, err := walk.findNext()
		switch {
		case err != nil:
			return err
		case step == nil:
			late, err := d.mergeLatePatches(d.reversion.Document, otherOrigins)
			d.heads = append(d.heads, late...)
			return err
		case !step.HasContent:
			return errHistoryPruned
		case !d.parseVersion(&parsed, step):
			if isCertain {
				otherOrigins = append(otherOrigins, step.BlockVersion)
			}
			continue
		case !isCertain:
			return errHistoryPruned
		case len(d.heads) == 0:
			err = d.reversion.Document.Parse(bytes.Clone(step.Value), step.BlockVersion.Time)
		default:
			_, err = d.reversion.Document.Merge(step.Value, step.BlockVersion.Time)
		}
		if d.heads = append(d.heads, step.BlockVersion); err != nil {
			return err
		}
	}
}

// undoPatches reads the versions since options.Since, the newest first, and those that they supersede.
func (d *documentReverter) undoPatches() error {
	d.walk.Start(d.table.Store, d.key, d.live)
	d.walk.AddPending(d.heads)
	var unselected []block.Version
	mayHaveHiddenEdits := false
	for len(d.walk.Pending) > 0 {
		version := d.walk.RemoveNext()
		if !d.isSelected(d.options.Author, api.ConvertBlockTime(version.Time)) {
			unselected = append(unselected, version)
			continue
		}
		step, err := d.readVersion(version)
		switch mayHaveHiddenEdits = mayHaveHiddenEdits || step.HasUnknownPredecessors; {
		case err != nil:
		case step.HasUnknownPredecessors && d.isSelected(step.Author, step.WriteTime): // checkHiddenEdits finds those of its edits that remain.
		case d.isSelected(step.Author, step.WriteTime):
			err = d.undoVersion(step)
		case !step.HasBlock && d.gapEnd > d.unselectedEnd:
			err = errHistoryPruned // It may have merged a selected patch.
		default:
			unselected = append(unselected, version)
		}
		if err != nil {
			return err
		}
		d.walk.AddPending(step.SupersededVersions)
	}
	var parsed document.Document
	for i := 0; i < len(unselected) && d.reversion.IsChanged(); i++ {
		step, err := d.readContent(unselected[i])
		if err != nil {
			return err
		}
		if d.parseVersion(&parsed, &step) {
			d.reversion.Exclude(&parsed)
		}
	}
	if mayHaveHiddenEdits {
		return d.checkHiddenEdits(unselected)
	}
	return nil
}

func (d *documentReverter) readContent(version block.Version) (keyhistory.Step, error) {
	step, err := d.readVersion(version)
	if err == nil && !step.HasContent {
		err = errHistoryPruned
	}
	return step, err
}

// undoVersion ignores a put. Its value stays if an unselected patch builds on it.
func (d *documentReverter) undoVersion(step keyhistory.Step) error {
	var after, before document.Document
	step.Value = bytes.Clone(step.Value)
	if step.Deleted || after.Parse(step.Value, step.BlockVersion.Time) != nil || !after.IsPatched() {
		return nil
	}
	superseded := step.SupersededVersions
	if !d.origin.Matches(after.GetOrigin()) {
		// A late patch of an undone put differs from its predecessors as its merge with the revert of that put does from theirs.
		earlierRevert, err := d.findEarlierRevert(after.GetOrigin())
		if earlierRevert == (block.Version{}) || err != nil {
			return err
		}
		if _, err := d.mergeVersions(&after, []block.Version{step.BlockVersion, earlierRevert}); err != nil {
			return err
		}
		superseded = append(slices.Clone(superseded), earlierRevert)
	}
	if err := d.checkSelected(step); err != nil {
		return err
	}
	hasBefore, err := d.mergeVersions(&before, superseded)
	if err == nil && (hasBefore || after.HasOnlyOwnEdits()) {
		d.reversion.Undo(&after, &before)
	}
	return err
}

// mergeVersions sets merged to the merge of those of versions that have d.origin or one that they have undone. It reports false if none has d.origin.
func (d *documentReverter) mergeVersions(merged *document.Document, versions []block.Version) (found bool, err error) {
	var parsed document.Document
	for _, version := range slices.Backward(versions) {
		step, err := d.readContent(version)
		switch {
		case err != nil || !d.parseVersion(&parsed, &step):
		case found:
			_, err = merged.Merge(step.Value, version.Time)
		default:
			found, err = true, merged.Parse(bytes.Clone(step.Value), version.Time)
		}
		if err != nil {
			return false, err
		}
	}
	_, err = d.mergeLatePatches(merged, versions)
	return found, err
}

package revert

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
)

// findImportedOrigin replaces d.origin by that of an imported row that has replaced it, and would be live without the selected writes.
// The target is then a late patch of the object before that row.
func (d *documentReverter) findImportedOrigin() error {
	walk, err := d.startWalk(d.key, d.live)
	if err != nil {
		return err
	}
	var parsed document.Document
	for {
		step, isCertain, err := walk.findNext()
		if step == nil || err != nil {
			return err
		}
		if isCertain && parsed.Parse(step.Value, step.BlockVersion.Time) == nil && parsed.HasReplacedOrigin(d.origin) {
			d.origin, d.originVersion = parsed.GetOrigin(), parsed
		}
	}
}

// findRestoredOrigin replaces d.origin by that of a live version in which an earlier revert has undone it. The target is then a late patch of a reverted put.
func (d *documentReverter) findRestoredOrigin() error {
	var parsed document.Document
	for i := 0; i < len(d.live) && len(d.live) > 1; i++ {
		step, err := d.readVersion(d.live[i].Version)
		if err != nil {
			return err
		}
		if parsed.Parse(step.Value, step.BlockVersion.Time) == nil && parsed.HasUndoneOrigin(d.origin) {
			d.origin, d.originVersion = parsed.GetOrigin(), parsed
		}
	}
	return nil
}

// Each selected put costs the decoding of a pack, and a runaway device may have written millions. A revert reads the last minUndonePuts
// of each key, and sharedUndonePuts further ones in total. It always reads those that follow a selected patch, since a late patch has that one's edits.
const minUndonePuts, sharedUndonePuts = 8, 4096

// recordPatchTimes updates firstPatchTimes from a selected block. It decodes each pack once, in the order of the log.
func (r *reverter) recordPatchTimes(source *store.LogPack, blockIndex int) error {
	content := &source.Blocks[blockIndex]
	var parsed document.Document
	for i := range content.Operations {
		operation := &content.Operations[i]
		patchTime := max(content.Time, operation.Time)
		if firstTime, found := r.firstPatchTimes[string(operation.Key)]; found && firstTime <= patchTime || operation.Deleted || !r.isListed[string(operation.Key)] {
			continue
		}
		if err := source.DecodeValues(); err != nil {
			return err
		}
		if keyvalue.ParseStamped(&parsed, operation.Value) && parsed.IsPatched() {
			r.firstPatchTimes[string(operation.Key)] = patchTime
		}
	}
	return nil
}

// undoneWrites are the last selected puts and deletes that a revert supersedes, and the selected patches of other origins.
type undoneWrites struct {
	origins []document.Origin
	edits   map[document.Origin]document.EditSet
	// firstUnreadTime and lastUnreadTime bound the times of the selected versions that exceed the limits. The latter is 0 if there is none.
	firstUnreadTime, lastUnreadTime uint64
	// hasRestoredOrigin says that one of the selected versions that they supersede has the origin of the result.
	hasRestoredOrigin bool
}

func (d *documentReverter) listUndoneWrites(target block.Version) (undoneWrites, error) {
	d.walk.Start(d.table.Store, d.key, d.live)
	var parsed document.Document
	undone := undoneWrites{edits: make(map[document.Origin]document.EditSet)}
	firstPatchTime, hasPatch := d.firstPatchTimes[string(d.key)]
	for otherValueCount := 0; len(d.walk.Pending) > 0; {
		nextTime := d.walk.Pending[len(d.walk.Pending)-1].Time
		if !d.admitUndonePut(len(undone.origins)+otherValueCount) && (!hasPatch || nextTime < firstPatchTime) {
			undone.lastUnreadTime = max(undone.lastUnreadTime, nextTime)
			break
		}
		step, err := d.readVersion(d.walk.RemoveNext())
		switch {
		case err != nil:
			return undone, err
		case !step.HasBlock || !d.isSelected(step.Author, step.WriteTime):
			continue
		case step.Deleted:
			undone.addOrigin(document.NewTombstoneOrigin(nextTime), nextTime)
		case parsed.Parse(step.Value, step.BlockVersion.Time) != nil:
			otherValueCount++
		case d.origin.Matches(parsed.GetOrigin()):
			undone.hasRestoredOrigin = true
			continue
		case parsed.IsPatched():
			undone.edits[parsed.GetOrigin()] = undone.edits[parsed.GetOrigin()].AddLastEdit(&parsed)
		default:
			undone.addOrigin(parsed.GetOrigin(), nextTime)
		}
		d.walk.AddPending(step.SupersededVersions)
	}
	// Each stored version after target is selected.
	undone.firstUnreadTime = max(d.getSinceMillis(), target.Time+1)
	return undone, nil
}

// admitUndonePut reports whether the limits allow a further read for a key of which putCount selected puts are read.
func (r *reverter) admitUndonePut(putCount int) bool {
	if putCount < minUndonePuts || putCount >= document.MaxUndoneOrigins {
		return putCount < minUndonePuts
	}
	r.sharedPutCount++
	return r.sharedPutCount <= sharedUndonePuts
}

func (u *undoneWrites) addOrigin(origin document.Origin, versionTime uint64) {
	if len(u.origins) < document.MaxUndoneOrigins {
		u.origins = append(u.origins, origin)
	} else {
		u.lastUnreadTime = max(u.lastUnreadTime, versionTime)
	}
}

func (u *undoneWrites) addToDocument(restored *document.Document, author string) {
	restored.AddUndoneOrigins(u.origins...)
	restored.AddUndoneTimes(author, u.firstUnreadTime, u.lastUnreadTime)
	for origin, edits := range u.edits {
		if restored.AcceptsPatchesOf(origin) {
			restored.AddUndoneEdits(edits)
		}
	}
}

// mergeLatePatches adds to merged those of versions that are patches of an origin which it has undone or replaced, and returns those that need not stay conflicts.
func (d *documentReverter) mergeLatePatches(merged *document.Document, versions []block.Version) (late []block.Version, err error) {
	var parsed document.Document
	for i := 0; i < len(versions) && merged.AcceptsOtherOrigins(); i++ {
		step, err := d.readContent(versions[i])
		isMerged := false
		if err == nil && parsed.Parse(step.Value, versions[i].Time) == nil && merged.AcceptsPatchesOf(parsed.GetOrigin()) {
			isMerged, err = merged.Merge(step.Value, versions[i].Time)
		}
		if err != nil {
			return nil, err
		} else if isMerged && !merged.HasUndoneTime(parsed.GetOrigin()) {
			late = append(late, versions[i])
		}
	}
	return late, nil
}

// findEarlierRevert returns the first ancestor of d.heads that has undone or replaced origin, or the zero version.
func (d *documentReverter) findEarlierRevert(origin document.Origin) (found block.Version, err error) {
	if found, isKnown := d.earlierReverts[origin]; isKnown || !d.reversion.Document.AcceptsPatchesOf(origin) {
		return found, nil
	}
	var parsed document.Document
	for candidates := d.heads; len(candidates) > 0; {
		step, err := d.readContent(candidates[0])
		if err != nil {
			return block.Version{}, err
		}
		if candidates = candidates[1:]; d.parseVersion(&parsed, &step) && parsed.AcceptsPatchesOf(origin) {
			found, candidates = step.BlockVersion, slices.Clone(step.SupersededVersions)
		}
	}
	d.earlierReverts[origin] = found
	return found, nil
}

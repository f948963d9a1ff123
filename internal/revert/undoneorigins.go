package revert

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/document"
)

// findRestoredOrigin replaces d.origin by that of a live version in which an earlier revert has undone it. The target is then a late patch of a reverted put.
func (d *documentReverter) findRestoredOrigin() error {
	var parsed document.Document
	for i := 0; i < len(d.live) && len(d.live) > 1; i++ {
		step, err := d.readVersion(d.live[i].Version)
		if err != nil {
			return err
		}
		if parsed.Parse(step.Value, step.BlockVersion.Time) == nil && parsed.HasUndoneOrigin(d.origin) {
			d.origin = parsed.GetOrigin()
		}
	}
	return nil
}

// Each selected put costs the decoding of a pack, and a runaway device may have written millions. A revert reads the last minUndonePuts
// of each key, and sharedUndonePuts further ones in total.
const minUndonePuts, sharedUndonePuts = 8, 4096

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
	for otherValueCount := 0; len(d.walk.Pending) > 0 && len(undone.origins)+otherValueCount < document.MaxUndoneOrigins; {
		if len(undone.origins)+otherValueCount >= minUndonePuts {
			if d.sharedPutCount++; d.sharedPutCount > sharedUndonePuts {
				break
			}
		}
		step, err := d.readVersion(d.walk.RemoveNext())
		switch {
		case err != nil:
			return undone, err
		case !step.HasBlock || !d.isSelected(step.Author, step.WriteTime):
			continue
		case step.Deleted:
			undone.origins = append(undone.origins, document.NewTombstoneOrigin(step.BlockVersion.Time))
		case parsed.Parse(step.Value, step.BlockVersion.Time) != nil:
			otherValueCount++
		case d.origin.Matches(parsed.GetOrigin()):
			undone.hasRestoredOrigin = true
			continue
		case parsed.IsPatched():
			undone.edits[parsed.GetOrigin()] = undone.edits[parsed.GetOrigin()].AddLastEdit(&parsed)
		default:
			undone.origins = append(undone.origins, parsed.GetOrigin())
		}
		d.walk.AddPending(step.SupersededVersions)
	}
	if pending := d.walk.Pending; len(pending) > 0 {
		// Each stored version after target is selected.
		undone.firstUnreadTime, undone.lastUnreadTime = max(d.getSinceMillis(), target.Time+1), pending[len(pending)-1].Time
	}
	return undone, nil
}

func (u *undoneWrites) addToDocument(restored *document.Document) {
	restored.AddUndoneOrigins(u.origins...)
	restored.AddUndoneTimes(u.firstUnreadTime, u.lastUnreadTime)
	for origin, edits := range u.edits {
		if restored.HasUndoneOrigin(origin) {
			restored.AddUndoneEdits(edits)
		}
	}
}

// mergeLatePatches adds to merged those of versions that are patches of an origin which it has undone, and returns those that need not stay conflicts.
func (d *documentReverter) mergeLatePatches(merged *document.Document, versions []block.Version) (late []block.Version, err error) {
	var parsed document.Document
	for i := 0; i < len(versions) && merged.HasUndoneOrigins(); i++ {
		step, err := d.readContent(versions[i])
		isMerged := false
		if err == nil && parsed.Parse(step.Value, versions[i].Time) == nil && merged.HasUndoneOrigin(parsed.GetOrigin()) {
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

// findEarlierRevert returns the first ancestor of d.heads that has undone origin, or the zero version.
func (d *documentReverter) findEarlierRevert(origin document.Origin) (found block.Version, err error) {
	if found, isKnown := d.earlierReverts[origin]; isKnown || !d.reversion.Document.HasUndoneOrigin(origin) {
		return found, nil
	}
	var parsed document.Document
	for candidates := d.heads; len(candidates) > 0; {
		step, err := d.readContent(candidates[0])
		if err != nil {
			return block.Version{}, err
		}
		if candidates = candidates[1:]; d.parseVersion(&parsed, &step) && parsed.HasUndoneOrigin(origin) {
			found, candidates = step.BlockVersion, slices.Clone(step.SupersededVersions)
		}
	}
	d.earlierReverts[origin] = found
	return found, nil
}

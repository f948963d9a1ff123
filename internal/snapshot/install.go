package snapshot

import (
	"context"
	"maps"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// describeSnapshot omits the context, ContainsStaged and DeniedUnplaced.
func (d *Download) describeSnapshot(view *store.View) store.Snapshot {
	target := &d.getPass().Target
	return store.Snapshot{
		Genesis: target.Genesis, Heads: target.Heads, BlockCount: target.BlockCount, Legacy: target.Legacy, Lineage: target.Lineage,
		AllowsInexact: d.policy.AllowsInexact, BaseEnd: d.getCoveredEnd(), HasExactLegacyCount: len(d.getPass().Target.LegacyHorizon) == 0,
		CoveredWitness: d.coveredWitness,
		SharedLegacy:   d.describeSharedLegacy(view), HasWholeContext: len(d.getRequestBase()) == 0,
		Purges: target.Purges, IsListing: d.getPass().IsListing, IsOneExactState: len(d.progress.Passes) == 1 && d.areStatesExact(),
	}
}

func (d *Download) startInstallation() (_ *store.Installation, err error) {
	snapshot := d.describeSnapshot(d.destination.View())
	if snapshot.Context, err = d.openContext(d.getPass()); err != nil {
		return nil, err
	}
	snapshot.ContainsStaged, snapshot.DeniedUnplaced = d.listKnownLegacyBlocks(), d.deniedUnplaced
	installation, err := d.destination.StartInstallation(snapshot)
	if err != nil {
		return nil, err
	}
	isShared, err := d.areCollectedPurgesShared()
	if err != nil {
		installation.Discard()
		return nil, err
	}
	// The chunks of an earlier target keep a purged version if the current target has collected its marker.
	if isShared && len(d.progress.Passes) == 1 {
		installation.RecordSharedPurges()
	}
	return installation, nil
}

// listKnownLegacyBlocks returns containsStaged with the format 1 heads of the target's legacy horizon.
// A block that is staged later, here or on a node that takes this state, may have one of those as its parent.
func (d *Download) listKnownLegacyBlocks() map[block.ID]bool {
	isContained := make(map[block.ID]bool)
	maps.Copy(isContained, d.containsStaged)
	for _, head := range d.getPass().Target.LegacyHorizon {
		if head.Dot.IsLegacy() {
			isContained[head.ID] = true
		}
	}
	return isContained
}

// mergeChunk passes a new chunk to the installation, if one runs alongside the download.
func (d *Download) mergeChunk(chunk *Chunk) {
	for i := 0; i < len(chunk.Versions) && d.installation != nil; i++ {
		if d.installation.Add(chunk.Versions[i]) != nil {
			d.discardInstallation() // Install tries again, and reports the failure.
		}
	}
}

// Suspend releases the memtables and index files that a prepared installation pins. Install prepares it again from the chunks.
func (d *Download) Suspend() { d.discardInstallation() }

func (d *Download) discardInstallation() {
	if d.installation != nil {
		d.installation.Discard()
		d.installation = nil
	}
}

// Install merges a complete download into the destination, and returns the number of blocks that it stood in for.
// No peer's block may have merged since the exclusive Next that completed it.
// After store.ErrSnapshotOutdated or a storage failure, the download goes on with Next.
func (d *Download) Install(ctx context.Context) (skippedCount uint64, err error) {
	defer d.discardInstallation()
	if d.installation == nil {
		if d.IsTargetOutdated() {
			return 0, store.ErrSnapshotOutdated
		}
		d.installation, err = d.startInstallation()
		if err == nil && d.destination.HasMergedRemoteFrom(d.comparedEnd) {
			err = store.ErrSnapshotOutdated
		}
		if err == nil {
			err = d.visitVersions(ctx, func(version store.SnapshotVersion) (bool, error) { return true, d.installation.Add(version) })
		}
		if err != nil {
			return 0, err
		}
	}
	return d.installation.Commit()
}

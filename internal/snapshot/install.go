package snapshot

import (
	"context"

	"github.com/norvane/dagkv/internal/store"
)

func (d *Download) startInstallation() (*store.Installation, error) {
	p := d.getPass()
	file, err := d.openContext(p)
	if err != nil {
		return nil, err
	}
	return d.destination.StartInstallation(store.Snapshot{
		Genesis: p.Target.Genesis, Heads: p.Target.Heads, BlockCount: p.Target.BlockCount, Legacy: p.Target.Legacy,
		IsInexact: d.progress.HasInexactTarget,
		BaseEnd:   p.BaseEnd, Context: file, CoveredWitness: d.coveredWitness, CoveredLegacy: d.coveredLegacy, ContainsStaged: d.containsStaged,
		UncoveredLegacyCount: d.uncoveredLegacyCount,
	})
}

// mergeChunk passes a new chunk to the installation, if one runs alongside the download.
func (d *Download) mergeChunk(chunk *Chunk) {
	for i := 0; i < len(chunk.Versions) && d.installation != nil; i++ {
		if d.installation.Add(chunk.Versions[i]) != nil {
			d.discardInstallation() // Install tries again, and reports the failure.
		}
	}
}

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
		if !d.getPass().Target.Forks.Includes(d.destination.View().Forks) {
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

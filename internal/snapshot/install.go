package snapshot

import (
	"context"
	"errors"

	"github.com/norvane/dagkv/internal/store"
)

func (d *Download) describeSnapshot() (store.Snapshot, error) {
	p := d.getPass()
	file, err := d.openContext(p)
	return store.Snapshot{
		Genesis: p.Target.Genesis, Heads: p.Target.Heads, Purges: p.Target.Purges, HasDotless: p.Target.HasDotless, KnowsEveryBlock: p.Target.KnowsEveryBlock,
		OmitsMarkers: d.progress.OmitsMarkers, HasEarlierTargets: d.progress.HasEarlierTargets, IsVerification: d.progress.IsVerification,
		BaseEnd: p.BaseEnd, SharedHeads: d.sharedHeads, Context: file, HasWholeContext: len(p.getContextBase()) == 0,
	}, err
}

func (d *Download) startInstallation() (*store.Installation, error) {
	snapshot, err := d.describeSnapshot()
	if err != nil {
		return nil, err
	}
	snapshot.Forks = &d.forks
	return d.destination.StartInstallation(snapshot)
}

// makeLastStep returns the step of a complete download.
func (d *Download) makeLastStep() (Step, error) {
	if !d.progress.IsVerification || d.hasKeys() || d.gainedCount > 0 {
		return Step{IsComplete: true}, nil
	}
	snapshot, err := d.describeSnapshot()
	view := d.destination.View()
	if err != nil || len(snapshot.ListRivalHeads(view.Heads)) > 0 {
		return Step{IsComplete: true}, err
	}
	isCountLower := snapshot.BaseEnd == view.End && d.GetTarget().BlockCount < view.BlockCount
	return Step{Unchanged: &store.InstallResult{PeerDiffers: isCountLower || snapshot.LacksLocalHead(view.Heads)}}, nil
}

// GetBaseEnd returns the length of a prefix of the local log that the target of a complete download includes.
func (d *Download) GetBaseEnd() uint64 { return d.getPass().BaseEnd }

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

// Install merges a complete download into the destination.
// No peer's block may have merged since the exclusive Next that completed it.
// After store.ErrSnapshotOutdated or a storage failure, the download goes on with Next.
func (d *Download) Install(ctx context.Context) (store.InstallResult, error) {
	for {
		if result, err := d.installOnce(ctx); !errors.Is(err, store.ErrForkFound) {
			return result, err
		}
	}
}

func (d *Download) installOnce(ctx context.Context) (_ store.InstallResult, err error) {
	defer d.discardInstallation()
	if d.installation == nil {
		d.installation, err = d.startInstallation()
		if err == nil && d.destination.HasMergedRemoteFrom(d.comparedEnd) {
			err = store.ErrSnapshotOutdated
		}
		if err == nil {
			err = d.visitVersions(ctx, func(version store.SnapshotVersion) (bool, error) { return true, d.installation.Add(version) })
		}
		if err != nil {
			return store.InstallResult{}, err
		}
	}
	d.installation.IsUnverified = !d.IsVerified()
	return d.installation.Commit()
}

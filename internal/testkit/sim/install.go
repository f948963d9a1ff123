package sim

import (
	"context"

	"github.com/norvane/dagkv/internal/store"
)

// maintainReplica runs Replica.Maintain, and records the staged tips if it installs a snapshot.
func (p *process) maintainReplica() (more bool) {
	snapshotCount, staged := p.store.View().SnapshotCount, p.store.Tips().Staged
	more = p.replica.Maintain(context.Background(), p.getTime())
	if p.store.View().SnapshotCount > snapshotCount {
		p.stagedBeforeSnapshot = append(p.stagedBeforeSnapshot, staged...)
	}
	return more
}

// checkStagingSurvives checks I5 across a snapshot: once the sweep has ended, each block that was staged is merged or still staged.
func (n *node) checkStagingSurvives(view *store.View) {
	p := n.process
	if view.IsSweeping {
		return
	}
	for _, tip := range p.stagedBeforeSnapshot {
		known := n.world.model.byHash[tip.Hash]
		// A format 1 block may be among those that the snapshot replaced, and a store that cannot tell drops it.
		if known == nil || tip.Dot.IsLegacy() || n.observed.visible.Test(known.index) || n.observed.isDamaged {
			continue
		}
		if isStored, err := p.store.IsStored(tip.Ref()); !isStored && err == nil {
			n.world.failf("I5: a snapshot on %s drops the staged block %v", n.name, known)
		}
	}
	p.stagedBeforeSnapshot = nil
}

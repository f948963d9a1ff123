package sim

import (
	"context"
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

// maintainReplica runs Replica.Maintain, and checks a snapshot that it installs.
func (p *process) maintainReplica() (more bool) {
	snapshotCount, before := p.store.View().SnapshotCount, p.store.Tips()
	more = p.replica.Maintain(context.Background(), p.getTime())
	if p.store.View().SnapshotCount > snapshotCount && !p.hasCrashed && p.node.world.model != nil {
		p.checkStagingSurvives(before)
	}
	return more
}

// checkStagingSurvives checks I5 across a snapshot, which may remove from staging only the blocks that it contains.
func (p *process) checkStagingSurvives(before store.Tips) {
	n, w, after := p.node, p.node.world, p.store.Tips()
	contained, err := w.model.findHistory(p.store, p.store.View().Horizon.Heads)
	if err != nil {
		return // checkHorizon reports it.
	}
	w.logf("%s: a snapshot keeps %d of %d staged tips", n.name, len(after.Staged), len(before.Staged))
	for _, hash := range before.Staged {
		if tip := w.model.byHash[hash]; tip != nil && contained.Test(tip.index) == slices.Contains(after.Staged, hash) {
			w.failf("I5: after a snapshot on %s, block %v has both contained and staged = %v", n.name, tip, contained.Test(tip.index))
		}
	}
	for _, missing := range after.Missing {
		if !slices.Contains(before.Missing, missing) {
			w.failf("I5: a snapshot on %s drops the staged block %v", n.name, w.model.byHash[missing.Hash])
		}
	}
}

// hasUnconfirmedSnapshots sets that option in two of three fleets with one relay.
func (w *world) hasUnconfirmedSnapshots() bool {
	return w.nodes[0].snapshotMinBytes == 1 && !slices.ContainsFunc(w.nodes[1:], func(n *node) bool { return n.isRelay })
}

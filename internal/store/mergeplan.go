package store

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store/frontier"
)

// A version that only one side of a state merge has is superseded if the other side has merged its block. A context
// answers that for a block with a dot of its own. MergePlan says how it is answered for the others.
//
// A block of format 1 has no dot. Both directions need another proof, and without one the merge is refused.
// A block of a forked writer has a name in the context of every exact replica. Other replicas have a Lineage.

// ErrInexactMerge means that this replica cannot tell which blocks of format 1 it shares with the sender of a snapshot.
var ErrInexactMerge = errors.New("the two replicas cannot tell which format 1 blocks they share")

// MergePlan describes the merge of one snapshot into one view.
type MergePlan struct {
	// IsExact says that the merge decides every version of format 1 correctly.
	IsExact bool
	// AdoptsPeer says that the peer's state replaces the effect of the base, which includes the opaque prefix.
	AdoptsPeer bool

	// isWhole says that the lineages differ, so the snapshot has all keys and all context entries.
	isWhole bool
	// storesDifference says that the log has every local block that the peer lacks, and so every version
	// that only this replica has superseded.
	storesDifference bool
	// hasAllLegacy says that this replica has all format 1 blocks of the peer, and peerHasAllLegacy the reverse.
	hasAllLegacy, peerHasAllLegacy bool
}

// NeedsWholeState reports whether a difference to this view cannot describe the state of a peer with lineage.
func (v *View) NeedsWholeState(lineage Lineage) bool { return v.End > 0 && v.Lineage != lineage }

// PlanMerge returns the plan for snapshot, whose Context it does not read.
func (s *Store) PlanMerge(view *View, snapshot *Snapshot) (plan MergePlan, err error) {
	plan.isWhole, plan.storesDifference = view.NeedsWholeState(snapshot.Lineage), snapshot.BaseEnd >= view.Horizon.End
	plan.AdoptsPeer = snapshot.Lineage.IsPreferredTo(view.Lineage) && snapshot.BaseEnd >= view.GetOpaquePrefix().End
	plan.peerHasAllLegacy = slices.Equal(view.Legacy.Witness, snapshot.CoveredWitness) || snapshot.BaseEnd >= view.End
	if plan.hasAllLegacy, err = s.AreMerged(snapshot.Legacy.Witness); !plan.hasAllLegacy && err == nil {
		plan.hasAllLegacy, err = s.AreMerged(block.ListRefs(snapshot.Heads))
	}
	// An inexact replica may not recognise a forked block of its own witness.
	if slices.Equal(view.Legacy.Witness, snapshot.Legacy.Witness) {
		plan.hasAllLegacy, plan.peerHasAllLegacy = true, true
	}
	// A subset with as many blocks is the whole set. A count is exact without a legacy horizon, and otherwise may be too low.
	if view.Legacy.BlockCount == snapshot.Legacy.BlockCount &&
		(plan.hasAllLegacy && view.LegacyHorizon.End == 0 || plan.peerHasAllLegacy && snapshot.HasExactLegacyCount) {
		plan.hasAllLegacy, plan.peerHasAllLegacy = true, true
	}
	decidesRemote := plan.hasAllLegacy || view.LegacyHorizon.End == 0 || plan.storesDifference
	decidesLocal := plan.peerHasAllLegacy || snapshot.SharedLegacy.IsComplete
	plan.IsExact = decidesRemote && decidesLocal || defect.IsEnabled(defect.GuessInStateMerge)
	return plan, err
}

// isSuspect reports whether a context may fail to name the block with dot.
func (v *View) isSuspect(dot block.Dot) bool { return dot.IsLegacy() || v.Forks.IsAmbiguous(dot) }

// recognizesBlock reports whether the store would know the block with dot, a suspect one, if it had merged it.
func (v *View) recognizesBlock(dot block.Dot) bool {
	if dot.IsLegacy() {
		return v.LegacyHorizon.End == 0
	}
	return !v.IsInexact() || !v.Forks.IsAmbiguous(dot)
}

// hasOtherFrontier reports whether next has fewer heads or a higher count than an inexact peer will have after the local blocks.
// A count cannot fall, and a device whose mark exceeds the count of every relay could not recover from an empty disk.
func (in *Installation) hasOtherFrontier(next *frontier.Frontier) bool {
	if in.Lineage == frontier.Exact {
		return false
	}
	localWriteCount := in.store.frontier.End - in.start.End
	if next.End-localWriteCount > in.BlockCount+in.tail.localOnlyCount {
		return true
	}
	isHead := make(map[block.Hash]bool)
	for _, head := range slices.Concat(in.start.Heads, next.Heads) {
		isHead[head.Hash] = true
	}
	return slices.ContainsFunc(in.Heads, func(link block.Link) bool { return !isHead[link.Hash] && !in.tail.hasChild[link.Hash] })
}

// chooseLineage returns the lineage of the merged state.
func (in *Installation) chooseLineage() Lineage {
	local := in.start
	switch {
	case local.End == 0:
		return in.Lineage
	case in.hasGuessed:
	case !in.plan.isWhole:
		return local.Lineage
	case !local.IsInexact() && len(local.Forks) == 0 && in.plan.hasAllLegacy && !in.keys.hasNewLegacyConflict:
		// The peer is inexact only in keeping superseded versions of format 1, and none has remained here.
		return frontier.Exact
	case !in.differsFromPeer && in.BaseEnd >= local.GetOpaquePrefix().End:
		return in.Lineage
	}
	return max(local.Lineage, in.Lineage).MakeSuccessor(in.store.options.Random())
}

package sim

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// This file has every difference from the model that the checks of a state allow: the limits of the merge in docs/guarantees.md.
// They follow from the blocks of the simulation alone. No node is told of a fork, and none tells the model of one.

// keptNameCount is how many names of superseded versions a replica must keep for each key.
const keptNameCount = 16

// recordDoubtfulBlocks finds the blocks that a count can cover although they were never merged. A count of added covers
// each block of its writer up to that sequence number. If one of those is no ancestor, it and its own ancestors can be skipped.
// Every count covers a block of format 1.
func (m *model) recordDoubtfulBlocks(added *modelBlock) {
	if added.Dot.IsLegacy() {
		m.doubtful.Set(added.index)
	}
	if !m.isForkable(added.Dot.Writer) {
		return
	}
	for _, other := range m.blocks {
		if other.Dot.Writer != added.Dot.Writer {
			continue
		}
		if other.Dot.Sequence <= added.Dot.Sequence && !added.history.Test(other.index) {
			m.miscounted.InPlaceUnion(other.history.Difference(added.history))
		}
		if other.Dot.Sequence >= added.Dot.Sequence {
			m.miscounted.InPlaceUnion(added.history.Difference(other.history))
		}
	}
	m.doubtful.InPlaceUnion(&m.miscounted)
}

// isForkable reports whether a fault has cloned or forged writer.
func (m *model) isForkable(writer block.Writer) bool {
	return slices.Contains(m.forkableWriters, writer)
}

// usesCounts reports whether a store has pruned a block or merged a state. Until then it knows each block by its hash, and is exact.
func usesCounts(view *store.View) bool { return len(view.Holes) > 0 || view.SnapshotCount > 0 }

// findDoubtfulBlocks returns the blocks whose effects n may lack or have against its heads, until it has verified its state.
// The caller must not modify them.
func (n *node) findDoubtfulBlocks() *bitset.BitSet {
	return n.world.model.getDoubtfulBlocks(n.observed.usesCounts)
}

// findMiscountedBlocks returns the doubtful blocks that n may lack below its heads. Without a fork, it waits for each ancestor of format 1.
func (n *node) findMiscountedBlocks() *bitset.BitSet {
	return n.world.model.getMiscountedBlocks(n.observed.usesCounts)
}

func (m *model) getMiscountedBlocks(usesCounts bool) *bitset.BitSet {
	if usesCounts {
		return &m.miscounted
	}
	return &bitset.BitSet{}
}

func (m *model) getDoubtfulBlocks(usesCounts bool) *bitset.BitSet {
	if usesCounts {
		return &m.doubtful
	}
	return &bitset.BitSet{}
}

// mayBeNameless reports whether enough later versions are superseded for a replica to forget the name of v.
func (v *modelVersion) mayBeNameless() bool {
	laterCount := 0
	for _, other := range v.key.versions {
		if len(other.superseders) > 0 && other.Compare(v.Version) > 0 {
			laterCount++
		}
	}
	return laterCount >= keptNameCount
}

// mayBeLost reports whether v can be absent from shown although nothing supersedes it. Its dot must be untrustworthy,
// and it must either be older than a purged tombstone, or be miscounted and lose to a version of shown with too many names in between.
func (m *model) mayBeLost(v *modelVersion, shown []block.Version, doubtful *bitset.BitSet) bool {
	return containsAny(doubtful, v.adders) && (m.mayBeLostConflict(v, shown) || slices.ContainsFunc(m.purges, v.isBelowPurge))
}

func (m *model) mayBeLostConflict(v *modelVersion, shown []block.Version) bool {
	// A purge of the key may have removed the version to which v had lost.
	return (len(shown) > 0 && shown[0].Compare(v.Version) > 0 || v.Time < v.key.purgeTimeLimit) && containsAny(&m.miscounted, v.adders) && v.mayBeNameless()
}

func (v *modelVersion) isBelowPurge(purge *modelBlock) bool { return v.Time < purge.purgeTimeLimit }

// mayReturn reports whether v can be live for good in shown although it is superseded. Both its name and a dot must have failed: that of a block which
// adds or supersedes v. A forgotten name allows only a conflict, as does a name that a node has pruned before its migration. Only a purge lets v win again.
func (m *model) mayReturn(v *modelVersion, shown []block.Version, doubtful *bitset.BitSet) bool {
	if !containsAny(doubtful, v.adders) && !containsAny(doubtful, v.superseders) {
		return v.Time < v.key.purgeTimeLimit && m.hasForkedWriter(v, doubtful)
	}
	predatesMigration := !slices.ContainsFunc(v.superseders, func(b *modelBlock) bool { return b.index >= m.fixtureBlockCount })
	hasLostSuccessor := slices.ContainsFunc(v.superseders, func(b *modelBlock) bool {
		later := v.key.byVersion[b.findOperation(v.key.name).Version]
		return later != nil && containsAny(doubtful, later.adders) && slices.ContainsFunc(m.purges, later.isBelowPurge)
	})
	isConflict := shown[0] != v.Version
	return v.Time < v.key.purgeTimeLimit || hasLostSuccessor || isConflict && (predatesMigration || v.mayBeNameless())
}

// hasForkedWriter reports whether a cloned or forged writer with a doubtful block has added v. A node that finds that fork cannot
// tell where it begins, so a collected purge removes no version of that writer.
func (m *model) hasForkedWriter(v *modelVersion, doubtful *bitset.BitSet) bool {
	return slices.ContainsFunc(v.adders, func(adder *modelBlock) bool {
		return m.isForkable(adder.Dot.Writer) && slices.ContainsFunc(m.blocks, func(b *modelBlock) bool { return b.Dot.Writer == adder.Dot.Writer && doubtful.Test(b.index) })
	})
}

// mayFollowItsName reports whether the original block of v can merge after all that supersede v, since none of them descends from it, or a count can have covered it.
// That merge is blind, so reads show v if its name is forgotten, or until the next digest scan if a purge has left no later version. After a count, it is only a conflict.
func (v *modelVersion) mayFollowItsName(e evidence, isWinner bool) bool {
	return (v.Time < v.key.purgeTimeLimit || !isWinner && v.mayBeNameless()) && slices.ContainsFunc(v.adders, func(original *modelBlock) bool {
		return !original.isCarrier() && e.mayHaveAny([]*modelBlock{original}) && !slices.ContainsFunc(v.superseders, func(b *modelBlock) bool {
			return b.history.Test(original.index) && (isWinner || !e.doubtful.Test(original.index) || original.Dot.IsLegacy()) && e.hasAny([]*modelBlock{b})
		})
	})
}

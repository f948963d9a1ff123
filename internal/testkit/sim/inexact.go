package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// The design allows a state to differ from the model in two cases, which this file states. No node is told of a fork.
//
//   - A node with a hole has only a count for the blocks in it, so it may take one branch of a fork for the other. That
//     lasts until it knows the fork and is exact again, and affects only the blocks of findDoubtfulBlocks and their keys.
//   - An inexact node may show superseded versions of the keys that format 1 or forked blocks wrote. A node may be inexact only
//     after a fork or an operator's command. In the end all nodes have one lineage and one state, so none is inexact if any is exact.

// twinBlocks are two blocks with one dot.
type twinBlocks [2]*modelBlock

func (t twinBlocks) countIn(history *bitset.BitSet) (count int) {
	for _, b := range t {
		if history.Test(b.index) {
			count++
		}
	}
	return count
}

// recordHiddenForks finds the forks that n has not marked, although it has seen both branches: in its heads, or one of them in a snapshot.
func (n *node) recordHiddenForks(view *store.View, history *bitset.BitSet) {
	m, p := n.world.model, n.process
	hasInstalled := view.SnapshotCount != p.checkedSnapshotCount
	previousForks := p.checkedForks
	p.checkedSnapshotCount, p.checkedForks = view.SnapshotCount, view.Forks
	if view.IsInexact() {
		m.everInexactNodes.Set(uint(n.index))
	}
	for _, twins := range m.twins {
		if len(view.Holes) == 0 && twins.countIn(history) == 2 && !view.Forks.IsAmbiguous(twins[0].Dot) {
			n.world.failf("I10: %s stores two blocks with dot %v, and has not marked the fork", n.name, twins[0].Dot)
		}
	}
	if len(m.twins) > 0 {
		n.recordUnmarkedTwins(view, view.Forks, history.Union(n.observed.visible), hasInstalled)
	}
	if len(m.twins) > 0 && view.IsInexact() && !previousForks.Includes(view.Forks) {
		// One fsync can publish both the blocks that merged above a hidden branch, and the later mark of its fork.
		n.recordUnmarkedTwins(view, previousForks, history, false)
	}
}

// recordForksOfContacts is recordHiddenForks for a node that has compared the heads of its contacts with its counts.
func (n *node) recordForksOfContacts() {
	seen := n.observed.visible.Clone()
	for _, c := range n.observed.contacts {
		seen.InPlaceUnion(c.history)
	}
	n.recordUnmarkedTwins(n.process.view, n.process.view.Forks, seen, false)
}

func (n *node) recordUnmarkedTwins(view *store.View, marked store.Forks, seen *bitset.BitSet, hasInstalled bool) {
	m := n.world.model
	if len(view.Holes) == 0 {
		return
	}
	for _, twins := range m.twins {
		count, dot := twins.countIn(seen), twins[0].Dot
		if (count == 2 || count == 1 && hasInstalled) && !marked.IsAmbiguous(dot) && !m.hiddenForks.IsAmbiguous(dot) {
			n.world.logf("%s: may take one block with dot %v for the other", n.name, dot)
			n.world.counts[countHiddenFork]++
			dot.Sequence--
			m.hiddenForks = m.hiddenForks.Add(dot)
		}
	}
}

// mayMeetOtherLineage reports whether either end of a link of n has ever been inexact.
func (n *node) mayMeetOtherLineage() bool {
	inexact := &n.world.model.everInexactNodes
	return slices.ContainsFunc(n.links, func(l *link) bool { return inexact.Test(uint(l.ends[0].index)) || inexact.Test(uint(l.ends[1].index)) })
}

// mayBeMisled reports whether the first case applies to n.
func (n *node) mayBeMisled() bool { return n.world.model.mayBeMisled(n.process.view) }

func (m *model) mayBeMisled(view *store.View) bool {
	forks := m.hiddenForks
	return len(forks) > 0 && (view.IsInexact() || len(view.Holes) > 0 && !view.Forks.Includes(forks))
}

// findDoubtfulBlocks returns the blocks that n may lack, or show the effects of, against its heads. They are
// the branches of the hidden forks, and the ancestors that a branch has and the start of the other one lacks.
func (n *node) findDoubtfulBlocks() *bitset.BitSet {
	return n.world.model.findDoubtfulBlocks(n.process.view)
}

func (m *model) findDoubtfulBlocks(view *store.View) *bitset.BitSet {
	if !m.mayBeMisled(view) {
		return &bitset.BitSet{}
	}
	return m.findBlocksOfHiddenForks()
}

// findBlocksOfHiddenForks is findDoubtfulBlocks for a node that may be misled.
func (m *model) findBlocksOfHiddenForks() *bitset.BitSet {
	doubtful := &bitset.BitSet{}
	for _, fork := range m.hiddenForks {
		branches, firstDot := &bitset.BitSet{}, block.Dot{Writer: fork.Writer, Sequence: fork.Sequence + 1}
		for _, b := range m.blocks {
			if b.Dot.Writer == fork.Writer && b.Dot.Sequence > fork.Sequence {
				branches.InPlaceUnion(b.history)
			}
		}
		for _, twins := range m.twins {
			if twins[0].Dot == firstDot {
				doubtful.InPlaceUnion(branches.Difference(twins[0].history.Intersection(twins[1].history)))
			}
		}
	}
	return doubtful
}

// isWrittenBy reports whether one of blocks writes key.
func (m *model) isWrittenBy(key string, blocks *bitset.BitSet) bool {
	return blocks.Any() && slices.ContainsFunc(m.writers[key], func(b *modelBlock) bool { return blocks.Test(b.index) })
}

// dropInexactConflicts removes the versions that the second case allows.
func (n *node) dropInexactConflicts(key string, entries []store.Entry, expected []*modelBlock) []store.Entry {
	m := n.world.model
	if !n.process.view.IsInexact() {
		return entries
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry store.Entry) bool {
		return slices.ContainsFunc(m.writers[key], func(b *modelBlock) bool {
			return b.findOperation(key).Version == entry.Version && m.isAmbiguous(b) && n.observed.visible.Test(b.index) && !slices.Contains(expected, b)
		})
	})
}

// findInexactWinner returns the first version of key that an inexact node showed to the write added, if an ambiguous ancestor wrote it.
// The second case allows that version to be superseded already. After a purge no live version is later, so it determines the write's time.
func (m *model) findInexactWinner(added *modelBlock, key string) *store.Entry {
	if added.shown == nil || !added.shown.view.IsInexact() || len(added.shown.entriesByKey[key]) == 0 {
		return nil
	}
	winner := &added.shown.entriesByKey[key][0]
	if !slices.ContainsFunc(m.writers[key], func(b *modelBlock) bool {
		return b.findOperation(key).Version == winner.Version && m.isAmbiguous(b) && added.history.Test(b.index)
	}) {
		return nil
	}
	return winner
}

// checkHeads requires that no head has a merged descendant. An inexact node may have kept such a head of format 1 or of a cloned writer.
func (n *node) checkHeads(view *store.View) {
	m, ancestors := n.world.model, &bitset.BitSet{}
	for _, head := range view.Heads {
		b := m.byHash[head.Hash]
		isAncestor := ancestors.Test(b.index)
		ancestors.InPlaceUnion(b.history)
		ancestors.SetTo(b.index, isAncestor)
	}
	for _, head := range view.Heads {
		if b := m.byHash[head.Hash]; ancestors.Test(b.index) && (!view.IsInexact() || !m.isAmbiguous(b)) && !n.mayBeMisled() {
			n.world.failf("I1: %s: head %v has a merged descendant", n.name, b)
		}
	}
}

// checkCount checks the number of merged blocks. A node that has been inexact may have counted a block twice, and passes that on
// in the length of a hole. A node without a hole stores each block that it counts.
func (n *node) checkCount(view *store.View, history *bitset.BitSet) {
	m, count := n.world.model, uint64(history.Count())
	n.observed.maxUncountedBlocks = max(n.observed.maxUncountedBlocks, uint(count-min(count, view.End)))
	mayOvercount := len(view.Holes) > 0 && (m.everInexactNodes.Any() || len(m.hiddenForks) > 0)
	if view.End < count && !view.IsInexact() && !n.mayBeMisled() || view.End > count && !mayOvercount {
		n.world.failf("I1, I5: %s has merged %d blocks, and its heads have a history of %d", n.name, view.End, count)
	}
}

// hasSurvivingAuthor reports whether the node that wrote b has kept its disk and that block. checkOwnWrites has checked the loss of the block.
func (s *scenario) hasSurvivingAuthor(b *modelBlock) bool {
	return !s.model.salvage.abandoned.Test(b.index) && !slices.ContainsFunc(s.nodes, func(n *node) bool {
		return n.name == b.author && (n.diskNumber > 0 || n == s.damaged && s.model.salvage.destroyed != nil)
	})
}

// listDiscoverableForks returns the hidden forks whose authors all survive, and so must verify their writes.
func (s *scenario) listDiscoverableForks() store.Forks {
	return slices.DeleteFunc(slices.Clone(s.model.hiddenForks), func(fork block.Dot) bool {
		return slices.ContainsFunc(s.model.twins, func(twins twinBlocks) bool {
			return twins[0].Dot.Writer == fork.Writer && (!s.hasSurvivingAuthor(twins[0]) || !s.hasSurvivingAuthor(twins[1]))
		})
	})
}

// compareLineages requires the end of both cases. A fork stays hidden only if the author of one branch has lost its disk.
func (s *scenario) compareLineages() error {
	first, discoverable := s.nodes[0], s.listDiscoverableForks()
	for _, n := range s.nodes {
		view := n.process.view
		if view.Lineage != first.process.view.Lineage {
			return fmt.Errorf("%s has the lineage %x, and %s has %x", n.name, view.Lineage, first.name, first.process.view.Lineage)
		}
		if n.mayBeMisled() && !view.Forks.Includes(discoverable) {
			return fmt.Errorf("%s knows the forks %v, expected %v", n.name, view.Forks, discoverable)
		}
	}
	if !first.process.view.IsInexact() || !first.process.view.Forks.Includes(s.model.hiddenForks) {
		return nil
	}
	for _, key := range s.model.listKeys(first.observed.visible) {
		if err := s.compareInexactKey(key); err != nil {
			return err
		}
	}
	return nil
}

// compareInexactKey requires equal versions on all nodes, among them every live one whose author survives.
func (s *scenario) compareInexactKey(key string) error {
	var firstEntries []store.Entry
	for index, n := range s.nodes {
		entries, err := n.process.store.FindVersions([]byte(key))
		if err != nil {
			return err
		}
		if index == 0 {
			firstEntries = entries
		}
		if !slices.EqualFunc(entries, firstEntries, func(a, b store.Entry) bool { return a.Version == b.Version }) {
			return fmt.Errorf("key %q has the versions %v on %s, and %v on %s", key, entries, n.name, firstEntries, s.nodes[0].name)
		}
	}
	for _, live := range s.model.findLiveWrites(key, s.nodes[0].observed.visible) {
		version := live.findOperation(key).Version
		if s.hasSurvivingAuthor(live) && !slices.ContainsFunc(firstEntries, func(entry store.Entry) bool { return entry.Version == version }) {
			return fmt.Errorf("no node has the live version of key %q that block %v wrote", key, live)
		}
	}
	return nil
}

// needsRelayFor states the one exception to I9: n says that it cannot merge the state of peer,
// one of the two has not merged the other's witness, and neither stores all history with the other's legacy horizon.
func (n *node) needsRelayFor(peer *node) bool {
	if n.process == nil || !slices.Contains(n.process.replica.Status(0).UnmergeablePeers, peer.name) {
		return false
	}
	return (n.lacksWitnessOf(peer) || peer.lacksWitnessOf(n)) && !n.storesLegacyOf(peer) && !peer.storesLegacyOf(n)
}

// lacksWitnessOf reports whether, by the model, n has not merged the Legacy.Witness of peer.
func (n *node) lacksWitnessOf(peer *node) bool {
	return peer.process == nil || slices.ContainsFunc(n.world.model.blocks, func(b *modelBlock) bool {
		return !n.observed.visible.Test(b.index) && slices.Contains(peer.process.store.View().Legacy.Witness, b.Ref())
	})
}

func (n *node) storesLegacyOf(peer *node) bool {
	if n.process == nil || peer.process == nil {
		return false
	}
	hasHorizon, _ := n.process.store.AreMerged(store.ListRefs(peer.process.store.View().LegacyHorizon.Heads))
	return hasHorizon && len(n.process.store.View().Holes) == 0
}

// runUntilConverged is runUntil for a check that an unfinished upgrade can block. Only an operator's command restarts its timeout.
func (s *scenario) runUntilConverged(check func() error) (elapsed time.Duration) {
	for isRestarted := true; isRestarted; {
		deadline := s.now + convergenceTimeout
		isRestarted = false
		elapsed = s.runUntil(convergenceTimeout, func() error {
			err := check()
			if isRestarted = err != nil && s.now >= deadline && s.finishStalledUpgrade(); isRestarted {
				return nil
			}
			return err
		})
	}
	return elapsed
}

// finishStalledUpgrade acts as the operator, and reports whether it has run a command. It repeats none that has had no effect.
func (s *scenario) finishStalledUpgrade() (hasRun bool) {
	for _, n := range s.nodes {
		index := slices.IndexFunc(s.nodes, n.needsRelayFor)
		if index < 0 || n.process.viewAtForcedUpgrade != nil && n.process.viewAtForcedUpgrade.Digest() == n.process.view.Digest() {
			continue
		}
		s.logf("%s: is told to finish its upgrade with %s", n.name, s.nodes[index].name)
		s.counts[countForcedUpgrade]++
		s.model.hasForcedUpgrade, hasRun, n.process.viewAtForcedUpgrade = true, true, n.process.view
		_, _ = n.process.replica.FinishUpgrade() // It fails only on a full disk, and the check then times out.
	}
	return hasRun
}

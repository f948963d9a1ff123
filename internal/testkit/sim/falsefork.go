package sim

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A writer that no machine snapshot has copied may be marked as forked in two cases. Any other false fork fails I10.
//
//   - Its author lacks the writer's next block, and takes the state of a peer that counts that block without having the hashes.
//     A restarted clone can have the same disk and get the same answers, and would lose its writes without the mark.
//   - A node has taken one branch of another writer's fork for the other, and so lacks a block of this writer that only the first
//     branch descends from. No count can name the later ones without that block. The mark precedes their merge, so no head shows the cause.

// These count the marks of both cases. No seed needs to reach them.
const countFalseFork, countSkippedBlock = "false fork of a disk image", "false fork after a skipped block"

// recordUndecidableForks runs after each received frame, and finds the first case in the author's query about a snapshot.
func (e *endpoint) recordUndecidableForks(frame []byte) {
	author, sender, m := e.peer.process.node, e.process.node, e.link.world.model
	if frame[0] != wire.GetKind(&wire.Query{}) {
		return
	}
	message, _ := wire.Decode(frame) // The receiver has decoded it.
	query, isQuery := message.(*wire.Query)
	if !isQuery || query.Predicate != wire.PredicateInSnapshot {
		return
	}
	for _, ref := range query.Refs {
		if !ref.RequiresHash() {
			continue
		}
		index := slices.IndexFunc(m.blocks, func(b *modelBlock) bool { return b.Hash.ID() == ref.ID })
		if index < 0 {
			continue
		}
		last := m.blocks[index]
		next := m.byDot[block.Dot{Writer: last.Dot.Writer, Sequence: last.Dot.Sequence + 1}]
		if next == nil || author.observed.visible.Test(next.index) || !author.mayLackOwnBlock(next) {
			continue
		}
		if sender.observed.visible.Test(next.index) && sender.hasHoleFrom(last) {
			m.undecidableWriters = append(m.undecidableWriters, last.Dot.Writer)
		}
	}
}

// mayLackOwnBlock reports whether the disk of n may say that the writer of b ended before b. Either it is an image or was salvaged,
// or it has discarded b as a failed write, which the other copy of a cloned machine has salvaged since.
func (n *node) mayLackOwnBlock(b *modelBlock) bool {
	hasClone := slices.ContainsFunc(n.world.nodes, func(other *node) bool { return slices.Contains(other.clonedFrom, n) })
	return n.diskNumber > 0 || n == n.world.model.salvage.node || b.hasFailed && (hasClone || len(n.clonedFrom) > 0)
}

// listSkippingForks returns the real forks that can make a node skip the block after fork, and receive the one after that.
// The skipped block must be an ancestor of exactly one of two blocks with one dot, so that a count of the other one hides it.
func (m *model) listSkippingForks(fork block.Dot) (forks store.Forks) {
	skipped := m.byDot[block.Dot{Writer: fork.Writer, Sequence: fork.Sequence + 1}]
	if skipped == nil || m.byDot[block.Dot{Writer: fork.Writer, Sequence: fork.Sequence + 2}] == nil {
		return nil
	}
	for _, twins := range m.twins {
		if twins[0].history.Test(skipped.index) != twins[1].history.Test(skipped.index) {
			forks = forks.Add(m.findForkPoint(twins[0].Dot.Writer))
		}
	}
	return forks
}

// findForkPoint returns the last dot of writer before its first twins, which must exist.
func (m *model) findForkPoint(writer block.Writer) block.Dot {
	point := block.Dot{Writer: writer, Sequence: block.MaxSequence}
	for _, twins := range m.twins {
		if dot := twins[0].Dot; dot.Writer == writer {
			point.Sequence = min(point.Sequence, dot.Sequence-1)
		}
	}
	return point
}

// hasHoleFrom reports whether n has merged first or a later block of its writer, and has that block in a hole or not by hash.
func (n *node) hasHoleFrom(first *modelBlock) bool {
	view := n.process.store.View()
	return len(view.Holes) > 0 && slices.ContainsFunc(n.world.model.blocks[first.index:], func(b *modelBlock) bool {
		if b.Dot.Writer != first.Dot.Writer || !n.observed.visible.Test(b.index) {
			return false
		}
		position, found, _ := n.process.store.FindPosition(b.Hash.ID()) // A failed lookup is no proof for the store either.
		return !found || view.IsInHole(position)
	})
}

// checkMarkedForks requires a cause for each fork that n has marked, and for its being inexact. It follows recordHiddenForks.
func (n *node) checkMarkedForks(view *store.View) {
	w, m := n.world, n.world.model
	for _, fork := range view.Forks {
		switch {
		case m.isCloned(fork.Writer), slices.Contains(m.falselyForkedWriters, fork.Writer):
		case slices.Contains(m.undecidableWriters, fork.Writer):
			w.logf("%s: has marked the false fork %v", n.name, fork)
			w.counts[countFalseFork]++
			m.falselyForkedWriters = append(m.falselyForkedWriters, fork.Writer)
		case view.IsInexact() && len(view.Holes) > 0 && len(m.listSkippingForks(fork)) > 0:
			w.logf("%s: has marked the false fork %v after a skipped block", n.name, fork)
			w.counts[countSkippedBlock]++
			for _, cause := range m.listSkippingForks(fork) {
				m.hiddenForks = m.hiddenForks.Add(cause)
			}
			m.falselyForkedWriters = append(m.falselyForkedWriters, fork.Writer)
		default:
			w.failf("I10: %s has marked the fork %v without a clone or an undecidable disk image", n.name, fork)
		}
	}
	if view.IsInexact() && !m.hasForks() && !m.hasForcedUpgrade {
		w.failf("I10: %s is inexact without a fork or a forced upgrade", n.name)
	}
}

// isCloned reports whether a machine snapshot has copied writer.
func (m *model) isCloned(writer block.Writer) bool {
	return slices.ContainsFunc(m.forks, func(fork block.Dot) bool { return fork.Writer == writer })
}

// hasForks reports whether any node may know a fork.
func (m *model) hasForks() bool { return len(m.forks)+len(m.falselyForkedWriters) > 0 }

package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// convergenceTimeout is the promise, counted from the end of the faults.
	convergenceTimeout = 60 * time.Second
	// maxIdleBytesPerSecond limits the traffic on each link once nothing is left to send, also while a block is withheld.
	maxIdleBytesPerSecond = 500
	idleMeasurementTime   = 10 * time.Second
)

// endFaults ends the faults in stages, checks the fleet after each, and returns the longest time that convergence took.
func (s *scenario) endFaults() (elapsed time.Duration) {
	s.logf("the faults end")
	s.hasEndedFaults, s.isPurging = true, false
	s.extendPartition()
	for _, undo := range s.undos {
		undo()
	}
	s.killDamagedNode() // A restart empties the pack cache, which may hold intact copies of damaged packs.
	var withheld []block.Hash
	for _, n := range s.nodes {
		n.startCrashCountdown, withheld = 0, append(withheld, n.withheld...)
		n.setPause(0)
		if n.start(); n.process != nil {
			n.process.faults.crashCountdown = 0
			n.process.schedule(0, n.checkAll) // It records the versions that must survive.
		}
	}
	// A repair may need a peer that is cut off, or a withheld block in the same pack.
	if s.damaged == nil {
		affected := s.model.findDescendants(withheld)
		if slices.ContainsFunc(s.nodes, (*node).isFilled) {
			elapsed = s.convergeAroundFullDisks(affected)
		}
		s.freeDisks()
		if s.drawBool(0.4) {
			elapsed = max(elapsed, s.convergePairs(affected))
		}
		if len(withheld) > 0 {
			elapsed = max(elapsed, s.convergeAroundGaps(withheld))
		}
	}
	s.freeDisks()
	for _, n := range s.nodes {
		n.setWithheld(nil)
	}
	elapsed = max(elapsed, s.runUntil(convergenceTimeout, s.compareReplicas))
	s.checkPurging()
	s.runUntil(convergenceTimeout, s.compareHistories)
	s.checkIdleTraffic()
	s.runUntil(0, s.compareReplicas)
	s.runUntil(convergenceTimeout, s.compareRetention)
	s.checkLimits(true)
	for _, n := range s.nodes {
		if n.observed.isDamaged = false; s.err == nil {
			n.checkAll()
			n.checkTraversal()
		}
	}
	s.runUntil(0, s.compareFinalState)
	return elapsed
}

// convergePairs checks I9: while a random half of the links is down, the two ends of each other link converge without
// the rest of the fleet. The descendants of withheld blocks, affected, are exempt.
func (s *scenario) convergePairs(affected *bitset.BitSet) time.Duration {
	for _, l := range s.links {
		if l.isDown = s.drawBool(0.5); l.isDown {
			s.logf("%v: stays down", l)
			l.cut(false)
		} else if s.err == nil {
			first, second := l.ends[0].getKindIndex(), l.ends[1].getKindIndex()
			s.counts[fmt.Sprintf(countPairFormat, nodeKinds[min(first, second)], nodeKinds[max(first, second)])]++
		}
	}
	elapsed := s.runUntil(convergenceTimeout, func() error {
		excused := affected.Union(s.findMiscountedBlocksOfFleet())
		links := slices.DeleteFunc(slices.Clone(s.links), func(l *link) bool { return l.isDown || !l.isExpected() })
		for _, l := range links {
			for side, n := range l.ends {
				peer := l.ends[1-side]
				if lacking := s.model.describeDifference(peer.observed.visible.Difference(excused), n.observed.visible); lacking != "" {
					return fmt.Errorf("I9: %s is connected to %s, and lacks %s", n.name, peer.name, lacking)
				}
			}
		}
		for _, l := range links {
			// A node that is not ready shows no state.
			if affected.None() && l.ends[0].isReady() && l.ends[1].isReady() {
				if err := s.model.compareStates(l.ends[0], l.ends[1]); err != nil {
					return fmt.Errorf("I9: %w", err)
				}
			}
		}
		return nil
	})
	for _, l := range s.links {
		if !l.isDown && s.err == nil {
			l.ends[0].checkAll()
			l.ends[1].checkAll()
		}
		l.isDown = false
	}
	return elapsed
}

// getKindIndex returns the index in nodeKinds of the role of n, and of whether it lacks blocks that it has merged.
func (n *node) getKindIndex() (index int) {
	if n.isRelay {
		index = 2
	}
	if len(n.process.store.View().Holes) > 0 {
		index++
	}
	return index
}

// convergeAroundGaps checks I7 and I11 while blocks are withheld. In some seeds they never return, and state must cross the gaps.
func (s *scenario) convergeAroundGaps(withheld []block.Hash) time.Duration {
	// One node opens a new gap. Once its peers have staged the block above it, they write blocks that do not descend from it.
	writer, blockCount := s.drawNode(), len(s.model.blocks)
	s.writeBlocks(writer, 2, 100)
	if len(s.model.blocks) > blockCount {
		withheld = append(withheld, s.model.blocks[blockCount].Hash)
		writer.setWithheld(append(slices.Clone(writer.withheld), s.model.blocks[blockCount].Hash))
		s.runFor(2 * time.Second)
	}
	for _, n := range s.nodes {
		s.writeBlocks(n, 1, 100)
	}
	affected := s.model.findDescendants(withheld)
	elapsed := s.runUntil(convergenceTimeout, func() error { return s.compareUnaffected(affected) })
	s.checkIdleTraffic()
	s.runUntil(convergenceTimeout, s.compareRetention)
	if s.drawBool(0.3) {
		s.logf("the withheld blocks are lost")
		s.counts[countLostBlock]++
		s.withholdsState = false
		for _, n := range s.nodes {
			n.setWithheld(n.withheld)
		}
		s.runUntil(convergenceTimeout, func() error {
			if err := s.compareReplicas(); err != nil {
				return fmt.Errorf("I9: while blocks are lost: %w", err)
			}
			return nil
		})
	}
	return elapsed
}

// findSurvivingBlocks returns the blocks that some node shows. They include every acknowledged write whose disk was kept.
func (s *scenario) findSurvivingBlocks() *bitset.BitSet {
	surviving := &bitset.BitSet{}
	for _, n := range s.nodes {
		if surviving.InPlaceUnion(n.observed.visible); n.diskNumber == 0 {
			surviving.InPlaceUnion(n.observed.everVisible)
		}
	}
	return surviving
}

// findMiscountedBlocksOfFleet returns the blocks whose writes may spread only as state, since a node may have dropped their heads.
func (s *scenario) findMiscountedBlocksOfFleet() *bitset.BitSet {
	return s.model.getMiscountedBlocks(s.model.hasUsedCounts)
}

// compareUnaffected requires that every node gets each block outside affected, and that a new device is ready with those.
func (s *scenario) compareUnaffected(affected *bitset.BitSet) error {
	expected := s.findSurvivingBlocks().Difference(affected).Difference(s.findMiscountedBlocksOfFleet())
	for _, n := range s.nodes {
		if lacking := s.model.describeDifference(expected, n.observed.visible); lacking != "" {
			return fmt.Errorf("I7: while blocks are withheld, %s lacks unrelated ones: %s", n.name, lacking)
		}
	}
	for _, n := range s.nodes {
		// A replaced disk may have shown a withheld block, and a new device may have only such neighbours.
		if !n.isReady() && n.diskNumber == 0 && (!s.hasLostDisk || n.hasReadyNeighbor()) && expected.Any() {
			return fmt.Errorf("I11: while blocks are withheld, the new device %s is %v", n.name, n.process.replica.State())
		}
	}
	return nil
}

func (n *node) hasReadyNeighbor() bool {
	return slices.ContainsFunc(n.links, func(l *link) bool { return l.isExpected() && l.ends[1-l.getSide(n)].isReady() })
}

// awaitsOnlyLostBlocks reports whether the seed has destroyed blocks, n has missing ones, and none of those is in surviving.
func (s *scenario) awaitsOnlyLostBlocks(n *node, surviving *bitset.BitSet) bool {
	missing := n.process.store.Tips().Missing
	return (s.hasLostDisk || s.hasLostBlocks) && len(missing) > 0 && !slices.ContainsFunc(missing, func(entry store.MissingBlock) bool {
		b := s.model.byHash[entry.Hash]
		return b != nil && surviving.Test(b.index)
	})
}

func (s *scenario) compareReplicas() error {
	expected := s.findSurvivingBlocks().Difference(s.findMiscountedBlocksOfFleet())
	for _, n := range s.nodes {
		if lacking := s.model.describeDifference(expected, n.observed.visible); lacking != "" {
			return fmt.Errorf("no convergence: %s lacks %s", n.name, lacking)
		}
	}
	for _, n := range s.nodes {
		if err := n.compareCarriedWrites(); err != nil {
			return err
		}
		if n.observed.isDamaged {
			if err := n.verifyStore(); err != nil {
				return err
			}
		}
		switch view := n.process.view; {
		case !n.isReady():
			return fmt.Errorf("%s has every block and is still %v", n.name, n.process.replica.State())
		case view.Replication.CountUnreplicated() > 0:
			return fmt.Errorf("%s still counts %d writes as unreplicated", n.name, view.Replication.CountUnreplicated())
		case view.StagedCount+uint64(view.MissingCount) > 0 && !s.awaitsOnlyLostBlocks(n, expected) && !n.awaitsOnlyAbandoned():
			return fmt.Errorf("%s has every block, and still %d staged and %d missing", n.name, view.StagedCount, view.MissingCount)
		}
	}
	if err := s.model.compareStates(s.nodes[0], s.nodes[1:]...); err != nil {
		return fmt.Errorf("no convergence: %w", err)
	}
	return nil
}

// compareRetention checks I11 for pruning: whatever its peers have or lack, a node keeps no more blocks than fit its budget.
func (s *scenario) compareRetention() error {
	for _, n := range s.nodes {
		if err := n.compareRetention(); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) compareRetention() error {
	// A block takes at least minBlockBytes. A prefix ends before the last checkpoint, at a pack's end, and near a multiple of 256.
	const minBlockBytes, maxRoundingBlocks = 10, 2048
	view := n.process.view
	limit := uint64(n.retentionBytes/minBlockBytes) + uint64(n.storeOptions.MemtableEntries) + maxRoundingBlocks
	limit += view.End - n.findFirstUnconfirmed()
	if storedCount := view.End - view.CountUnstored(); n.retentionBytes > 0 && storedCount > limit {
		return fmt.Errorf("I11: %s stores %d blocks with a retention of %d bytes, limit %d", n.name, storedCount, n.retentionBytes, limit)
	}
	return nil
}

// findFirstUnconfirmed returns the log position of the first local write that no peer has confirmed, or the end of the log.
func (n *node) findFirstUnconfirmed() uint64 {
	view := n.process.view
	if unreplicated := view.Replication.Unreplicated; len(unreplicated) > 0 {
		return unreplicated[0].First
	}
	return view.End
}

// checkIdleTraffic detects a retry loop: once the transfers have ended, only keepalives and probes may remain.
func (s *scenario) checkIdleTraffic() {
	countBytes := func() (total uint64) {
		for _, n := range s.nodes {
			total += n.usage.bytesSent
		}
		return total
	}
	s.runUntil(convergenceTimeout, func() error {
		before := countBytes()
		s.runFor(idleMeasurementTime)
		linkCount := len(slices.DeleteFunc(slices.Clone(s.links), func(l *link) bool { return !l.isConnected() }))
		if rate := float64(countBytes()-before) / idleMeasurementTime.Seconds() / float64(max(1, linkCount)); rate > maxIdleBytesPerSecond && s.connectionLifetime == 0 {
			return fmt.Errorf("an idle link carries %.0f B/s, limit %d", rate, maxIdleBytesPerSecond)
		}
		return nil
	})
}

// findDescendants returns the blocks with the given hashes, and their descendants.
func (m *model) findDescendants(hashes []block.Hash) *bitset.BitSet {
	descendants := &bitset.BitSet{}
	for _, hash := range hashes {
		descendants.Set(m.byHash[hash].index)
	}
	for _, candidate := range m.blocks {
		if slices.ContainsFunc(candidate.parents, func(parent *modelBlock) bool { return descendants.Test(parent.index) }) {
			descendants.Set(candidate.index)
		}
	}
	return descendants
}

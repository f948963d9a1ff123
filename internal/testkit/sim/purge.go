package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// enablePurges gives the relays a retention of tombstones that passes several times within a run.
func (s *scenario) enablePurges() {
	s.deleteRate, s.isPurging = drawElement(s.world, 0.3, 0.6), true
	for _, n := range s.nodes {
		if n.isRelay {
			n.tombstoneRetention = drawElement(s.world, time.Millisecond, time.Second, 3*time.Second)
		}
	}
}

func (b *modelBlock) isPurge() bool { return len(b.operations) > 0 && b.operations[0].Purged }

// acceptPurge sets the submission of a block that a relay has written by itself.
func (b *modelBlock) acceptPurge(content *block.Block) {
	b.author, b.clockMillis, b.superseded = string(content.Author), content.Time, make(map[string][]block.Version)
	for index, operation := range content.Operations {
		key := slices.Clone(operation.Key)
		b.operations = append(b.operations, store.Operation{Key: key, Deleted: true, Purged: true, Version: content.GetVersion(index, &b.Hash)})
		b.superseded[string(key)] = slices.Clone(operation.Supersedes)
	}
}

// checkPurge requires that a purge supersedes only tombstones among its ancestors, and all live versions of its keys. A hidden
// fork may have kept one of those from the purger, if a doubtful block has written or superseded it.
// The caller has not yet added the block to its own history.
func (m *model) checkPurge(added *modelBlock) error {
	doubtful := m.findBlocksOfHiddenForks()
	for _, operation := range added.operations {
		key := string(operation.Key)
		for _, version := range added.superseded[key] {
			if !slices.ContainsFunc(m.writers[key], func(writer *modelBlock) bool {
				written := writer.findOperation(key)
				return written.Version == version && written.Deleted && !written.Purged && added.history.Test(writer.index)
			}) {
				return fmt.Errorf("purge: block %v supersedes version %v of key %q, which is no tombstone of an ancestor", added, version, key)
			}
		}
		for _, live := range m.findLiveWrites(key, added.history) {
			isCause := func(writer *modelBlock) bool { return doubtful.Test(writer.index) && writer.history.Test(live.index) }
			if !slices.Contains(added.superseded[key], live.findOperation(key).Version) && !slices.ContainsFunc(m.writers[key], isCause) {
				return fmt.Errorf("purge: block %v purges key %q without the live version of block %v", added, key, live)
			}
		}
	}
	return nil
}

// recordPurges treats the purges that n has written, among the blocks that it has just shown, as its acknowledged writes.
func (n *node) recordPurges(added []uint) {
	for _, index := range added {
		b := n.world.model.blocks[index]
		if !b.isPurge() || b.author != n.name || b.isRecorded {
			continue
		}
		b.isRecorded = true
		n.world.counts[countPurge]++
		if position, found, _ := n.process.store.FindPosition(b.Hash.ID()); found {
			n.observed.unreplicatedWrites = append(n.observed.unreplicatedWrites, acknowledgedWrite{b, position, n.world.now})
		}
	}
}

// checkPurging resumes the purgers of a fleet that has converged. If it is exact, they must purge every key that has only tombstones.
func (s *scenario) checkPurging() {
	if s.err != nil || !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.tombstoneRetention > 0 }) ||
		slices.ContainsFunc(s.nodes, func(n *node) bool { return n.process.view.IsInexact() || n.mayBeMisled() }) {
		return
	}
	s.isPurging = true
	s.runUntil(convergenceTimeout, func() error {
		// A purger skips the tombstones of a forked writer. After a rebuild, it may learn an earlier fork from its peers.
		forks := s.nodes[0].process.store.View().Forks
		surviving := s.findSurvivingBlocks()
		for _, key := range s.model.listKeys(surviving) {
			live := s.model.findLiveWrites(key, surviving)
			if len(live) > 0 && !slices.ContainsFunc(live, func(b *modelBlock) bool { return !b.findOperation(key).Deleted || forks.IsAmbiguous(b.Dot) }) {
				return fmt.Errorf("purge: key %q still has the tombstone of block %v", key, live[0])
			}
		}
		return s.compareReplicas()
	})
	s.isPurging = false
}

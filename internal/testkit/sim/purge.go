package sim

import (
	"fmt"
	"maps"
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

// purgeRecord is the part of a modelBlock that only a purge has.
type purgeRecord struct {
	// purgeTimeLimit exceeds the time of each tombstone that the block purges.
	purgeTimeLimit uint64
	// purger is set once it has shown the block. purgerState is its state at that time, once the run has doubtful blocks or may get them.
	purger           *node
	purgerDiskNumber int
	purgerState      map[string][]store.Entry
}

func (b *modelBlock) isPurge() bool { return len(b.operations) > 0 && b.operations[0].Purged }

// acceptPurge sets the submission of a block that a relay has written by itself. It must supersede only tombstones, and all live versions of its keys.
func (m *model) acceptPurge(log *store.Store, added *modelBlock, content *block.Block) error {
	added.author = string(content.Author)
	for index, operation := range content.Operations {
		key, superseded := m.getKey(string(operation.Key)), slices.Clone(operation.Supersedes)
		added.operations = append(added.operations, store.Operation{Key: []byte(key.name), Deleted: true, Purged: true, Version: content.GetVersion(index, &added.Hash)})
		slices.Reverse(superseded)
		if err := m.compareVersions(key, superseded, evidence{added.history, m.getDoubtfulBlocks(usesCounts(log.View()))}); err != nil {
			return fmt.Errorf("purge: the writer of block %v reads key %q: %w", added, key.name, err)
		}
		for _, version := range superseded {
			if !key.byVersion[version].operation.Deleted {
				return fmt.Errorf("purge: block %v supersedes version %v of key %q, which is no tombstone", added, version, key.name)
			}
		}
	}
	m.purges = append(m.purges, added)
	return nil
}

// acceptRepeatedDelete sets the submission of a block that no client has written. It must delete one version that its ancestors have
// superseded, whose key is purged, and that a fault may have kept live on another node, at the earliest possible time.
func (m *model) acceptRepeatedDelete(added *modelBlock, content *block.Block) error {
	operation := content.Operations[0]
	key := m.getKey(string(operation.Key))
	if len(content.Operations) > 1 || !operation.Deleted || len(operation.Supersedes) != 1 {
		return fmt.Errorf("block %v has %d operations, and a client submitted none", added, len(content.Operations))
	}
	version := operation.Supersedes[0]
	v := key.byVersion[version]
	if v == nil || !containsAny(added.history, v.superseders) || version.Time >= key.purgeTimeLimit || content.Time != version.Time+1 {
		return fmt.Errorf("purge: block %v deletes version %v of key %q at time %d, expected a purged version and the next time", added, version, key.name, content.Time)
	}
	if !m.mayReturn(v, []block.Version{version}, &m.doubtful) {
		return fmt.Errorf("purge: block %v deletes version %v of key %q again, although no fault can have kept it live", added, version, key.name)
	}
	m.submitContent(added.Hash, content)
	added.submission = m.submitted[added.Hash.ID().HashPrefix()]
	return nil
}

// mayBeLostTo reports whether purge can remove v from every node. Its purger must have lacked v, or have lost its disk since.
func (v *modelVersion) mayBeLostTo(purge *modelBlock) bool {
	n := purge.purger
	return v.isBelowPurge(purge) && (n == nil || n.diskNumber != purge.purgerDiskNumber || n == n.world.model.salvage.node ||
		!slices.Contains(listVersions(purge.purgerState[v.key.name]), v.Version))
}

// recordPurges treats the purges that n has written, among the blocks that it has just shown, as its acknowledged writes.
func (n *node) recordPurges(added []uint) {
	for _, index := range added {
		b := n.world.model.blocks[index]
		if !b.isPurge() || b.author != n.name || b.purger != nil {
			continue
		}
		if b.purger, b.purgerDiskNumber = n, n.diskNumber; len(n.world.model.forkableWriters) > 0 || !n.world.model.areHeadsSufficient() {
			b.purgerState, _ = n.readState() // After a failure, the purger counts as lacking every version.
		}
		n.world.counts[countPurge]++
		if position, found, _ := n.process.store.FindPosition(b.Hash.ID()); found {
			n.observed.unreplicatedWrites = append(n.observed.unreplicatedWrites, acknowledgedWrite{b, position, n.world.now})
		}
	}
}

// checkPurging resumes the purgers of a fleet that has converged. Without any further write, they must purge every key that has only tombstones.
// One that a relay may have skipped as a future one waits for the round after the next write, and stays only if it is dated after the root's clock.
func (s *scenario) checkPurging() {
	if s.err != nil || !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.tombstoneRetention > 0 }) {
		return
	}
	s.isPurging = true
	s.runUntil(convergenceTimeout, func() error { return s.findUnpurgedKey(s.mayHaveBeenSkipped) })
	if s.err == nil && s.findUnpurgedKey(s.isAfterRootClock) != nil {
		s.writeBlocks(s.nodes[0], 1, 100)
		s.runUntil(convergenceTimeout, func() error { return s.findUnpurgedKey(s.isAfterRootClock) })
	}
	s.isPurging = false
}

// findUnpurgedKey returns an error for a key that has only tombstones, none of them exempt, or if the replicas differ.
func (s *scenario) findUnpurgedKey(isExempt func(*modelVersion) bool) error {
	state, err := s.nodes[0].readState()
	if err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(state)) {
		if !slices.ContainsFunc(state[key], func(entry store.Entry) bool {
			v := s.model.getKey(key).byVersion[entry.Version]
			return !entry.Deleted || v != nil && isExempt(v)
		}) {
			return fmt.Errorf("purge: key %q still has the tombstone %v", key, state[key][0].Version)
		}
	}
	return s.compareReplicas()
}

// mayHaveBeenSkipped reports whether the clock of some relay may have been behind v since v was written.
func (s *scenario) mayHaveBeenSkipped(v *modelVersion) bool {
	startedAt := s.getTime().Add(-s.now)
	writtenAt := startedAt.Add(s.model.submitted[v.HashPrefix].submittedAt)
	return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.isRelay && int64(v.Time) > writtenAt.Add(n.minClockOffset).UnixMilli() })
}

// isAfterRootClock reports whether v is dated after the clock of a relay without an upstream.
func (s *scenario) isAfterRootClock(v *modelVersion) bool {
	return slices.ContainsFunc(s.nodes, func(n *node) bool {
		isRoot := n.isRelay && (n.process == nil || !slices.ContainsFunc(n.process.replica.Status(0).Peers, isSource))
		return isRoot && int64(v.Time) > s.getTime().Add(n.clockOffset).UnixMilli()
	})
}

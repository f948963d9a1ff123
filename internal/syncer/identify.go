package syncer

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// A CID has no dot, so a replica cannot look it up in its holes. A peer that stores the block supplies the dot.
// A block of format 1 has none, and the peer names descendants instead.

// identifyBlocks tells the peer the dots of those of refs that it has named by ID alone.
func (s *Session) identifyBlocks(refs []block.Ref) {
	log := s.replica.store
	var dotted, dotless []block.Ref
	var dottedPositions, dotlessPositions []uint64
	for _, ref := range refs {
		if !ref.Dot.IsLegacy() {
			continue
		}
		position, found, _ := log.FindPosition(ref.ID)
		if !found {
			position, found, _ = log.FindStoredPosition(ref.ID)
		}
		if !found {
			if !s.replica.isMerged(ref) {
				continue
			}
			position = log.View().End - 1
		} else if link, err := log.ReadLink(position); err == nil {
			ref = link.Ref()
		}
		if ref.Dot.IsLegacy() {
			dotless, dotlessPositions = append(dotless, ref), append(dotlessPositions, position)
		} else {
			dotted, dottedPositions = append(dotted, ref), append(dottedPositions, position)
		}
	}
	if len(dotless) > 0 {
		s.sendIdentified(dotless, log.FindDotlessWitness(dotlessPositions))
	}
	if len(dotted) > 0 {
		s.identifyDotted(dotted, dottedPositions)
	}
}

// identifyDotted sends refs, which are at positions, with a witness that fits a message. A peer would take them by their counts without one.
func (s *Session) identifyDotted(refs []block.Ref, positions []uint64) {
	heads := store.ListRefs(s.selectWitness(slices.Max(positions) + 1))
	if len(heads) <= wire.MaxMissingCount {
		s.sendIdentified(refs, heads)
		return
	}
	for witness := range slices.Chunk(heads, wire.MaxMissingCount) {
		ancestors, err := dag.FindAncestors(s.replica.store, witness)
		if err != nil {
			return // The peer repeats its probe.
		}
		var covered, remaining []block.Ref
		var remainingPositions []uint64
		for i, position := range positions {
			if store.IsFilledPosition(position) {
				position = store.GetFilledHoleEnd(position) - 1
			}
			if ancestors.Contains(position) {
				covered = append(covered, refs[i])
			} else {
				remaining, remainingPositions = append(remaining, refs[i]), append(remainingPositions, position)
			}
		}
		s.sendIdentified(covered, witness)
		if refs, positions = remaining, remainingPositions; len(refs) == 0 {
			return
		}
	}
}

// selectWitness returns heads above the blocks below log position end. It prefers those of the last push, which the peer has. It takes the mutex itself.
func (s *Session) selectWitness(end uint64) []store.Head {
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if pacer := r.getPacer(s); end <= pacer.end {
		return pacer.heads
	}
	return r.store.View().Heads
}

func (s *Session) sendIdentified(refs, witness []block.Ref) {
	if len(witness) > wire.MaxMissingCount {
		witness = nil
	}
	for batch := range slices.Chunk(refs, wire.MaxGapCount) {
		s.queueUnlocked(&wire.Pruned{Refs: batch, Witness: witness})
	}
}

// handlePruned runs without Replica.mutex. The count of a dot may be a clone's, so the peer's heads must be merged too.
// They may be in flight, so markIdentified follows each later pack too.
func (s *Session) handlePruned(m *wire.Pruned) error {
	r := s.replica
	var ids []block.ID
	if r.store.View().CoversZeroDot() && len(m.Witness) > 0 && r.areMerged(m.Witness) {
		for _, ref := range m.Refs {
			if ref.Dot.IsLegacy() {
				ids = append(ids, ref.ID)
			}
		}
	}
	provenIDs, isProven := r.selectIdentified(m)
	err := s.markIdentified(append(ids, provenIDs...))
	if !isProven && len(m.Refs) > 0 && !m.Refs[0].Dot.IsLegacy() {
		s.gaps.identified = m
	}
	return err
}

// selectIdentified returns the blocks of m that are in a hole, if its witness is merged.
func (r *Replica) selectIdentified(m *wire.Pruned) (ids []block.ID, isProven bool) {
	if slices.ContainsFunc(m.Witness, func(head block.Ref) bool { return !r.isMergedByHash(head) }) {
		return nil, false
	}
	for _, ref := range m.Refs {
		if r.isInHole(ref) {
			ids = append(ids, ref.ID)
		}
	}
	return ids, true
}

// markIdentified records ids as pruned, and the blocks of gapState.identified once its witness is merged. It runs in Handle, without Replica.mutex.
func (s *Session) markIdentified(ids []block.ID) error {
	if s.gaps.identified != nil {
		if provenIDs, isProven := s.replica.selectIdentified(s.gaps.identified); isProven {
			ids, s.gaps.identified = append(ids, provenIDs...), nil
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return s.replica.store.MarkPruned(ids)
}

func (r *Replica) isMergedByHash(ref block.Ref) bool {
	isMerged, _ := r.store.IsMergedByHash(ref) // A damaged index reports itself.
	return isMerged
}

// dropsDotless reports whether this node has a hole or is about to prune, and so takes the writes of format 1 only as state. It needs Replica.mutex.
func (r *Replica) dropsDotless() bool {
	view := r.store.View()
	return view.CoversZeroDot() || view.HasDotless() && r.pruning.prefix.End > 0
}

// needsStateFor reports whether only a state merge can supply the block ref as a parent. It needs Replica.mutex.
func (r *Replica) needsStateFor(ref block.Ref) bool { return ref.Dot.IsLegacy() && r.dropsDotless() }

// updateDotlessFetch restarts a fetch whose Fetch.DropsDotless is outdated. It needs Replica.mutex.
func (s *Session) updateDotlessFetch() {
	if s.hasOutdatedDotlessFetch() {
		s.fetch.RestartCatchUp()
		s.fetch.MarkOutdated()
	}
}

// hasOutdatedDotlessFetch delays the first prune, whose hole would drop the blocks in flight. It needs Replica.mutex.
func (s *Session) hasOutdatedDotlessFetch() bool {
	r := s.replica
	return s.fetch.Phase() != schedule.PhaseIdle && r.store.View().HasDotless() && r.dropsDotless() != s.gaps.dropsDotless
}

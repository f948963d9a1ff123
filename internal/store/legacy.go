package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A format 1 block has no dot, so only its hash tells whether it is merged. Pruning therefore keeps those hashes.
// They are unknown only below History.LegacyHorizon: where a version 1 store had pruned, or a state merge brought such blocks.

// MarkPruned records the IDs of blocks that are in a hole, so that they count as merged even without a dot.
func (s *Store) MarkPruned(ids []block.ID) error {
	return s.withCommitLock(func() error {
		if s.frontier.Horizon.End == 0 {
			return errors.New("peer reports pruned blocks, and none are pruned here")
		}
		record, marked := &mergelog.Record{}, make(map[block.ID]bool)
		for _, id := range ids {
			if _, found, err := s.findMerged(block.Ref{ID: id}, 0); err != nil {
				return err
			} else if !found {
				record.Mutations, marked[id] = append(record.Mutations, mergelog.Mutation{Key: keyspace.MakeIDKey(keyspace.PrunedBlock, id), Value: keyspace.Present}), true
			}
		}
		if len(marked) == 0 {
			return nil
		}
		record.Mutations = append(record.Mutations, s.frontier.Staging.ResolvePruned(marked)...)
		return s.commit(record, nil)
	})
}

// JoinLegacyHeads commits a join block above all heads if one of them has format 1. It does not wait for the fsync.
//
// An inexact merge may keep such a head although it has a descendant. A peer that has it below its legacy horizon
// would take it for a new block, and count it twice. Every peer recognizes the join block by its dot.
func (s *Store) JoinLegacyHeads() error {
	return s.withCommitLock(func() error {
		if !slices.ContainsFunc(s.frontier.Heads, func(head Head) bool { return head.Dot.IsLegacy() }) {
			return nil
		}
		group := &writeGroup{store: s, now: s.options.Now()}
		if err := errors.Join(s.requireSpace(0, spaceMinimal), s.chooseWriter(group.now)); err != nil {
			return err
		}
		if err := group.joinHeads(); err != nil {
			return err
		}
		group.parents = ListLinks(s.frontier.Heads)
		if _, err := group.appendBlock(&block.Block{}); err != nil {
			return err
		}
		return group.flush()
	})
}

// IsInPrefix reports whether a block is known to be among the first end blocks of the log, which are durable.
func (s *Store) IsInPrefix(id block.ID, end uint64) (bool, error) {
	if position, found, err := s.FindPosition(id); found || err != nil {
		return found && position < end, err
	}
	// A block that MarkPruned has named may be in any hole.
	value, err := s.state.GetLatest(keyspace.MakeIDKey(keyspace.PrunedBlock, id))
	return value != nil && s.View().Horizon.End <= end, err
}

// isAboveLegacyHorizon reports whether a block is certainly not below the legacy horizon, where nothing could detect
// its second merge. That prefix is closed under ancestors, so this holds for a child of one of its heads or of any block outside it.
func (s *Store) isAboveLegacyHorizon(classes *classification, p *pack.Pack, tableIndex int) bool {
	horizon := &s.frontier.LegacyHorizon
	return slices.ContainsFunc(p.Parents(tableIndex-p.ExternalCount), func(parent uint16) bool {
		switch classes.states[parent] {
		case stateAbsent:
			return !s.latest.isSuspect(p.Dots[parent])
		case stateMerged:
			return classes.positions[parent] >= horizon.End ||
				!s.frontier.HasStaleLegacyHorizon && slices.ContainsFunc(horizon.Heads, func(head Head) bool { return head.Hash == p.Table[parent] })
		default:
			return true
		}
	})
}

// putLegacyPositions adds the positions of the format 1 blocks among heads to run, so that they stay known after their hole is gone.
func putLegacyPositions(run *index.Run, heads []Head) {
	for _, head := range slices.SortedFunc(slices.Values(heads), func(a, b Head) int { return block.CompareHashes(a.Hash, b.Hash) }) {
		if head.Dot.IsLegacy() {
			run.Put([]byte(keyspace.MakeIDKey(keyspace.Position, head.Hash.ID())), codec.AppendUints(nil, head.Position))
		}
	}
}

// completeDenial is the value of a keyspace.UnmergedBlock key whose block is in no hole, including those from before the last state merge.
var completeDenial = []byte{1}

// putDenials adds the format 1 blocks that the peer has not merged to run. An earlier hole may have an
// unplaced one all the same, unless all format 1 blocks here are known by hash, or the peer has them all.
func (in *Installation) putDenials(run *index.Run) {
	denied, value := in.listStagedAnswers(false), keyspace.Present
	if in.start.LegacyHorizon.End == 0 || in.plan.peerHasAllLegacy {
		denied, value = append(denied, in.DeniedUnplaced...), completeDenial
	}
	putIDs(run, keyspace.UnmergedBlock, denied, value)
}

// listStagedAnswers returns the blocks of Snapshot.ContainsStaged that have the answer isContained.
func (in *Installation) listStagedAnswers(isContained bool) []block.ID {
	return slices.DeleteFunc(slices.Collect(maps.Keys(in.ContainsStaged)), func(id block.ID) bool { return in.ContainsStaged[id] != isContained })
}

// putIDs adds a key with prefix and value to run for each of ids, which it reorders.
func putIDs(run *index.Run, prefix byte, ids []block.ID, value []byte) {
	slices.SortFunc(ids, keyspace.CompareIDs)
	for _, id := range slices.Compact(ids) {
		run.Put([]byte(keyspace.MakeIDKey(prefix, id)), value)
	}
}

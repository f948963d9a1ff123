package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// maxCleanupBlocks bounds the memory of one cleanup run.
const maxCleanupBlocks = 256 << 10

// ReadPrefix returns a prefix of the log that ends at or a little below position. Its End is 0 if there is none.
func (s *Store) ReadPrefix(position uint64) (Prefix, error) {
	view := s.View()
	if position >= view.End {
		return Prefix{End: view.End, Heads: view.Heads}, nil
	}
	var fallback Prefix
	if position >= view.Horizon.End {
		fallback = view.Horizon
	} else if prunedEnd := view.GetPrunedEnd(); position >= prunedEnd && prunedEnd > 0 &&
		(view.IsUsablePrefixEnd(prunedEnd) || defect.IsEnabled(defect.UnprovenBase)) {
		// A prune during an installation may end after the Stamp of its hole.
		fallback = Prefix{End: prunedEnd, Heads: view.Holes[0].Heads}
	}
	for probe := position; probe > max(fallback.End, view.GetPrunedEnd()); probe -= min(probe, frontier.PrefixHeadsInterval) {
		if hole, found := view.FindNextHole(probe); found {
			probe = min(probe, hole.Stamp)
		}
		end, positions, err := s.ReadPrefixHeads(probe)
		if err != nil {
			return Prefix{}, err
		}
		if end <= fallback.End || end > position || !view.IsUsablePrefixEnd(end) {
			continue
		}
		prefix, err := s.readHeads(end, positions)
		if _, isSkipped := mergelog.FindUnreadable(err); !isSkipped {
			return prefix, err
		}
	}
	return fallback, nil
}

func (s *Store) readHeads(end uint64, positions []uint64) (Prefix, error) {
	prefix := Prefix{End: end}
	for _, position := range positions {
		link, err := s.ReadLink(position)
		if err != nil {
			return Prefix{}, err
		}
		prefix.Heads = append(prefix.Heads, Head{Position: position, Link: link})
	}
	return prefix, nil
}

// ProposePrune returns the prefix whose removal brings the log back to three
// quarters of budgetBytes. It ends before the first unreplicated write. Its End is 0 if the log is within the budget.
func (s *Store) ProposePrune(budgetBytes int64) (Prefix, error) {
	size, err := s.measureLog()
	if err != nil {
		return Prefix{}, err
	}
	view := s.View()
	if size <= budgetBytes {
		return Prefix{}, nil
	}
	// The files also hold headers and records without blocks, so the packs count in proportion.
	stored := Range{First: view.GetPrunedEnd(), End: view.End}
	var packBytes, removedBytes float64
	if err := s.VisitPackSizes(stored, func(_ Range, size int) { packBytes += float64(size) }); err != nil {
		return Prefix{}, err
	}
	var end uint64
	if err := s.VisitPackSizes(stored, func(positions Range, packSize int) {
		if removedBytes < packBytes*(1-0.75*float64(budgetBytes)/float64(size)) {
			end, removedBytes = positions.End, removedBytes+float64(packSize)
		}
	}); err != nil {
		return Prefix{}, err
	}
	// A peer would need the state for a pruned write.
	if !defect.IsEnabled(defect.PruneUnreplicated) {
		end = min(end, view.Replication.ReplicatedEnd)
	}
	// Only checkpointed blocks are pruned, and a budget may be smaller than the interval between checkpoints.
	if packBytes > float64(budgetBytes) && end > s.state.GetCheckpointEnd() {
		_ = s.Checkpoint() // The store has logged a failure, and the next proposal tries again.
	}
	return s.readExactPrefix(min(end, s.state.GetCheckpointEnd()))
}

// ProposeHolePrune returns the prefix whose removal joins the oldest holes, so that the others take half of budgetBytes in memory.
// It keeps the unreplicated writes, and does not count the pruned prefix or the newest hole, which no pruning can shrink.
// Its End is 0 if the holes are within the budget.
func (s *Store) ProposeHolePrune(budgetBytes int) (Prefix, error) {
	view, byteCount := s.View(), 0
	var joined []Hole
	for _, hole := range slices.Backward(view.Holes[:max(len(view.Holes)-1, 0)]) {
		if hole.First == 0 {
			break
		}
		if byteCount += hole.EstimateMemory(); byteCount > budgetBytes/2 && hole.End <= view.Replication.ReplicatedEnd {
			joined = append(joined, hole)
		}
	}
	if byteCount <= budgetBytes {
		return Prefix{}, nil
	}
	for _, hole := range joined {
		if positions, err := s.ReadHolePrefixHeads(hole); err != nil {
			return Prefix{}, err
		} else if positions != nil && view.IsUsablePrefixEnd(hole.End) {
			return s.readHeads(hole.End, positions)
		}
	}
	return Prefix{}, nil
}

// Prune does one step of removing the blocks of prefix, a result of ProposePrune or
// ReadPrefix. The state keeps their effects. It reports whether it must be called again.
func (s *Store) Prune(prefix Prefix) (more bool, err error) {
	if err := s.checkPositionsAreMigrated(); err != nil {
		return false, err
	}
	_ = s.CommitReleasedHole() // The next call tries again, and the hole of prefix includes it.
	if more, err := s.copyValuesBelow(prefix.End); more || err != nil {
		return more, err
	}
	err = s.commitPrunedPrefix(prefix)
	// Damage to the log must not be able to take back a hole whose files are gone.
	if err = errors.Join(err, s.Checkpoint(), s.syncIndex()); err != nil {
		return false, err
	}
	s.background.requestMaintenance() // It removes the fills of the holes in prefix.
	return s.cleanPruned()
}

func (s *Store) commitPrunedPrefix(prefix Prefix) error {
	return s.addHole(func() error {
		if prefix.End <= s.frontier.GetPrunedEnd() || !s.frontier.IsUsablePrefixEnd(prefix.End) {
			return nil
		}
		history := s.frontier.Prune(prefix)
		if err := s.saveHoleHeads(history); err != nil {
			return err
		}
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{history.MakeMutation()}}, nil)
	})
}

// cleanPruned deletes some of the index entries and files of pruned blocks. It is idempotent.
func (s *Store) cleanPruned() (more bool, err error) {
	view := s.View()
	_ = s.valueCache.RemoveBelow(view.GetPrunedEnd()) // The next removal tries again.
	iterator, err := s.index.NewIterator([]byte{keyspace.Location})
	if err != nil {
		return false, err
	}
	var refs []block.Ref
	var end uint64
	unstored := make(map[block.Writer]ContextEntry)
	for valid := iterator.First(); valid && !more; valid = iterator.Next() {
		at, err := mergelog.DecodeLocation(iterator.Value())
		if err != nil || at.Positions.End > view.GetPrunedEnd() {
			break
		}
		// The entries of an unreadable pack stay, and so do those of format 1 blocks, which no context counts.
		if source, err := s.log.ReadAt(at, mergelog.DecodeKeys); err == nil {
			for i := range source.Len() {
				if ref := source.GetBlockLink(i).Ref(); !ref.Dot.IsLegacy() {
					if !unstored[ref.Dot.Writer].Covers(ref.Dot) {
						unstored[ref.Dot.Writer] = causal.NewEntry(ref.Dot, ref.ID.HashPrefix(), unknownPosition)
					}
					// The device's own entries stay too, so that it can wait for its writes by CID offline.
					if author := source.Blocks[i].Author; !s.journal.IsOwn(ref.Dot) && (len(author) == 0 || string(author) != s.options.Author) {
						refs = append(refs, ref)
					}
				}
			}
		}
		end, more = at.Positions.End, len(refs) >= maxCleanupBlocks
	}
	if err := iterator.Close(); err != nil {
		return false, err
	}
	if end > 0 {
		if err := s.forgetHashes(end, refs, unstored); err != nil {
			return false, err
		}
	}
	return more, s.removeUnreferencedFiles()
}

// forgetHashes atomically replaces the positions of refs with the entries of unstored, and removes the locations below end.
// It keeps the position of a clone's block that the entry of its writer would deny.
func (s *Store) forgetHashes(end uint64, refs []block.Ref, unstored map[block.Writer]ContextEntry) error {
	// A state merge may have counted later blocks already, and must not do so between the read and the commit.
	s.LockPositions()
	defer s.UnlockPositions()
	run := s.index.NewRun("prune")
	defer run.Discard()
	for _, writer := range slices.Sorted(maps.Keys(unstored)) {
		if previous, err := s.findEntry(causal.Unstored, writer); err != nil {
			return err
		} else if previous.Count < unstored[writer].Count {
			putMutations(run, causal.Unstored.MakeMutation(unstored[writer]))
		} else {
			unstored[writer] = previous
		}
	}
	run.DeleteRange([]byte{keyspace.PrefixHeads}, []byte(frontier.MakePrefixHeadsKey(end)))
	slices.SortFunc(refs, func(a, b block.Ref) int { return keyspace.CompareIDs(a.ID, b.ID) })
	for _, ref := range refs {
		if !unstored[ref.Dot.Writer].EndsWithOtherBlock(ref) {
			run.Put([]byte(keyspace.MakeIDKey(keyspace.Position, ref.ID)), nil)
		}
	}
	run.DeleteRange([]byte{keyspace.HoleIndex}, []byte(keyspace.MakeNumberKey(keyspace.HoleIndex, end)))
	run.DeleteRange([]byte(keyspace.CarryOutcomes), []byte(state.MakeOutcomeKey(end)))
	run.DeleteRange([]byte{keyspace.Location}, []byte(keyspace.MakeNumberKey(keyspace.Location, end)))
	return run.Commit()
}

// removeUnreferencedFiles removes the checkpointed log files that hold no retained pack.
func (s *Store) removeUnreferencedFiles() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	checkpoint, err := s.state.ReadCheckpoint()
	if err != nil {
		return err
	}
	firstReplayed := mergelog.FileID{Number: checkpoint.FirstSegment}.GetName()
	referenced := make(map[string]bool)
	var previous *mergelog.FileID
	if err := s.index.Visit([]byte{keyspace.Location}, func(_, value []byte) error {
		at, err := mergelog.DecodeLocation(value)
		if previous == nil || *previous != at.File {
			previous, referenced[at.File.GetName()] = &at.File, true
		}
		return err
	}); err != nil {
		return err
	}
	if err := s.syncIndex(); err != nil {
		return err
	}
	names, err := s.files.List()
	for _, name := range names {
		if name < firstReplayed && !referenced[name] {
			err = errors.Join(err, s.options.FS.Remove(s.files.Join(name)))
		}
	}
	return err
}

// copyValuesBelow does one step towards having every value below end durably in the index, and reports whether there are more.
func (s *Store) copyValuesBelow(end uint64) (more bool, err error) {
	if more, err := s.state.HasValuesToCopyBelow(end); err != nil {
		return false, err
	} else if more {
		return true, s.copyValuesOrCompact(context.Background())
	}
	return false, s.syncIndex()
}

package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// ErrSnapshotOutdated means that a peer's block or a fork arrived after the installation was prepared. The caller starts another.
var ErrSnapshotOutdated = errors.New("blocks arrived during the installation of a snapshot")

// Snapshot describes a peer's history. The versions of its state go to Installation.Add.
type Snapshot struct {
	Genesis    block.Hash
	Heads      []block.Link
	BlockCount uint64
	Legacy     Legacy
	// IsInexact is History.IsInexact of any peer whose versions the snapshot has.
	IsInexact bool
	// BaseEnd is the length of a prefix of the local log that the peer has merged.
	BaseEnd uint64
	// Context has every entry of the peer's context that counts a block outside that prefix.
	Context SnapshotContext
	// CoveredWitness is a local Legacy.Witness that the peer has merged, or nil.
	CoveredWitness []block.Ref
	// CoveredLegacy are the ascending log positions, from BaseEnd on, of other format 1 blocks that the peer is known to have merged.
	CoveredLegacy []uint64
	// UncoveredLegacyCount is the number of local format 1 blocks that the peer is known to lack.
	UncoveredLegacyCount uint64
	// ContainsStaged says whether the peer has merged a format 1 block that is staged here, or is a parent of one.
	// The restaging drops those that it does not list, unless their parents prove them new.
	ContainsStaged map[block.ID]bool
}

// SnapshotContext is a part of a peer's context. Its positions are unused.
type SnapshotContext interface {
	// Find returns an entry with a Count of 0 if there is none.
	Find(writer block.Writer) (ContextEntry, error)
	// Visit calls visit in ascending order of writers.
	Visit(visit func(ContextEntry) error) error
}

// Installation merges a peer's state into the local one. It is not safe for concurrent use.
//
// Of each key it keeps the versions that both sides have, and those whose block the other side has not merged.
// The result is the merge of the union of both histories. Local writes commute with that, so they go on until the end of Commit.
type Installation struct {
	Snapshot
	store *Store
	// start is the view that the installation was prepared against.
	start *View
	// hasAllLegacy says that this replica has all format 1 blocks of the peer, and peerHasAllLegacy the reverse.
	hasAllLegacy, peerHasAllLegacy bool
	// addedHeads are the peer's heads that are not known to be merged here.
	addedHeads []Head
	isPeerHead map[block.Hash]bool
	// isInexact is History.IsInexact after the merge, for the keys so far.
	isInexact bool
	keys      keyMerger
}

// StartInstallation begins an installation. A store has one at a time, and the caller ends it with Commit or Discard.
// The peer's forks must be marked here, and the peer must have marked the local ones.
func (s *Store) StartInstallation(snapshot Snapshot) (*Installation, error) {
	if err := errors.Join(s.migrateHorizon(), s.Sync()); err != nil {
		return nil, err
	}
	in := &Installation{Snapshot: snapshot, store: s, start: s.View()}
	if in.start.End > 0 && in.start.Genesis != in.Genesis {
		return nil, fmt.Errorf("%w: a snapshot has the genesis block %s", ErrForeignDataset, in.Genesis)
	}
	var err error
	in.hasAllLegacy, err = s.AreMerged(snapshot.Legacy.Witness)
	if err != nil {
		return nil, err
	}
	in.isPeerHead = make(map[block.Hash]bool, len(in.Heads))
	for _, link := range in.Heads {
		in.isPeerHead[link.Hash] = true
		if isMerged, err := s.IsMerged(link.Ref()); err != nil {
			return nil, err
		} else if !isMerged && (!link.Dot.IsLegacy() || !in.hasAllLegacy) {
			in.addedHeads = append(in.addedHeads, Head{Link: link})
		}
	}
	// There may be too many heads to name as a base.
	if !slices.ContainsFunc(in.start.Heads, func(head Head) bool { return !in.isPeerHead[head.Hash] }) {
		in.BaseEnd = in.start.End
	}
	in.peerHasAllLegacy = slices.Equal(in.start.Legacy.Witness, snapshot.CoveredWitness)
	if err := in.startKeys(); err != nil {
		in.Discard()
		return nil, err
	}
	return in, nil
}

// AreMerged reports whether IsMerged holds for all refs.
func (s *Store) AreMerged(refs []block.Ref) (bool, error) {
	for _, ref := range refs {
		if isMerged, err := s.IsMerged(ref); !isMerged {
			return false, err
		}
	}
	return true, nil
}

// HasMergedRemoteFrom reports whether a peer's block has merged at position or later since Open.
func (s *Store) HasMergedRemoteFrom(position uint64) bool {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.remoteEnd > position
}

// Discard releases the installation. It is idempotent.
func (in *Installation) Discard() { in.keys.discard() }

// isMergedByPeer reports whether the peer has merged a local block. If isStamp, position is the Stamp of its hole.
func (in *Installation) isMergedByPeer(dot block.Dot, hashPrefix, position uint64, isStamp bool) (bool, error) {
	switch {
	case defect.IsEnabled(defect.KeepSupersededVersions):
		return false, nil
	case position < in.BaseEnd, defect.IsEnabled(defect.DropConcurrentVersions):
		return true, nil
	case dot.IsLegacy():
		_, isCovered := slices.BinarySearch(in.CoveredLegacy, position)
		return in.peerHasAllLegacy || isCovered && !isStamp, nil
	}
	dot = in.start.Forks.Resolve(dot, hashPrefix)
	entry, err := in.Context.Find(dot.Writer)
	return entry.Covers(dot, hashPrefix), err
}

// Commit switches to the merged state in one atomic ingestion, and returns the number of blocks that it stood in for.
// Those, if any, form a hole at the end of the log. The staged blocks are then ingested again by the sweep.
func (in *Installation) Commit() (skippedCount uint64, err error) {
	s := in.store
	merged, unstored := s.index.NewRun("snapshot-context"), s.index.NewRun("snapshot-unstored")
	defer merged.Discard()
	defer unstored.Discard()
	defer in.Discard()
	if err := in.finishKeys(); err != nil {
		return 0, err
	}
	gainedCount, err := in.writeContext(merged, unstored)
	// This does most of the work that the final step needs, without blocking writers.
	if err = errors.Join(err, s.Checkpoint(), s.copyAllValues()); err != nil {
		return 0, err
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := errors.Join(s.reloadAfterFailedSync(), s.checkpointActive(), s.copyAllValues()); err != nil {
		return 0, err
	}
	if s.remoteEnd > in.start.End || !in.start.Forks.Includes(s.frontier.Forks) {
		return 0, ErrSnapshotOutdated
	}
	next, err := in.makeFrontier(gainedCount)
	if next == nil {
		return 0, err
	}
	skippedCount = next.End - s.frontier.End
	if err := in.switchTo(next, merged, unstored); err != nil {
		return 0, s.reportFailure(err)
	}
	s.background.requestMaintenance()
	return skippedCount, nil
}

func (s *Store) copyAllValues() error {
	for end := s.View().End; s.state.GetCopiedEnd() < end; {
		if err := s.state.CopyValues(); err != nil {
			return err
		}
	}
	return s.syncIndex()
}

// writeContext adds the entries in which the peer is ahead to both runs, and returns the number of blocks that they gain.
func (in *Installation) writeContext(merged, unstored *index.Run) (gainedCount uint64, err error) {
	err = in.Context.Visit(func(theirs ContextEntry) error {
		var mine ContextEntry
		if in.start.End > 0 {
			if mine, err = in.store.FindContextEntry(theirs.Writer); err != nil || mine.Count >= theirs.Count {
				return err
			}
		}
		limit := in.start.Forks.FindLimit(theirs.Writer)
		gainedCount += min(theirs.Count, limit) - min(mine.Count, limit)
		theirs.Position = in.start.End
		putMutations(merged, causal.Merged.MakeMutation(theirs))
		putMutations(unstored, causal.Unstored.MakeMutation(theirs))
		return nil
	})
	return gainedCount, err
}

func putMutations(run *index.Run, changes ...mergelog.Mutation) {
	for _, change := range changes {
		run.Put([]byte(change.Key), change.Value)
	}
}

// mergeHeads returns the local heads that stay, and whether they and the added ones may include a block that has a child.
func (in *Installation) mergeHeads() (kept []Head, isUncertain bool, err error) {
	result := mergedSet{hasPeerOnly: len(in.addedHeads) > 0}
	for _, head := range in.store.frontier.Heads {
		isMerged, err := in.isMergedByPeer(head.Dot, head.Hash.ID().HashPrefix(), head.Position, false)
		if err != nil {
			return nil, false, err
		}
		if !isMerged || in.isPeerHead[head.Hash] {
			kept, result.hasLocalOnly = append(kept, head), result.hasLocalOnly || !in.isPeerHead[head.Hash]
		}
	}
	heads := slices.Concat(kept, in.addedHeads)
	result.hasSuspect = len(heads) > 1 && slices.ContainsFunc(heads, func(head Head) bool { return in.start.IsSuspect(head.Dot) })
	return kept, in.isUncertain(result), nil
}

// makeFrontier returns the frontier after the merge, or nil if that changes nothing. The caller holds commitMutex.
func (in *Installation) makeFrontier(gainedCount uint64) (*frontier.Frontier, error) {
	next := *in.store.frontier
	kept, hasUncertainHeads, err := in.mergeHeads()
	isInexact := in.isInexact || hasUncertainHeads
	if err != nil || len(in.addedHeads) == 0 && isInexact == next.IsInexact && len(kept) == len(next.Heads) && !in.keys.hasRemovals {
		return nil, err
	}
	next.Heads, next.IsInexact = kept, isInexact
	if len(in.addedHeads) > 0 {
		in.appendHole(&next, gainedCount)
		// A head that has been added again would make its format 1 children look new.
		if !in.hasAllLegacy || hasUncertainHeads && next.LegacyHorizon.End > 0 {
			next.LegacyHorizon, next.HasStaleLegacyHorizon = next.Horizon, hasUncertainHeads
		}
	}
	next.ApplyMutation(next.MakeMutation())
	next.Staging = next.Staging.StartRestaging()
	return &next, nil
}

func (in *Installation) appendHole(next *frontier.Frontier, gainedCount uint64) {
	if !in.hasAllLegacy {
		next.Legacy.BlockCount = max(next.Legacy.BlockCount, in.Legacy.BlockCount+in.UncoveredLegacyCount)
		gainedCount += next.Legacy.BlockCount - in.start.Legacy.BlockCount
	}
	// The sum is exact, unless there are forks, or pruned format 1 blocks that the peer lacks.
	added := in.addedHeads
	hole := Hole{Stamp: in.start.End, Heads: added}
	hole.First, hole.End = next.End, max(next.End+max(gainedCount, uint64(len(added))), in.BlockCount)
	for i := range added {
		added[i].Position = hole.End - uint64(len(added)-i)
	}
	next.Genesis, next.End, next.Heads = in.Genesis, hole.End, slices.Concat(next.Heads, added)
	next.Holes, next.Horizon = append(slices.Clone(next.Holes), hole), Prefix{End: next.End, Heads: next.Heads}
	if !in.hasAllLegacy {
		next.Legacy.Witness = in.Legacy.Witness
		if !in.peerHasAllLegacy {
			next.Legacy.Witness = ListRefs(next.Heads)
		}
	}
}

// switchTo commits next with the prepared runs. The caller holds commitMutex, and everything is in the index.
func (in *Installation) switchTo(next *frontier.Frontier, contexts ...*index.Run) error {
	s, values := in.store, in.keys.values
	nextSegment := s.writer.ID().Number + 1
	run, blocks := s.index.NewRun("snapshot"), s.index.NewRun("snapshot-blocks")
	run.ChangesReads = true
	state.Checkpoint{FirstSegment: nextSegment, FirstObsolete: nextSegment, Frontier: next.AppendCheckpoint(nil)}.PutInto(run)
	putMutations(run, next.MakeMutation(), next.Staging.GetCounters().MakeMutation())
	in.putStagedAnswers(blocks, keyspace.PrunedBlock, true)
	for _, prefix := range []byte{keyspace.Missing, keyspace.StagedTip} {
		blocks.DeleteRange([]byte{prefix}, []byte{prefix + 1})
	}
	putLegacyPositions(blocks, in.addedHeads)
	blocks.DeleteRange([]byte{keyspace.UnmergedBlock}, []byte{keyspace.UnmergedBlock + 1})
	in.putStagedAnswers(blocks, keyspace.UnmergedBlock, false)
	err := s.state.InstallValues(values, next.End, func() error {
		s.switchMutex.Lock()
		defer s.switchMutex.Unlock()
		if err := run.Commit(append(contexts, blocks, in.keys.states, values)...); err != nil {
			return err
		}
		s.syncMutex.Lock()
		defer s.syncMutex.Unlock()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.state.SetCopiedEnd(next.End)
		s.snapshotCount++
		s.install(s.newLoadedState(next, nextSegment), s.latest.Generation)
		return nil
	})
	if err == nil {
		_ = s.syncIndex() // Maintenance tries again.
	}
	return err
}

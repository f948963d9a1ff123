package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// ErrSnapshotOutdated means that a peer's block or a fork arrived, or the lineage changed, after the installation was prepared.
// The caller starts another.
var ErrSnapshotOutdated = errors.New("blocks arrived during the installation of a snapshot")

// unbasedPosition is the Position of a context entry that no base includes.
const unbasedPosition = math.MaxInt64

// Snapshot describes a peer's history. The versions of its state go to Installation.Add.
type Snapshot struct {
	Genesis    block.Hash
	Heads      []block.Link
	BlockCount uint64
	Legacy     Legacy
	Purges     PurgeWitnesses
	// IsListing says that the snapshot names every live version of the peer. Otherwise this replica has merged Purges.Collected.
	IsListing bool
	// IsOneExactState says that all versions for Installation.Add are live in one state, and that both it and the local one are exact.
	IsOneExactState bool
	// Lineage is the peer's. If View.NeedsWholeState holds for it, the snapshot has all keys and all context entries.
	Lineage Lineage
	// AllowsInexact lets the merge proceed without MergePlan.IsExact. It then keeps each version that it cannot decide.
	AllowsInexact bool
	// BaseEnd is the length of a prefix of the local log that the peer has merged.
	BaseEnd uint64
	// Context has every entry of the peer's context that counts a block outside that prefix.
	// If HasWholeContext, it also has all the others.
	Context         SnapshotContext
	HasWholeContext bool
	// CoveredWitness is a local Legacy.Witness that the peer has merged, or nil.
	CoveredWitness []block.Ref
	// HasExactLegacyCount says that the peer has no legacy horizon, and so has counted each of its format 1 blocks.
	HasExactLegacyCount bool
	// SharedLegacy matters if CoveredWitness is not the current one.
	SharedLegacy SharedLegacy
	// ContainsStaged says whether the peer has merged a format 1 block that is staged here, or may be a parent of one.
	// The restaging drops those that it does not list, unless their parents prove them new.
	ContainsStaged map[block.ID]bool
	// DeniedUnplaced has format 1 blocks that the peer has not merged, and that are unplaced here or are parents of such blocks.
	DeniedUnplaced []block.ID
}

// SharedLegacy says which local format 1 blocks after the base a peer has merged.
type SharedLegacy struct {
	// Contains, unless it is nil, reports whether the peer is known to have the block at a log position.
	Contains func(position uint64) bool
	// IsComplete says that the peer lacks all the others. LocalOnlyCount is their number, unless this replica has all those of the peer.
	IsComplete     bool
	LocalOnlyCount uint64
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
	plan  MergePlan
	// addedHeads are the peer's heads that are not known to be merged here.
	addedHeads []Head
	isPeerHead map[block.Hash]bool
	// lateParents is the result of findLateParents.
	lateParents []block.Link
	// peerLacksBase, droppedHeads and uncountedKey are the results of findDroppedHeads.
	peerLacksBase bool
	droppedHeads  []Head
	uncountedKey  []byte
	// hasGuessed says that the merge has kept a version that may be superseded. differsFromPeer
	// says that a whole merge has a result that the peer will not reach by merging the blocks after the base.
	hasGuessed, differsFromPeer bool
	tail                        logTail
	keys                        keyMerger
}

// StartInstallation begins an installation. A store has one at a time, and the caller ends it with Commit or Discard.
// The peer's forks must be marked here, and the peer must have marked the local ones.
func (s *Store) StartInstallation(snapshot Snapshot) (*Installation, error) {
	if err := errors.Join(s.migrateHorizon(), s.Sync()); err != nil {
		return nil, err
	}
	s.endCopyDelay() // Commit needs all values in the index, and the download leaves time for that.
	in := &Installation{Snapshot: snapshot, store: s, start: s.View()}
	if in.start.End > 0 && in.start.Genesis != in.Genesis {
		return nil, fmt.Errorf("%w: a snapshot has the genesis block %s", ErrForeignDataset, in.Genesis)
	}
	in.isPeerHead = make(map[block.Hash]bool, len(in.Heads))
	for _, link := range in.Heads {
		in.isPeerHead[link.Hash] = true
	}
	// There may be too many heads to name as a base.
	if !slices.ContainsFunc(in.start.Heads, func(head Head) bool { return !in.isPeerHead[head.Hash] }) {
		in.BaseEnd = in.start.End
	}
	var err error
	if in.plan, err = s.PlanMerge(in.start, &in.Snapshot); err != nil {
		return nil, err
	}
	if in.hasGuessed = !in.plan.IsExact; in.hasGuessed && !in.AllowsInexact {
		return nil, ErrInexactMerge
	}
	if err = in.findDroppedHeads(); err != nil {
		return nil, err
	}
	if err = in.startKeys(); err == nil {
		err = in.findAddedHeads()
	}
	if err != nil {
		in.Discard()
		return nil, err
	}
	return in, nil
}

func (in *Installation) findAddedHeads() error {
	for _, link := range in.Heads {
		isMerged, err := in.store.IsMerged(link.Ref())
		if err != nil {
			return err
		}
		if !isMerged && (!link.Dot.IsLegacy() || !in.plan.hasAllLegacy) {
			in.addedHeads = append(in.addedHeads, Head{Link: link})
		}
	}
	return nil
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

// isMergedByPeer reports whether the peer is known to have merged a local block.
// position is the Stamp of its hole, if a state merge brought it.
func (in *Installation) isMergedByPeer(dot block.Dot, hashPrefix, position uint64) (bool, error) {
	isInBase := position < in.BaseEnd
	switch {
	case defect.IsEnabled(defect.KeepSupersededVersions):
		return false, nil
	case defect.IsEnabled(defect.DropConcurrentVersions), isInBase && defect.IsEnabled(defect.UnprovenBase) && !in.HasWholeContext:
		return true, nil
	case dot.IsLegacy():
		return isInBase || in.plan.peerHasAllLegacy || in.SharedLegacy.Contains != nil && in.SharedLegacy.Contains(position), nil
	case !isInBase:
	case in.Lineage == frontier.Exact && in.plan.AdoptsPeer:
		return true, nil // The peer has the heads of the base, and findDroppedHeads has found no block or version that a fork hides from those.
	case in.plan.isWhole:
		// An inexact peer may have merged a block without its ancestors on one branch of a fork. Its whole context does not count those.
	case in.start.isSuspect(dot):
		return true, nil
	case !in.HasWholeContext:
		// The base stands in only for the entries that the peer has omitted. Under a hidden fork it may lack others; see CompareLog.
		if entry, err := in.Context.Find(dot.Writer); entry.Count == 0 || err != nil {
			return err == nil, err
		}
	}
	return in.isInPeerContext(dot, hashPrefix)
}

func (in *Installation) isInPeerContext(dot block.Dot, hashPrefix uint64) (bool, error) {
	return in.countsBlock(in.start.Forks, dot, hashPrefix)
}

func (snapshot *Snapshot) countsBlock(forks Forks, dot block.Dot, hashPrefix uint64) (bool, error) {
	dot = forks.Resolve(dot, hashPrefix)
	entry, err := snapshot.Context.Find(dot.Writer)
	return entry.Covers(dot, hashPrefix), err
}

// Commit switches to the merged state in one atomic ingestion, and returns the number of blocks that it stood in for.
// Those, if any, form a hole at the end of the log. The staged blocks are then ingested again by the sweep.
func (in *Installation) Commit() (skippedCount uint64, err error) {
	s := in.store
	merged, unstored := s.index.NewRun("snapshot-context"), s.index.NewRun("snapshot-unstored")
	defer merged.Discard()
	defer unstored.Discard()
	holeIndex := s.index.NewRun("snapshot-hole")
	defer holeIndex.Discard()
	defer in.Discard()
	if err := errors.Join(in.passKeysBelow(nil), in.findLateParents()); err != nil {
		return 0, err
	}
	in.putHoleLegacy(holeIndex)
	gainedCount, err := in.writeContext(merged, unstored, holeIndex)
	if err != nil {
		return 0, err
	}
	err = s.withCompleteIndex(func() error {
		// RestoreForkedVersions draws a lineage, and adds versions and heads that this installation has not compared with the peer's.
		if s.remoteEnd > in.start.End || !in.start.Forks.Includes(s.frontier.Forks) || s.frontier.Lineage != in.start.Lineage {
			return ErrSnapshotOutdated
		}
		next, err := in.makeFrontier(gainedCount)
		if next == nil {
			return err
		}
		holeLength := next.End - s.frontier.End
		in.putHolePrefix(holeIndex, next)
		if err := in.switchTo(next, merged, unstored, holeIndex); err != nil {
			return s.reportFailure(err)
		}
		skippedCount = holeLength
		s.background.requestMaintenance()
		return nil
	})
	return skippedCount, err
}

// withCompleteIndex calls commit under commitMutex, when all blocks and values are in the index.
func (s *Store) withCompleteIndex(commit func() error) error {
	// This does most of the work that the final step needs, without blocking writers.
	if err := errors.Join(s.Checkpoint(), s.copyAllValues()); err != nil {
		return err
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := errors.Join(s.reloadAfterFailedSync(), s.checkpointActive(), s.copyAllValues()); err != nil {
		return err
	}
	return commit()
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
func (in *Installation) writeContext(merged, unstored, holeIndex *index.Run) (gainedCount uint64, err error) {
	unbacked, err := in.listUnbackedEntries()
	if err != nil {
		return 0, err
	}
	// A run takes its keys in ascending order.
	lowerEntriesThrough := func(last block.Writer) (err error) {
		for ; err == nil && len(unbacked) > 0 && unbacked[0].Writer <= last; unbacked = unbacked[1:] {
			err = in.lowerEntry(merged, unstored, unbacked[0])
		}
		return err
	}
	err = in.Context.Visit(func(theirs ContextEntry) error {
		if err := lowerEntriesThrough(theirs.Writer); err != nil {
			return err
		}
		var mine ContextEntry
		if in.start.End > 0 {
			if mine, err = in.store.FindContextEntry(theirs.Writer); err != nil || mine.Count >= theirs.Count {
				return err
			}
		}
		limit := in.start.Forks.FindLimit(theirs.Writer)
		gainedCount += min(theirs.Count, limit) - min(mine.Count, limit)
		// A whole merge may name the blocks of an earlier hole, and append none.
		if theirs.Position = in.start.End; in.plan.isWhole && theirs.Writer.IsSingle() {
			theirs.Position = unbasedPosition
		}
		in.putHoleStart(holeIndex, theirs.Writer, mine.Count)
		putMutations(merged, causal.Merged.MakeMutation(theirs))
		putMutations(unstored, causal.Unstored.MakeMutation(theirs))
		return nil
	})
	return gainedCount, cmp.Or(err, lowerEntriesThrough(math.MaxUint64))
}

func putMutations(run *index.Run, changes ...mergelog.Mutation) {
	for _, change := range changes {
		run.Put([]byte(change.Key), change.Value)
	}
}

// mergeHeads returns the heads after the merge, without addedHeads.
func (in *Installation) mergeHeads() (heads []Head, err error) {
	for _, head := range in.store.frontier.Heads {
		isMerged, err := in.isMergedByPeer(head.Dot, head.Hash.ID().HashPrefix(), head.Position)
		if err != nil {
			return nil, err
		}
		if in.isPeerHead[head.Hash] {
			heads = append(heads, head)
		} else if !isMerged {
			// An inexact peer may have dropped a head of the base for the other branch of a fork. It must take that head again.
			heads, in.differsFromPeer = append(heads, head), in.differsFromPeer || head.Position < in.BaseEnd
		}
	}
	if !in.plan.AdoptsPeer {
		return heads, nil
	}
	// An earlier merge may have dropped a head because a count of the other branch covered it.
	for _, link := range in.Heads {
		isLink := func(head Head) bool { return head.Hash == link.Hash }
		if in.tail.hasChild[link.Hash] || slices.ContainsFunc(in.start.Heads, isLink) || slices.ContainsFunc(in.addedHeads, isLink) {
			continue
		}
		position, found, err := in.store.findPosition(link.Hash.ID(), 0)
		if err != nil {
			return nil, err
		}
		if found {
			heads = append(heads, Head{Position: position, Link: link})
		} else {
			in.addedHeads = append(in.addedHeads, Head{Link: link})
		}
	}
	slices.SortFunc(heads, func(a, b Head) int { return cmp.Compare(a.Position, b.Position) })
	return heads, nil
}

// makeFrontier returns the frontier after the merge, or nil if that changes nothing. The caller holds commitMutex.
func (in *Installation) makeFrontier(gainedCount uint64) (*frontier.Frontier, error) {
	next := *in.store.frontier
	heads, err := in.mergeHeads()
	if err != nil || len(in.addedHeads) == 0 && !in.plan.isWhole && len(heads) == len(next.Heads) && !in.keys.hasRemovals {
		return nil, err
	}
	next.Heads = restoreHeads(heads, in.droppedHeads, next.End)
	next.Horizon.Heads = restoreHeads(next.Horizon.Heads, in.droppedHeads, next.Horizon.End)
	if !in.plan.hasAllLegacy || in.plan.AdoptsPeer {
		next.Legacy.BlockCount = max(next.Legacy.BlockCount, in.Legacy.BlockCount)
		if in.plan.IsExact && !in.plan.peerHasAllLegacy {
			next.Legacy.BlockCount = max(next.Legacy.BlockCount, in.Legacy.BlockCount+in.SharedLegacy.LocalOnlyCount)
		}
	}
	if holeLength := in.countAddedBlocks(gainedCount + next.Legacy.BlockCount - in.start.Legacy.BlockCount); holeLength > 0 {
		in.appendHole(&next, holeLength)
	}
	in.differsFromPeer = in.differsFromPeer || in.plan.isWhole && in.hasOtherFrontier(&next)
	if lineage := in.chooseLineage(); lineage != next.Lineage {
		next.SetLineage(lineage, Prefix{End: next.End, Heads: next.Heads})
	}
	next.ApplyMutation(next.MakeMutation())
	next.Staging = next.Staging.StartRestaging()
	if err := in.mergePurges(&next); err != nil {
		return nil, err
	}
	return &next, nil
}

// countAddedBlocks returns the length of the new hole. gainedCount is the growth of the context and of the format 1 blocks.
// The result is exact, or a lower bound while the replica is inexact. The whole merge that it then takes adds the rest.
func (in *Installation) countAddedBlocks(gainedCount uint64) uint64 {
	totalCount := in.BlockCount
	switch {
	case !in.plan.IsExact:
	case !in.plan.isWhole && len(in.addedHeads) == 0:
		return 0
	case !in.plan.isWhole, !in.start.IsInexact() && len(in.start.Forks) == 0:
		totalCount = max(totalCount, in.start.End+gainedCount)
	case in.tail.isComplete && !in.hasGuessed:
		totalCount += in.tail.localOnlyCount
	}
	// An installed version needs the Stamp of a hole as its position.
	minCount := uint64(len(in.addedHeads))
	if in.keys.hasAdditions {
		minCount = max(minCount, 1)
	}
	return max(totalCount-min(totalCount, in.start.End), minCount)
}

// appendHole may append a hole without heads, for ancestors of the local heads that an inexact replica lacked or did not count.
func (in *Installation) appendHole(next *frontier.Frontier, length uint64) {
	added := in.addedHeads
	hole := Hole{Stamp: in.start.End, Heads: added, HasLateAncestors: in.plan.isWhole && len(in.start.Forks) > 0}
	hole.First, hole.End = next.End, next.End+length
	for i := range added {
		added[i].Position = hole.End - uint64(len(added)-i)
	}
	next.Genesis, next.End, next.Heads = in.Genesis, hole.End, slices.Concat(next.Heads, added)
	next.Holes, next.Horizon = append(slices.Clone(next.Holes), hole), Prefix{End: next.End, Heads: next.Heads}
	if in.plan.hasAllLegacy {
		return
	}
	// After an inexact merge a head may have a child, which would then look new.
	next.LegacyHorizon, next.HasStaleLegacyHorizon = next.Horizon, !in.plan.IsExact || in.Lineage != frontier.Exact || in.start.IsInexact()
	if next.Legacy.Witness = in.Legacy.Witness; !in.plan.peerHasAllLegacy {
		next.Legacy.Witness = ListRefs(next.Heads)
	}
}

// switchTo commits next with the prepared runs. The caller holds commitMutex, and everything is in the index.
func (in *Installation) switchTo(next *frontier.Frontier, contexts ...*index.Run) error {
	s := in.store
	if err := s.saveHoleHeads(next.History); err != nil {
		return err
	}
	run, blocks := s.startSwitchRun(next), s.index.NewRun("snapshot-blocks")
	s.putLateParents(run, next, in.lateParents)
	putMutations(run, next.Purges.MakeMutation(), next.Staging.GetCounters().MakeMutation())
	putIDs(blocks, keyspace.PrunedBlock, in.listStagedAnswers(true), keyspace.Present)
	for _, prefix := range []byte{keyspace.Missing, keyspace.StagedTip} {
		blocks.DeleteRange([]byte{prefix}, []byte{prefix + 1})
	}
	putLegacyPositions(blocks, in.addedHeads)
	blocks.DeleteRange([]byte{keyspace.UnmergedBlock}, []byte{keyspace.UnmergedBlock + 1})
	in.putDenials(blocks)
	return s.switchState(next, run, in.keys.values, append(contexts, blocks, in.keys.states)...)
}

// startSwitchRun returns the run that makes next the checkpoint.
func (s *Store) startSwitchRun(next *frontier.Frontier) *index.Run {
	run, nextSegment := s.index.NewRun("snapshot"), s.writer.ID().Number+1
	run.ChangesReads = true
	state.Checkpoint{FirstSegment: nextSegment, FirstObsolete: nextSegment, Frontier: next.AppendCheckpoint(nil)}.PutInto(run)
	putMutations(run, next.MakeMutation())
	return run
}

// switchState commits run, a result of startSwitchRun, with values and others, and publishes next.
func (s *Store) switchState(next *frontier.Frontier, run, values *index.Run, others ...*index.Run) error {
	if next.End == s.frontier.End {
		next.CorrectionCount++
		run.Put([]byte(keyspace.Corrections), codec.AppendUints(nil, next.CorrectionCount))
	}
	nextSegment := s.writer.ID().Number + 1
	err := s.state.InstallValues(values, next.End, func() error {
		s.switchMutex.Lock()
		defer s.switchMutex.Unlock()
		if err := run.Commit(append(others, values)...); err != nil {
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

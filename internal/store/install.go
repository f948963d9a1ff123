package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// MaxSnapshotTail limits the local blocks after a snapshot's base, which the installation holds in memory.
const MaxSnapshotTail = 128 << 10

var (
	// ErrSnapshotObsolete is a snapshot that can no longer be joined with the local history.
	ErrSnapshotObsolete = errors.New("snapshot does not fit the local history")
	// ErrSnapshotOutdated means that the snapshot may contain a stored block that neither Snapshot.Contains nor the StagedCoverage describes.
	ErrSnapshotOutdated = errors.New("blocks arrived during the installation of a snapshot")
)

// KeyState is all live versions of a key in a snapshot, in ascending order.
type KeyState struct {
	Key      []byte
	Versions []SnapshotVersion
}

// SnapshotVersion is one live version. Content is nil if its block is in the snapshot's base.
type SnapshotVersion struct {
	Version block.Version
	Deleted bool
	Content *Content
}

// Snapshot describes the state at a set of heads, as its difference to a prefix of the local log.
type Snapshot struct {
	Genesis    block.Hash
	Heads      []block.Hash
	BlockCount uint64
	// BaseEnd is the length of that prefix. Every block of it is an ancestor of Heads.
	BaseEnd uint64
	// Contains says, for each local block from BaseEnd on, whether it is an ancestor of Heads.
	// Any later block must be a local write that is newer than the snapshot.
	Contains []bool
}

// Installation joins a snapshot with the local state. It is not safe for concurrent use.
//
// The join needs no replay. It adds versions that this replica has never seen,
// and removes those that the snapshot's history has seen and superseded. Both
// commute with local writes, so reads and writes go on until the end of Commit.
type Installation struct {
	Snapshot
	store *Store
	// tail maps the version of each local block after the base to whether the snapshot contains it.
	tail map[block.Version]bool

	// scanner is at localKey, the first local key that Add has not passed. It is nil after Discard.
	scanner  *Scanner
	localKey []byte
	local    []Entry

	states, values, stagedStates, stagedPacks *index.Run

	changes    []SnapshotVersion
	key, value []byte
}

// StartInstallation begins an installation. A store has one at a time, and the caller ends it with Commit or Discard.
func (s *Store) StartInstallation(snapshot Snapshot) (_ *Installation, err error) {
	in := &Installation{
		Snapshot: snapshot, store: s, tail: make(map[block.Version]bool),
		states: s.index.NewRun("snapshot-state"), values: s.index.NewRun("snapshot-values"),
		stagedStates: s.index.NewRun("snapshot-staged-states"), stagedPacks: s.index.NewRun("snapshot-staged-packs"),
	}
	if err := in.readTail(); err != nil {
		return nil, err
	}
	in.scanner, err = s.NewScanner(nil, nil)
	if err != nil {
		return nil, err
	}
	in.localKey, in.local, err = in.scanner.Next()
	if err != nil {
		in.Discard()
		return nil, err
	}
	return in, nil
}

// Discard releases the installation. It is idempotent.
func (in *Installation) Discard() {
	if in.scanner != nil {
		_ = in.scanner.Close() // Add has reported a failed read.
		in.scanner = nil
	}
	for _, run := range in.listRuns() {
		run.Discard()
	}
}

func (in *Installation) listRuns() []*index.Run {
	return []*index.Run{in.states, in.values, in.stagedStates, in.stagedPacks}
}

// InstallResult counts the blocks that a snapshot stood in for.
type InstallResult struct {
	SkippedCount uint64
	// StagedSkippedCount of them were staged.
	StagedSkippedCount uint64
}

// Commit makes the state the merge of the snapshot's history and the local one,
// in one atomic ingestion. The snapshot's heads become the horizon, the local
// blocks that it lacks are renumbered to follow them, and the staged blocks that it lacks stay staged.
func (in *Installation) Commit(coverage *StagedCoverage) (InstallResult, error) {
	defer in.Discard()
	if !coverage.IsComplete() || !coverage.isCurrent() {
		return InstallResult{}, ErrSnapshotOutdated
	}
	s, next := in.store, frontier.New()
	if err := errors.Join(in.rewriteStaging(next, coverage), s.flushToIndex()); err != nil {
		return InstallResult{}, err
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := errors.Join(s.reloadAfterFailedSync(), s.checkpointActive(), s.copyAllValues()); err != nil {
		return InstallResult{}, err
	}
	if !coverage.isCurrent() {
		return InstallResult{}, ErrSnapshotOutdated
	}
	previousEnd := s.frontier.End
	if err := in.switchOver(next); err != nil {
		return InstallResult{}, err
	}
	s.background.requestMaintenance() // Staged blocks may have become ready.
	return InstallResult{next.End - previousEnd, coverage.CountContained()}, nil
}

// flushToIndex does most of the work that the final step needs, without blocking writers.
func (s *Store) flushToIndex() error { return errors.Join(s.Checkpoint(), s.copyAllValues()) }

func (s *Store) copyAllValues() (err error) {
	for end, more := s.View().End, true; more && err == nil; {
		more, err = s.copyValuesBelow(end)
	}
	return err
}

func (in *Installation) getAnsweredEnd() uint64 { return in.BaseEnd + uint64(len(in.Contains)) }

func (in *Installation) containsPosition(position uint64) bool {
	return position < in.getAnsweredEnd() && in.Contains[position-in.BaseEnd]
}

// visitLog calls visit for each block in positions.
func (s *Store) visitLog(positions Range, level mergelog.DecodeLevel, visit func(source *LogPack, index int) error) error {
	for position := positions.First; position < positions.End; {
		source, err := s.ReadPack(position, level)
		for ; err == nil && position < min(positions.End, source.Range().End); position++ {
			err = visit(source, int(position-source.First))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (in *Installation) readTail() error {
	view := in.store.View()
	if in.BaseEnd < view.Horizon.End || in.getAnsweredEnd() > view.End || view.End > 0 && view.Genesis != in.Genesis {
		return ErrSnapshotObsolete
	}
	return in.store.visitLog(Range{First: in.BaseEnd, End: in.getAnsweredEnd()}, mergelog.DecodeKeys, func(source *LogPack, index int) error {
		in.tail[block.NewVersion(source.Blocks[index].Time, &source.Hashes()[index])] = in.containsPosition(source.First + uint64(index))
		return nil
	})
}

// Add takes the next key that changed since the base. Keys must ascend.
func (in *Installation) Add(state KeyState) (err error) {
	for in.localKey != nil && bytes.Compare(in.localKey, state.Key) < 0 {
		in.localKey, in.local, err = in.scanner.Next()
		if err != nil {
			return err
		}
	}
	var current []Entry
	if bytes.Equal(in.localKey, state.Key) {
		current = in.local
	}
	for _, change := range in.listChanges(state.Versions, current) {
		in.key = keyspace.AppendVersionKey(in.key[:0], keyspace.State, state.Key, change.Version)
		if change.Content == nil {
			in.states.Put(in.key, nil)
			in.key[0] = keyspace.Value
			in.values.Put(in.key, nil)
			continue
		}
		in.value = Entry{Position: prunedPosition, Deleted: change.Deleted}.AppendValue(in.value[:0])
		in.states.Put(in.key, in.value)
		in.key[0], in.value = keyspace.Value, change.Content.AppendValue(in.value[:0])
		in.values.Put(in.key, in.value)
	}
	return nil
}

// listChanges returns the versions to add, and those to remove without content, in ascending order.
func (in *Installation) listChanges(versions []SnapshotVersion, current []Entry) []SnapshotVersion {
	changes := in.changes[:0]
	for _, version := range versions {
		if _, isLocal := in.tail[version.Version]; version.Content != nil && !isLocal {
			changes = append(changes, version)
		}
	}
	compare := func(a, b SnapshotVersion) int { return a.Version.Compare(b.Version) }
	for _, entry := range current {
		isContained, isTail := in.tail[entry.Version]
		isUnseen := entry.Position >= in.getAnsweredEnd() || isTail && !isContained
		if _, isLive := slices.BinarySearchFunc(versions, SnapshotVersion{Version: entry.Version}, compare); !isLive && !isUnseen {
			changes = append(changes, SnapshotVersion{Version: entry.Version})
		}
	}
	slices.SortFunc(changes, compare)
	in.changes = changes
	return changes
}

// switchOver is the final step. The caller holds commitMutex, and everything is in the index.
func (in *Installation) switchOver(next *frontier.Frontier) error {
	s := in.store
	if s.frontier.End >= in.BlockCount || s.frontier.End-in.BaseEnd > 2*MaxSnapshotTail || in.BaseEnd < s.frontier.Horizon.End {
		return ErrSnapshotObsolete
	}
	hashes, locations, err := in.rewriteTail(next)
	if err != nil {
		return err
	}
	nextSegment := s.writer.ID().Number + 1
	run := s.index.NewRun("snapshot")
	run.ChangesReads = true
	state.Checkpoint{FirstSegment: nextSegment, FirstObsolete: nextSegment, Frontier: next.AppendCheckpoint(nil)}.PutInto(run)
	for _, change := range []mergelog.Mutation{next.Horizon.MakeMutation(), next.Replication.MakeMutation(), next.Staging.GetCounters().MakeMutation()} {
		run.Put([]byte(change.Key), change.Value)
	}
	// A range deletion does not cover the keys of its own ingestion.
	run.DeleteRange([]byte{keyspace.Position}, []byte{keyspace.Position + 1})
	state.WritePositions(run, in.BlockCount, hashes)
	run.DeleteRange([]byte{keyspace.Location}, []byte{keyspace.Location + 1})
	state.WriteLocations(run, locations)
	if err := s.state.InstallValues(in.values, next.End, func() error {
		s.switchMutex.Lock()
		defer s.switchMutex.Unlock()
		if err := run.Commit(in.listRuns()...); err != nil {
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
	}); err != nil {
		return s.reportFailure(err)
	}
	_ = s.syncIndex()               // Maintenance tries again.
	_ = s.removeUnreferencedFiles() // The next prune tries again.
	return nil
}

// rewriteTail writes the local blocks that the snapshot lacks at their new
// positions. It completes next, and returns their hashes and locations.
func (in *Installation) rewriteTail(next *frontier.Frontier) (hashes []block.Hash, locations []mergelog.Location, err error) {
	s, old := in.store, in.store.frontier
	next.Genesis, next.End = in.Genesis, in.BlockCount
	positions := make(map[block.Hash]uint64)
	for i, hash := range in.Heads {
		positions[hash] = in.BlockCount - uint64(len(in.Heads)-i)
		next.Heads = append(next.Heads, Head{Position: positions[hash], Hash: hash})
	}
	next.ApplyMutation(Horizon{End: in.BlockCount, Heads: next.Heads}.MakeMutation())
	next.Replication.PeerEnd, next.Replication.RelayEnd = in.BlockCount, in.BlockCount

	locations, err = s.files.WritePackFile(mergelog.FileID{Number: s.writer.ID().Number, Kind: mergelog.PackFile}, func(joiner *mergelog.Joiner) error {
		return s.visitLog(Range{First: in.BaseEnd, End: old.End}, mergelog.DecodeValues, func(source *LogPack, index int) error {
			position := source.First + uint64(index)
			// Another replica can create the same join block.
			if position >= in.getAnsweredEnd() && (position < s.remoteEnd || source.Blocks[index].IsJoin()) {
				return ErrSnapshotOutdated
			}
			if in.containsPosition(position) {
				return nil
			}
			single, err := source.Select(func(i int) bool { return i == index })
			if err != nil {
				return err
			}
			moved := &LogPack{Pack: single, First: next.End}
			for _, parent := range single.Externals() {
				moved.ExternalPositions = append(moved.ExternalPositions, positions[parent])
			}
			positions[single.Hashes()[0]] = next.End
			hashes = append(hashes, single.Hashes()[0])
			next.Apply(&mergelog.Record{Merged: moved, IsLocal: old.Replication.IsUnreplicated(position)})
			if position < old.Replication.PeerEnd {
				next.Replication.PeerEnd = next.End
			}
			if position < old.Replication.RelayEnd {
				next.Replication.RelayEnd = next.End
			}
			return joiner.Add(moved)
		})
	})
	return hashes, locations, err
}

package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// A purge supersedes tombstones and leaves no version. Each replica keeps a marker of it for a while, an Entry that no read
// shows, so that a differential state transfer still sends the key. See docs/snapshots.md and journal/purges.md.

const (
	// maxPurgeScanKeys bounds the time of one step of FindPurges or RemoveMarkers.
	maxPurgeScanKeys = 256 << 10
	// maxPurgeOperations and maxPurgeBytes, which counts keys and superseded versions, keep a purge block small on a slow link.
	maxPurgeOperations, maxPurgeBytes = 2048, 64 << 10
)

// Purges summarises the merged purges.
type Purges = frontier.Purges

// PurgeWitnesses names the histories that include a replica's purges.
type PurgeWitnesses = frontier.PurgeWitnesses

// FindPurges returns the operations of one block that purges the next keys after startAfter whose live versions are all tombstones
// below log position end. lastKey is nil after the last key. The write fails with ErrConditionFailed if one of those keys has changed.
func (s *Store) FindPurges(startAfter []byte, end uint64) (operations []Operation, lastKey []byte, err error) {
	scanner, err := s.NewScanner(nil, startAfter)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	view := s.View()
	if hole, found := view.FindNextHole(end); found && hole.First > 0 {
		end = min(end, hole.Stamp) // The versions that a state merge installs have that position.
	}
	// A replica that has not named an ambiguous block would take its tombstone back from a peer.
	isPurgeable := func(live []Entry) bool {
		if defect.IsEnabled(defect.PurgeWinner) {
			live = live[:min(1, len(live))]
		}
		return len(live) > 0 && !slices.ContainsFunc(live, func(entry Entry) bool {
			return !entry.Deleted || entry.Position >= end || view.Forks.IsAmbiguous(entry.Dot)
		})
	}
	for keyCount, size := 0, 0; keyCount < maxPurgeScanKeys && size < maxPurgeBytes && len(operations) < maxPurgeOperations; keyCount++ {
		key, live, err := scanner.Next()
		if key == nil || err != nil {
			return operations, nil, err
		}
		if lastKey = append(lastKey[:0], key...); isPurgeable(live) {
			operations = append(operations, Operation{Key: bytes.Clone(key), Deleted: true, Purged: true, Condition: isPurgeable})
			size += len(key) + len(live)*block.VersionBytes
		}
	}
	return operations, lastKey, nil
}

// CollectMarkers makes the markers in prefix, a result of ReadPrefix, void. A peer that lacks a block of prefix then gets
// a listing of all live versions instead of a difference.
func (s *Store) CollectMarkers(prefix Prefix) error {
	err := s.withCommitLock(func() error {
		purges := s.frontier.Purges
		if purges.CollectedEnd >= min(purges.MergedEnd, prefix.End) || !s.frontier.IsUsablePrefixEnd(prefix.End) {
			return nil
		}
		if purges.CollectedEnd, purges.Collected = prefix.End, ListRefs(prefix.Heads); prefix.End >= purges.MergedEnd {
			purges.CollectedEnd, purges.Collected = purges.MergedEnd, purges.Merged
		}
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{purges.MakeMutation()}}, nil)
	})
	return errors.Join(err, s.Sync())
}

// RemoveMarkers deletes the void markers of the next keys after startAfter from the index. lastKey is nil after the last key.
// The caller runs it on the goroutine that commits installations.
func (s *Store) RemoveMarkers(startAfter []byte) (lastKey []byte, err error) {
	end := s.View().Purges.CollectedEnd
	scanner, err := s.NewScanner(nil, startAfter)
	if err != nil {
		return nil, err
	}
	scanner.IncludeMarkers(0)
	run, markerCount := s.index.NewRun("markers"), 0
	defer run.Discard()
	for range maxPurgeScanKeys {
		var key []byte
		var entries []Entry
		if key, entries, err = scanner.Next(); key == nil {
			lastKey = nil
			break
		}
		lastKey = append(lastKey[:0], key...)
		for _, entry := range slices.Backward(entries) {
			if entry.Purged && entry.Position < end {
				run.Put(keyspace.AppendVersionKey(nil, keyspace.State, key, entry.Version), nil)
				markerCount++
			}
		}
	}
	if err = errors.Join(err, scanner.Close()); err != nil || markerCount == 0 {
		return lastKey, err
	}
	// The markers must be in the index, and damage to the log must not be able to take back their collection.
	if err := errors.Join(s.Checkpoint(), s.syncIndex()); err != nil {
		return nil, err
	}
	return lastKey, run.Commit()
}

// isListing reports whether the peer has no version of a key that the snapshot omits.
// Without a new head this replica has every purge of the peer, so only a hidden fork could make a local version look superseded.
func (in *Installation) isListing() bool {
	return in.plan.isWhole || in.IsListing && len(in.addedHeads) > 0
}

// mayOmitSuccessor reports whether the snapshot can have no later version or marker in place of a local version that the peer has superseded.
func (in *Installation) mayOmitSuccessor(version block.Version) bool {
	return in.isListing() && (!in.IsOneExactState || in.Purges.MayHaveSuperseded(version))
}

// mayLackSuccessor is mayOmitSuccessor for the local state and a version of the peer that this replica has superseded.
func (in *Installation) mayLackSuccessor(version block.Version) bool {
	purges := in.store.View().Purges
	return purges.Exist() && !in.keys.peerHasCollectedPurges && (!in.IsOneExactState || purges.MayHaveSuperseded(version))
}

// addMarker takes a marker of the peer that is not here. After a listing, all markers are void.
func (in *Installation) addMarker(theirs SnapshotVersion) error {
	m := &in.keys
	if in.IsListing || len(in.addedHeads) == 0 || defect.IsEnabled(defect.NoMarkers) {
		return nil
	}
	if isMerged, err := in.store.CoversDot(theirs.Dot, theirs.Version.HashPrefix); isMerged || err != nil {
		return err
	}
	m.indexKey = keyspace.AppendVersionKey(m.indexKey[:0], keyspace.State, m.key, theirs.Version)
	marker := Entry{Dot: theirs.Dot, Position: in.start.End, Operation: state.InstalledOperation, Deleted: true, Purged: true}
	m.buffer = marker.AppendValue(m.buffer[:0])
	m.states.Put(m.indexKey, m.buffer)
	return nil
}

// mergePurges brings the summary in next, which has the merged heads, up to date.
func (in *Installation) mergePurges(next *frontier.Frontier) error {
	hasAll, err := in.store.AreMerged(in.Purges.Merged)
	// A whole merge may apply a purge that a count of another branch had covered.
	hasAll = hasAll && !in.plan.isWhole
	if err != nil || !in.Purges.Exist() || hasAll && !in.IsListing {
		return err
	}
	purges, timeLimit := &next.Purges, in.Purges.TimeLimit
	if hasAll && timeLimit == 0 {
		timeLimit = purges.TimeLimit
	}
	if next.AddPurges(in.Purges.Merged, timeLimit); in.plan.isWhole {
		purges.Merged = ListRefs(next.Heads) // An adoption may remove a block of the previous witness from the context.
	}
	purges.Claims = purges.Claims.Add(in.Purges.Claims...)
	// The new markers have the position start.End, which a collection during the installation may have passed.
	if in.IsListing || purges.CollectedEnd > in.start.End {
		purges.CollectedEnd, purges.Collected = purges.MergedEnd, purges.Merged
	}
	return nil
}

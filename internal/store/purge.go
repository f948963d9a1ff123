package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/purgeproof"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A purge supersedes tombstones and leaves no version. Each replica keeps a marker of it for a while, an Entry that no read
// shows, so that a differential state transfer still sends the key. See docs/snapshots.md and journal/purges.md.

const (
	// maxPurgeScanKeys bounds the time of one step of FindPurges.
	maxPurgeScanKeys = 256 << 10
	// maxPurgeOperations and maxPurgeBytes, which counts keys and superseded versions, keep a purge block small on a slow link.
	maxPurgeOperations, maxPurgeBytes = 2048, 64 << 10
)

// Purges summarises the merged purges.
type Purges = frontier.Purges

// PurgeWitnesses names the histories that include a replica's purges.
type PurgeWitnesses = frontier.PurgeWitnesses

// FindPurges returns the operations of one block that purges the next keys after startAfter whose live versions are all tombstones
// below log position end, and not dated after the clock. lastKey is nil after the last key. The write fails with ErrConditionFailed if one of those keys has changed.
// It omits the keys of ListLostVersions.
func (s *Store) FindPurges(startAfter []byte, end uint64) (operations []Operation, lastKey []byte, err error) {
	lostHashes, err := s.ListLostVersions()
	if err != nil {
		return nil, nil, err
	}
	scanner, err := s.NewScanner(nil, startAfter)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	scanner.IncludeNamed() // A purge of its key would make such a version visible.
	// A tombstone from a wrong clock would raise the time limit of every later purge, below which a merge trusts absence.
	view, now := s.View(), s.options.Now().UnixMilli()
	if hole, found := view.FindNextHole(end); found && hole.First > 0 {
		end = min(end, hole.Stamp) // The versions that a state merge installs have that position.
	}
	isPurgeable := func(live []Entry) bool {
		if defect.IsEnabled(defect.PurgeWinner) {
			live = live[:min(1, len(live))]
		}
		return len(live) > 0 && !slices.ContainsFunc(live, func(entry Entry) bool {
			return !entry.Deleted || entry.Position >= end || int64(entry.Version.Time) > now
		})
	}
	for keyCount, size := 0, 0; keyCount < maxPurgeScanKeys && size < maxPurgeBytes && len(operations) < maxPurgeOperations; keyCount++ {
		key, live, err := scanner.Next()
		if key == nil || err != nil {
			return operations, nil, err
		}
		if lastKey = append(lastKey[:0], key...); isPurgeable(live) && !containsLostKey(lostHashes, key) {
			operations = append(operations, Operation{Key: bytes.Clone(key), Deleted: true, Purged: true, Condition: isPurgeable})
			size += len(key) + len(live)*block.VersionBytes
		}
	}
	return operations, lastKey, nil
}

// CollectMarkers makes the markers in prefix, a result of ReadPrefix, void. A peer that lacks a block of prefix then finds
// the purged keys by a verification.
func (s *Store) CollectMarkers(prefix Prefix) error {
	err := s.withCommitLock(func() error {
		purges := s.frontier.Purges
		if purges.CollectedEnd >= min(purges.MergedEnd, prefix.End) || !s.frontier.IsUsablePrefixEnd(prefix.End) {
			return nil
		}
		purges.CollectedEnd, purges.Collected = prefix.End, nil
		for _, head := range prefix.Heads {
			purges.Collected = append(purges.Collected, head.Dot)
		}
		if prefix.End >= purges.MergedEnd {
			purges.CollectAll()
		}
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{purges.MakeMutation()}}, nil)
	})
	return errors.Join(err, s.Sync())
}

// ReplaceClaimSignatures applies purgeproof.Claims.ReplaceSignatures to the claims of the merged purges.
func (s *Store) ReplaceClaimSignatures(signed purgeproof.Claims) error {
	err := s.withCommitLock(func() error {
		purges := s.frontier.Purges
		claims, isChanged := purges.Claims.ReplaceSignatures(signed)
		if !isChanged {
			return nil
		}
		purges.Claims = claims
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{purges.MakeMutation()}}, nil)
	})
	return errors.Join(err, s.Sync())
}

// ReadPurgeWitnesses is frontier.ReadPurgeWitnesses.
func ReadPurgeWitnesses(reader *codec.Reader) PurgeWitnesses {
	return frontier.ReadPurgeWitnesses(reader)
}

// CoversDots reports whether the context counts each of dots. It counts the zero dot.
func (s *Store) CoversDots(dots ...block.Dot) (bool, error) {
	for _, dot := range dots {
		if isCounted, err := s.CoversDot(dot); !isCounted && !dot.IsLegacy() {
			return false, err
		}
	}
	return true, nil
}

// SelectNewClaims returns those of a peer's claims that this store has not merged. Only they can remove a version here.
// A count may be that of a clone, so it does not cover a signed claim that exceeds the own time limit. It covers any other,
// or else a modified device could repeat an old claim to every node.
func (s *Store) SelectNewClaims(claims purgeproof.Claims) (selected purgeproof.Claims, err error) {
	for _, claim := range claims {
		isCounted, err := s.CoversDots(claim.Dot)
		if err != nil {
			return nil, err
		}
		if !isCounted || len(claim.Signature) > 0 && claim.TimeLimit > s.GetLatestView().Purges.Claims.GetTimeLimit() {
			selected = append(selected, claim)
		}
	}
	return selected, nil
}

// HasSkippedPurge reports whether the context counts a purge among a peer's claims that this store has not merged.
func (s *Store) HasSkippedPurge(claims purgeproof.Claims) (bool, error) {
	claims, err := s.SelectNewClaims(claims)
	for i := 0; i < len(claims) && err == nil; i++ {
		var isCounted bool
		if isCounted, err = s.CoversDot(claims[i].Dot); isCounted {
			return true, nil
		}
	}
	return false, err
}

// comparePurges finds out, for each side of the join, whether the other one lacks a purge whose marker it does not have.
func (in *Installation) comparePurges(local Purges) (err error) {
	m := &in.keys
	isShared := func(witness []block.Dot, end uint64) bool {
		return !slices.ContainsFunc(witness, func(dot block.Dot) bool { return !m.remote.countsBlock(dot, end-1) })
	}
	m.local.hasUnsharedCollectedPurge = len(local.Collected) > 0 &&
		(in.HasEarlierTargets || !isShared(local.Collected, local.CollectedEnd) && !isShared(local.Claims.ListDots(), local.MergedEnd))
	m.remote.purges.Claims, err = in.store.SelectNewClaims(in.Purges.Claims)
	m.remote.hasUnsharedCollectedPurge = in.OmitsMarkers && m.remote.purges.Exist()
	return cmp.Or(err, m.lookupError)
}

// acceptsMarker reports whether a marker of the peer takes part in the join. One of a purge that is merged here has had its effect.
func (in *Installation) acceptsMarker(marker Entry) bool {
	m := &in.keys
	return !in.OmitsMarkers && m.remote.purges.Exist() && !m.local.countsBlock(marker.Dot, marker.Position) && !defect.IsEnabled(defect.NoMarkers)
}

// revivedVersion is a version for which isRevived holds.
type revivedVersion struct {
	Entry
	content *Content
}

// isRevived reports whether only a marker supersedes a version of the peer, although the peer has merged that purge. The version has
// then returned there after the collection of the marker, as one with an untrustworthy dot can, and the peer takes no marker back.
func (in *Installation) isRevived(theirs Entry) bool {
	m := &in.keys
	isSuccessor := func(entry Entry) bool { return mayFollow(entry.Version, theirs.Version) }
	return !in.OmitsMarkers && !in.HasEarlierTargets && !m.local.hasUnsharedCollectedPurge &&
		in.Purges.Claims.GetTimeLimit() >= m.local.purges.Claims.GetTimeLimit() &&
		!slices.ContainsFunc(m.local.entries, func(entry Entry) bool { return isSuccessor(entry) && (!entry.Purged || m.local.isUnshared(entry)) })
}

// takeRevivedVersions adds those of the current key, which collects all markers. The states would otherwise
// differ until this replica collects them by itself, which a tablet that never prunes does not do.
func (in *Installation) takeRevivedVersions() {
	m := &in.keys
	if len(m.revived) > 0 && len(m.added) == 0 {
		for _, version := range m.revived {
			m.added = append(m.added, version.Entry)
			m.holdValue(valueChange{version.Version, version.content})
		}
		m.local.entries = slices.DeleteFunc(m.local.entries, func(entry Entry) bool { return entry.Purged })
		in.result.HasRepaired, m.hasRevivals = true, true
	}
	m.revived = nil
}

// dropUnprovenNames keeps the peer's names that a version of joined or a claimed purge can have superseded. A marker alone proves nothing.
func (m *keyMerger) dropUnprovenNames(joined []Entry) {
	if len(joined) == 0 || !joined[0].Purged {
		return
	}
	limit := block.Version{Time: max(m.local.purges.Claims.GetTimeLimit(), m.remote.purges.Claims.GetTimeLimit())}
	if index := slices.IndexFunc(joined, func(entry Entry) bool { return !entry.Purged }); index >= 0 && joined[index].Version.Compare(limit) > 0 {
		limit = joined[index].Version
	}
	m.remoteNames = selectValidNames(m.remoteNames, limit)
}

// isValuePurged reports whether a key with the descending entries before has a value, and has no version with the entries after.
func isValuePurged(before, after []Entry) bool {
	isVersion := func(entry Entry) bool { return !entry.Purged }
	winnerIndex := slices.IndexFunc(before, isVersion)
	return winnerIndex >= 0 && !before[winnerIndex].Deleted && !slices.ContainsFunc(after, isVersion)
}

// mergePurges brings the summary in next, which has the merged heads, up to date.
func (in *Installation) mergePurges(next *frontier.Frontier) {
	added := in.keys.remote.purges.Claims
	if len(added) > 0 {
		next.AddPurges(added)
	}
	// The new markers have the position start.End, which a collection during the installation may have passed.
	if in.keys.hasRevivals || len(added) > 0 && (in.OmitsMarkers || next.Purges.CollectedEnd > in.start.End) {
		next.Purges.CollectAll()
	}
}

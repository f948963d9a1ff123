package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/staging"
	"github.com/norvane/dagkv/internal/store/state"
)

// maxCachedSearches limits the keys for which one drop remembers the result of findOwnTime.
const maxCachedSearches = 4096

// dropStaging empties the staging area. The result of selectOwnWrites becomes unplaced, and merges once its parents have.
// With a discarded index so do the blocks of other devices, which continue that index and may be the last copy. The caller holds commitMutex.
func (s *Store) dropStaging() error {
	paths, listError := s.ListDiscardedIndexes()
	return s.dropStagingExcept(func(p *pack.Pack) (*pack.Pack, error) {
		own, err := s.selectOwnWrites(p, s.hasLiveReplacement)
		if err != nil || len(paths) == 0 && listError == nil {
			return own, err
		}
		return s.selectRemoteBlocksAnd(p, own)
	})
}

// selectRemoteBlocksAnd returns the blocks of p that another device has written or that are in own, or nil. own may be nil.
func (s *Store) selectRemoteBlocksAnd(p, own *pack.Pack) (*pack.Pack, error) {
	if err := p.DecodeValues(); err != nil {
		return nil, err
	}
	isKept := make(map[block.Hash]bool)
	if own != nil {
		for _, hash := range own.Hashes() {
			isKept[hash] = true
		}
	}
	outbox := s.GetLatestView().Replication.Outbox
	var lookupError error
	kept, err := p.Select(func(i int) bool {
		return isKept[p.Hashes()[i]] || !s.isOwn(&p.Blocks[i]) && !s.isGivenUp(outbox, p.GetBlockLink(i).Dot, &lookupError)
	})
	return kept, errors.Join(err, lookupError)
}

// dropStagingExcept is the restaging that follows a state merge, without the ingestion. After
// a crash, the remaining packs are staged again. selectKept may be nil. The caller holds commitMutex.
func (s *Store) dropStagingExcept(selectKept staging.BlockSelector) error {
	defer s.background.requestMaintenance()
	err := s.commit(&mergelog.Record{Mutations: s.frontier.Staging.ListRestagingMutations()}, nil)
	for err == nil && s.frontier.Staging.IsRestaging() {
		record := &mergelog.Record{}
		change := s.frontier.Staging.StartChange(record)
		if err = change.DropOldPack(s.getStagingReader(), selectKept, s.hasRoomToRewrite); err == nil {
			change.Finish()
			err = s.commit(record, nil)
		}
	}
	return err
}

// hasRoomToRewrite is a staging.RewritePolicy. A rewrite that frees most of a pack may use the reserve. The log and the index each get a copy.
func (s *Store) hasRoomToRewrite(oldBytes, newBytes int) bool {
	limit := SpaceLow
	if newBytes <= oldBytes/8 {
		limit = SpaceExhausted
	}
	return s.requireSpace(2*int64(newBytes), limit) == nil
}

// replacementCheck reports whether this device has written the key of operation again. time is that of the operation's version.
type replacementCheck func(operation *block.Operation, time uint64) (bool, error)

// selectOwnWrites returns the blocks of p with a write of this device that it has neither reissued nor replaced, or nil.
// A wiped or restored device receives such blocks from a peer, so no orphan file has them, and that peer may be gone.
func (s *Store) selectOwnWrites(p *pack.Pack, hasReplacement replacementCheck) (*pack.Pack, error) {
	if err := p.DecodeKeys(); err != nil || !slices.ContainsFunc(p.Blocks, func(content block.Block) bool { return s.isOwn(&content) }) {
		return nil, err
	}
	if err := p.DecodeValues(); err != nil {
		return nil, err
	}
	outbox := s.GetLatestView().Replication.Outbox
	var lookupError error
	own, err := p.Select(func(i int) bool {
		content := &p.Blocks[i]
		if !s.isOwn(content) || s.isGivenUp(outbox, p.GetBlockLink(i).Dot, &lookupError) {
			return false
		}
		for index := range content.Operations {
			isReplaced, err := hasReplacement(&content.Operations[index], content.GetVersion(index, &block.Hash{}).Time)
			if lookupError = errors.Join(lookupError, err); !isReplaced && !content.Operations[index].Purged {
				return true
			}
		}
		return false
	})
	return own, errors.Join(err, lookupError)
}

// hasLiveReplacement is the replacementCheck for the live versions. The caller holds commitMutex or LockPositions.
func (s *Store) hasLiveReplacement(operation *block.Operation, time uint64) (bool, error) {
	live, err := s.state.FindCommittedVersions(operation.Key)
	if err != nil {
		return false, err
	}
	for _, entry := range live {
		// A write of this run is later than a staged one, also if a slow clock has given it a lower time.
		isNotOlder, isOfThisRun := entry.Version.Time >= time, !entry.Dot.IsLegacy() && uint64(entry.Dot.Writer) == s.localWriter.Load()
		if !isNotOlder && !isOfThisRun {
			continue
		}
		content, err := s.ReadContent(operation.Key, entry)
		if errors.Is(err, ErrDamaged) || errors.Is(err, ErrPruned) {
			continue
		} else if err != nil {
			return false, err
		}
		// Times stop growing at block.MaxTime, so only the content tells those versions apart.
		isEqual := entry.Deleted == operation.Deleted && bytes.Equal(content.Value, operation.Value)
		if string(content.Author) == s.options.Author && (isNotOlder && time < block.MaxTime || isEqual) {
			return true, nil
		}
	}
	return false, nil
}

// makeOwnWriteSelector returns selectOwnWrites for a caller without commitMutex. It also finds a replacement that another device has superseded.
func (s *Store) makeOwnWriteSelector() staging.BlockSelector {
	searches := make(map[string]struct{ minTime, ownTime uint64 })
	hasReplacement := func(operation *block.Operation, time uint64) (bool, error) {
		s.LockPositions()
		isReplaced, err := s.hasLiveReplacement(operation, time)
		s.UnlockPositions()
		if isReplaced || err != nil || time >= block.MaxTime {
			return isReplaced, err
		}
		if isReplaced, err = s.hasRecordedReplacement(operation, time); isReplaced || err != nil {
			return isReplaced, err
		}
		search, found := searches[string(operation.Key)]
		if !found || search.ownTime == 0 && time < search.minTime {
			if len(searches) >= maxCachedSearches {
				clear(searches)
			}
			search.minTime = time
			search.ownTime, err = s.findOwnTime(operation.Key, time)
			searches[string(operation.Key)] = search
		}
		return search.ownTime > 0 && search.ownTime >= time, err
	}
	return func(p *pack.Pack) (*pack.Pack, error) { return s.selectOwnWrites(p, hasReplacement) }
}

// findOwnTime returns the greatest time, of at least minTime, of a live or superseded version
// of key by this device, or 0. It cannot look behind a block that is not stored.
func (s *Store) findOwnTime(key []byte, minTime uint64) (uint64, error) {
	live, err := s.state.FindCommittedVersions(key)
	if err != nil {
		return 0, err
	}
	var pending []block.Version
	for _, entry := range slices.Backward(live) {
		pending = append(pending, entry.Version)
	}
	// pending ascends, and a version supersedes only lesser ones.
	for len(pending) > 0 && pending[len(pending)-1].Time >= minTime {
		version := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		author, supersedes, err := s.readStoredWrite(key, version)
		if err != nil || author != nil && string(author) == s.options.Author {
			return version.Time, err
		}
		for _, superseded := range supersedes {
			if index, found := slices.BinarySearchFunc(pending, superseded, block.Version.Compare); !found {
				pending = slices.Insert(pending, index, superseded)
			}
		}
	}
	return 0, nil
}

// readStoredWrite returns the author of a version of key, and the versions that it supersedes, or nothing if its block is pruned or damaged.
func (s *Store) readStoredWrite(key []byte, version block.Version) (author []byte, supersedes []block.Version, err error) {
	s.LockPositions()
	defer s.UnlockPositions()
	positions, err := s.FindVersionPositions(version)
	for _, position := range positions {
		source, err := s.ReadPack(position, mergelog.DecodeValues)
		if errors.Is(err, ErrDamaged) || errors.Is(err, ErrPruned) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		if operation := state.FindOperation(source, position, KeyVersion{Key: key, Version: version}); operation != nil {
			return source.Blocks[position-source.First].Author, operation.Supersedes, nil
		}
	}
	return nil, nil, err
}

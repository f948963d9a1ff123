package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A reissue is a new version, which no delete of its original supersedes. It loses to that tombstone, and so becomes the value
// after a purge. Only its author knows the original, and deletes the reissue once it has merged that original and the purge.

// reissueSettingPrefix and the dot of a reissue name a setting with the reissuedBlocks of one call of reissue.
const reissueSettingPrefix = "reissue/"

// reissuedBlock is an original, and the block that repeats it. reissue is zero if none does.
type reissuedBlock struct {
	original, reissue block.Dot
	hashPrefix        uint64
}

// saveReissuedBlocks commits the setting for originals, whose reissues have the same indexes. The caller holds commitMutex.
func (s *Store) saveReissuedBlocks(originals *pack.Pack, reissues []block.Dot) error {
	first := cmp.Or(reissues...)
	if first == (block.Dot{}) {
		return nil
	}
	var encoded []byte
	for i, reissue := range reissues {
		original := originals.GetBlockLink(i)
		encoded = codec.AppendUints(reissue.Append(original.Dot.Append(encoded)), original.Hash.ID().HashPrefix())
	}
	return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{{Key: keyspace.Setting + reissueSettingPrefix + first.String(), Value: encoded}}}, nil)
}

// DeleteRevivedValues deletes each reissue that is the value of its key although its original is merged and superseded.
// The store must be exact. It fails with ErrConditionFailed if such a key changes meanwhile.
func (s *Store) DeleteRevivedValues() error {
	originals, err := s.findMergedOriginals()
	for more := len(originals) > 0; more && err == nil; {
		var write *Write
		if write, err = s.makeRevivedDeletes(originals); err != nil || len(write.Operations) == 0 {
			break
		}
		if more, err = len(write.Operations) == maxPurgeOperations, s.Write(write); err == nil {
			s.options.Logger.Warn("deleted reissued values whose originals had been deleted and purged", "keys", len(write.Operations))
		}
	}
	return err
}

// findMergedOriginals returns the durably merged originals by the dots of their reissues.
// A count proves that only if it ends at the hash of an original, since it may otherwise stand for the blocks of a clone.
func (s *Store) findMergedOriginals() (map[block.Dot]block.Dot, error) {
	view, isProven := s.View(), make(map[block.Writer]bool)
	names, err := s.ListSettingNames(reissueSettingPrefix)
	if err != nil {
		return nil, err
	}
	var counted []reissuedBlock
	for _, name := range names {
		encoded, err := s.GetSetting(reissueSettingPrefix + name)
		if err != nil {
			return nil, err
		}
		for reader := codec.NewReader(encoded); reader.Len() > 0; {
			b := reissuedBlock{block.ReadDot(reader), block.ReadDot(reader), reader.Uint()}
			entry, err := s.FindContextEntry(b.original.Writer)
			if err = cmp.Or(reader.Err(), err); err != nil {
				return nil, err
			}
			if entry.Position < view.End && entry.Covers(b.original, b.hashPrefix) && !view.Forks.IsAmbiguous(b.original) {
				counted = append(counted, b)
				isProven[entry.Writer] = isProven[entry.Writer] || entry.Count == b.original.Sequence
			}
		}
	}
	originals := make(map[block.Dot]block.Dot)
	for _, b := range counted {
		if isProven[b.original.Writer] && b.reissue != (block.Dot{}) {
			originals[b.reissue] = b.original
		}
	}
	return originals, nil
}

// makeRevivedDeletes scans the state. Each tombstone supersedes only the reissue and is 1 ms after it, so every later edit wins.
func (s *Store) makeRevivedDeletes(originals map[block.Dot]block.Dot) (write *Write, err error) {
	scanner, err := s.NewScanner(nil, nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	write = &Write{Author: s.options.Author}
	for len(write.Operations) < maxPurgeOperations {
		key, live, err := scanner.Next()
		if key == nil || err != nil {
			return write, err
		}
		winner := live[0]
		original, isReissue := originals[winner.Dot]
		if !isReissue || winner.Deleted || winner.Version.Time == block.MaxTime || slices.ContainsFunc(live, func(entry Entry) bool { return entry.Dot == original }) {
			continue
		}
		versions := make([]block.Version, len(live))
		for i, entry := range live {
			versions[i] = entry.Version
		}
		write.Operations = append(write.Operations, Operation{Key: bytes.Clone(key), Deleted: true, Kept: versions[1:], Condition: func(current []Entry) bool {
			return slices.EqualFunc(current, versions, func(entry Entry, version block.Version) bool { return entry.Version == version })
		}})
		if at := time.UnixMilli(int64(winner.Version.Time)); write.Now.IsZero() || at.Before(write.Now) {
			write.Now = at
		}
	}
	return write, nil
}

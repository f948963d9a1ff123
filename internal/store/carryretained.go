package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/state"
)

// A discarded index may have the last copy of the versions of pruned blocks. Once the store has caught up,
// it carries the intact ones that it neither has nor supersedes.

// carriedIndexesSetting has the names of the discarded indexes whose intact versions are carried.
const carriedIndexesSetting = "carried-indexes"

// ListDiscardedIndexes returns the paths of the retained indexes, and of those that an operator has replaced.
func (s *Store) ListDiscardedIndexes() (paths []string, err error) {
	retained, err := recovery.ListRetainedIndexes(s.directory)
	tables, findError := recovery.FindReplaceable(s.directory, layout.IndexDirectoryName)
	for _, directory := range append(retained, tables.Replaced...) {
		paths = append(paths, directory.Path)
	}
	return paths, errors.Join(err, findError)
}

// HasUncarriedIndex reports whether CarryDiscardedIndexes has work to do.
func (s *Store) HasUncarriedIndex() bool { return s.retained.isUncarried.Load() }

// CarryDiscardedIndexes durably carries the intact versions of the discarded indexes, unless it has done so before.
// If all their versions were readable, the retained indexes then wait for a peer's confirmation of the present heads.
func (s *Store) CarryDiscardedIndexes(ctx context.Context) error {
	if !s.HasUncarriedIndex() {
		return nil
	}
	s.carryMutex.Lock()
	defer s.carryMutex.Unlock()
	paths, err := s.ListDiscardedIndexes()
	if err != nil || !s.HasUncarriedIndex() {
		return err
	}
	var names []string
	for _, path := range paths {
		names = append(names, s.options.FS.PathBase(path))
	}
	// The first byte of the setting says that the indexes have no further version.
	joinedNames := []byte(strings.Join(names, "/"))
	value, err := s.GetSetting(carriedIndexesSetting)
	if err == nil && len(paths) > 0 && (len(value) == 0 || !bytes.Equal(value[1:], joinedNames)) {
		generation := s.View().Generation
		var isComplete bool
		if isComplete, err = s.carryIntactVersions(ctx, paths, generation); err == nil {
			value = slices.Concat(codec.AppendBool(nil, isComplete), joinedNames)
			err = errors.Join(s.syncGeneration(generation), ctx.Err())
		}
		if err == nil {
			err = s.PutSettings(Setting{Name: carriedIndexesSetting, Value: value})
		}
	}
	if err != nil {
		return err
	}
	if len(value) > 0 {
		s.retained.replaceHeads(ListRefs(s.View().Heads), value[0] == 1)
	}
	s.retained.isUncarried.Store(false)
	return nil
}

// carryIntactVersions reports whether the indexes at paths have no damage in their versions.
func (s *Store) carryIntactVersions(ctx context.Context, paths []string, generation uint64) (isComplete bool, err error) {
	var batch []*block.Block
	var batchBytes, carriedCount int
	commitBatch := func() error {
		defer func() { batch, batchBytes = batch[:0], 0 }()
		return s.withGeneration(generation, func() error {
			count, err := s.carryUnmerged(batch)
			carriedCount += count
			return err
		})
	}
	hasSkippedDamage, readError := state.VisitIntactVersions(s.retryFS, paths, func(version state.IntactVersion) bool {
		var carrier *block.Block
		if carrier, err = s.makeVersionCarrier(version); carrier != nil {
			batch, batchBytes = append(batch, carrier), batchBytes+carrier.Size()
		}
		if err == nil && (len(batch) == MaxOrphanBatch || batchBytes >= pack.TargetBytes) {
			err = commitBatch()
		}
		err = errors.Join(err, ctx.Err())
		return err == nil
	})
	if err = errors.Join(err, readError); err == nil {
		err = commitBatch()
	}
	if carriedCount > 0 {
		s.options.Logger.Warn("values that only a damaged index had were written again", "count", carriedCount, "directories", paths)
	}
	if hasSkippedDamage {
		s.options.Logger.Warn("a discarded index has damaged table blocks, whose values were not salvaged", "directories", paths)
	}
	return !hasSkippedDamage, err
}

// makeVersionCarrier returns nil if the store has the version. The carrier supersedes the live versions that the discarded index names.
func (s *Store) makeVersionCarrier(version state.IntactVersion) (*block.Block, error) {
	s.LockPositions()
	live, err := s.state.FindCommittedVersions(version.Key)
	s.UnlockPositions()
	if err != nil || slices.ContainsFunc(live, func(entry Entry) bool { return entry.Version == version.Version }) {
		return nil, err
	}
	// Without a dot, nothing tells a concurrent version from one whose name is forgotten, or whose key is purged.
	if version.Dot.IsLegacy() && version.HasLostEntry && len(live) > 0 && live[0].Version.Compare(version.Version) > 0 ||
		version.Dot.IsLegacy() && len(live) == 0 && s.View().Purges.MayHaveSuperseded(version.Version) {
		return nil, nil //nolint:nilnil // See the comment.
	}
	carrier := makeEntryCarrier(version.Key, version.Entry, Content{Author: bytes.Clone(version.Author), Value: bytes.Clone(version.Value)})
	for _, entry := range slices.Backward(live) {
		if entry.Version.Time < version.Version.Time && version.Names.Contains(MakeName(entry.Version)) {
			carrier.Operations[0].Supersedes = append(carrier.Operations[0].Supersedes, entry.Version)
		}
	}
	return carrier, nil
}

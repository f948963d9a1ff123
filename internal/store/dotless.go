package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/retirement"
)

// A block of format 1 has the zero dot, which no context counts. A store without a hole knows all its blocks by hash, and merges such
// a block like any other. A hole covers the zero dot, so a store with one gets those versions from a verification, or from carriers.

// JoinDotlessHeads durably commits a join block above all heads if one of them has the zero dot. A replica with a hole merges
// no such block, so its heads could never equal these.
func (s *Store) JoinDotlessHeads() error {
	if !slices.ContainsFunc(s.GetLatestView().Heads, func(head Head) bool { return head.Dot.IsLegacy() }) {
		return nil
	}
	return s.commitDurably(func() error { return s.commitAboveHeads(&block.Block{}) })
}

// MayLackDotlessVersions reports whether the state needs a verification with a relay, since a hole covers blocks with the zero dot that it may lack.
func (v *View) MayLackDotlessVersions() bool { return v.HasDotless && v.CoversZeroDot() }

// RecordDotlessVerification ends MayLackDotlessVersions with the next Sync.
func (s *Store) RecordDotlessVerification() error {
	return s.withCommitLock(func() error {
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{frontier.MakeDotlessMutation(false)}}, nil)
	})
}

// requireVerificationForParents adds RequireVerification to record if a hole covers one of its parents by the zero dot alone.
// That parent may be new, as when a relay is upgraded after others, and under constant writes no digest would show it.
// The caller holds commitMutex.
func (s *Store) requireVerificationForParents(record *mergelog.Record) {
	if record.IsLocal || !s.frontier.CoversZeroDot() {
		return
	}
	for i, position := range record.Merged.ExternalPositions {
		if position == unknownPosition && record.Merged.Dots[i].IsLegacy() {
			record.Mutations = append(record.Mutations, mergelog.Mutation{Key: keyspace.Setting + verificationSetting, Value: codec.AppendUints(nil, 0)})
			s.verification.isRequiredByMerge.Store(true)
			return
		}
	}
}

// restageForHole has the staged blocks ingested again, if they may be or wait for blocks that a hole now covers by their zero dot.
// The caller holds commitMutex.
func (s *Store) restageForHole() error {
	if !s.latest.MayLackDotlessVersions() || s.frontier.Staging.CountBlocks() == 0 {
		return nil
	}
	return s.commit(&mergelog.Record{Mutations: s.frontier.Staging.ListRestagingMutations()}, nil)
}

// addHole is withCommitLock for a change that may make the first hole.
func (s *Store) addHole(change func() error) error {
	return s.withCommitLock(func() error {
		hadHole := s.frontier.CoversZeroDot()
		if err := change(); err != nil || hadHole {
			return err
		}
		return s.restageForHole()
	})
}

// carryDotless decodes the keys of p, and carries the blocks that a hole covers by their zero dot alone. No peer may have them.
// The caller holds commitMutex.
func (s *Store) carryDotless(p *pack.Pack) (carriedCount int, err error) {
	carriers, err := p.ListCarriers(func(i int) bool { return p.Blocks[i].Dot.IsLegacy() && s.frontier.CoversZeroDot() })
	if err != nil {
		return 0, err
	}
	return s.carryUnmerged(carriers)
}

// unmergedDotlessSetting has the highest count of recordUnmergedDotless.
const unmergedDotlessSetting = "unmerged-dotless"

// recordUnmergedDotless counts the local writes without a dot in p, a retired pack with statuses, that cannot merge. The journal cannot number them.
func (s *Store) recordUnmergedDotless(p *pack.Pack, statuses []retirement.BlockStatus) error {
	for i, status := range statuses {
		if status == retirement.StatusUnmerged && p.Blocks[i].Dot.IsLegacy() && s.isOwn(&p.Blocks[i]) {
			if s.own.unmergedDotless == nil {
				s.own.unmergedDotless = make(map[block.ID]bool)
			}
			s.own.unmergedDotless[p.Hashes()[i].ID()] = true
		}
	}
	count := uint64(len(s.own.unmergedDotless))
	if count <= s.own.dotlessCount.Load() {
		return nil
	}
	s.own.dotlessCount.Store(count)
	return s.PutSettings(Setting{unmergedDotlessSetting, codec.AppendUints(nil, count)})
}

// loadUnmergedDotless follows openRetired. The count lasts until the retired stores are carried.
func (s *Store) loadUnmergedDotless() {
	value, _ := s.GetSetting(unmergedDotlessSetting) // The next merge of the retired stores counts again.
	s.own.dotlessCount.Store(max(s.own.dotlessCount.Load(), codec.NewReader(value).Uint()))
	s.own.retired.Store(s.retired)
}

package staging

import (
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Sweeper finds the staged blocks that are ready to merge. It is not safe for concurrent use.
type Sweeper struct {
	// followed has the packs that Step has examined ahead of the cursor since the log reached followedEnd.
	followed    map[uint64]bool
	followedEnd uint64
	// visitedFirstPack is the Counters.firstPack of the last complete VisitOldPacksOnce.
	visitedFirstPack uint64
}

// maxFollowedPacks limits the packs that one Step examines ahead of the cursor.
const maxFollowedPacks = 4

// Step examines the pack at the cursor of a, for which a sweep must be due, and returns the record to commit at
// log position end. The record is nil if no block is ready, and the caller then calls Area.SkipPack.
//
// The pack that fills a gap arrives after those that wait for it. So Step follows the staged parents of a pack
// that is not ready, or else a sweep would read every later pack once per gap.
func (s *Sweeper) Step(a *Area, reader Reader, end uint64) (*mergelog.Record, error) {
	counters := a.counters
	if counters.cursor >= counters.nextPack || counters.blockCount == 0 {
		counters.cursor = noPack
		return &mergelog.Record{Mutations: []mergelog.Mutation{counters.MakeMutation()}}, nil
	}
	number := counters.cursor
	counters.cursor++
	if s.followed == nil || s.followedEnd != end {
		s.followed, s.followedEnd = make(map[uint64]bool), end
	}
	record, awaited, err := s.promote(a, reader, number, end, &counters)
	for count := 0; count < maxFollowedPacks && len(awaited) > 0 && record == nil && err == nil; count++ {
		var next []uint64
		number, s.followed[awaited[0]] = awaited[0], true
		record, next, err = s.promote(a, reader, number, end, &counters)
		awaited = slices.DeleteFunc(append(awaited, next...), func(number uint64) bool { return s.followed[number] })
	}
	if err != nil {
		return nil, fmt.Errorf("merge staged pack %d: %w", number, err)
	}
	if record != nil {
		record.Mutations = append(record.Mutations, counters.MakeMutation())
	}
	return record, nil
}

// SkipPack advances the cursor without a commit. After a restart, the sweep examines the pack again.
func (a *Area) SkipPack() { a.counters.cursor++ }

// listAwaitedPacks returns the first few later packs that have an unmerged parent of p, which is pack number, and are not followed yet.
func (s *Sweeper) listAwaitedPacks(reader Reader, p *pack.Pack, number uint64, isMerged []bool) (awaited []uint64, err error) {
	for i := 0; i < p.ExternalCount && len(awaited) < maxFollowedPacks; i++ {
		if isMerged[i] {
			continue
		}
		value, err := reader.GetValue(keyspace.MakeIDKey(keyspace.StagedBlock, p.Table[i].ID()))
		if err != nil {
			return nil, err
		}
		// The value is nil for a missing block, and then reads as 0.
		if other := codec.NewReader(value).Uint(); other > number && !s.followed[other] && !slices.Contains(awaited, other) {
			awaited = append(awaited, other)
		}
	}
	return awaited, nil
}

// promote returns the record that merges the ready blocks of a staged pack, or the result of listAwaitedPacks if there are none.
func (s *Sweeper) promote(a *Area, reader Reader, number, end uint64, counters *Counters) (_ *mergelog.Record, awaited []uint64, err error) {
	p, state, err := reader.readPack(number)
	if p == nil || err != nil {
		return nil, nil, err
	}
	positions, isMerged := make([]uint64, len(p.Table)), make([]bool, len(p.Table))
	ready, nextPosition := make([]bool, p.Len()), end
	for i := range p.Table {
		index := i - p.ExternalCount
		if index < 0 || state.merged[index] == 1 {
			if positions[i], isMerged[i], err = reader.FindParent(p.GetLink(i).Ref()); err != nil {
				return nil, nil, err
			}
		} else if (!reader.HasHole || !p.Dots[i].IsLegacy()) && !slices.ContainsFunc(p.Parents(index), func(parent uint16) bool { return !isMerged[parent] }) {
			if isUndecided, err := reader.IsUndecided(p, index); err != nil {
				return nil, nil, err
			} else if isUndecided {
				continue
			}
			positions[i], isMerged[i], ready[index], state.merged[index] = nextPosition, true, true, 1
			nextPosition++
		}
	}
	toMerge, err := p.Select(func(i int) bool { return ready[i] })
	if err != nil {
		return nil, nil, err
	}
	if toMerge == nil {
		awaited, err = s.listAwaitedPacks(reader, p, number, isMerged)
		return nil, awaited, err
	}
	record := &mergelog.Record{}
	record.Merged = &mergelog.Pack{Pack: toMerge, First: end, ExternalPositions: mergelog.SelectExternals(p, toMerge, positions)}
	for _, hash := range toMerge.Hashes() {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: keyspace.MakeIDKey(keyspace.StagedBlock, hash.ID()), Value: nil})
		if _, isTip := a.tips[hash]; isTip {
			record.Mutations = append(record.Mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.StagedTip, hash[:]), Value: nil})
		}
	}
	stateKey := keyspace.MakeNumberKey(keyspace.StagedState, number)
	if slices.Contains(state.merged, 0) {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: stateKey, Value: state.encode()})
	} else {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: stateKey, Value: nil}, mergelog.Mutation{Key: keyspace.MakeNumberKey(keyspace.StagedPack, number), Value: nil})
	}
	counters.blockCount -= uint64(toMerge.Len())
	counters.cursor = min(counters.cursor, state.firstWaiter)
	return record, nil, toMerge.DecodeKeys()
}

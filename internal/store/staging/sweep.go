package staging

import (
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Sweeper finds the staged blocks that are ready to merge. It is not safe for concurrent use.
type Sweeper struct {
	// hintPack probably fills the next gap: it is the pack that filled the last one, or its successor.
	// Such packs arrive last, so without the hint a sweep reads every staged pack once per gap.
	hintPack uint64
	// isHintDue says that blocks have merged since hintPack was examined.
	isHintDue bool
}

// Step examines the pack at the cursor of a, for which a sweep must be due, and returns the record to commit at
// log position end. The record is nil if no block is ready, and the caller then calls Area.SkipPack.
func (s *Sweeper) Step(a *Area, reader Reader, end uint64) (*mergelog.Record, error) {
	counters := a.counters
	if counters.cursor >= counters.nextPack || counters.blockCount == 0 {
		counters.cursor = noPack
		return &mergelog.Record{Mutations: []mergelog.Mutation{counters.MakeMutation()}}, nil
	}
	number := counters.cursor
	counters.cursor++
	record, err := s.promote(a, reader, number, end, &counters)
	if err == nil && record == nil && s.isHintDue && s.hintPack > number {
		number, s.isHintDue = s.hintPack, false
		record, err = s.promote(a, reader, number, end, &counters)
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

// promote returns the record that merges the ready blocks of a staged pack, or nil if there are none.
func (s *Sweeper) promote(a *Area, reader Reader, number, end uint64, counters *Counters) (*mergelog.Record, error) {
	p, state, err := reader.readPack(number)
	if p == nil || err != nil {
		return nil, err
	}
	positions, isMerged := make([]uint64, len(p.Table)), make([]bool, len(p.Table))
	ready, nextPosition := make([]bool, p.Len()), end
	for i := range p.Table {
		index := i - p.ExternalCount
		if index < 0 || state.merged[index] == 1 {
			if positions[i], isMerged[i], err = reader.FindParent(p.GetLink(i).Ref()); err != nil {
				return nil, err
			}
		} else if !slices.ContainsFunc(p.Parents(index), func(parent uint16) bool { return !isMerged[parent] }) {
			positions[i], isMerged[i], ready[index], state.merged[index] = nextPosition, true, true, 1
			nextPosition++
		}
	}
	toMerge, err := p.Select(func(i int) bool { return ready[i] })
	if toMerge == nil || err != nil {
		return nil, err
	}
	record := &mergelog.Record{}
	record.Merged = &mergelog.Pack{Pack: toMerge, First: end, ExternalPositions: mergelog.SelectExternals(p, toMerge, positions)}
	for _, hash := range toMerge.Hashes() {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: keyspace.MakeIDKey(keyspace.StagedBlock, hash.ID()), Value: nil})
		if _, isTip := a.tips[hash]; isTip {
			record.Mutations = append(record.Mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.StagedTip, hash[:]), Value: nil})
		}
	}
	stateKey, nextNumber := keyspace.MakeNumberKey(keyspace.StagedState, number), number
	if slices.Contains(state.merged, 0) {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: stateKey, Value: state.encode()})
	} else {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: stateKey, Value: nil}, mergelog.Mutation{Key: keyspace.MakeNumberKey(keyspace.StagedPack, number), Value: nil})
		nextNumber++
	}
	s.isHintDue = true
	if state.firstWaiter != noPack {
		s.hintPack = nextNumber
	}
	counters.blockCount -= uint64(toMerge.Len())
	counters.cursor = min(counters.cursor, state.firstWaiter)
	return record, toMerge.DecodeKeys()
}

package staging

import (
	"slices"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// MakeTrim returns the record that removes the merged blocks from the next staged pack that has any, or nil.
// It examines up to maxSkippedNumbers packs from *cursor on, and advances the cursor. more is false after the last pack.
func (r Reader) MakeTrim(counters Counters, cursor *uint64) (record *mergelog.Record, more bool, err error) {
	if counters.blockCount == 0 {
		return nil, false, nil
	}
	packEnd := counters.nextPack
	*cursor = max(*cursor, counters.restageCursor)
	for end := min(packEnd, *cursor+maxSkippedNumbers); *cursor < end; *cursor++ {
		encoded, err := r.GetValue(keyspace.MakeNumberKey(keyspace.StagedState, *cursor))
		if err != nil {
			return nil, false, err
		}
		reader := codec.NewReader(encoded)
		if firstWaiter := reader.Uint(); slices.Contains(reader.Rest(), 1) {
			p, err := r.readUnmerged(*cursor)
			if p == nil || err != nil {
				return nil, false, err
			}
			return &mergelog.Record{Mutations: listRewriteMutations(*cursor, p, firstWaiter)}, true, nil
		}
	}
	return nil, *cursor < packEnd, nil
}

// listRewriteMutations returns the mutations that replace pack number with p, of which no block is merged.
func listRewriteMutations(number uint64, p *pack.Pack, firstWaiter uint64) []mergelog.Mutation {
	return []mergelog.Mutation{
		{Key: keyspace.MakeNumberKey(keyspace.StagedState, number), Value: packState{firstWaiter: firstWaiter}.encode()},
		{Key: keyspace.MakeNumberKey(keyspace.StagedPack, number), Value: append(p.AppendHeader(nil), p.Payload...)},
	}
}

package staging

import (
	"slices"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// MakeTrim returns the record that removes the merged blocks from the next staged pack that has any, or nil. It examines up to
// maxSkippedNumbers packs from *cursor on, and advances the cursor. more is false after the last pack.
func (r Reader) MakeTrim(counters Counters, cursor *uint64) (record *mergelog.Record, more bool, err error) {
	*cursor = max(*cursor, counters.firstPack)
	for end := min(counters.nextPack, *cursor+maxSkippedNumbers); *cursor < end && counters.blockCount > 0; *cursor++ {
		stateKey := keyspace.MakeNumberKey(keyspace.StagedState, *cursor)
		encoded, err := r.GetValue(stateKey)
		if err != nil {
			return nil, false, err
		}
		reader := codec.NewReader(encoded)
		if state := (packState{firstWaiter: reader.Uint()}); slices.Contains(reader.Rest(), 1) {
			p, err := r.readUnmerged(*cursor)
			if p == nil || err != nil {
				return nil, false, err
			}
			return &mergelog.Record{Mutations: []mergelog.Mutation{
				{Key: stateKey, Value: state.encode()},
				{Key: keyspace.MakeNumberKey(keyspace.StagedPack, *cursor), Value: append(p.AppendHeader(nil), p.Payload...)},
			}}, true, nil
		}
	}
	return nil, *cursor < counters.nextPack && counters.blockCount > 0, nil
}

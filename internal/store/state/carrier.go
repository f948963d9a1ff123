package state

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// The merge of a carrier depends on the state. Its record therefore stores the outcome of each operation, so that a replay stays blind.

// CarryOutcome is what the merge of a carrier has done with the version of one operation. It always removes the superseded versions.
type CarryOutcome byte

const (
	// OutcomeAdded has made the version live.
	OutcomeAdded CarryOutcome = iota
	// OutcomeRepeated has found the version live, and has given it the position and the dot of the carrier.
	OutcomeRepeated
	// OutcomeObsolete has skipped the version, since it was superseded.
	OutcomeObsolete
)

// CarryOutcomes has the CarryOutcome of each operation of a block. It is empty for a block that is no carrier.
type CarryOutcomes []byte

// Get returns the outcome of operation index.
func (o CarryOutcomes) Get(index int) CarryOutcome {
	if index >= len(o) {
		return OutcomeAdded
	}
	return CarryOutcome(o[index])
}

// MakeOutcomeKey returns the index key of the CarryOutcomes of the carrier at position.
func MakeOutcomeKey(position uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(keyspace.CarryOutcomes), position))
}

// makeCarriedVersionKey has a hash of key, since the entry outlasts an erasure of that key.
func makeCarriedVersionKey(key []byte, version block.Version) string {
	return string(binary.BigEndian.AppendUint64(version.Append([]byte(keyspace.CarriedVersion)), xxhash.Sum64(key)))
}

// AppendMutations appends the mutations that store o, the outcomes of carrier at position.
func (o CarryOutcomes) AppendMutations(mutations []mergelog.Mutation, carrier *block.Block, position uint64) []mergelog.Mutation {
	for i := range carrier.Operations {
		if o.Get(i) == OutcomeAdded {
			key := makeCarriedVersionKey(carrier.Operations[i].Key, carrier.GetVersion(i, nil))
			mutations = append(mutations, mergelog.Mutation{Key: key, Value: codec.AppendUints(nil, position)})
		}
	}
	if slices.ContainsFunc(o, func(outcome byte) bool { return CarryOutcome(outcome) != OutcomeAdded }) {
		mutations = append(mutations, mergelog.Mutation{Key: MakeOutcomeKey(position), Value: o})
	}
	return mutations
}

// ReadCarryOutcomes returns the outcomes of content, the block at position.
func (d *DB) ReadCarryOutcomes(content *block.Block, position uint64) (CarryOutcomes, error) {
	if !content.IsCarrier() {
		return nil, nil
	}
	return d.GetLatest(MakeOutcomeKey(position))
}

// FindCarrierPosition returns the log position of the carrier that has added a version of key. It may be in a hole, or not yet durable.
func (d *DB) FindCarrierPosition(key []byte, version block.Version) (position uint64, found bool, err error) {
	value, err := d.GetLatest(makeCarriedVersionKey(key, version))
	return codec.NewReader(value).Uint(), value != nil, err
}

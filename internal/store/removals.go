package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// A snapshot selects the keys that have an entry outside its base. A removal without a new entry, as by an obsolete carrier, leaves no such entry.

// removalEndSetting has the result of ReadRemovalEnd.
const removalEndSetting = "removal-end"

func makeRemovalEndMutation(end uint64) mergelog.Mutation {
	return mergelog.Mutation{Key: keyspace.Setting + removalEndSetting, Value: codec.AppendUints(nil, end)}
}

// appendRemovalEnd records end if operation has outcome OutcomeObsolete, and supersedes a version that is live after p and committed.
func (p pendingVersions) appendRemovalEnd(mutations []mergelog.Mutation, outcome state.CarryOutcome, operation *block.Operation, committed []Entry, end uint64) []mergelog.Mutation {
	isLive := func(version block.Version) bool { return p.isLive(operation.Key, version, committed) }
	if outcome != state.OutcomeObsolete || !slices.ContainsFunc(operation.Supersedes, isLive) {
		return mutations
	}
	return append(mutations, makeRemovalEndMutation(end))
}

// ReadRemovalEnd returns the log position after the last merge that has removed a version of a key without adding one, or 0 if none has.
func (s *Store) ReadRemovalEnd() (uint64, error) {
	value, err := s.GetSetting(removalEndSetting)
	return codec.NewReader(value).Uint(), err
}

// recordRemovalByState precedes the switch to a state with such a removal. A base that ends at the present end of the log excludes its hole.
func (s *Store) recordRemovalByState() error {
	return s.withCommitLock(func() error {
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{makeRemovalEndMutation(s.frontier.End + 1)}}, nil)
	})
}

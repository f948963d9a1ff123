package staging

import (
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// ListRestagingMutations returns the mutations that turn a into the result of StartRestaging.
func (a *Area) ListRestagingMutations() (mutations []mergelog.Mutation) {
	for _, hash := range slices.SortedFunc(maps.Keys(a.missing), block.CompareHashes) {
		mutations = append(mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.Missing, hash[:])})
	}
	for _, hash := range slices.SortedFunc(maps.Keys(a.tips), block.CompareHashes) {
		mutations = append(mutations, mergelog.Mutation{Key: keyspace.MakeBytesKey(keyspace.StagedTip, hash[:])})
	}
	return append(mutations, a.StartRestaging().counters.MakeMutation())
}

package store

import (
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// putLegacyPositions adds the positions of the format 1 blocks among heads to run, so that they stay known after their hole is gone.
func putLegacyPositions(run *index.Run, heads []Head) {
	for _, head := range slices.SortedFunc(slices.Values(heads), func(a, b Head) int { return block.CompareHashes(a.Hash, b.Hash) }) {
		if head.Dot.IsLegacy() {
			run.Put([]byte(keyspace.MakeIDKey(keyspace.Position, head.Hash.ID())), codec.AppendUints(nil, head.Position))
		}
	}
}

// completeDenial is the value of a keyspace.UnmergedBlock key whose block is in no hole, including those from before the last state merge.
var completeDenial = []byte{1}

// putDenials adds the format 1 blocks that the peer has not merged to run. An earlier hole may have an
// unplaced one all the same, unless all format 1 blocks here are known by hash, or the peer has them all.
func (in *Installation) putDenials(run *index.Run) {
	denied, value := in.listStagedAnswers(false), keyspace.Present
	if in.start.LegacyHorizon.End == 0 || in.plan.peerHasAllLegacy {
		denied, value = append(denied, in.DeniedUnplaced...), completeDenial
	}
	putIDs(run, keyspace.UnmergedBlock, denied, value)
}

// listStagedAnswers returns the blocks of Snapshot.ContainsStaged that have the answer isContained.
func (in *Installation) listStagedAnswers(isContained bool) []block.ID {
	return slices.DeleteFunc(slices.Collect(maps.Keys(in.ContainsStaged)), func(id block.ID) bool { return in.ContainsStaged[id] != isContained })
}

// putIDs adds a key with prefix and value to run for each of ids, which it reorders.
func putIDs(run *index.Run, prefix byte, ids []block.ID, value []byte) {
	slices.SortFunc(ids, keyspace.CompareIDs)
	for _, id := range slices.Compact(ids) {
		run.Put([]byte(keyspace.MakeIDKey(prefix, id)), value)
	}
}

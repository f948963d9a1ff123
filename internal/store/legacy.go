package store

import (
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

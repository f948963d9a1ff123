package layer

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/history"
	"github.com/norvane/dagkv/internal/store"
)

// The other side's branch starts at the genesis block, and is longer than the pruned prefix.
func TestCutOfAnotherPartitionLacksThePrunedBlocks(t *testing.T) {
	r := newMemoryRelay(t, Config{RetentionAge: time.Hour})
	mergeBranch := r.startHistory(history.Spec{Shape: history.Chain, WriteCount: 50, KeyCount: 10, Seed: 1})
	r.write(store.Operation{Key: []byte("customer"), Deleted: true})
	r.pruneAll()
	ownHeads := store.ListRefs(r.config.Store.View().Heads)
	mergeBranch(50)
	allHeads := store.ListRefs(r.config.Store.View().Heads)
	otherHeads := slices.DeleteFunc(slices.Clone(allHeads), func(head block.Ref) bool { return slices.Contains(ownHeads, head) })
	for index, heads := range [][]block.Ref{otherHeads, allHeads} {
		if isLacking, err := r.lacksPrunedBlock(&Cut{Heads: heads}, make(map[block.ID]uint64)); isLacking != (index == 0) || err != nil {
			t.Errorf("lacksPrunedBlock = %t, %v for %d of %d heads, expected true only without the own head", isLacking, err, len(heads), len(allHeads))
		}
	}
}

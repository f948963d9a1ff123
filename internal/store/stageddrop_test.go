package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/state"
)

// listExported returns the staged blocks.
func (s *testStore) listExported() blockSet {
	s.t.Helper()
	exported, stagedCursor := make(blockSet), uint64(0)
	for {
		p, err := s.ReadStaged(&stagedCursor)
		if requireNoError(s.t, err); p == nil {
			return exported
		}
		for _, hash := range p.Hashes() {
			exported[hash] = true
		}
	}
}

// requireCarried checks that each version of blocks is live or superseded.
func (s *testStore) requireCarried(h *history, blocks blockSet) {
	s.t.Helper()
	for _, b := range h.blocks {
		for i := 0; blocks[b.hash] && i < len(b.Operations); i++ {
			if outcome, _, err := s.findCarryOutcome(b.MakeCarrier(&b.hash), nil, i, nil, nil); outcome == state.OutcomeAdded || err != nil {
				s.t.Fatalf("key %q of block %s has the outcome %d, %v, expected a live or superseded version", b.Operations[i].Key, b.hash, outcome, err)
			}
		}
	}
}

func TestDropCarriesOwnWrites(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, random *rand.Rand) {
		s, h, own := stageAboveGap(t, random, vfs.NewMem())
		stagedCount := len(s.listExported())
		if droppedCount, err := s.DropStaged(); int(droppedCount) != stagedCount || err != nil {
			t.Fatalf("DropStaged = %d, %v, expected %d", droppedCount, err, stagedCount)
		}
		if random.IntN(2) == 0 {
			s.reopen()
		}
		s.settle()
		s.requireExported(blockSet{})
		s.requireCarried(h, own)
		if requireNoError(t, s.Checkpoint()); s.countIndexedBlocks(keyspace.StagedPack) != 0 || s.View().Replication.CountUnreplicated() == 0 {
			t.Fatalf("the staged packs have %d blocks, and %d blocks are unreplicated, expected only the latter",
				s.countIndexedBlocks(keyspace.StagedPack), s.View().Replication.CountUnreplicated())
		}
	})
}

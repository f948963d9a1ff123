package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// eraseLog prunes the whole log, and runs an erasure.
func (s *testStore) eraseLog() {
	s.t.Helper()
	end, err := s.EndLogFile()
	requireNoError(s.t, err)
	prefix, err := s.ProposePruneBelow(end)
	for more := prefix.End > 0; more && err == nil; {
		more, err = s.Prune(prefix)
	}
	var progress Erasure
	for more := true; more && err == nil; {
		more, err = s.Erase(s.t.Context(), &progress)
	}
	requireNoError(s.t, err)
	if names, err := s.files.List(); len(names) > 0 || err != nil {
		s.t.Fatalf("the log has the files %v (%v), expected none", names, err)
	}
}

// countIndexedBlocks counts the blocks of the packs in one key space of the index.
func (s *testStore) countIndexedBlocks(prefix byte) (blockCount int) {
	s.t.Helper()
	requireNoError(s.t, s.index.Visit([]byte{prefix}, func(_, encoded []byte) error {
		reader := codec.NewReader(encoded)
		blockCount += pack.ReadHeader(reader).Len()
		return reader.Err()
	}))
	return blockCount
}

func TestErasureRemovesFills(t *testing.T) {
	t.Parallel()
	// Without a later block, the hole stays as it is, and its fill does not become obsolete.
	for _, holeLength := range []int{40, 60} {
		h := newHistory(t).extend(t, rand.New(rand.NewPCG(1, 2)), 60)
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 500))
		s.installPrefix(h, holeLength)
		s.deliver(h.blocks[holeLength:], 7)
		s.fillFrom(h.blocks[:holeLength], 7)
		requireNoError(t, s.Checkpoint())
		if count := s.countIndexedBlocks(keyspace.FilledPack); count != holeLength {
			t.Fatalf("%d blocks are filled, expected %d", count, holeLength)
		}
		s.eraseLog()
		if count := s.countIndexedBlocks(keyspace.FilledPack); count != 0 {
			t.Fatalf("%d blocks of a hole of %d are filled after the erasure, expected 0", count, holeLength)
		}
		s.requireState(h.mergeBlocks(makeSet(h.blocks)))
	}
}

func TestErasureKeepsOnlyTheUnmergedBlocksOfAStagedPack(t *testing.T) {
	t.Parallel()
	h, s := newHistory(t), openTestStore(t, makeTestOptions(vfs.NewMem(), 500))
	add := func(key string, parents ...block.Hash) *testBlock {
		operations := []block.Operation{{Key: []byte(key), Value: []byte("value")}}
		return h.add(t, block.Block{Time: uint64(2 + len(h.blocks)), Author: []byte("remote"), Operations: operations}, parents...)
	}
	genesis := h.blocks[0]
	early, late := add(testKeys[0], genesis.hash), add(testKeys[1], genesis.hash)
	merged := add(testKeys[2], early.hash)
	waiting := add(testKeys[3], merged.hash, late.hash)
	s.deliver([]*testBlock{genesis}, 1)
	s.deliver([]*testBlock{merged, waiting}, 2)
	s.deliver([]*testBlock{early}, 1)
	s.settle()
	s.eraseLog()
	if count := s.countIndexedBlocks(keyspace.StagedPack); count != 1 || s.View().StagedCount != 1 {
		t.Fatalf("the staged packs have %d blocks, and %d are staged, expected 1", count, s.View().StagedCount)
	}
	s.reopen()
	s.deliver([]*testBlock{late}, 1)
	s.settle()
	s.requireState(h.mergeBlocks(makeSet(h.blocks)))
	s.requireVerified()
}

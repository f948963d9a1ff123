package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// writeRandomly makes count writes, and adds their blocks to h.
func (s *testStore) writeRandomly(h *history, random *rand.Rand, count int) []*testBlock {
	first := s.View().End
	for range count {
		requireNoError(s.t, s.Write(makePut(testKeys[random.IntN(len(testKeys))], fmt.Sprint(random.Uint64()))))
	}
	return s.copyLog(h, first)
}

// requireNoSecondMerge prunes everything, and then requires that each block of h is still known.
func (s *testStore) requireNoSecondMerge(h *history) {
	s.t.Helper()
	s.pruneAll()
	s.reopen()
	for _, b := range h.blocks {
		result, err := s.Ingest(buildPack(s.t, []*testBlock{b}), nil, testTime)
		isMerged, _ := s.IsMerged(b.getRef())
		if err != nil || result.Duplicates != 1 || !isMerged {
			s.t.Fatalf("pruned block %s: Ingest = %+v, %v and IsMerged = %t, expected a duplicate", b.Dot, result, err, isMerged)
		}
	}
	s.requireFrontier(h, makeSet(h.blocks))
}

// Two clones of a running store repeat its next dots.
func TestBothBranchesOfAForkMerge(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, random *rand.Rand) {
		openStore := func(disk vfs.FS) *testStore { return openTestStore(t, makeTestOptions(disk, 20+random.IntN(300))) }
		h, disk := newHistory(t), vfs.NewCrashableMem()
		original := openStore(disk)
		original.deliver(h.blocks, 1)
		original.writeRandomly(h, random, 1+random.IntN(10))
		forkedWriter := original.lastLocal.Dot.Writer
		clone := openStore(disk.CrashClone(vfs.CrashCloneCfg{}))
		clone.lastLocal = original.lastLocal
		branches := [2][]*testBlock{original.writeRandomly(h, random, 1+random.IntN(20)), clone.writeRandomly(h, random, 1+random.IntN(20))}

		// One replica takes both branches in any order, with gaps.
		shuffled := openStore(vfs.NewMem())
		packs := slices.Collect(slices.Chunk(h.blocks, 1+random.IntN(15)))
		for _, index := range random.Perm(len(packs)) {
			shuffled.deliver(packs[index], len(packs[index]))
		}
		original.deliver(branches[1], 1+random.IntN(15))
		clone.deliver(branches[0], 1+random.IntN(15))

		later := slices.Concat(original.writeRandomly(h, random, 1), clone.writeRandomly(h, random, 1))
		if later[0].Dot == later[1].Dot || later[0].Dot.Writer == forkedWriter && later[1].Dot.Writer == forkedWriter {
			t.Fatalf("the dots after the fork are %s and %s, expected different writers", later[0].Dot, later[1].Dot)
		}
		for _, s := range []*testStore{original, clone, shuffled} {
			s.deliver(later, 1)
			s.settle()
			if s.close(); random.IntN(3) == 0 {
				requireNoError(t, s.options.FS.RemoveAll("/data/index"))
			}
			if s.open(); s.View().BlockCount != uint64(len(h.blocks)-min(len(branches[0]), len(branches[1]))) {
				t.Fatalf("BlockCount = %d of %d blocks, expected each dot to count once", s.View().BlockCount, len(h.blocks))
			}
			s.requireFrontier(h, makeSet(h.blocks))
			s.requireVerified()
			s.requireNoSecondMerge(h)
		}
	})
}

// addKeyedBlock adds a block with dot that writes key.
func (h *history) addKeyedBlock(t *testing.T, dot block.Dot, key string, parents ...block.Hash) *testBlock {
	operations := []block.Operation{{Key: []byte(key), Value: []byte("value")}}
	return h.addUnchanged(t, block.Block{Time: 2, Author: []byte("author"), Dot: dot, Operations: operations}, parents...)
}

// The store has taken one branch of writer 7 for the other, and so lacks the first block of writer 8, which that branch links.
func TestSkippedSequenceNumberIsReported(t *testing.T) {
	h := newHistory(t)
	genesis := h.blocks[0]
	first := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "first", genesis.hash)
	second := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 2}, "second", first.hash)
	skipped := h.addKeyedBlock(t, block.Dot{Writer: 8, Sequence: 1}, "skipped", genesis.hash)
	forked := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "forked", skipped.hash)
	later := h.addKeyedBlock(t, block.Dot{Writer: 8, Sequence: 2}, "later", forked.hash)

	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver([]*testBlock{genesis, first, second}, 1)
	s.pruneAll()
	s.deliver([]*testBlock{later}, 1)
	if s.settle(); s.View().IrregularCount != 1 || s.View().BlockCount != 5 {
		t.Errorf("IrregularCount = %d and BlockCount = %d, expected 1 and 5", s.View().IrregularCount, s.View().BlockCount)
	}
}

// A count of the first branch covers a parent on the second, so the store writes without that parent's version. No client has
// seen that version, so a store with both branches must keep it as a conflict, although the write descends from its block.
func TestWriteUnderAHiddenForkKeepsTheUnseenVersion(t *testing.T) {
	h := newHistory(t)
	genesis := h.blocks[0]
	first := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "first", genesis.hash)
	second := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 2}, "second", first.hash)
	forked := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "key", genesis.hash)
	child := h.addKeyedBlock(t, block.Dot{Writer: 8, Sequence: 1}, "child", forked.hash)

	misled, exact := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000)), openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	misled.deliver([]*testBlock{genesis, first, second}, 1)
	misled.pruneAll()
	misled.deliver([]*testBlock{child}, 1)
	write := makePut("key", "misled")
	requireNoError(t, misled.Write(write))
	misled.copyLog(h, write.Position)

	exact.deliver(h.blocks, 1)
	exact.settle()
	live, err := exact.FindVersions([]byte("key"))
	if err != nil || len(live) != 2 || live[0].Version != write.Version || live[1].Dot != forked.Dot {
		t.Errorf("FindVersions = %v, %v, expected the write and the version of the second branch in an exact store", live, err)
	}
	exact.requireVerified()
}

// A version that a later block of the log supersedes is a fault of the index, also in a store with a hole.
func TestVerifyReportsASupersededVersionAboveTheHorizon(t *testing.T) {
	h := newHistory(t)
	inHole := h.addKeyedBlock(t, block.Dot{Writer: 8, Sequence: 1}, "in the hole", h.blocks[0].hash)
	stored := h.addKeyedBlock(t, block.Dot{Writer: 9, Sequence: 1}, "stored", inHole.hash)
	first := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "key", stored.hash)
	operations := []block.Operation{{Key: []byte("key"), Supersedes: []block.Version{first.GetVersion(0, &first.hash)}}}
	content := block.Block{Time: 9, Author: []byte("author"), Dot: block.Dot{Writer: 9, Sequence: 2}, Operations: operations}
	later := h.addUnchanged(t, content, first.hash)

	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.installPrefix(h, 2)
	s.deliver([]*testBlock{stored, first}, 1)
	superseded, err := s.FindVersions([]byte("key"))
	requireNoError(t, err)
	s.deliver([]*testBlock{later}, 1)
	s.requireVerified()
	key := keyspace.AppendVersionKey(nil, keyspace.State, []byte("key"), superseded[0].Version)
	record := &mergelog.Record{Mutations: []mergelog.Mutation{{Key: string(key), Value: superseded[0].AppendValue(nil)}}}
	requireNoError(t, errors.Join(s.flushToIndex(), s.withCommitLock(func() error { return s.commit(record, nil) }), s.flushToIndex()))
	if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount != 1 {
		t.Errorf("Verify = %q, %v, expected the superseded version", result.Problems, err)
	}
}

package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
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

// requireOtherBranchUnplaced prunes a copy of s. That must know its own branch, and neither merge the other nor take it for a duplicate.
func (s *testStore) requireOtherBranchUnplaced(own, other []*testBlock) {
	s.t.Helper()
	disk := vfs.NewMem()
	_, err := vfs.Clone(s.options.FS, disk, "/data", "/data")
	requireNoError(s.t, err)
	pruned := openTestStore(s.t, makeTestOptions(disk, 1000))
	pruned.pruneAll()
	result, err := pruned.Ingest(buildPack(s.t, slices.Concat(own, other)), nil, testTime)
	isMerged, _ := pruned.IsMerged(other[0].getRef())
	if expected := (IngestResult{Duplicates: len(own), Unplaced: len(other)}); err != nil || result != expected || isMerged {
		s.t.Fatalf("Ingest = %+v, %v and IsMerged = %t for the other branch, expected %+v and false", result, err, isMerged, expected)
	}
}

// Two clones of a running store repeat its next dots.
func TestBothBranchesOfAForkMerge(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, random *rand.Rand) {
		openStore := func(disk vfs.FS) *testStore { return openTestStore(t, makeTestOptions(disk, 20+random.IntN(300))) }
		h, disk := newHistory(t), vfs.NewCrashableMem()
		original := openStore(disk)
		original.deliver(h.blocks, 1)
		original.writeRandomly(h, random, 1+random.IntN(10))
		common, expectedForks := slices.Clone(h.blocks), Forks{original.lastLocal.Dot}
		clone := openStore(disk.CrashClone(vfs.CrashCloneCfg{}))
		clone.lastLocal = original.lastLocal
		branches := [2][]*testBlock{original.writeRandomly(h, random, 1+random.IntN(20)), clone.writeRandomly(h, random, 1+random.IntN(20))}

		// One replica takes both branches in any order, with gaps. Another has one branch when a peer reports the fork.
		shuffled, informed := openStore(vfs.NewMem()), openStore(vfs.NewMem())
		packs := slices.Collect(slices.Chunk(h.blocks, 1+random.IntN(15)))
		for _, index := range random.Perm(len(packs)) {
			shuffled.deliver(packs[index], len(packs[index]))
		}
		informed.deliver(slices.Concat(common, branches[0]), 1+random.IntN(15))
		requireNoError(t, informed.MarkForks(expectedForks))
		requireNoError(t, informed.Sync())
		informed.requireOtherBranchUnplaced(branches[0], branches[1])
		informed.deliver(branches[1], 1+random.IntN(15))
		original.deliver(branches[1], 1+random.IntN(15))
		clone.deliver(branches[0], 1+random.IntN(15))

		later := slices.Concat(original.writeRandomly(h, random, 1), clone.writeRandomly(h, random, 1))
		if writers := []block.Writer{expectedForks[0].Writer, later[0].Dot.Writer, later[1].Dot.Writer}; len(slices.Compact(slices.Sorted(slices.Values(writers)))) != 3 {
			t.Fatalf("the writers before and after the fork are %x, expected three different ones", writers)
		}
		for _, s := range []*testStore{original, clone, shuffled, informed} {
			s.deliver(later, 1)
			s.settle()
			if s.close(); random.IntN(3) == 0 {
				requireNoError(t, s.options.FS.RemoveAll("/data/index"))
			}
			if s.open(); !slices.Equal(s.View().Forks, expectedForks) {
				t.Fatalf("forks = %v, expected %v", s.View().Forks, expectedForks)
			}
			s.requireFrontier(h, makeSet(h.blocks))
			s.requireVerified()
			s.requireNoSecondMerge(h)
		}
	})
}

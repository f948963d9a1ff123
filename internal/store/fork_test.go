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
		common, expectedForks := slices.Clone(h.blocks), Forks{original.lastLocal.Dot}
		clone := openStore(disk.CrashClone(vfs.CrashCloneCfg{}))
		clone.lastLocal = original.lastLocal
		branches := [2][]*testBlock{original.writeRandomly(h, random, 1+random.IntN(20)), clone.writeRandomly(h, random, 1+random.IntN(20))}

		// One replica takes both branches in any order, with gaps. Another has pruned one branch, after a peer's report.
		shuffled, informed := openStore(vfs.NewMem()), openStore(vfs.NewMem())
		packs := slices.Collect(slices.Chunk(h.blocks, 1+random.IntN(15)))
		for _, index := range random.Perm(len(packs)) {
			shuffled.deliver(packs[index], len(packs[index]))
		}
		informed.deliver(slices.Concat(common, branches[0]), 1+random.IntN(15))
		requireNoError(t, informed.MarkForks(expectedForks))
		requireNoError(t, informed.Sync())
		informed.pruneAll()
		if isMerged, err := informed.IsMerged(branches[1][0].getRef()); isMerged || err != nil {
			t.Fatalf("IsMerged = %t, %v for the other branch, expected false", isMerged, err)
		}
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
			if s.close(); s != informed && random.IntN(3) == 0 {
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

// addKeyedBlock adds a block with dot that writes key.
func (h *history) addKeyedBlock(t *testing.T, dot block.Dot, key string, parents ...block.Hash) *testBlock {
	operations := []block.Operation{{Key: []byte(key), Value: []byte("value")}}
	return h.addUnchanged(t, block.Block{Time: 2, Author: []byte("author"), Dot: dot, Operations: operations}, parents...)
}

// A count covers the parent of a staged block, until a fork makes that parent's dot ambiguous (I2).
func TestForkListsTheParentOfAStagedBlockAsMissing(t *testing.T) {
	for _, isReported := range []bool{true, false} {
		t.Run(fmt.Sprint("isReported=", isReported), func(t *testing.T) {
			h := newHistory(t)
			genesis := h.blocks[0]
			first := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "first", genesis.hash)
			second := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 2}, "second", first.hash)
			forked := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "forked", genesis.hash)
			forkedChild := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 2}, "forked child", forked.hash)
			missing := h.addKeyedBlock(t, block.Dot{Writer: 8, Sequence: 1}, "missing", second.hash)
			staged := h.addKeyedBlock(t, block.Dot{Writer: 9, Sequence: 1}, "staged", forked.hash, missing.hash)

			s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
			s.deliver([]*testBlock{genesis, first, second}, 1)
			s.pruneAll()
			s.deliver([]*testBlock{staged}, 1)
			if isReported {
				requireNoError(t, s.MarkForks(Forks{{Writer: 7}}))
			} else {
				s.deliver([]*testBlock{forkedChild}, 1)
			}
			s.deliver([]*testBlock{missing}, 1)
			s.settle()
			s.reopen()
			view, tips := s.View(), s.Tips()
			if view.End != 4 || len(tips.Missing) != 1 || tips.Missing[0].Hash != forked.hash {
				t.Errorf("the store has %d merged blocks and lacks %v, expected 4 and the first block of the other branch", view.End, tips.Missing)
			}
			if status, err := s.FindMergeStatus(forked.getRef()); status != StatusUnknown || err != nil || !view.IsInexact() {
				t.Errorf("FindMergeStatus = %d, %v and IsInexact = %t, expected StatusUnknown and true", status, err, view.IsInexact())
			}
		})
	}
}

func TestWriteFailsIfItsBlockIsDropped(t *testing.T) {
	options := makeTestOptions(vfs.NewMem(), 1000)
	options.Random = func() uint64 { return 1 }
	s, h := openTestStore(t, options), newHistory(t)
	s.deliver(h.blocks, 1)
	makeWrite := func() *Write {
		return &Write{Author: "author", Now: testTime, Operations: []Operation{{Key: []byte("key")}}}
	}
	first := makeWrite()
	requireNoError(t, s.Write(first))
	s.pruneAll()
	requireNoError(t, s.MarkForks(Forks{{Writer: first.Dot.Writer}}))
	if err := s.Write(makeWrite()); !errors.Is(err, ErrStorage) {
		t.Errorf("Write = %v with a new writer that equals the forked one, expected ErrStorage", err)
	}
}

// The count of writer 7 covers a block of its other branch, which links a block of writer 8 that the store has not merged.
func TestCountedBlockWithAnUncountedParentMarksItsFork(t *testing.T) {
	h := newHistory(t)
	genesis := h.blocks[0]
	first := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "first", genesis.hash)
	second := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 2}, "second", first.hash)
	uncounted := h.addKeyedBlock(t, block.Dot{Writer: 8, Sequence: 1}, "uncounted", genesis.hash)
	forked := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "forked", uncounted.hash)
	later := h.addKeyedBlock(t, block.Dot{Writer: 8, Sequence: 2}, "later", forked.hash)

	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver([]*testBlock{genesis, first, second}, 1)
	s.pruneAll()
	s.deliver([]*testBlock{forked, later}, 1)
	s.settle()
	if view := s.View(); !slices.Equal(view.Forks, Forks{{Writer: 7}}) || view.End != 3 {
		t.Errorf("the store has the forks %v and %d merged blocks, expected only that of writer 7, and 3", view.Forks, view.End)
	}
}

// The store has taken one branch of writer 7 for the other, and so lacks the first block of writer 8, which that branch links.
func TestSkippedSequenceNumberMakesTheStoreInexact(t *testing.T) {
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
	if s.settle(); !s.View().IsInexact() {
		t.Error("the store is exact, expected that it needs a peer's whole state")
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
	if err != nil || len(live) != 2 || live[0].Version != write.Version || live[1].Dot != forked.Dot || exact.View().IsInexact() {
		t.Errorf("FindVersions = %v, %v, expected the write and the version of the second branch in an exact store", live, err)
	}
	exact.requireVerified()
}

// The block that supersedes a restored version is damaged during the restoration, and is repaired later.
func TestVerifyAcceptsAVersionRestoredBesideDamage(t *testing.T) {
	h := newHistory(t)
	first := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "key", h.blocks[0].hash)
	operations := []block.Operation{{Key: []byte("key"), Value: []byte("later"), Supersedes: []block.Version{first.GetVersion(0, &first.hash)}}}
	later := h.addUnchanged(t, block.Block{Time: 3, Author: []byte("author"), Dot: block.Dot{Writer: 8, Sequence: 1}, Operations: operations}, first.hash)
	h.addKeyedBlock(t, block.Dot{Writer: 8, Sequence: 2}, "in the hole", later.hash)

	options := makeTestOptions(vfs.NewMem(), 1000)
	options.CacheBytes = 1
	s := openTestStore(t, options)
	s.deliver(h.blocks[:2], 1)
	requireNoError(t, s.flushToIndex()) // A checkpoint joins the packs before it.
	s.deliver([]*testBlock{later}, 1)
	s.installPrefix(h, 4)
	s.damagePack(2, false)
	s.reopen()
	requireNoError(t, errors.Join(s.MarkForks(Forks{{Writer: 7}}), s.Sync(), s.RestoreForkedVersions()))
	if live, err := s.FindVersions([]byte("key")); err != nil || len(live) != 2 || s.CountDamaged() != 1 {
		t.Fatalf("FindVersions = %v, %v with %d damaged blocks, expected 2 versions and 1 block", live, err, s.CountDamaged())
	}
	s.repairFrom(h)
	s.requireVerified()
}

// The pruned prefix ends inside a pack, whose first blocks can no longer be read by their positions.
func TestRestorationSkipsThePrunedPartOfAPack(t *testing.T) {
	h := newHistory(t)
	for sequence := uint64(1); sequence <= 5; sequence++ {
		h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: sequence}, fmt.Sprint("key/", sequence), h.blocks[sequence-1].hash)
	}
	operations := []block.Operation{{Key: []byte("key/1"), Deleted: true, Supersedes: []block.Version{h.blocks[1].GetVersion(0, &h.blocks[1].hash)}}}
	h.addUnchanged(t, block.Block{Time: 3, Dot: block.Dot{Writer: 8, Sequence: 1}, Operations: operations}, h.blocks[5].hash)

	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks[:3], 3)
	prefix := Prefix{End: s.View().End, Heads: s.View().Heads}
	s.deliver(h.blocks[3:6], 3)
	s.installPrefix(h, 7)
	var err error
	for more := true; more && err == nil; {
		more, err = s.Prune(prefix)
	}
	requireNoError(t, errors.Join(err, s.MarkForks(Forks{{Writer: 7}}), s.Sync(), s.RestoreForkedVersions()))
	if isNamed, err := s.CoversDot(h.blocks[5].Dot, h.blocks[5].hash.ID().HashPrefix()); !isNamed || err != nil {
		t.Errorf("CoversDot = %t, %v for a stored block, expected the restoration to name it", isNamed, err)
	}
}

// No restoration reads a block above the horizon, so its superseded version is a fault of the index, also in an inexact store.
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
	requireNoError(t, errors.Join(s.MarkForks(Forks{{Writer: 7}, {Writer: 8}}), s.Sync()))
	s.deliver([]*testBlock{stored, first}, 1)
	superseded, err := s.FindVersions([]byte("key"))
	requireNoError(t, err)
	s.deliver([]*testBlock{later}, 1)
	if s.requireVerified(); !s.View().IsInexact() {
		t.Fatal("the store is exact, expected that a fork within a hole makes it inexact")
	}
	key := keyspace.AppendVersionKey(nil, keyspace.State, []byte("key"), superseded[0].Version)
	record := &mergelog.Record{Mutations: []mergelog.Mutation{{Key: string(key), Value: superseded[0].AppendValue(nil)}}}
	requireNoError(t, errors.Join(s.flushToIndex(), s.withCommitLock(func() error { return s.commit(record, nil) }), s.flushToIndex()))
	if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount != 1 {
		t.Errorf("Verify = %q, %v, expected the superseded version", result.Problems, err)
	}
}

package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// installPrefix merges the state of the first count blocks of h.
func (s *testStore) installPrefix(h *history, count int) {
	s.t.Helper()
	_, err := s.prepareSnapshot(h, makeSet(h.blocks[:count])).Commit()
	requireNoError(s.t, err)
}

// fillFrom offers blocks to each hole, newest first, in packs of packSize.
func (s *testStore) fillFrom(blocks []*testBlock, packSize int) {
	s.t.Helper()
	for _, chunk := range slices.Backward(slices.Collect(slices.Chunk(blocks, packSize))) {
		for _, hole := range slices.Backward(s.View().Holes) {
			_, err := s.FillHole(hole.Range, buildPack(s.t, chunk))
			requireNoError(s.t, errors.Join(err, s.Sync()))
		}
	}
}

// requireFills checks that each filled block reads back and lies in its own hole, and that its parents are stored or missing.
// The log positions of the store must be those of h. The result is the number of filled blocks.
func (s *testStore) requireFills(h *history) (filledCount int) {
	s.t.Helper()
	isMissing := make(blockSet)
	for _, fill := range s.View().ListIncompleteFills() {
		for _, link := range fill.Missing {
			isMissing[link.Hash] = true
		}
	}
	for index, b := range h.blocks {
		position, isStored, err := s.FindStoredPosition(b.hash.ID())
		if requireNoError(s.t, err); isStored && isMissing[b.hash] {
			s.t.Fatalf("block %d is stored and missing", index)
		}
		if !isStored || !IsFilledPosition(position) {
			continue
		}
		filledCount++
		source, err := s.ReadPack(position, DecodeValues)
		requireNoError(s.t, err)
		hash, err := new(block.Encoder).Hash(&source.Blocks[position-source.First], source.Table, source.Parents(int(position-source.First)))
		if hole, _ := s.View().FindNextHole(uint64(index)); err != nil || hash != b.hash || GetFilledHoleEnd(position) != hole.End {
			s.t.Fatalf("block %d has hash %s (%v) in the hole that ends at %d, expected %s and %d",
				index, hash, err, GetFilledHoleEnd(position), b.hash, hole.End)
		}
		for _, parent := range b.parents {
			if _, isStored, err := s.FindStoredPosition(parent.ID()); err != nil || !isStored && !isMissing[parent] {
				s.t.Fatalf("parent %s of block %d is neither stored nor missing: %v", parent, index, err)
			}
		}
	}
	return filledCount
}

// openWithHoles returns a store that has merged h, with holes from 20 to 60 and from 80 to 120.
func openWithHoles(t *testing.T, h *history, options Options) *testStore {
	s := openTestStore(t, options)
	s.deliver(h.blocks[:20], 7)
	s.installPrefix(h, 60)
	s.deliver(h.blocks[60:80], 7)
	s.installPrefix(h, 120)
	s.deliver(h.blocks[120:], 7)
	s.settle()
	return s
}

func TestFillStoresEachBlockInItsOwnHole(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		h := newHistory(t).extend(t, random, 130)
		s := openWithHoles(t, h, makeTestOptions(vfs.NewMem(), 50+random.IntN(500)))
		// The later hole is filled first, and one block is unavailable at first.
		withheld := 20 + random.IntN(100)
		s.fillFrom(slices.Delete(slices.Clone(h.blocks), withheld, withheld+1), 1+random.IntN(30))
		s.reopen()
		isInLog := withheld >= 60 && withheld < 80
		if count := s.requireFills(h); (count == 80) != isInLog || (count == 80) != (s.View().CountUnstored() == 0) {
			t.Fatalf("%d blocks are filled and %d unstored without block %d", count, s.View().CountUnstored(), withheld)
		}
		s.fillFrom(h.blocks, 1+random.IntN(30))
		if count := s.requireFills(h); count != 80 || s.View().CountUnstored() != 0 || s.View().End != 130 {
			t.Fatalf("%d blocks are filled, %d unstored and %d merged, expected 80, 0 and 130",
				count, s.View().CountUnstored(), s.View().End)
		}
		s.requireState(h.mergeBlocks(makeSet(h.blocks)))
		s.requireVerified()
	})
}

func TestFillIgnoresAnotherBlockWithTheSameDot(t *testing.T) {
	h := newHistory(t)
	original := h.add(t, block.Block{Time: 2, Author: []byte("original")}, h.blocks[0].hash)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks[:1], 1)
	s.installPrefix(h, 2)
	clone := h.addUnchanged(t, block.Block{Time: 2, Author: []byte("clone"), Dot: original.Dot}, h.blocks[0].hash)
	if s.fillFrom([]*testBlock{clone}, 1); s.requireFills(h) != 0 || s.View().CountUnstored() != 1 {
		t.Fatal("the clone's block has filled the hole")
	}
}

// installOverStagedBlocks returns a store whose new hole covers 7 staged blocks and their missing ancestor.
func installOverStagedBlocks(t *testing.T) (*testStore, *history) {
	t.Helper()
	h := newHistory(t)
	for time := range uint64(9) {
		h.add(t, block.Block{Time: 2 + time, Author: []byte("writer")}, h.blocks[time].hash)
	}
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks[:2], 2)
	s.deliver(h.blocks[3:], 2)
	s.installPrefix(h, 10)
	return s, h
}

func TestStagedBlocksMoveIntoTheFill(t *testing.T) {
	s, h := installOverStagedBlocks(t)
	s.settle()
	if count, view := s.requireFills(h), s.View(); count != 7 || view.CountUnstored() != 1 || view.StagedCount != 0 {
		t.Fatalf("%d blocks are filled, %d unstored and %d staged, expected 7, 1 and 0", count, view.CountUnstored(), view.StagedCount)
	}
}

func TestRestagingEndsAlthoughItsFillIsDropped(t *testing.T) {
	s, _ := installOverStagedBlocks(t)
	dropCount := 0
	for range 50 {
		_, err := s.Maintain()
		hasDropped, dropError := s.DropFills()
		if requireNoError(t, errors.Join(err, dropError, s.Sync())); hasDropped {
			dropCount++
		}
	}
	if stagedCount := s.View().StagedCount; dropCount != 1 || stagedCount != 0 {
		t.Fatalf("%d fills were dropped and %d blocks are staged, expected 1 and 0", dropCount, stagedCount)
	}
}

func TestDroppedFillsCanBeFilledAgain(t *testing.T) {
	h := newHistory(t).extend(t, rand.New(rand.NewPCG(1, 2)), 130)
	s := openWithHoles(t, h, makeTestOptions(vfs.NewMem(), 100))
	s.fillFrom(h.blocks, 9)
	if hasDropped, err := s.DropFills(); !hasDropped || err != nil || s.requireFills(h) != 0 || s.View().CountUnstored() != 80 {
		t.Fatalf("DropFills = %t, %v, and left %d blocks unstored, expected 80", hasDropped, err, s.View().CountUnstored())
	}
	if s.fillFrom(h.blocks, 20); s.requireFills(h) != 80 {
		t.Fatalf("%d blocks are filled, expected 80", s.requireFills(h))
	}
}

func TestPruningRemovesFills(t *testing.T) {
	h := newHistory(t).extend(t, rand.New(rand.NewPCG(1, 2)), 130)
	s := openWithHoles(t, h, makeTestOptions(vfs.NewMem(), 100))
	s.fillFrom(h.blocks, 9)
	prefix, err := s.ReadPrefix(s.View().End)
	requireNoError(t, errors.Join(err, s.Checkpoint()))
	for more := true; more; {
		more, err = s.Prune(prefix)
		requireNoError(t, err)
	}
	s.settle()
	requireNoError(t, s.Checkpoint())
	for _, prefix := range []string{keyspace.Fill, "j", "l", "m", "n"} {
		requireNoError(t, s.index.Visit([]byte(prefix), func(key, _ []byte) error {
			t.Errorf("the index still has key %q", key)
			return nil
		}))
	}
}

func TestPowerLossDuringAFill(t *testing.T) {
	t.Parallel()
	h, disk := newHistory(t).extend(t, rand.New(rand.NewPCG(1, 2)), 130), vfs.NewCrashableMem()
	type image struct {
		disk *vfs.MemFS
		// unstoredCount is that of the last view before the power loss.
		unstoredCount uint64
	}
	var mutex sync.Mutex
	var images []image
	var recorded *Store
	s := openWithHoles(t, h, makeTestOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if recorded != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			random := rand.New(rand.NewPCG(uint64(len(images)), 0))
			configuration := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(images) % 3), RNG: random}
			images = append(images, image{disk.CrashClone(configuration), recorded.View().CountUnstored()})
		}
		return nil
	})), 100))
	setRecorded := func(store *Store) {
		mutex.Lock()
		defer mutex.Unlock()
		recorded = store
	}
	setRecorded(s.Store)
	s.fillFrom(h.blocks, 16)
	requireNoError(t, s.Checkpoint())
	setRecorded(nil)
	if len(images) < 20 {
		t.Fatalf("the fill made %d writes, expected at least 20", len(images))
	}
	for index, image := range images {
		restarted := openTestStore(t, makeTestOptions(image.disk, 100))
		if count := restarted.requireFills(h); uint64(80-count) > image.unstoredCount || restarted.IsRebuilt() {
			t.Fatalf("image %d has %d filled blocks, and had shown %d", index, count, 80-image.unstoredCount)
		}
		if restarted.fillFrom(h.blocks, 50); restarted.requireFills(h) != 80 {
			t.Fatalf("image %d has %d filled blocks after the rest of the fill, expected 80", index, restarted.requireFills(h))
		}
		restarted.requireState(h.mergeBlocks(makeSet(h.blocks)))
		restarted.close()
	}
}

// The head of the new hole does not lead to the filled block's parent as long as no peer has that head.
// The second hole absorbs the first, and so has the key of its fill.
func TestAbandonedParentOfAFilledBlockIsMissing(t *testing.T) {
	h := newHistory(t)
	for time := range uint64(599) {
		h.add(t, block.Block{Time: 2 + time, Author: []byte("first")}, h.blocks[time].hash)
	}
	parentPositions := []uint64{220, 120}
	for _, position := range parentPositions {
		h.addByWriter(t, block.Block{Time: 500, Author: []byte("second")}, []block.Hash{h.blocks[position].hash}, -1)
	}
	options := makeTestOptions(vfs.NewMem(), 1000)
	options.CacheBytes = 1
	s := openTestStore(t, options)
	for chunk := range slices.Chunk(h.blocks[:300], 50) {
		s.deliver(chunk, len(chunk))
		requireNoError(t, s.flushToIndex())
	}
	s.installPrefix(h, len(h.blocks))
	s.fillFrom(h.blocks[600:], 1)
	for _, position := range parentPositions {
		damaged := s.damagePack(position, true).Positions
		for more := true; more; {
			var err error
			more, err = s.AbandonRepair(damaged)
			requireNoError(t, err)
		}
		s.reopen()
		s.settle()
		s.requireFills(h)
	}
	s.fillFrom([]*testBlock{h.blocks[120], h.blocks[220]}, 1)
	if count, holes := s.requireFills(h), s.View().Holes; count != 4 || holes[0].Range != (Range{First: 100, End: 300}) {
		t.Fatalf("%d blocks are filled and the first hole is %v, expected 4 and 100 to 300", count, holes[0].Range)
	}
	if s.fillFrom(h.blocks, 50); s.View().CountUnstored() != 0 {
		t.Fatalf("%d blocks are unstored, expected 0", s.View().CountUnstored())
	}
	s.requireVerified()
}

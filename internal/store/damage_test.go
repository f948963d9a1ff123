package store

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// damageRecord flips the byte at distance from the start of the record at a location, and of its copy in the same file.
func damageRecord(t testing.TB, disk vfs.FS, path string, at mergelog.Location, distance int64) {
	t.Helper()
	flipByte(t, disk, path, at.Offset+distance)
	if at.CopyOffset > 0 {
		flipByte(t, disk, path, at.CopyOffset+distance)
	}
}

// damagePack flips a byte of the header or the payload of the pack at position, and of its copy in the same file.
func (s *testStore) damagePack(position uint64, inHeader bool) mergelog.Location {
	s.t.Helper()
	at, err := s.findLocation(position)
	requireNoError(s.t, err)
	distance := at.Size - 1
	if inHeader {
		distance = at.HeaderEnd - 1
	}
	damageRecord(s.t, s.options.FS, s.files.GetPath(at.File), at, int64(distance))
	return at
}

// repairFrom repairs every damaged pack from the blocks of h.
func (s *testStore) repairFrom(h *history) {
	s.t.Helper()
	for _, positions := range s.ListDamage() {
		repair, err := s.StartRepair(positions)
		if requireNoError(s.t, err); repair == nil {
			continue
		}
		for len(repair.Needed) > 0 {
			b := h.blocks[slices.IndexFunc(h.blocks, func(b *testBlock) bool { return b.hash.ID() == repair.Needed[0] })]
			if repair.AddBlock(buildPack(s.t, []*testBlock{{}}), 0) == nil {
				s.t.Fatal("AddBlock accepted another block")
			}
			requireNoError(s.t, repair.AddBlock(buildPack(s.t, []*testBlock{b}), 0))
		}
		requireNoError(s.t, s.FinishRepair(repair))
	}
}

func TestRepairIsFinishedAfterAFailedWrite(t *testing.T) {
	for _, failingDirectory := range []string{"/data/log", "/data/index"} {
		h := generateHistory(t, rand.New(rand.NewPCG(1, 2)), 400)
		disk := newSwitchedDisk(vfs.NewMem())
		options := makeTestOptions(disk, 100)
		options.CacheBytes = 1
		s := openTestStore(t, options)
		s.deliver(h.blocks, 10)
		s.settle()
		at := s.damagePack(200, false)
		repair, err := s.StartRepair(at.Positions)
		requireNoError(t, err)
		for len(repair.Needed) > 0 {
			index := slices.IndexFunc(h.blocks, func(b *testBlock) bool { return b.hash.ID() == repair.Needed[0] })
			requireNoError(t, repair.AddBlock(buildPack(t, h.blocks[index:index+1]), 0))
		}
		disk.failIf(func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, failingDirectory)
		})
		if err := s.FinishRepair(repair); !errors.Is(err, ErrStorage) {
			t.Fatalf("FinishRepair while %s fails = %v, expected ErrStorage", failingDirectory, err)
		}
		disk.intercept.Store(nil)
		requireNoError(t, s.FinishRepair(repair))
		if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount > 0 || result.BlockCount != s.View().End {
			t.Errorf("Verify after a failure in %s = %+v, %v, expected %d intact blocks", failingDirectory, result, err, s.View().End)
		}
	}
}

func TestDamagedPackBlocksNothingAndIsRepaired(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, random *rand.Rand) {
		h := generateHistory(t, random, 400)
		options := makeTestOptions(vfs.NewMem(), 100+random.IntN(900))
		options.CacheBytes = 1
		s := openTestStore(t, options)
		s.deliver(h.blocks[:200], 1+random.IntN(20))
		at := s.damagePack(random.Uint64N(150), random.IntN(2) == 0)
		s.deliver(h.blocks[200:], 1+random.IntN(20))
		s.settle()
		s.reopen()
		if !slices.Equal(s.ListDamage(), []Range{at.Positions}) || s.isSalvaged() || s.state.GetCopiedEnd() < 300 {
			t.Fatalf("damage = %v with values copied to %d, expected %v and a copier that went on", s.ListDamage(), s.state.GetCopiedEnd(), at.Positions)
		}
		if result, err := s.Verify(t.Context()); err != nil || result.DamagedCount != at.Positions.Len() {
			t.Fatalf("Verify = %+v, %v, expected %d damaged blocks", result, err, at.Positions.Len())
		}
		horizon := Prefix{End: s.View().End, Heads: s.View().Heads}
		if _, err := s.Prune(horizon); !errors.Is(err, ErrDamaged) {
			t.Fatalf("Prune above values that were never copied = %v, expected ErrDamaged", err)
		}

		s.repairFrom(h)
		s.settle()
		if s.MergedCount() > 0 {
			t.Fatalf("the repair merged %d blocks", s.MergedCount())
		}
		s.reopen()
		s.requireStored(h, makeSet(h.blocks))
		s.requireVerified()
		s.pruneAll()
		s.requireState(h.mergeBlocks(makeSet(h.blocks)))
		if names, _ := s.files.List(); len(names) > 0 || s.CountDamaged() > 0 {
			t.Fatalf("files %v and damage %v remain", names, s.ListDamage())
		}
	})
}

func (s *testStore) pruneAll() {
	s.t.Helper()
	for more := true; more; {
		var err error
		more, err = s.Prune(Prefix{End: s.View().End, Heads: s.View().Heads})
		requireNoError(s.t, err)
	}
}

func TestTransientReadFailureLeavesTheDamagedSet(t *testing.T) {
	t.Parallel()
	disk, h := newSwitchedDisk(vfs.NewMem()), generateChain(t, 50, 10)
	s := openTestStore(t, makeTestOptions(disk, 1000))
	s.deliver(h.blocks, 10)
	s.reopen()
	disk.failIf(func(operation errorfs.Op) bool { return strings.HasPrefix(operation.Path, "/data/log") })
	if _, err := s.ReadPack(15, mergelog.DecodeValues); !errors.Is(err, ErrDamaged) || s.CountDamaged() != 10 {
		t.Fatalf("ReadPack = %v with %d damaged blocks, expected ErrDamaged and 10", err, s.CountDamaged())
	}
	disk.intercept.Store(nil)
	if repair, err := s.StartRepair(s.ListDamage()[0]); repair != nil || err != nil || s.CountDamaged() != 0 {
		t.Fatalf("StartRepair = %v, %v, expected nothing to repair", repair, err)
	}
}

func TestScrubResumesWithinItsBudget(t *testing.T) {
	t.Parallel()
	disk, h := countingDisk{vfs.NewMem(), new(atomic.Int64)}, generateChain(t, 8000, 1000)
	s := openTestStore(t, makeTestOptions(disk, 2000))
	s.deliver(h.blocks, 100)
	requireNoError(t, s.Checkpoint())
	at, now := s.damagePack(7950, false), testTime
	scrubAfter := func(delay time.Duration) (readBytes int64) {
		before := disk.readBytes.Load()
		now = now.Add(delay)
		requireNoError(t, s.Scrub(now))
		if readBytes = disk.readBytes.Load() - before; readBytes > recovery.ScrubBytesPerStep*3/2 {
			t.Fatalf("one step read %d bytes", readBytes)
		}
		return readBytes
	}
	// A restart after each step would never reach the damage without the saved cursor.
	for step := 0; s.CountDamaged() == 0; step++ {
		s.reopen()
		scrubAfter(0)
		if scrubAfter(2*recovery.ScrubSaveInterval) == 0 || scrubAfter(time.Millisecond) > 0 || step > 10 {
			t.Fatalf("step %d is missing, or is not paced", step)
		}
	}
	if !slices.Equal(s.ListDamage(), []Range{at.Positions}) || scrubAfter(time.Hour) > 0 || scrubAfter(recovery.ScrubPassInterval) == 0 {
		t.Fatalf("damage = %v, expected %v and one pass a day", s.ListDamage(), at.Positions)
	}
}

func TestDamageThatAReadFindsStartsAScrub(t *testing.T) {
	t.Parallel()
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 2000))
	s.deliver(generateChain(t, 600, 1000).blocks, 100)
	requireNoError(t, s.Checkpoint())
	first, second := s.damagePack(50, false), s.damagePack(550, false)
	s.reopen()
	requireNoError(t, s.Scrub(testTime))
	if _, err := s.ReadPack(550, mergelog.DecodeValues); !errors.Is(err, ErrDamaged) || len(s.ListDamage()) != 1 {
		t.Fatalf("ReadPack = %v with the damage %v, expected ErrDamaged and one pack", err, s.ListDamage())
	}
	requireNoError(t, s.Scrub(testTime))
	if expected := []Range{first.Positions, second.Positions}; !slices.Equal(s.ListDamage(), expected) {
		t.Fatalf("damage = %v, expected %v", s.ListDamage(), expected)
	}
}

// These offsets in a segment are part of the format.
const fileHeaderBytes, headerCopyOffset = 20, 4096 + 50

// writeTail leaves blocks after the checkpoint in three segments, and returns the locations of their packs.
func (s *testStore) writeTail(blocks []*testBlock) (locations []mergelog.Location) {
	for chunk := range slices.Chunk(blocks, (len(blocks)+2)/3) {
		s.deliver(chunk, 5)
		s.settle()
		s.reopen()
	}
	return s.state.GetActive().ListLocations()
}

func TestDamagedTailLosesOnlyItsOwnBlocks(t *testing.T) {
	runSeeds(t, 60, func(t *testing.T, random *rand.Rand) {
		h, disk := generateHistory(t, random, 150), vfs.NewCrashableMem()
		s := openTestStore(t, makeTestOptions(disk, 10_000))
		s.deliver(h.blocks[:60], 7)
		requireNoError(t, s.Checkpoint())
		locations := s.writeTail(h.blocks[60:])
		at := locations[random.IntN(len(locations))]
		path, lost := s.files.GetPath(at.File), at.Positions
		s.close()
		switch random.IntN(5) {
		case 0:
			flipByte(t, disk, path, random.Int64N(fileHeaderBytes))
			flipByte(t, disk, path, headerCopyOffset)
			lost = Range{}
		case 1:
			requireNoError(t, disk.Remove("/data/log/"+locations[6].File.GetName()))
			lost = Range{First: 90, End: 120}
		default:
			damageRecord(t, disk, path, at, random.Int64N(int64(at.Size)))
		}

		// The recovery itself loses power at a random operation.
		faulty := &faultyDisk{memory: cloneDurably(t, disk), first: random.Int64N(40), end: 1 << 30}
		if interrupted, err := Open(makeTestOptions(faulty.wrap(false), 10_000)); err == nil {
			_ = interrupted.Close()
		}
		s.options.FS = faulty.losePower()
		if s.open(); !s.isSalvaged() {
			t.Fatal("the damage went unnoticed")
		}
		s.requireStored(h, h.findMergeable(makeSet(slices.Concat(h.blocks[:lost.First], h.blocks[lost.End:]))))
		s.deliver(h.blocks[lost.First:lost.End], 5)
		s.carry()
		s.settle()
		s.reopen()
		s.requireStored(h, makeSet(h.blocks))
		s.requireVerified()
		s.pruneAll()
		s.requireState(h.mergeBlocks(makeSet(h.blocks)))
	})
}

// cloneDurably returns a copy of disk as it is, in which everything is durable.
func cloneDurably(t *testing.T, disk *vfs.MemFS) *vfs.MemFS {
	for _, directory := range []string{"/data", "/data/log", "/data/index"} {
		if err := fileutil.SyncDirectory(disk, directory); !errors.Is(err, fs.ErrNotExist) {
			requireNoError(t, err)
		}
	}
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func TestUnreadableSectorInTheTailIsSalvaged(t *testing.T) {
	t.Parallel()
	disk, h := newSwitchedDisk(vfs.NewMem()), generateChain(t, 90, 2000)
	s := openTestStore(t, makeTestOptions(disk, 10_000))
	at := s.writeTail(h.blocks)[8]
	s.close()
	disk.intercept.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && (operation.Offset == at.Offset || operation.Offset == at.CopyOffset) && strings.HasSuffix(operation.Path, at.File.GetName()) {
			return syscall.EIO
		}
		return nil
	}))
	s.open()
	s.requireStored(h, makeSet(h.blocks[:at.Positions.First]))
	s.deliver(h.blocks[at.Positions.First:at.Positions.End], 10)
	s.carry()
	s.requireStored(h, makeSet(h.blocks))
}

func findLargestTable(t *testing.T, disk vfs.FS) (path string, size int64) {
	names, err := disk.List("/data/index")
	requireNoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		if info, err := disk.Stat("/data/index/" + name); err == nil && strings.HasSuffix(name, ".sst") && info.Size() > size {
			path, size = "/data/index/"+name, info.Size()
		}
	}
	return path, size
}

func TestCorruptIndexIsRebuiltFromTheLog(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, random *rand.Rand) {
		h, disk := generateHistory(t, random, 200), vfs.NewCrashableMem()
		s := openTestStore(t, makeTestOptions(disk, 300))
		s.deliver(h.blocks, 6)
		s.settle()
		// The rebuild must take this pack from its repair file.
		s.damagePack(30, true)
		_, _, _ = s.log.ReadUncached(30, mergelog.DecodeLinks)
		s.repairFrom(h)
		s.close()
		table, _ := findLargestTable(t, disk)
		switch random.IntN(5) {
		case 0:
			requireNoError(t, disk.RemoveAll("/data/index"))
		case 1:
			requireNoError(t, disk.Remove(table))
		case 2:
			offset := random.Int64N(1000)
			flipByte(t, disk, "/data/index/CATALOG", offset)
			flipByte(t, disk, "/data/index/CATALOG.copy", offset)
		default:
			flipByte(t, disk, table, 10)
			if s.open(); !s.isSalvaged() {
				if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount == 0 || !errors.Is(s.WriteError(), ErrDamaged) {
					t.Fatalf("Verify = %+v, %v with WriteError %v, expected damage", result, err, s.WriteError())
				}
			}
			s.close()
		}
		faulty := &faultyDisk{memory: cloneDurably(t, disk), first: random.Int64N(150), end: 1 << 30}
		if interrupted, err := Open(makeTestOptions(faulty.wrap(false), 300)); err == nil {
			_ = interrupted.Close()
		}
		s.options.FS = faulty.losePower()
		if s.open(); !s.isSalvaged() || s.WriteError() != nil {
			t.Fatalf("salvaged = %v with WriteError %v, expected a rebuilt index", s.isSalvaged(), s.WriteError())
		}
		s.requireStored(h, makeSet(h.blocks))
		s.requireVerified()
	})
}

func TestPrunedStoreKeepsItsLogUntilTheCatchUp(t *testing.T) {
	t.Parallel()
	h := generateChain(t, 100, 10)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks[:50], 10)
	requireNoError(t, s.Checkpoint())
	s.pruneAll()
	s.deliver(h.blocks[50:75], 10)
	expected, value, random := makeSet(h.blocks[75:]), make([]byte, 8<<10), rand.NewChaCha8([32]byte{})
	for range batchSize + 100 {
		_, _ = random.Read(value) // It cannot fail.
		write := makePut("a", string(value))
		requireNoError(t, s.Write(write))
		expected[write.Hash] = true
	}
	s.deliver(h.blocks[75:], 10)
	s.close()
	requireNoError(t, s.options.FS.RemoveAll("/data/index"))
	s.open()
	s.reopen()
	if !s.NeedsCarry() || s.View().End != 0 {
		t.Fatalf("NeedsCarry = %v with %d merged blocks, expected true and 0", s.NeedsCarry(), s.View().End)
	}
	s.deliver(h.blocks[:50], 10)
	s.carry()
	for hash := range expected {
		if _, found, err := s.FindPosition(hash.ID()); !found {
			t.Fatalf("FindPosition(%s) = false, %v, expected a merged block", hash, err)
		}
	}
	s.requireRetiredFiles(false)
}

func TestVerifyFindsAnIndexThatDisagreesWithTheLog(t *testing.T) {
	t.Parallel()
	h := generateChain(t, 20, 10)
	b := h.blocks[7]
	key, version := b.Operations[0].Key, block.NewVersion(b.Time, &b.hash)
	for expected, change := range map[string]mergelog.Mutation{
		"does not have block":  {Key: keyspace.MakeIDKey(keyspace.Position, b.hash.ID()), Value: []byte{8}},
		"does not count block": causal.Merged.MakeMutation(causal.NewEntry(h.blocks[18].Dot, h.blocks[18].hash.ID().HashPrefix(), 18)),
		"neither this version": {Key: string(keyspace.AppendVersionKey(nil, keyspace.State, key, version)), Value: nil},
		"has the entry":        {Key: string(keyspace.AppendVersionKey(nil, keyspace.State, key, version)), Value: Entry{Position: 8}.AppendValue(nil)},
		"another value":        {Key: string(keyspace.AppendVersionKey(nil, keyspace.Value, key, version)), Value: []byte("\x00other")},
	} {
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
		s.deliver(h.blocks, 5)
		requireNoError(t, s.flushToIndex())
		run := s.index.NewRun("test")
		run.Put([]byte(change.Key), change.Value)
		requireNoError(t, run.Commit())
		s.reopen()
		if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount != 1 || !strings.Contains(result.Problems[0], expected) {
			t.Errorf("Verify = %+v, %v, expected one problem with %q", result, err, expected)
		}
	}
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	b.Operations[0].Value = []byte("not what was hashed")
	s.deliver(h.blocks, 5)
	if result, err := s.Verify(t.Context()); err != nil || result.DamagedCount != 5 {
		t.Errorf("Verify = %+v, %v, expected the 5 blocks of the pack with a wrong hash", result, err)
	}
}

func TestRepairedPackKeepsTheDotsOfPrunedParents(t *testing.T) {
	t.Parallel()
	h := generateChain(t, 40, 10)
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks[:20], 10)
	s.pruneAll()
	late := h.add(t, block.Block{Time: 3}, h.blocks[5].hash)
	s.deliver([]*testBlock{late}, 1)
	requireNoError(t, s.flushToIndex())
	s.damagePack(20, true)
	_, _, _ = s.log.ReadUncached(20, mergelog.DecodeLinks)
	s.repairFrom(h)
	repaired, _, err := s.log.ReadUncached(20, mergelog.DecodeLinks)
	if requireNoError(t, err); repaired.GetLink(0) != h.blocks[5].getLink() {
		t.Fatalf("the parent is %v, expected %v", repaired.GetLink(0), h.blocks[5].getLink())
	}
}

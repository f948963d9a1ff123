package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// sectorFixture is a crashed disk whose store had shown every block of history.
type sectorFixture struct {
	t       *testing.T
	disk    *vfs.MemFS
	store   *testStore
	history *history
	random  *rand.ChaCha8
	// genesisPath is a file that visitFaults spares.
	genesisPath string
}

func newSectorFixture(t *testing.T) *sectorFixture {
	t.Parallel()
	f := &sectorFixture{t: t, disk: vfs.NewCrashableMem(), history: newHistory(t), random: rand.NewChaCha8([32]byte{})}
	f.store = openTestStore(t, makeTestOptions(f.disk, 1000))
	f.store.deliver(f.history.blocks, 1)
	return f
}

// separateGenesis moves the genesis block to a file of its own. Only a peer could repair that one.
func (f *sectorFixture) separateGenesis() {
	requireNoError(f.t, f.store.Checkpoint())
	f.genesisPath = f.listFiles("/data/log")[0]
}

func (f *sectorFixture) drawValue(size int) []byte {
	value := make([]byte, size)
	_, _ = f.random.Read(value) // It cannot fail.
	return value
}

func (f *sectorFixture) put(valueSizes ...int) {
	for _, size := range valueSizes {
		write := makePut(fmt.Sprint("key", len(f.history.blocks)), string(f.drawValue(size)))
		requireNoError(f.t, f.store.Write(write))
		f.store.copyLog(f.history, write.Position)
	}
}

// receive merges a block from a peer, without an fsync.
func (f *sectorFixture) receive(valueSize int) {
	operation := block.Operation{Key: fmt.Append(nil, "key", len(f.history.blocks)), Value: f.drawValue(valueSize)}
	added := f.history.add(f.t, block.Block{Time: 2, Operations: []block.Operation{operation}}, f.history.blocks[len(f.history.blocks)-1].hash)
	_, err := f.store.Ingest(buildPack(f.t, []*testBlock{added}), nil, testTime)
	requireNoError(f.t, err)
}

func (f *sectorFixture) listFiles(directories ...string) (paths []string) {
	for _, directory := range directories {
		names, err := layout.Directory{FS: f.disk, Path: directory}.List()
		requireNoError(f.t, err)
		for _, name := range names {
			paths = append(paths, directory+"/"+name)
		}
	}
	return paths
}

// openChanged opens the disk as a power loss leaves it, with other content in one file.
func (f *sectorFixture) openChanged(path string, content []byte) *testStore {
	image := f.disk.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(f.t, fileutil.WriteFile(image, path, content))
	return openTestStore(f.t, makeTestOptions(image, 1000))
}

// visitFaults calls check for a store with each zeroed sector, and with a sample of flipped bits, in the log and the journal.
func (f *sectorFixture) visitFaults(check func(s *testStore, fault string)) {
	for _, path := range f.listFiles("/data/log", "/data/journal") {
		original, err := fileutil.ReadFile(f.disk, path)
		requireNoError(f.t, err)
		apply := func(name string, offset int, change func(content []byte)) {
			content := bytes.Clone(original)
			if change(content); !bytes.Equal(content, original) && path != f.genesisPath {
				s := f.openChanged(path, content)
				check(s, fmt.Sprintf("%s at offset %d of %s", name, offset, path))
				s.close()
			}
		}
		for _, size := range []int{512, 4096} {
			for offset := 0; offset < len(original); offset += size {
				apply(fmt.Sprint(size, " zeros"), offset, func(content []byte) { clear(content[offset:min(len(content), offset+size)]) })
			}
		}
		for offset, value := range original {
			if offset < 48 || offset%397 == 0 && value != 0 {
				apply("a flipped bit", offset, func(content []byte) { content[offset] ^= 1 << (offset % 8) })
			}
		}
	}
}

func (f *sectorFixture) requireNothingLost(s *testStore, fault string) {
	result, err := s.Verify(f.t.Context())
	if err != nil || result.ProblemCount > 0 || s.isSalvaged() || s.View().End != uint64(len(f.history.blocks)) {
		f.t.Fatalf("%s: %d of %d blocks remain, salvaged = %v, Verify = %+v, %v", fault, s.View().End, len(f.history.blocks), s.isSalvaged(), result, err)
	}
	s.requireState(f.history.mergeBlocks(makeSet(f.history.blocks)))
}

func TestOneSectorOfASegmentLosesNoCopiedRecord(t *testing.T) {
	f := newSectorFixture(t)
	f.put(10, 700, 2000)
	f.store.reopen()
	f.put(15<<10, 10, 10)
	f.receive(1500)
	f.put(3000)
	f.receive(600)
	requireNoError(t, f.store.Sync())
	f.visitFaults(f.requireNothingLost)
}

// A large local record has its copies in the journal, so its damage may retire the store.
func TestOneSectorLosesNoLargeWrite(t *testing.T) {
	f := newSectorFixture(t)
	f.put(20<<10, 10, 20<<10)
	f.visitFaults(func(s *testStore, _ string) {
		s.requireJournal(3, Loss{})
		s.requireState(f.history.mergeBlocks(makeSet(f.history.blocks)))
	})
}

// The repack keeps the received blocks out of the packs of those writes.
func TestDamagedUnreplicatedWriteBetweenReceivedBlocksNeedsNoPeer(t *testing.T) {
	f := newSectorFixture(t)
	f.put(2000)
	f.receive(100)
	f.put(2000)
	requireNoError(t, f.store.Checkpoint())
	f.store.damagePack(1, true)
	f.store.damagePack(3, false)
	f.requireNothingLost(f.store, "two damaged packs")
}

func TestOneSectorLosesNoUnreplicatedWriteAfterItsCheckpoint(t *testing.T) {
	f := newSectorFixture(t)
	f.separateGenesis()
	f.put(10, 700, 6000)
	requireNoError(t, f.store.Checkpoint())
	f.put(10, 2000)
	requireNoError(t, f.store.Checkpoint())
	f.visitFaults(f.requireNothingLost)
}

func TestDamagedRecordIsRewrittenFromItsCopy(t *testing.T) {
	f := newSectorFixture(t)
	f.separateGenesis()
	f.put(2000)
	for _, stage := range []string{"segment", "pack file"} {
		at, err := f.store.findLocation(1)
		requireNoError(t, err)
		flipByte(t, f.disk, f.store.files.GetPath(at.File), at.Offset+1000)
		f.requireNothingLost(f.store, stage)
		if stage == "segment" {
			flipByte(t, f.disk, f.store.files.GetPath(at.File), at.CopyOffset+1000)
		} else {
			requireNoError(t, f.disk.RemoveAll("/data/journal"))
		}
		f.requireNothingLost(f.store, stage+" without its copy")
		requireNoError(t, f.store.Checkpoint())
	}
	f.store.reopen()
	f.store.settle()
	f.visitFaults(f.requireNothingLost)
}

func TestRebuildTakesADamagedWriteFromItsCopy(t *testing.T) {
	f := newSectorFixture(t)
	f.separateGenesis()
	f.put(2000, 10)
	requireNoError(t, f.store.Checkpoint())
	f.put(2000, 10)
	f.store.close()
	requireNoError(t, errors.Join(f.disk.RemoveAll("/data/index"), fileutil.SyncDirectory(f.disk, "/data")))
	f.visitFaults(func(s *testStore, fault string) {
		if s.View().End != uint64(len(f.history.blocks)) {
			t.Fatalf("%s: the rebuild found %d of %d blocks", fault, s.View().End, len(f.history.blocks))
		}
	})
}

func TestDamageToTheLastReceivedRecordIsNotATornWrite(t *testing.T) {
	f := newSectorFixture(t)
	f.receive(20 << 10)
	f.put(10)
	salvageCount := 0
	f.visitFaults(func(s *testStore, fault string) {
		if !s.isSalvaged() {
			f.requireNothingLost(s, fault)
			return
		}
		salvageCount++
		s.deliver(f.history.blocks[1:2], 1)
		s.carry()
		s.settle()
		s.requireStored(f.history, makeSet(f.history.blocks))
	})
	if salvageCount < 40 {
		t.Fatalf("%d faults caused a salvage, expected one for each sector of the received record", salvageCount)
	}
}

// A power loss during an fsync leaves each changed sector old or new, and the file at its old or new size.
func TestTornWriteIsNotDamage(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, random *rand.Rand) {
		f := &sectorFixture{t: t, disk: vfs.NewCrashableMem(), history: newHistory(t), random: rand.NewChaCha8([32]byte{})}
		f.store = openTestStore(t, makeTestOptions(f.disk, 1000))
		f.store.deliver(f.history.blocks, 1)
		drawSize := func() int { return random.IntN(1 << random.IntN(16)) }
		for range random.IntN(6) {
			f.put(drawSize())
		}
		path, shownEnd := f.listFiles("/data/log")[0], f.store.View().End
		durable, err := fileutil.ReadFile(f.disk, path)
		requireNoError(t, err)
		for range 1 + random.IntN(3) {
			f.receive(drawSize())
		}
		written, err := fileutil.ReadFile(f.disk, path)
		requireNoError(t, err)
		for range 20 {
			content, keepRate := bytes.Clone(written), random.Float64()
			for offset := 0; offset < len(content); offset += 512 {
				if sector := content[offset:min(len(content), offset+512)]; random.Float64() > keepRate {
					clear(sector)
					copy(sector, durable[min(offset, len(durable)):])
				}
			}
			if random.IntN(3) == 0 {
				content = content[:len(durable)+random.IntN(len(content)-len(durable)+1)]
			}
			s := f.openChanged(path, content)
			if s.isSalvaged() || s.View().End < shownEnd {
				t.Fatalf("%d of %d shown blocks remain, salvaged = %v", s.View().End, shownEnd, s.isSalvaged())
			}
			s.requireStored(f.history, makeSet(f.history.blocks[:s.View().End]))
			s.close()
		}
	})
}

func TestStartCompletesTheCopyAndTheSealOfAKilledWrite(t *testing.T) {
	f := newSectorFixture(t)
	f.receive(20 << 10)
	f.receive(1000)
	at, err := f.store.findLocation(2)
	requireNoError(t, err)
	f.disk = cloneDurably(t, f.disk)
	flipByte(t, f.disk, f.store.files.GetPath(at.File), at.CopyOffset+500)
	openTestStore(t, makeTestOptions(f.disk, 1000))
	f.visitFaults(func(s *testStore, fault string) {
		if s.isSalvaged() {
			s.deliver(f.history.blocks[1:2], 1)
			s.carry()
		}
		if isStored, err := s.IsStored(f.history.blocks[2].getRef()); !isStored || s.View().End < 3 && !s.isSalvaged() {
			t.Fatalf("%s: %d blocks remain, salvaged = %v, last block stored = %v, %v", fault, s.View().End, s.isSalvaged(), isStored, err)
		}
	})
}

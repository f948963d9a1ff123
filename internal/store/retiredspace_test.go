package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
)

const quotaDiskBytes = 64 << 20

// quotaDisk refuses each write that starts without a free byte.
type quotaDisk struct {
	vfs.FS
	memory       *vfs.MemFS
	foreignBytes int64
}

func newQuotaDisk(memory *vfs.MemFS) *quotaDisk {
	d := &quotaDisk{memory: memory}
	d.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && d.countFreeBytes() <= 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *quotaDisk) countBytes(path string) (byteCount int64) {
	if info, err := d.memory.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := d.memory.List(path) // A removed file has no entries.
	for _, name := range names {
		byteCount += d.countBytes(d.PathJoin(path, name))
	}
	return byteCount
}

func (d *quotaDisk) countFreeBytes() int64 {
	return quotaDiskBytes - d.foreignBytes - d.countBytes("/data")
}

func (d *quotaDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: quotaDiskBytes, AvailBytes: uint64(max(0, d.countFreeBytes()))}, nil
}

// newDamagedFullFixture returns a closed, pruned store with a damaged index on a disk without a free byte.
// Its log has repacked and current records of both origins, whose blocks are the second result.
func newDamagedFullFixture(t *testing.T) (*sectorFixture, []*testBlock) {
	f, _ := newPrunedFixture(t)
	disk, prunedCount := newQuotaDisk(f.disk), len(f.history.blocks)
	f.store.options.FS, f.store.options.ValueRunBytes = disk, 1<<20
	f.store.reopen()
	for _, isCheckpointed := range []bool{true, false} {
		f.receive(300 << 10)
		first := len(f.history.blocks)
		for range 2*batchSize + 1 {
			operation := block.Operation{Key: fmt.Append(nil, "key", len(f.history.blocks)), Value: []byte("value")}
			f.history.add(t, block.Block{Time: 2, Operations: []block.Operation{operation}}, f.history.blocks[len(f.history.blocks)-1].hash)
		}
		_, err := f.store.Ingest(buildPack(t, f.history.blocks[first:]), nil, testTime)
		requireNoError(t, errors.Join(err, f.store.Sync()))
		if f.put(100, 200<<10, 100); isCheckpointed {
			requireNoError(t, f.store.Checkpoint())
		}
	}
	f.store.close()
	f.flipTables()
	disk.foreignBytes = disk.countFreeBytes()
	return f, f.history.blocks[prunedCount:]
}

// requireMergedAfterCatchUp frees the disk, delivers the pruned blocks of h, and requires that the retired store supplies all others.
func (s *testStore) requireMergedAfterCatchUp(h *history, retired []*testBlock) {
	s.t.Helper()
	if disk, isLimited := s.options.FS.(*quotaDisk); isLimited {
		disk.foreignBytes = 0
	}
	s.MeasureSpace()
	s.deliver(h.blocks[:len(h.blocks)-len(retired)], 10)
	s.carry()
	s.requireStored(h, makeSet(h.blocks))
	s.requireRetiredFiles(false)
}

func TestPrunedStoreRebuildsOnADiskWithoutAFreeByte(t *testing.T) {
	f, blocks := newDamagedFullFixture(t)
	f.store.open()
	f.requireRetainedIndex(true)
	if count := f.store.View().Replication.UnreplicatedCount; count != 6 {
		t.Errorf("CountUnconfirmed = %d, expected 6", count)
	}
	f.store.requireMergedAfterCatchUp(f.history, blocks)
}

func TestRetiredSegmentKeepsALocalWriteWithOneDamagedInstance(t *testing.T) {
	f, blocks := newDamagedFullFixture(t)
	value := blocks[len(blocks)-1].Operations[0].Value
	path := f.listFilesWith(value, "/data/log")[0]
	content, err := fileutil.ReadFile(f.disk, path)
	requireNoError(t, err)
	flipByte(t, f.disk, path, int64(bytes.LastIndex(content, value)))
	f.store.open()
	f.store.requireMergedAfterCatchUp(f.history, blocks)
}

func TestPowerLossDuringARebuildOnAFullDiskLosesNoBlock(t *testing.T) {
	f, blocks := newDamagedFullFixture(t)
	var images []*vfs.MemFS
	options, original := f.store.options, f.store.options.FS.(*quotaDisk)
	f.store.options.FS = errorfs.Wrap(original, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename || operation.Kind == errorfs.OpMkdirAll {
			images = append(images, f.disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	f.store.open()
	for _, image := range images {
		disk := newQuotaDisk(image)
		disk.foreignBytes, options.FS = min(original.foreignBytes, disk.countFreeBytes()-100<<10), disk
		s := openTestStore(t, options)
		s.requireMergedAfterCatchUp(f.history, blocks)
		s.close()
	}
}

func TestDamagedRecordOfARetiredFileDoesNotHideLaterOnes(t *testing.T) {
	f, _ := newPrunedFixture(t)
	for range 3 {
		f.receive(pack.TargetBytes)
	}
	f.store.close()
	f.flipTables()
	f.store.open()
	blocks := f.history.blocks[len(f.history.blocks)-3:]
	f.destroyEverywhere(blocks[0].Operations[0].Value[100:132], 0)
	f.store.requireMergedAfterCatchUp(f.history, blocks[1:])
}

func TestPeersConfirmationFreesAFullDisk(t *testing.T) {
	f, blocks := newDamagedFullFixture(t)
	s := f.store
	s.open()
	requireNoError(t, s.AcknowledgeRebuild())
	heads := s.retired.ReleaseConfirmed()
	if !s.retired.NeedsSpace() || len(heads) == 0 || slices.ContainsFunc(heads, func(head block.Ref) bool { return s.journal.IsOwn(head.Dot) }) {
		t.Fatalf("NeedsSpace = %t with the heads %v, expected true and only those of other devices", s.retired.NeedsSpace(), heads)
	}
	s.retired.ConfirmHeads(heads[:len(heads)-1])
	f.requireRetainedIndex(true)
	s.retired.ConfirmHeads(heads)
	f.requireRetainedIndex(false)
	s.requireRetiredFiles(false)

	// The journal has the own blocks, which no peer has.
	s.options.FS.(*quotaDisk).foreignBytes = 0
	s.MeasureSpace()
	s.deliver(slices.DeleteFunc(slices.Clone(f.history.blocks), func(b *testBlock) bool { return s.journal.IsOwn(b.Dot) }), len(blocks))
	for range 2 {
		requireNoError(t, s.MergeJournal())
		s.settle()
	}
	s.requireStored(f.history, makeSet(f.history.blocks))
}

func TestStoreWithHolesAndAMergeableLogRebuildsOnAFullDisk(t *testing.T) {
	f, _ := newSwitchedFixture(t)
	f.receive(600 << 10)
	blocks := f.history.blocks
	operation := block.Operation{Key: []byte("installed"), Value: []byte("value")}
	f.history.add(t, block.Block{Time: 3, Operations: []block.Operation{operation}}, blocks[len(blocks)-1].hash)
	f.store.installPrefix(f.history, len(f.history.blocks))
	disk := newQuotaDisk(f.disk)
	f.store.options.FS, f.store.options.ValueRunBytes = disk, 1<<20
	f.store.reopen()
	f.store.close()
	f.flipTables()
	disk.foreignBytes = disk.countFreeBytes()
	f.store.open()
	f.requireRetainedIndex(true)
	// While the disk is full, the log must stay on record as unmerged, through a refused carry and a restart.
	for range 2 {
		if err := f.store.tryCarry(); !errors.Is(err, ErrDiskFull) || !f.store.HasUnmergedBlocks() || f.store.GetLoss().LostCount > 0 {
			t.Fatalf("the carry returns %v with HasUnmergedBlocks = %t and the loss %+v, expected ErrDiskFull, true and none", err, f.store.HasUnmergedBlocks(), f.store.GetLoss())
		}
		f.store.reopen()
		f.requireRetainedIndex(true)
	}
	disk.foreignBytes = 0
	f.store.MeasureSpace()
	f.store.carry()
	requireSet(t, "merged blocks", slices.Collect(maps.Keys(f.store.listMerged(f.history))), makeSet(blocks))
}

package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/layout"
)

func TestDamageInACachedIndexTableIsFound(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openTestStore(t, makeTestOptions(disk, 1000))
	s.deliver(newHistory(t).blocks, 1)
	requireNoError(t, errors.Join(s.Write(makePut("key", "value")), s.Sync(), s.flushToIndex(), s.CheckFiles(t.Context())))
	s.requireVerified()
	names, err := disk.List("/data/index")
	requireNoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			flipByte(t, disk, "/data/index/"+name, 1)
		}
	}
	if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount == 0 || !s.HasDamagedIndex() {
		t.Errorf("Verify = %+v, %v, expected a damaged index", result, err)
	}
	if err := s.ClassifyError(s.CheckFiles(t.Context())); !errors.Is(err, ErrDamaged) {
		t.Errorf("CheckFiles = %v, expected ErrDamaged", err)
	}
}

func TestBackupOnAFullDiskIsAStorageError(t *testing.T) {
	s := openTestStore(t, makeTestOptions(errorfs.Wrap(vfs.NewCrashableMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, layout.BackupDirectoryName) {
			return syscall.ENOSPC
		}
		return nil
	})), 1000))
	if _, err := s.StartBackup(); !errors.Is(err, ErrStorage) {
		t.Errorf("StartBackup = %v, expected ErrStorage", err)
	}
}

// damageStagingRecord flips a byte in the only record of the last segment that has neither a log position nor a copy.
func (f *sectorFixture) damageStagingRecord() {
	value := f.drawValue(100_000)
	operations := []block.Operation{{Key: []byte("staged"), Value: value}}
	parent := f.history.add(f.t, block.Block{Time: 2, Operations: []block.Operation{{Key: []byte("parent")}}}, f.history.blocks[0].hash)
	f.store.deliver([]*testBlock{f.history.add(f.t, block.Block{Time: 3, Operations: operations}, parent.hash)}, 1)
	requireNoError(f.t, f.store.Sync())
	f.destroyEverywhere(value[50_000:50_032], 0)
}

func TestDamageToARecordWithoutBlocksIsFound(t *testing.T) {
	for _, name := range []string{"backup", "verify"} {
		t.Run(name, func(t *testing.T) {
			f := newSectorFixture(t)
			f.damageStagingRecord()
			if name == "backup" {
				requireNoError(t, f.store.CheckFiles(t.Context()))
			} else if result, err := f.store.Verify(t.Context()); err != nil || result.ProblemCount != 1 {
				t.Fatalf("Verify = %+v, %v, expected 1 problem", result, err)
			}
			if f.store.reopen(); f.store.isSalvaged() || f.store.View().StagedCount != 1 {
				t.Fatalf("salvaged = %t with %d staged blocks, expected false and 1", f.store.isSalvaged(), f.store.View().StagedCount)
			}
		})
	}
}

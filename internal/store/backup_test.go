package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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

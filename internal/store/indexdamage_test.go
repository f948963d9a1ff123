package store

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestFailedFsyncAboveADamagedRecordRequestsARebuild(t *testing.T) {
	t.Parallel()
	var failsSync atomic.Bool
	s := openTestStore(t, makeTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && failsSync.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	})), 1000))
	h := generateChain(t, 20, 10)
	s.deliver(h.blocks, 1)
	s.damagePack(10, false)
	failsSync.Store(true)
	if s.Write(makePut("a", "unsynced")) == nil || s.Write(makePut("a", "refused")) == nil || !s.HasDamagedIndex() || s.CountDamaged() != 1 {
		t.Fatalf("WriteError = %v with %d damaged blocks, expected two failed writes and a request for a rebuild", s.WriteError(), s.CountDamaged())
	}
	requireNoError(t, s.Rebuild(t.Context(), func(rebuilt *Store) error {
		s.Store = rebuilt
		return nil
	}))
	s.deliver(h.blocks[10:11], 1)
	s.carry()
	s.settle()
	write := makePut("a", "accepted")
	if requireNoError(t, s.Write(write)); write.Position < uint64(len(h.blocks)) {
		t.Fatalf("the write has log position %d, expected it to follow all %d blocks", write.Position, len(h.blocks))
	}
	s.requireVerified()
}

func TestRebuildAfterABadSectorResumesOnAFullDisk(t *testing.T) {
	runSeeds(t, 60, func(t *testing.T, random *rand.Rand) {
		h, memory := generateHistory(t, random, 200), vfs.NewMem()
		s := openTestStore(t, makeTestOptions(memory, 300))
		s.deliver(h.blocks, 6)
		s.settle()
		s.close()
		table, _ := findLargestTable(t, memory)
		var hasBadSector atomic.Bool
		var writeBudget atomic.Int64
		writeBudget.Store(1 << 30)
		s.options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			switch kind := operation.Kind; {
			case hasBadSector.Load() && kind == errorfs.OpFileReadAt && operation.Path == table:
				return syscall.EIO
			case (kind == errorfs.OpCreate || kind == errorfs.OpFileWrite || kind == errorfs.OpFileWriteAt) && writeBudget.Add(-1) < 0:
				return syscall.ENOSPC
			default:
				return nil
			}
		}))
		s.options.CacheBytes = 1 // Otherwise Open may cache the whole table.
		s.open()
		hasBadSector.Store(true)
		if result, err := s.Verify(t.Context()); err != nil || result.ProblemCount == 0 || !s.HasDamagedIndex() {
			t.Fatalf("Verify = %+v, %v, expected a damaged index", result, err)
		}
		<-s.IndexDamaged()
		hasBadSector.Store(false)

		damaged := s.Store
		accept := func(rebuilt *Store) error {
			err := errors.Join(rebuilt.PutSettings(Setting{Name: "test"}), rebuilt.Sync())
			if err == nil {
				s.Store = rebuilt
			}
			return err
		}
		for attempt := int64(0); s.Store == damaged; attempt++ {
			writeBudget.Store(random.Int64N(1 + 20*attempt*attempt))
			if err := damaged.Rebuild(t.Context(), accept); err != nil && !errors.Is(damaged.WriteError(), syscall.ENOSPC) || attempt == 0 && err == nil {
				t.Fatalf("attempt %d: Rebuild = %v with WriteError %v, expected ENOSPC", attempt, err, damaged.WriteError())
			}
		}
		writeBudget.Store(1 << 30)
		s.requireStored(h, makeSet(h.blocks))
		s.requireVerified()
	})
}

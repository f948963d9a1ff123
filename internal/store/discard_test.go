package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// failWrite writes the key "failed" while the operations on the log fail for which isFailing holds.
func (f *sectorFixture) failWrite(disk *switchedDisk, isFailing func(errorfs.Op) bool) {
	disk.failIf(func(operation errorfs.Op) bool {
		return strings.HasPrefix(operation.Path, "/data/log") && isFailing(operation)
	})
	if err := f.store.Write(makePut("failed", "value")); !errors.Is(err, ErrOutcomeUnknown) {
		f.t.Fatalf("Write = %v, expected ErrOutcomeUnknown", err)
	}
}

// The header of the next segment excludes the write, but a checkpoint or damage can remove that segment.
func TestFailedWriteStaysAbsentWithoutTheNextSegment(t *testing.T) {
	for name, isErasureFailing := range map[string]bool{"erased at once": false, "erased by a retry": true} {
		t.Run(name, func(t *testing.T) {
			f, disk := newSwitchedFixture(t)
			f.put(100)
			f.failWrite(disk, isSync)
			disk.failIf(func(operation errorfs.Op) bool { return isErasureFailing && operation.Kind == errorfs.OpFileWriteAt })
			_, _ = f.store.Maintain() // It fails with the erasure.
			disk.intercept.Store(nil)
			f.store.settle()
			f.store.close()
			requireNoError(t, errors.Join(f.disk.Remove(f.listFiles("/data/log")[2]), f.disk.RemoveAll("/data/index")))
			f.store.open()
			f.store.requireVersionCount("failed", 0)
			f.store.requireStored(f.history, makeSet(f.history.blocks))
		})
	}
}

func TestWriteWhoseCopyFailedStaysAbsentAfterAKill(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(100)
	var writeCount atomic.Int64
	recordOffset := f.store.writer.Offset()
	f.failWrite(disk, func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileWriteAt && operation.Offset < recordOffset && writeCount.Add(1) == 1
	})
	s := openTestStore(t, makeTestOptions(cloneDurably(t, f.disk), 1000))
	s.requireVersionCount("failed", 0)
	f.requireNothingLost(s, "a failed copy")
}

// The disk has the same bytes as after a kill between a successful fsync and the acknowledgement, when a reader or a peer may have seen the write.
func TestWriteWithAnUnknownOutcomeAppearsIfTheDiskRefusesItsErasure(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(100)
	f.failWrite(disk, isSync)
	disk.failIf(func(operation errorfs.Op) bool { return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite })
	_, _ = f.store.Maintain() // It fails.
	s := openTestStore(t, makeTestOptions(cloneDurably(t, f.disk), 1000))
	disk.intercept.Store(nil)
	f.store.settle()
	if live, err := s.FindVersions([]byte("failed")); err != nil || len(live) == 0 {
		t.Fatalf("FindVersions = %v, %v, expected the write", live, err)
	}
}

package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// isFailedWriteVisible makes a write of a new writer after those of writerCount others, while the
// last-write file cannot be created, nor written from writableBytes on. The log has room.
func isFailedWriteVisible(t *testing.T, writerCount int, writableBytes int64) bool {
	t.Helper()
	f, disk := newSwitchedFixture(t)
	for range writerCount {
		f.store.hasClockJumped.Store(true)
		f.put(10)
	}
	disk.failIf(func(operation errorfs.Op) bool {
		return strings.Contains(operation.Path, layout.LastWriteFileName) &&
			(operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWriteAt && operation.Offset >= writableBytes)
	})
	defer disk.intercept.Store(nil)
	f.store.hasClockJumped.Store(true)
	writeError := f.store.Write(makePut("failed", "value"))
	if !errors.Is(writeError, ErrStorage) {
		requireNoError(t, writeError)
	}
	live, err := f.store.FindVersions([]byte("failed"))
	requireNoError(t, err)
	return writeError != nil && len(live) > 0
}

func TestKnownFaultFailedWriteTakesEffectOnAFullCopyOnWriteDisk(t *testing.T) {
	knownfault.ExpectFailure(t, !isFailedWriteVisible(t, 0, 0), "a write has returned ErrStorage and is visible")
}

func TestKnownFaultFailedWriteOfAFifthWriterTakesEffectOnAFullDisk(t *testing.T) {
	t.Run("second writer", func(t *testing.T) {
		if isFailedWriteVisible(t, 1, sectorFileBytes) {
			t.Fatal("a write fails and takes effect although its sector is allocated")
		}
	})
	t.Run("fifth writer", func(t *testing.T) {
		knownfault.ExpectFailure(t, !isFailedWriteVisible(t, sectorFileBytes/fileSectorBytes, sectorFileBytes), "a write has returned ErrStorage and is visible")
	})
}

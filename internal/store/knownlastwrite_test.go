package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// The log has room for the record, and the overwrite of the last-write file then has none.
func TestKnownFaultFailedWriteTakesEffectOnAFullCopyOnWriteDisk(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	disk.failIf(func(operation errorfs.Op) bool {
		return strings.Contains(operation.Path, layout.LastWriteFileName) && (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWriteAt)
	})
	defer disk.intercept.Store(nil)
	writeError := f.store.Write(makePut("failed", "value"))
	if !errors.Is(writeError, ErrStorage) {
		requireNoError(t, writeError)
	}
	live, err := f.store.FindVersions([]byte("failed"))
	requireNoError(t, err)
	knownfault.ExpectFailure(t, writeError == nil || len(live) == 0, "a write has returned ErrStorage and is visible")
}

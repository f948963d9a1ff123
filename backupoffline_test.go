package dagkv_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/store/layout"
)

// getSharedLocalBytes returns the size of the own writes that may have left an offline tablet. isKnown is false until the replica's next tick after an export.
func getSharedLocalBytes(node *dagkv.Node) (size uint64, isKnown bool) {
	replica := reflect.ValueOf(node).Elem().FieldByName("replica").Elem()
	mutex := (*sync.Mutex)(replica.FieldByName("mutex").Addr().UnsafePointer())
	mutex.Lock()
	defer mutex.Unlock()
	view := replica.FieldByName("readiness").FieldByName("offline").FieldByName("sharedView")
	if view.IsNil() {
		return 0, false
	}
	return view.Elem().FieldByName("LocalBytes").Uint(), true
}

func TestOnlyAStartedBackupCountsAsSendingOfflineWrites(t *testing.T) {
	fleet := newTestFleet(t)
	tablet := fleet.openReady("tablet", identity.RoleTablet)
	waitForSharedBytes := func() (size uint64) {
		waitUntil(t, "the offline period starts", func() (isKnown bool) {
			size, isKnown = getSharedLocalBytes(tablet)
			return isKnown
		})
		return size
	}
	initialSize := waitForSharedBytes()
	putValue(t, tablet, "order/1", "done")

	linkDirectory := filepath.Join(fleet.options["tablet"].DataDirectory, layout.BackupDirectoryName)
	requireNoError(t, os.WriteFile(linkDirectory, nil, 0o600))
	if err := tablet.Backup(t.Context(), io.Discard); !errors.Is(err, dagkv.ErrStorage) {
		t.Fatalf("Backup = %v, expected ErrStorage", err)
	}
	if size := waitForSharedBytes(); size != initialSize {
		t.Errorf("%d shared bytes after a failed backup, expected %d", size, initialSize)
	}
	requireNoError(t, os.Remove(linkDirectory))
	takeBackup(t, tablet)
	if size := waitForSharedBytes(); size <= initialSize {
		t.Errorf("%d shared bytes after a backup, expected more than %d", size, initialSize)
	}
}

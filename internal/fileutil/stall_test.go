package fileutil

import (
	"path/filepath"
	"testing"
	"testing/synctest"
)

func TestSetSyncStalledHoldsOnlyItsDirectory(t *testing.T) {
	stalled, other := t.TempDir(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		SetSyncStalled(stalled, true)
		result := make(chan error, 1)
		go func() { result <- WriteFile(Disk, filepath.Join(stalled, "file"), nil) }()
		if err := WriteFile(Disk, filepath.Join(other, "file"), nil); err != nil {
			t.Error(err)
		}
		if synctest.Wait(); len(result) > 0 {
			t.Error("a write to the stalled directory returned")
		}
		SetSyncStalled(stalled, false)
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
}

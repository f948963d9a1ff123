package fileutil

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The restored directory has the modification time of the original, and on ext4 usually its inode number.
func TestChmodIsNoCopyWithoutBirthTimes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "anchor")
	readAfter := func(changes ...error) Stamp {
		t.Helper()
		stamp, err := readStampWithoutBirthTime(path)
		if err = errors.Join(append(changes, err)...); err != nil {
			t.Fatal(err)
		}
		return stamp
	}
	original := readAfter(os.Mkdir(path, 0o700))
	if original.Generation == 0 {
		t.Skip("this file system reports no generation numbers")
	}
	changed := original
	for changed.ChangeNanos == original.ChangeNanos {
		changed = readAfter(os.Chmod(path, 0o750)) //nolint:gosec // As an operator may.
	}
	if !original.IsSameFile(changed) {
		t.Errorf("after a chmod, %+v counts as a copy of %+v", changed, original)
	}
	modifiedAt := time.Unix(0, original.BirthNanos)
	if restored := readAfter(os.Remove(path), os.Mkdir(path, 0o700), os.Chtimes(path, modifiedAt, modifiedAt)); original.IsSameFile(restored) {
		t.Errorf("after a restore, %+v counts as the original %+v", restored, original)
	}
}

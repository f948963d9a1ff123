package snapshot

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Commit caf0db8 wrote the fixture: an empty tablet's download with compact chunks, which lacks the last chunk.
func TestCompactDownloadOfTheSecondReleaseStartsAgain(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", "caf0db8", "download"))))
	if _, err := Resume(vfs.Default, directory, openReplica(t, "tablet", vfs.NewMem()).Store); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Resume = %v, expected fs.ErrNotExist", err)
	}
}

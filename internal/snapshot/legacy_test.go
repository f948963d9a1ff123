package snapshot

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
)

// Commit caf0db8 wrote the fixture: a sender, and an empty tablet's download from it that lacks the last chunk. The compact chunks
// have every kind of scalar, and one has more columns and shapes than the coder keeps apart.
func TestCompactDownloadOfTheSecondReleaseResumesAndInstalls(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", "caf0db8"))))
	opened, err := store.Open(store.Options{Directory: filepath.Join(directory, "sender"), Manual: true})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, opened.Close()) })
	relay, tablet := &replica{Store: opened, t: t, name: "relay"}, openReplica(t, "tablet", vfs.NewMem())
	download, err := Resume(vfs.Default, filepath.Join(directory, "download"), tablet.Store)
	requireNoError(t, err)
	c := relay.openSender().connect(download)
	c.isExclusive = true
	c.onChunk = func(chunk *Chunk) error {
		if len(chunk.Versions) > 0 && string(chunk.Versions[0].Key) < "z/" {
			t.Errorf("key %q is downloaded again", chunk.Versions[0].Key)
		}
		return nil
	}
	requireNoError(t, c.run())
	tablet.install(download)
	requireEqualLines(t, "the tablet", tablet.describe(), relay.describe())
}

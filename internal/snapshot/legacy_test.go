package snapshot

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
	"github.com/norvane/dagkv/internal/store"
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

// A new tablet has staged the first blocks of a key when it takes a snapshot, whose hole then covers them by their zero dot.
func TestStagedFormat1BlockRevivesNoPurgedKey(t *testing.T) {
	t.Parallel()
	relay, tablet := openFounder(t, "relay"), openReplica(t, "tablet", vfs.NewMem())
	relay.writeBlock(0, 0, 1, "order", "deleted")
	unsent := relay.clone("unsent")
	unsent.writeBlock(0, 0, 100, "other", "unsent")
	tablet.pullRange(unsent, store.Range{First: 1, End: unsent.View().End})
	requireNoError(t, relay.Write(&store.Write{Author: relay.name, Now: time.UnixMilli(2), Operations: []store.Operation{{Key: []byte("order"), Deleted: true}}}))
	operations, _, err := relay.FindPurges(nil, relay.View().End)
	requireNoError(t, errors.Join(err, relay.Write(&store.Write{Author: relay.name, Operations: operations, PurgeSigner: purgeprooftest.Signer{IsRelay: true}})))

	tablet.mergeState(relay, true)
	if tablet.finishMaintenance(); tablet.hasValue("deleted") || !tablet.hasValue("unsent") {
		t.Errorf("the versions are %q, expected only the write that is later than the purged tombstone", tablet.listVersions())
	}
}

// The tablet was away since before the delete. Its hole covers that block of format 1, so it merges the purge without the tombstone.
func TestPurgeOfASkippedFormat1DeleteRevivesNoValue(t *testing.T) {
	t.Parallel()
	relay := openFounder(t, "relay")
	relay.writeBlock(0, 0, 1, "order", "deleted")
	relay.writeBlock(0, 0, 1, "other", "kept")
	tablet := relay.copyPruned("tablet")
	live, err := relay.FindVersions([]byte("order"))
	requireNoError(t, err)
	relay.mergeOperation(block.Dot{}, 2, block.Operation{Key: []byte("order"), Deleted: true, Supersedes: []block.Version{live[0].Version}})
	operations, _, err := relay.FindPurges(nil, relay.View().End)
	requireNoError(t, errors.Join(err, relay.Write(&store.Write{Author: relay.name, Operations: operations, PurgeSigner: purgeprooftest.Signer{IsRelay: true}})))
	relay.collectAll()

	tablet.pull(relay)
	tablet.verifyState(relay)
	if relay.verifyState(tablet); relay.hasValue("deleted") || tablet.hasValue("deleted") || !tablet.hasValue("kept") {
		t.Errorf("the versions are %q on the relay and %q on the tablet, expected only the kept value", relay.listVersions(), tablet.listVersions())
	}
}

package compatibility

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
)

// secondRelease names the fixtures that commit caf0db8 wrote. Those of v2 have the same format, and are from before that release.
const secondRelease = "caf0db8"

func copySecondRelease(t *testing.T, name string) string {
	t.Helper()
	return copyDirectory(t, filepath.Join("testdata", secondRelease, name))
}

// The two stores have equal heads. The inexact one has kept the first of two versions of the key "order".
func TestStoreThatTheSecondReleaseLeftInexactIsRepaired(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	open := func(name string, role identity.Role, peers ...string) *dagkv.Node {
		node, err := dagkv.Open(dagkv.Options{
			DataDirectory: copySecondRelease(t, name), CredentialsFile: fleet.Enroll(t, name, role), ListenAddress: "127.0.0.1:0",
			Peers: peers, DisableDiscovery: true, DisableMDNS: true, ForceReady: true,
		})
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, node.Close()) })
		return node
	}
	if offline := openNode(t, copySecondRelease(t, "inexact")); strings.Count(describeKey(t, offline, "order"), "\n") != 2 {
		t.Fatalf("the versions are\n%sexpected two", describeKey(t, offline, "order"))
	}
	relay := open("exact", identity.RoleRelay)
	tablet := open("inexact", identity.RoleTablet, relay.Address())
	for deadline := time.Now().Add(time.Minute); strings.Count(describeKey(t, tablet, "order"), "\n") > 1; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the tablet still has the superseded version: %+v", tablet.Status())
		}
	}
	keys := []string{"order", "other"}
	if actual, expected := describeKeys(t, tablet, keys), describeKeys(t, relay, keys); actual != expected || strings.Count(actual, "\n") != 2 {
		t.Errorf("the tablet has the versions\n%sexpected one for each key, like the relay:\n%s", actual, expected)
	}
}

func TestDownloadOfTheSecondReleaseStartsAgain(t *testing.T) {
	receiver, err := store.Open(store.Options{Directory: copySecondRelease(t, "receiver"), Manual: true})
	requireNoError(t, err)
	if _, err := snapshot.Resume(vfs.Default, copySecondRelease(t, "download"), receiver); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Resume = %v, expected fs.ErrNotExist", err)
	}
	requireNoError(t, receiver.Close())
}

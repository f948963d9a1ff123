package compatibility

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func waitForStatus(t *testing.T, node *dagkv.Node, description string, holds func(dagkv.Status) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(node.Status()); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("expected %s, and the status is %+v", description, node.Status())
		}
	}
}

// Each tablet of testdata/v2/unreplicated made five offline writes, and has no outbox. Three of those of "copies" are
// in a copy file. Those of "orphans" were salvaged without their parent, which the relay has.
func TestUnreplicatedWritesOfFormat2ReachARelay(t *testing.T) {
	for _, test := range []struct {
		name     string
		hasIndex bool
	}{{"copies", true}, {"copies", false}, {"orphans", true}, {"orphans", false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			fleet := identitytest.NewFleet(t)
			makeNodeOptions := func(name string, role identity.Role) dagkv.Options {
				return dagkv.Options{
					DataDirectory: copyDirectory(t, filepath.Join("testdata", "v2", "unreplicated", name)), CredentialsFile: fleet.Enroll(t, name, role),
					ListenAddress: "127.0.0.1:0", DisableDiscovery: true, DisableMDNS: true, ForceReady: true,
				}
			}
			relay, err := dagkv.Open(makeNodeOptions("relay", identity.RoleRelay))
			requireNoError(t, err)
			t.Cleanup(func() { requireNoError(t, relay.Close()) })
			var history bytes.Buffer
			requireNoError(t, errors.Join(relay.WaitUntilReady(t.Context()), relay.ExportHistory(t.Context(), &history)))

			options := makeNodeOptions(test.name, identity.RoleTablet)
			if !test.hasIndex {
				requireNoError(t, os.RemoveAll(filepath.Join(options.DataDirectory, "index")))
			}
			offline, err := dagkv.Open(options)
			requireNoError(t, err)
			_, err = offline.ImportHistory(t.Context(), &history)
			requireNoError(t, err)
			waitForStatus(t, offline, "five unreplicated writes", func(status dagkv.Status) bool { return status.UnreplicatedBlocks == 5 })
			requireNoError(t, offline.Close())

			options.Peers = []string{relay.Address()}
			tablet, err := dagkv.Open(options)
			requireNoError(t, err)
			t.Cleanup(func() { requireNoError(t, tablet.Close()) })
			waitForStatus(t, tablet, "a confirmation", func(status dagkv.Status) bool { return status.UnreplicatedBlocks == 0 })
			if actual := relay.Status(); actual.MergedBlocks != 7 || tablet.Status().LostBlocks > 0 {
				t.Errorf("the relay has %d blocks and the tablet has lost %d, expected 7 and 0", actual.MergedBlocks, tablet.Status().LostBlocks)
			}
		})
	}
}

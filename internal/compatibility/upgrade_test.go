package compatibility

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

// The tablet of testdata/v1/snapshot made four offline writes, installed the state of testdata/v1/relay, and made two more.
func listOfflineKeys() []string {
	return []string{"offline/checkpoint", "offline/moved", "offline/overwritten"}
}

func describeKeys(t *testing.T, node *dagkv.Node, keys []string) string {
	t.Helper()
	var lines strings.Builder
	for _, key := range keys {
		lines.WriteString(describeKey(t, node, key))
	}
	return lines.String()
}

func readSnapshotState(t *testing.T) string {
	t.Helper()
	state, err := os.ReadFile(filepath.Join("testdata", "v1", "snapshot.txt"))
	requireNoError(t, err)
	return string(state)
}

func TestTabletAfterAVersion1Snapshot(t *testing.T) {
	restored := t.TempDir()
	requireNoError(t, dagkv.Restore(restored, openFile(t, "testdata", "v1", "snapshot.tar")))
	for _, node := range []*dagkv.Node{openCopy(t, filepath.Join("testdata", "v1", "snapshot")), openNode(t, restored)} {
		if actual, expected := describeKeys(t, node, append(listKeys(), listOfflineKeys()...)), readSnapshotState(t); actual != expected {
			t.Errorf("the state is\n%s\nexpected\n%s", actual, expected)
		}
		if status := node.Status(); status.UnreplicatedBlocks != 6 || status.StagedBlocks != 2 || status.MergedBlocks != 6 {
			t.Errorf("Status = %+v, expected 2 staged blocks, and 6 unreplicated carriers of unsent writes", status)
		}
		if report, err := node.Verify(t.Context()); err != nil || !report.OK {
			t.Errorf("Verify = %+v, %v, expected no problem", report, err)
		}
	}
}

// Each node writes once before it connects. An empty name is an empty directory.
func TestUpgradedNodesConvergeAndKeepUnreplicatedWrites(t *testing.T) {
	for _, names := range [][2]string{{"relay", "snapshot"}, {"pruned", "snapshot"}, {"snapshot", "pruned"}, {"snapshot", ""}} {
		t.Run(fmt.Sprintf("%s+%s", names[0], names[1]), func(t *testing.T) {
			t.Parallel()
			fleet, keys := identitytest.NewFleet(t), append(listKeys(), listOfflineKeys()...)
			var nodes []*dagkv.Node
			var writtenKeys []string
			for _, name := range names {
				options, role := dagkv.Options{DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", DisableDiscovery: true, DisableMDNS: true}, identity.RoleTablet
				if name == "relay" {
					role = identity.RoleRelay
				}
				if options.CredentialsFile = fleet.Enroll(t, "upgraded"+name, role); name != "" {
					options.DataDirectory, options.ForceReady = copyDirectory(t, filepath.Join("testdata", "v1", name)), true
					offline, err := dagkv.Open(options)
					requireNoError(t, err)
					_, err = offline.Put(t.Context(), "upgraded/"+name, []byte("value"))
					requireNoError(t, errors.Join(err, offline.Close()))
					writtenKeys = append(writtenKeys, "upgraded/"+name)
				}
				if len(nodes) > 0 {
					options.Peers = []string{nodes[0].Address()}
				}
				node, err := dagkv.Open(options)
				requireNoError(t, err)
				t.Cleanup(func() { requireNoError(t, node.Close()) })
				nodes = append(nodes, node)
			}
			for deadline := time.Now().Add(time.Minute); nodes[0].Status().HeadsDigest != nodes[1].Status().HeadsDigest; time.Sleep(5 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the nodes do not converge:\n%+v\n%+v", nodes[0].Status(), nodes[1].Status())
				}
			}
			for _, node := range nodes {
				requireNoError(t, node.WaitUntilReady(t.Context()))
				if actual, expected := describeKeys(t, node, keys), readSnapshotState(t); actual != expected {
					t.Errorf("the state is\n%s\nexpected\n%s", actual, expected)
				}
				if written := describeKeys(t, node, writtenKeys); strings.Count(written, "\n") != len(writtenKeys) {
					t.Errorf("the keys %v have the versions\n%s\nexpected one each", writtenKeys, written)
				}
			}
		})
	}
}

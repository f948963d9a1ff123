package dagkv_test

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/revocation"
	"github.com/norvane/dagkv/internal/statement/storage"
)

func TestNodeIsNotCurrentBeforeAnAnnouncement(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	credentials, err := identity.LoadCredentials(fleet.authority.Enroll(t, "silent", identity.RoleRelay))
	requireNoError(t, err)
	revocations, err := revocation.Open(revocation.Config{Credentials: credentials, FS: vfs.NewMem(), ControlDirectory: "control", InboxDirectories: []string{"/"}})
	requireNoError(t, err)
	received := make(chan error, 1)
	silent, err := overlay.Open(overlay.Config{
		Credentials: credentials, Revocations: revocations, Statements: new(storage.Store), StateDirectory: t.TempDir(), Seeds: []string{relay.Address()}, DisableDiscovery: true,
	})
	requireNoError(t, err)
	silent.AddMesh(overlay.MeshConfig{
		Dataset: dagkv.DefaultDataset,
		Serve: func(ctx context.Context, link *overlay.Link) error {
			_, err := link.Receive()
			select {
			case received <- err:
			default:
			}
			<-ctx.Done()
			return err
		},
	})
	err = <-received
	status := relay.Status()
	requireNoError(t, errors.Join(err, silent.Close()))
	if status.Health.Code == dagkv.HealthCurrent || slices.ContainsFunc(status.Peers, func(peer dagkv.PeerStatus) bool { return peer.Connected }) {
		t.Errorf("status = %+v, expected no connected peer", status)
	}
}

func TestReplicatedBlocksEndAtTheOldestUnreplicatedWrite(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, tablet.WaitForRelay(newTestContext(t), putValue(t, tablet, "online", "1").Block))
	requireNoError(t, relay.Close())
	for range 3 {
		if status := tablet.Status(); status.ReplicatedBlocks != 2 {
			t.Fatalf("%d of %d blocks are replicated, expected 2", status.ReplicatedBlocks, status.MergedBlocks)
		}
		putValue(t, tablet, "offline", "1")
	}
}

func TestCaptivePortalIsNotTakenForAnOlderNode(t *testing.T) {
	portal := httptest.NewUnstartedServer(http.NotFoundHandler())
	portal.Config.ErrorLog = log.New(io.Discard, "", 0)
	portal.StartTLS()
	defer portal.Close()
	tablet, err := dagkv.Open(dagkv.Options{
		DataDirectory: t.TempDir(), CredentialsFile: newTestFleet(t).authority.Enroll(t, "tablet", identity.RoleTablet),
		Peers: []string{portal.Listener.Addr().String()}, DisableDiscovery: true,
	})
	requireNoError(t, err)
	defer tablet.Close()
	waitUntil(t, "the dial has failed", func() bool { return len(tablet.Status().Peers) > 0 })
	if status := tablet.Status(); status.Peers[0].Refusal != dagkv.RefusalNotDagkv || !strings.Contains(status.Health.Action, "captive portal") {
		t.Errorf("status = %+v, expected the refusal not_dagkv and advice about a portal", status)
	}
}

package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func TestRevocationSpreadsAndPersists(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	first := fleet.startNode("first", identity.RoleRelay)
	second := fleet.startNode("second", identity.RoleRelay, first)
	stolen := fleet.startNode("stolen", identity.RoleTablet, second)
	operator := fleet.startNode("operator", identity.RoleTablet, first)
	waitForPeers(t, stolen, "first", "second")

	requireNoError(t, operator.AddRevocation(fleet.Revoke(t, "stolen")))
	waitForPeers(t, first, "operator", "second")
	waitForPeers(t, second, "first", "operator")
	waitForFailure(t, stolen, `"stolen" is revoked`)

	for _, node := range []*testNode{operator, first, second} {
		node.stop(t)
	}
	serveCount := second.getServeCount()
	waitForFailure(t, second.start(t), `device "stolen" was revoked`)
	if second.getServeCount() != serveCount {
		t.Error("the restarted relay served the revoked tablet")
	}
}

func TestRevocationsMergeOnConnect(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	relay.proxy.setTarget("")
	tablet := fleet.startNode("tablet", identity.RoleTablet, relay)
	var batches [2][]byte
	for index := range 200 {
		name := fmt.Sprint("lost-", index)
		fleet.Enroll(t, name, identity.RoleTablet)
		batches[index%2] = append(batches[index%2], fleet.Revoke(t, name)...)
	}
	requireNoError(t, relay.AddRevocation(batches[0]))
	requireNoError(t, tablet.AddRevocation(batches[1]))
	relay.proxy.setTarget(relay.Address())
	waitUntil(t, "both nodes hold the union", func() bool { return len(relay.ListRevocations()) == 200 && len(tablet.ListRevocations()) == 200 })

	// Equal sets cost only the digest in the hello.
	tablet.stop(t)
	waitForDelivery(t, relay, tablet.start(t), "frame")
	if received, _ := tablet.ByteCounts(); received > 8000 {
		t.Errorf("a reconnect with equal revocations received %d bytes", received)
	}
}

func TestAddRevocationRejectsInvalidInput(t *testing.T) {
	t.Parallel()
	relay := newTestFleet(t).startNode("relay", identity.RoleRelay)
	foreign := identitytest.NewFleet(t)
	foreign.Enroll(t, "tablet", identity.RoleTablet)
	for _, data := range [][]byte{nil, []byte("tablet"), foreign.Revoke(t, "tablet")} {
		if err := relay.AddRevocation(data); !errors.Is(err, ErrInvalidRevocation) || len(relay.ListRevocations()) > 0 {
			t.Errorf("AddRevocation(%q) returned %v", data, err)
		}
	}
}

func TestAddRevocationReportsDiskFailure(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	fleet.Enroll(t, "tablet", identity.RoleTablet)
	revocation, endFault := fleet.Revoke(t, "tablet"), failRevocationSaves(t, relay)
	if err := relay.AddRevocation(revocation); err == nil {
		t.Fatal("AddRevocation succeeded without saving")
	}
	endFault()
	requireNoError(t, relay.AddRevocation(revocation))
	if count := relay.countSavedRevocations(t); count != 1 {
		t.Errorf("the retry saved %d revocations, expected 1", count)
	}
}

func TestRelayRenewsCertificate(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, relay)
	path := fleet.EnrollAt(t, "tablet", identity.RoleTablet, time.Now().Add(-identity.TabletLifetime+year/2))
	original, err := os.ReadFile(path)
	requireNoError(t, err)
	tablet.settings.CredentialsFile = path
	tablet.settings.now = func() time.Time { return time.Unix(0, 0) }
	tablet.start(t)
	waitUntil(t, "the credentials file is renewed", func() bool {
		return time.Until(identitytest.LoadCredentials(t, path).ExpiryTime()) > identity.TabletLifetime-year/2
	})
	for _, secret := range []string{path, filepath.Join(tablet.settings.StateDirectory, renewalFileName)} {
		if info, err := os.Stat(secret); err != nil || runtime.GOOS != "windows" && info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", secret, info, err)
		}
	}

	// A year later the enrolment has expired. Either copy of the renewal suffices.
	relay.stop(t)
	tablet.stop(t)
	relay.settings.now = func() time.Time { return time.Now().Add(year) }
	relay.start(t)
	stateDirectory := tablet.settings.StateDirectory
	tablet.settings.StateDirectory = t.TempDir()
	waitForDelivery(t, tablet.start(t), relay, "from the credentials file")
	tablet.stop(t)
	requireNoError(t, os.WriteFile(path, original, 0o600))
	tablet.settings.StateDirectory = stateDirectory
	waitForDelivery(t, tablet.start(t), relay, "from the state directory")
	tablet.stop(t)

	requireNoError(t, os.WriteFile(path, original, 0o600))
	tablet.settings.StateDirectory = t.TempDir()
	waitForFailure(t, tablet.start(t), "expiry time")
	waitForFailure(t, relay, `certificate of "tablet" expired`)
}

func TestRoutineDropsLogNothing(t *testing.T) {
	t.Parallel()
	var output bytes.Buffer
	fleet := newTestFleet(t)
	relay := fleet.prepareNode("relay", identity.RoleRelay)
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, relay)
	relay.settings.Logger = slog.New(slog.NewTextHandler(&output, nil))
	tablet.settings.Logger = relay.settings.Logger
	tablet.start(t)
	for round := range 3 {
		waitForDelivery(t, tablet, relay.start(t), fmt.Sprint(round))
		relay.stop(t)
	}
	tablet.stop(t)
	if output.Len() > 0 {
		t.Errorf("the logs are not empty:\n%s", &output)
	}
}

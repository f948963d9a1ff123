package dagkv_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/overlay"
	"github.com/norvane/dagkv/internal/revocation"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/statement/storage"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
	"github.com/norvane/dagkv/internal/topology"
)

// modifiedDevice keeps its mesh whatever its grant says. It takes statements unverified, so it can present any.
type modifiedDevice struct {
	*overlay.Overlay
	statements *storage.Store
	mesh       *overlay.Mesh
	frameCount atomic.Int64
}

func startModifiedDevice(t *testing.T, credentialsFile string, statements []byte, seeds ...string) *modifiedDevice {
	t.Helper()
	credentials := identitytest.LoadCredentials(t, credentialsFile)
	revocations, err := revocation.Open(revocation.Config{Credentials: credentials, FS: vfs.NewMem(), ControlDirectory: "control", InboxDirectories: []string{"/"}})
	requireNoError(t, err)
	d := new(modifiedDevice)
	d.statements, err = storage.Open(storage.Config{Credentials: credentials, FS: vfs.NewMem(), ControlDirectory: "control", InboxDirectory: "/"})
	parsed, parseError := statement.ParsePEM(statements)
	requireNoError(t, errors.Join(err, parseError))
	d.statements.Set.Add(parsed...)
	d.Overlay, err = overlay.Open(overlay.Config{
		Credentials: credentials, Revocations: revocations, Statements: d.statements, StateDirectory: t.TempDir(),
		ListenAddress: "127.0.0.1:0", Seeds: seeds, DisableDiscovery: true,
	})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, d.Close()) })
	d.StartAccepting()
	return d
}

// countFrames adds a mesh that counts the sync frames which it receives.
func (d *modifiedDevice) countFrames(dataset string) {
	d.mesh = d.AddMesh(overlay.MeshConfig{Dataset: dataset, Serve: func(_ context.Context, link *overlay.Link) error {
		for {
			if _, err := link.Receive(); err != nil {
				return err
			}
			d.frameCount.Add(1)
		}
	}})
}

func (d *modifiedDevice) waitForRefusal(t *testing.T) {
	t.Helper()
	waitUntil(t, "the device is refused", func() bool {
		return slices.ContainsFunc(d.mesh.ListFailures(), func(failure topology.Failure) bool { return errors.Is(failure.Error, overlay.ErrNoGrant) })
	})
}

func TestDeviceWithoutAValidGrantReceivesNothing(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	descriptor := fleet.signDescriptor("north", relay)
	fleet.createDataset("south", relay)
	credentialsFiles := map[string]string{}
	for _, name := range []string{"none", "old", "foreign", "borrowed", "owner", "other-dataset", "all"} {
		credentialsFiles[name] = fleet.authority.Enroll(t, name, identity.RoleTablet)
	}
	foreign := &testFleet{t: t, authority: identitytest.NewFleet(t)}
	foreign.authority.Enroll(t, "foreign", identity.RoleTablet)
	foreign.authority.Enroll(t, "relay", identity.RoleRelay)
	foreign.signDescriptor("north", relay)
	grants := map[string][]byte{
		"none": nil, "old": fleet.signGrants(makeGrant("old", "north")), "foreign": foreign.signGrants(makeGrant("foreign", "north")),
		"borrowed": fleet.signGrants(makeGrant("owner", "north")), "other-dataset": fleet.signGrants(makeGrant("other-dataset", "south")),
		"all": fleet.signGrants(makeGrant("all", "*")),
	}
	requireNoError(t, relay.AddStatement(slices.Concat(descriptor, fleet.signGrants(authority.GrantRequest{Device: "old", Force: true}))))
	for name, grant := range grants {
		device := startModifiedDevice(t, credentialsFiles[name], slices.Concat(grant, descriptor))
		device.countFrames("north")
		if device.waitForRefusal(t); device.frameCount.Load() > 0 {
			t.Errorf("%s has received %d frames", name, device.frameCount.Load())
		}
	}
	// The relay has not seen this grant before.
	owner := startModifiedDevice(t, credentialsFiles["owner"], grants["borrowed"])
	owner.countFrames("north")
	waitUntil(t, "the owner of the grant is served", func() bool { return owner.frameCount.Load() > 0 })
}

func TestDeviceThatHasLeftIsRefused(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset("north", relay)
	tablet, _ := fleet.openGranted("tablet", "north", relay)
	grant := fleet.signGrants(makeGrant("tablet", "north"))
	fleet.addGrant(relay, "tablet")
	waitForDatasets(t, tablet, "default:write")
	device := startModifiedDevice(t, fleet.options["tablet"].CredentialsFile, grant)
	device.countFrames("north")
	device.waitForRefusal(t)
}

// The modified device has no connection to a relay, and so keeps presenting its old grant.
func TestTabletSendsNothingToANeighbourWithAnOldGrant(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset(dagkv.DefaultDataset, relay)
	strangerFile, neighbourFile := fleet.authority.Enroll(t, "stranger", identity.RoleTablet), fleet.authority.Enroll(t, "neighbour", identity.RoleTablet)
	stranger := startModifiedDevice(t, strangerFile, fleet.signGrants(makeGrant("stranger")))
	neighbour := startModifiedDevice(t, neighbourFile, fleet.signGrants(makeGrant("neighbour", dagkv.DefaultDataset)))
	stranger.countFrames(dagkv.DefaultDataset)
	neighbour.countFrames(dagkv.DefaultDataset)
	tablet, _ := fleet.openGranted("tablet", dagkv.DefaultDataset, relay)
	requireNoError(t, tablet.Close())
	fleet.configure = func(options *dagkv.Options) {
		options.Peers = append(options.Peers, stranger.Address(), neighbour.Address())
	}
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	waitForRefusal := func(name string) {
		waitUntil(t, name+" is refused", func() bool {
			return slices.ContainsFunc(tablet.Status().Peers, func(peer dagkv.PeerStatus) bool { return peer.Name == name && peer.Refusal == dagkv.RefusalGrant })
		})
	}
	if waitForRefusal("stranger"); stranger.frameCount.Load() > 0 {
		t.Errorf("the stranger has received %d frames", stranger.frameCount.Load())
	}
	waitUntil(t, "the neighbour is served", func() bool { return neighbour.frameCount.Load() > 0 })
	requireNoError(t, relay.AddStatement(fleet.signGrants(authority.GrantRequest{Device: "neighbour", Force: true})))
	waitForRefusal("neighbour")
}

// serveStore syncs the store in directory as the dataset, with no regard to the device's grant.
func (d *modifiedDevice) serveStore(t *testing.T, name, dataset, directory string) *store.Store {
	t.Helper()
	replicaStore, err := store.Open(store.Options{Directory: directory, Author: name})
	requireNoError(t, err)
	replica, err := syncer.New(time.Now(), syncer.Config{Name: name, Store: replicaStore, FS: fileutil.Disk, Directory: t.TempDir(), RunID: 1})
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		replica.Run(ctx)
	}()
	d.mesh = d.AddMesh(overlay.MeshConfig{Dataset: dataset, Serve: func(ctx context.Context, link *overlay.Link) error {
		_, err := replica.Serve(ctx, syncer.Peer{Name: link.PeerName(), IsRelay: true}, link)
		return err
	}})
	t.Cleanup(func() {
		d.mesh.Close()
		cancel()
		<-stopped
		replica.Close()
		requireNoError(t, replicaStore.Close())
	})
	return replicaStore
}

func TestWritesOfAModifiedReaderReachNobody(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	catalogue := fleet.createDataset("catalogue", relay)
	reader, dataset := fleet.openGranted("reader", "catalogue", relay)
	requireNoError(t, reader.SetSyncMode(dagkv.SyncOff))
	putValue(t, dataset, "forged", "value")
	requireNoError(t, reader.Close())
	request := makeGrant("reader", "catalogue:read")
	request.Force = true
	grant := fleet.signGrants(request)
	requireNoError(t, relay.AddStatement(grant))

	walkCount := catalogue.Status().Counters.WalksStarted
	device := startModifiedDevice(t, fleet.options["reader"].CredentialsFile, grant)
	replicaStore := device.serveStore(t, "reader", "catalogue", fleet.getDatasetDirectory("reader", "catalogue"))
	for index := range uint64(3) {
		putValue(t, catalogue, "key", "value")
		waitUntil(t, "the reader follows", func() bool { return replicaStore.View().BlockCount == 3+index })
	}
	if status := catalogue.Status(); status.Counters.WalksStarted > walkCount || status.Counters.BlocksReceived+status.LagBlocks > 0 {
		t.Errorf("status = %+v", status)
	}
}

func TestModifiedReaderGetsNoBlockWhileItIsLeaving(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	catalogue := fleet.createDataset("catalogue", relay)
	reader := fleet.openReady("reader", identity.RoleTablet, relay)
	grant := fleet.signGrants(makeGrant("reader", "catalogue:read"))
	requireNoError(t, relay.AddStatement(grant))
	waitForDataset(t, reader, "catalogue")
	requireNoError(t, reader.Close())
	fleet.addGrant(relay, "reader")
	putValue(t, catalogue, "key", "value")

	device := startModifiedDevice(t, fleet.options["reader"].CredentialsFile, grant)
	replicaStore := device.serveStore(t, "reader", "catalogue", fleet.getDatasetDirectory("reader", "catalogue"))
	waitUntil(t, "the former reader is connected", func() bool {
		return slices.ContainsFunc(catalogue.Status().Peers, func(peer dagkv.PeerStatus) bool { return peer.ReadOnly })
	})
	time.Sleep(time.Second) // The test can only pass by mistake on a slow machine.
	if count := replicaStore.View().BlockCount; count != 1 {
		t.Errorf("the former reader has %d blocks, expected only the first", count)
	}
}

func TestEmptyRelayRefusesAWrongGenesis(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	descriptor := fleet.signDescriptor("north", relay)
	requireNoError(t, errors.Join(relay.Close(), os.RemoveAll(fleet.getDatasetDirectory("relay", "north"))))
	relay = fleet.open("relay", identity.RoleRelay)
	requireNoError(t, relay.AddStatement(descriptor))
	north, err := relay.Dataset("north")
	requireNoError(t, err)
	credentialsFile, directory := fleet.authority.Enroll(t, "tablet", identity.RoleTablet), filepath.Join(t.TempDir(), "data")
	requireNoError(t, dagkv.Init(directory, credentialsFile))
	startModifiedDevice(t, credentialsFile, fleet.signGrants(makeGrant("tablet", "north"))).serveStore(t, "tablet", "north", directory)
	waitUntil(t, "the tablet is refused", func() bool {
		return slices.ContainsFunc(north.Status().Peers, func(peer dagkv.PeerStatus) bool { return peer.Refusal == dagkv.RefusalDataset })
	})
	if count := north.Status().MergedBlocks; count > 0 {
		t.Errorf("the relay has merged %d blocks", count)
	}
}

func TestDestroyedStatementsAreReplacedOrRefused(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset("north", relay)
	tablet, north := fleet.openGranted("tablet", "north", relay)
	requireNoError(t, relay.Close())
	putValue(t, north, "unsent", "value")
	requireNoError(t, tablet.Close())
	listFiles := func(name string) []string {
		paths, _ := filepath.Glob(filepath.Join(fleet.options[name].DataDirectory, "control", storage.RecordPrefix+"*"))
		return paths
	}
	for _, path := range slices.Concat(listFiles("relay"), listFiles("tablet")) {
		requireNoError(t, os.WriteFile(path, make([]byte, 8192), 0o600))
	}
	if _, err := dagkv.Open(fleet.options["relay"]); err == nil {
		t.Fatal("a relay has opened without its descriptors")
	}
	for _, path := range listFiles("relay") {
		requireNoError(t, os.Remove(path))
	}
	signed, err := os.ReadFile(filepath.Join(fleet.authority.Directory, authority.StatementFileName))
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(fleet.options["relay"].DataDirectory, "network", storage.BackupFileName), signed, 0o600)))
	relay = fleet.open("relay", identity.RoleRelay)
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	waitForDatasets(t, tablet, "north:write default:write")
	waitForKey(t, waitForDataset(t, relay, "north"), "unsent")
}

func TestRelaysSpreadStatementsWithoutTheirSeed(t *testing.T) {
	fleet := newDatasetFleet(t)
	seed := fleet.openReady("seed", identity.RoleRelay)
	first, second := fleet.open("first", identity.RoleRelay, seed), fleet.open("second", identity.RoleRelay, seed)
	fleet.createDataset("north", first)
	fleet.createDataset("south", second)
	fleet.createDataset("east", first)
	requireNoError(t, second.AddStatement(fleet.signDescriptor("east", first)))
	requireNoError(t, seed.Close())
	tablet := fleet.open("tablet", identity.RoleTablet, second)
	fleet.addGrant(first, "tablet", "south")
	waitForDataset(t, tablet, "south")
}

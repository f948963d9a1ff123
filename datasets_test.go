package dagkv_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/statement"
)

// newDatasetFleet gives each node a port that it keeps across restarts, since descriptors name it.
func newDatasetFleet(t *testing.T) *testFleet {
	t.Helper()
	fleet := newTestFleet(t)
	fleet.hasFixedPorts = true
	return fleet
}

func (f *testFleet) useAuthority(sign func(*authority.Authority) ([]byte, error)) []byte {
	f.t.Helper()
	signer, err := authority.Open(f.authority.Directory)
	requireNoError(f.t, err)
	data, err := sign(signer)
	requireNoError(f.t, errors.Join(err, signer.Close()))
	return data
}

// signDescriptor creates the dataset on the first of relays, unless it has a descriptor.
func (f *testFleet) signDescriptor(name string, relays ...*dagkv.Node) []byte {
	f.t.Helper()
	genesis, err := relays[0].CreateDataset(name)
	requireNoError(f.t, err)
	var listed []statement.Relay
	for _, relay := range relays {
		listed = append(listed, statement.Relay{Name: relay.Status().Name, Address: relay.Address()})
	}
	return f.useAuthority(func(signer *authority.Authority) ([]byte, error) {
		return signer.SignDescriptor(name, string(genesis), listed)
	})
}

// createDataset returns the dataset on the first of relays.
func (f *testFleet) createDataset(name string, relays ...*dagkv.Node) *dagkv.Node {
	f.t.Helper()
	requireNoError(f.t, relays[0].AddStatement(f.signDescriptor(name, relays...)))
	node, err := relays[0].Dataset(name)
	requireNoError(f.t, err)
	return node
}

// makeGrant takes the names of datasets, each with the suffix ":read" unless it may be written.
func makeGrant(device string, datasets ...string) authority.GrantRequest {
	request := authority.GrantRequest{Device: device}
	for _, text := range datasets {
		entry := statement.Entry{Dataset: text, Access: statement.AccessWrite}
		if name, isRead := strings.CutSuffix(text, ":read"); isRead {
			entry = statement.Entry{Dataset: name, Access: statement.AccessRead}
		}
		request.Entries = append(request.Entries, entry)
	}
	return request
}

func (f *testFleet) signGrants(requests ...authority.GrantRequest) []byte {
	f.t.Helper()
	return f.useAuthority(func(signer *authority.Authority) ([]byte, error) { return signer.SignGrants(requests...) })
}

func (f *testFleet) addGrant(node *dagkv.Node, device string, datasets ...string) {
	f.t.Helper()
	requireNoError(f.t, node.AddStatement(f.signGrants(makeGrant(device, datasets...))))
}

// openGranted starts a tablet with write access to the dataset name, and returns it and that dataset.
func (f *testFleet) openGranted(device, name string, relay *dagkv.Node) (tablet, dataset *dagkv.Node) {
	f.t.Helper()
	f.enroll(device, identity.RoleTablet)
	f.addGrant(relay, device, name) // A device that connects without its grant leaves a default dataset that has a descriptor.
	tablet = f.open(device, identity.RoleTablet, relay)
	return tablet, waitForDataset(f.t, tablet, name)
}

func waitForDataset(t *testing.T, node *dagkv.Node, name string) (dataset *dagkv.Node) {
	t.Helper()
	waitUntil(t, "the node holds "+name, func() bool {
		dataset, _ = node.Dataset(name)
		return dataset != nil
	})
	requireNoError(t, dataset.WaitUntilReady(newTestContext(t)))
	return dataset
}

func describeDatasets(node *dagkv.Node) string {
	var texts []string
	for _, dataset := range node.ListDatasets() {
		texts = append(texts, dataset.Name+":"+string(dataset.Access))
	}
	return strings.Join(texts, " ")
}

func waitForDatasets(t *testing.T, node *dagkv.Node, expected string) {
	t.Helper()
	for datasets := range node.WatchDatasets(newTestContext(t)) {
		var texts []string
		for _, dataset := range datasets {
			texts = append(texts, dataset.Name+":"+string(dataset.Access))
		}
		if strings.Join(texts, " ") == expected {
			return
		}
	}
	t.Fatalf("datasets = %q, expected %q; %+v", describeDatasets(node), expected, node.ListDatasets())
}

func waitForKey(t *testing.T, node *dagkv.Node, key string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s has %s in %s", node.Status().Name, key, node.DatasetName()), func() bool {
		_, err := node.Get(t.Context(), key)
		return err == nil
	})
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func requirePutError(t *testing.T, node *dagkv.Node, expected error) {
	t.Helper()
	_, err := node.Put(t.Context(), "refused", []byte("value"))
	requireErrorIs(t, err, expected)
}

func (f *testFleet) getDatasetDirectory(device, name string) string {
	return filepath.Join(f.options[device].DataDirectory, "datasets", name)
}

func (f *testFleet) waitForErasure(device, name string) {
	f.t.Helper()
	waitUntil(f.t, "the directory of "+name+" is gone", func() bool {
		paths, _ := filepath.Glob(f.getDatasetDirectory(device, name) + "*")
		return len(paths) == 0
	})
}

func TestFleetWithoutDatasetsHasNoNewFiles(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	if dataset, err := tablet.Dataset(dagkv.DefaultDataset); dataset != tablet || describeDatasets(tablet) != "default:write" {
		t.Errorf("Dataset = %v, %v; datasets = %q", dataset, err, describeDatasets(tablet))
	}
	_, err := tablet.Dataset("north")
	requireErrorIs(t, err, dagkv.ErrUnknownDataset)
	for _, pattern := range []string{"datasets", "control/statements*"} {
		if paths, _ := filepath.Glob(filepath.Join(fleet.options["tablet"].DataDirectory, pattern)); len(paths) > 0 {
			t.Errorf("found %q", paths)
		}
	}
}

func TestTabletFindsItsDatasetsFromOneSeed(t *testing.T) {
	fleet := newDatasetFleet(t)
	seed := fleet.openReady("seed", identity.RoleRelay)
	first, second := fleet.openReady("first", identity.RoleRelay, seed), fleet.openReady("second", identity.RoleRelay, seed)
	putValue(t, fleet.createDataset("north", first, second), "orders/north", "1")
	putValue(t, fleet.createDataset("south", second), "orders/south", "1")
	putValue(t, fleet.createDataset("catalogue", first), "parts/1", "1")
	fleet.createDataset(dagkv.DefaultDataset, seed)
	waitForDatasets(t, first, "catalogue:write north:write")

	tablet := fleet.open("tablet", identity.RoleTablet, seed)
	waitForDatasets(t, tablet, "")
	requireErrorIs(t, tablet.WaitUntilReady(newTestContext(t)), dagkv.ErrUnknownDataset)
	fleet.addGrant(second, "tablet", "north", "catalogue:read")
	waitForDatasets(t, tablet, "north:write catalogue:read")
	north, catalogue := waitForDataset(t, tablet, "north"), waitForDataset(t, tablet, "catalogue")
	waitForKey(t, north, "orders/north")
	waitForKey(t, catalogue, "parts/1")
	requirePutError(t, catalogue, dagkv.ErrForbidden)
	requirePutError(t, tablet, dagkv.ErrUnknownDataset)
	requireNoError(t, north.WaitForRelay(newTestContext(t), putValue(t, north, "orders/tablet", "1").Block))
	waitForKey(t, waitForDataset(t, second, "north"), "orders/tablet")
	if _, err := os.Stat(fleet.getDatasetDirectory("tablet", "south")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("directory of south: %v", err)
	}
	if len(scanAll(t, waitForDataset(t, second, "south"), dagkv.ScanOptions{})) != 1 {
		t.Error("south has a key of another dataset")
	}

	requireNoError(t, errors.Join(north.Close(), tablet.Close()))
	requirePutError(t, north, dagkv.ErrClosed)
	fleet.configure = func(options *dagkv.Options) { options.SyncMode = dagkv.SyncOff }
	tablet = fleet.open("tablet", identity.RoleTablet)
	if datasets := describeDatasets(tablet); datasets != "north:write catalogue:read" {
		t.Fatalf("datasets after an offline start = %q", datasets)
	}
	north = waitForDataset(t, tablet, "north")
	putValue(t, north, "orders/offline", "1")
	requireNoError(t, north.SetSyncMode(dagkv.SyncFull))
	waitForKey(t, waitForDataset(t, first, "north"), "orders/offline")
}

func TestInvalidStatementsAndNamesAreRefused(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	for _, name := range []string{"", "_fleet", "North", "../north", "*", strings.Repeat("a", 64)} {
		_, err := relay.CreateDataset(name)
		requireErrorIs(t, err, dagkv.ErrInvalid)
	}
	_, err := tablet.CreateDataset("north")
	requireErrorIs(t, err, dagkv.ErrNotRelay)

	foreign := &testFleet{t: t, authority: identitytest.NewFleet(t)}
	foreign.authority.Enroll(t, "relay", identity.RoleRelay)
	descriptor := fleet.signDescriptor("north", relay)
	for _, data := range [][]byte{nil, []byte("text"), descriptor[:len(descriptor)/2], foreign.signDescriptor("north", relay), slices.Concat(descriptor, foreign.signGrants(makeGrant("relay")))} {
		requireErrorIs(t, relay.AddStatement(data), dagkv.ErrInvalid)
	}
	if datasets := describeDatasets(relay); datasets != "default:write" {
		t.Errorf("datasets = %q", datasets)
	}
}

func TestCreationIsIdempotentAcrossARestart(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	other := fleet.openReady("other", identity.RoleRelay, relay)
	genesis, err := relay.CreateDataset("north")
	requireNoError(t, err)
	requireNoError(t, relay.Close())
	relay = fleet.open("relay", identity.RoleRelay, other)
	if repeated, err := relay.CreateDataset("north"); repeated != genesis || err != nil || describeDatasets(relay) != "default:write" {
		t.Fatalf("CreateDataset = %s, %v, expected %s; datasets = %q", repeated, err, genesis, describeDatasets(relay))
	}
	// The operator's first attempt has named the other relay first.
	_, err = other.CreateDataset("north")
	requireNoError(t, err)
	putValue(t, fleet.createDataset("north", relay, other), "key", "value")
	waitForKey(t, waitForDataset(t, other, "north"), "key")
}

func TestLeavingOfflineUploadsBeforeItErases(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	relayNorth := fleet.createDataset("north", relay)
	tablet, north := fleet.openGranted("tablet", "north", relay)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	importChain(t, north, "offline/", 300)
	importChain(t, relayNorth, "later/", 300)
	grant := fleet.signGrants(makeGrant("tablet"))
	requireNoError(t, errors.Join(relay.AddStatement(grant), tablet.AddStatement(grant)))
	requirePutError(t, north, dagkv.ErrForbidden)

	requireNoError(t, tablet.Close())
	fleet.configure = func(options *dagkv.Options) { options.SyncMode = dagkv.SyncOff }
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	if datasets := describeDatasets(tablet); datasets != "north:leaving default:write" {
		t.Fatalf("datasets = %q", datasets)
	}
	north = waitForDataset(t, tablet, "north")
	requirePutError(t, north, dagkv.ErrForbidden)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	waitForDatasets(t, tablet, "default:write")
	if count := len(scanAll(t, relayNorth, dagkv.ScanOptions{Prefix: "offline/"})); count != 300 {
		t.Errorf("the relay has %d of 300 writes", count)
	}
	if count := north.Status().Counters.BlocksReceived; count != 0 {
		t.Errorf("the leaving tablet has received %d blocks", count)
	}
	fleet.waitForErasure("tablet", "north")
	requirePutError(t, north, dagkv.ErrUnknownDataset)

	fleet.addGrant(relay, "tablet", "north")
	north = waitForDataset(t, tablet, "north")
	if count := len(scanAll(t, north, dagkv.ScanOptions{})); count != 600 {
		t.Errorf("after the grant's return the tablet has %d of 600 keys", count)
	}
	putValue(t, north, "again", "value")
	fleet.addGrant(relay, "tablet")
	waitForDatasets(t, tablet, "default:write")
	_, err := relayNorth.Get(t.Context(), "again")
	requireNoError(t, err)
}

func TestLeavingDuringWritesLosesNoAcknowledgedWrite(t *testing.T) {
	for name, remaining := range map[string][]string{"removal": nil, "demotion": {"north:read"}} {
		t.Run(name, func(t *testing.T) {
			fleet := newDatasetFleet(t)
			relay := fleet.openReady("relay", identity.RoleRelay)
			relayNorth := fleet.createDataset("north", relay)
			tablet, north := fleet.openGranted("tablet", "north", relay)
			counts := make(chan int)
			for writer := range 4 {
				go func() {
					for count := 0; ; count++ {
						if _, err := north.Put(t.Context(), fmt.Sprintf("%d/%d", writer, count), []byte("value")); err != nil {
							counts <- count
							return
						}
					}
				}()
			}
			waitForKey(t, relayNorth, "0/20")
			fleet.addGrant(relay, "tablet", remaining...)
			total := <-counts + <-counts + <-counts + <-counts
			waitForDatasets(t, tablet, strings.Join(append(slices.Clone(remaining), "default:write"), " "))
			if count := len(scanAll(t, relayNorth, dagkv.ScanOptions{})); count != total {
				t.Errorf("the relay has %d of %d writes", count, total)
			}
			if remaining != nil {
				putValue(t, relayNorth, "later", "value")
				waitForKey(t, north, "later")
				fleet.addGrant(relay, "tablet")
			}
			fleet.waitForErasure("tablet", "north")
		})
	}
}

func TestLeavingWaitsForARelayAndNotForATablet(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset("north", relay)
	neighbour, neighbourNorth := fleet.openGranted("neighbour", "north", relay)
	tablet, _ := fleet.openGranted("tablet", "north", relay)
	requireNoError(t, errors.Join(relay.Close(), tablet.Close()))
	tablet = fleet.open("tablet", identity.RoleTablet, neighbour)
	north := waitForDataset(t, tablet, "north")
	putValue(t, north, "key", "value")
	fleet.addGrant(tablet, "tablet")
	waitForKey(t, neighbourNorth, "key")
	waitUntil(t, "the neighbour has confirmed the write", func() bool { return north.Status().UnreplicatedBlocks == 0 })
	requireNoError(t, errors.Join(neighbour.Close(), tablet.Close()))
	tablet = fleet.open("tablet", identity.RoleTablet)
	waitForDatasets(t, tablet, "north:leaving default:write")
	relay = fleet.open("relay", identity.RoleRelay)
	fleet.waitForErasure("tablet", "north")
	waitForKey(t, waitForDataset(t, relay, "north"), "key")
}

func TestLeavingUploadsAgainToAWipedRelay(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset("north", relay)
	tablet, north := fleet.openGranted("tablet", "north", relay)
	requireNoError(t, north.WaitForRelay(newTestContext(t), putValue(t, north, "key", "value").Block))
	requireNoError(t, errors.Join(relay.Close(), os.RemoveAll(fleet.options["relay"].DataDirectory)))
	fleet.addGrant(tablet, "tablet")
	relay = fleet.open("relay", identity.RoleRelay)
	fleet.waitForErasure("tablet", "north")
	relayNorth, err := relay.Dataset("north")
	requireNoError(t, err)
	if status := relayNorth.Status(); status.MergedBlocks != 2 {
		t.Errorf("the relay has %d of 2 blocks", status.MergedBlocks)
	}
	waitForKey(t, relayNorth, "key")
}

func TestForcedRemovalKeepsUnsentWritesForExport(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	relayNorth := fleet.createDataset("north", relay)
	tablet, north := fleet.openGranted("tablet", "north", relay)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	putValue(t, north, "unsent", "value")
	requireNoError(t, relay.AddStatement(fleet.signGrants(authority.GrantRequest{Device: "tablet", Force: true})))
	putValue(t, relayNorth, "secret", "value")
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	waitForDatasets(t, tablet, "default:write north:leaving")
	requireNoError(t, tablet.Close())
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	north = waitForDataset(t, tablet, "north")
	if records := scanAll(t, north, dagkv.ScanOptions{}); len(records) != 1 || records[0].Key != "unsent" {
		t.Errorf("the tablet has %+v", records)
	}
	_, err := relayNorth.Get(t.Context(), "unsent")
	requireErrorIs(t, err, dagkv.ErrNotFound)
	fleet.addGrant(relay, "tablet", "north")
	waitForKey(t, relayNorth, "unsent")
}

func listEntries(t *testing.T, directory string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	requireNoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestLeavingTheDefaultDatasetKeepsWhatAllShare(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset("north", relay)
	tablet, north := fleet.openGranted("tablet", "north", relay)
	requireNoError(t, tablet.WaitUntilReady(newTestContext(t)))
	fleet.authority.Enroll(t, "stolen", identity.RoleTablet)
	requireNoError(t, errors.Join(tablet.AddRevocation(fleet.authority.Revoke(t, "stolen")), tablet.SetSyncMode(dagkv.SyncOff)))
	directory := fleet.options["tablet"].DataDirectory
	requireNoError(t, os.WriteFile(filepath.Join(directory, "log.txt"), nil, 0o600))
	putValue(t, tablet, "unsent", "value")
	fleet.createDataset(dagkv.DefaultDataset, relay)
	requireNoError(t, north.SetSyncMode(dagkv.SyncFull))
	waitForDatasets(t, tablet, "north:write")
	_, err := relay.Get(t.Context(), "unsent")
	requireNoError(t, err)
	_, err = tablet.Get(t.Context(), "unsent")
	requireErrorIs(t, err, dagkv.ErrUnknownDataset)
	_, err = dagkv.Open(fleet.options["tablet"])
	if err == nil || !strings.Contains(err.Error(), "lock") {
		t.Fatalf("a second Open returned %v", err)
	}

	requireNoError(t, tablet.Close())
	requireErrorIs(t, dagkv.Init(directory, fleet.options["tablet"].CredentialsFile), dagkv.ErrDirectoryNotEmpty)
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	expected := []string{"FORMAT", "IDENTITY", "LOCK", "control", "datasets", "log.txt", "network"}
	if names := listEntries(t, directory); !slices.Equal(names, expected) || len(tablet.ListRevocations()) != 1 {
		t.Errorf("entries = %q, expected %q; revocations = %v", names, expected, tablet.ListRevocations())
	}
	fleet.addGrant(relay, "tablet", "default:read")
	waitForDatasets(t, tablet, "default:read")
	waitForKey(t, tablet, "unsent")
	requirePutError(t, tablet, dagkv.ErrForbidden)
}

func TestStartCompletesAnInterruptedErasure(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "key", "value")
	fleet.createDataset("north", relay)
	tablet, _ := fleet.openGranted("tablet", "north", relay)
	waitForKey(t, tablet, "key")
	requireNoError(t, tablet.Close())
	fleet.addGrant(relay, "tablet")
	directory, north := fleet.options["tablet"].DataDirectory, fleet.getDatasetDirectory("tablet", "north")
	requireNoError(t, errors.Join(
		os.Rename(north, north+".erased"), os.RemoveAll(filepath.Join(north+".erased", "index")),
		os.Rename(filepath.Join(directory, "FORMAT"), filepath.Join(directory, "ERASING")), os.RemoveAll(filepath.Join(directory, "index")),
	))
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	waitForDatasets(t, tablet, "default:write")
	fleet.waitForErasure("tablet", "north")
	waitForKey(t, tablet, "key")
	if status := tablet.Status(); status.Counters.IndexRebuilds+status.LostBlocks > 0 {
		t.Errorf("status = %+v", status)
	}
}

func TestRemovedRelayHandsOverAndIsNotAwaited(t *testing.T) {
	fleet := newDatasetFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.DisableDiscovery = false }
	seed := fleet.openReady("seed", identity.RoleRelay)
	old := fleet.openReady("old", identity.RoleRelay, seed)
	importChain(t, fleet.createDataset("north", old), "old/", 200)
	tablet, north := fleet.openGranted("tablet", "north", seed)
	requireNoError(t, north.WaitForRelay(newTestContext(t), putValue(t, north, "tablet", "value").Block))
	requireNoError(t, errors.Join(tablet.Close(), os.RemoveAll(fleet.options["tablet"].DataDirectory)))

	seedNorth := fleet.createDataset("north", seed)
	fleet.waitForErasure("old", "north")
	if count := seedNorth.Status().MergedBlocks; count != 202 {
		t.Fatalf("the new relay has %d of 202 blocks", count)
	}
	tablet = fleet.open("tablet", identity.RoleTablet, seed)
	_, err := waitForDataset(t, tablet, "north").Get(t.Context(), "tablet")
	requireNoError(t, err)
}

// The new relay cannot become ready without the old one, whose blocks it has merged long before that.
func TestOnlyRelayStaysUntilItsSuccessorIsReady(t *testing.T) {
	fleet := newDatasetFleet(t)
	old := fleet.openReady("old", identity.RoleRelay)
	successor := fleet.openReady("successor", identity.RoleRelay, old)
	putValue(t, fleet.createDataset("north", old), "key", "value")
	north := fleet.createDataset("north", successor)
	fleet.waitForErasure("old", "north")
	_, err := north.Get(t.Context(), "key")
	requireNoError(t, err)
}

func TestReturningTabletAwaitsNoHolderThatHasLeft(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset(dagkv.DefaultDataset, relay)
	holder, _ := fleet.openGranted("holder", dagkv.DefaultDataset, relay)
	fleet.enroll("tablet", identity.RoleTablet)
	fleet.addGrant(relay, "tablet", dagkv.DefaultDataset)
	tablet := fleet.open("tablet", identity.RoleTablet, relay, holder)
	waitUntil(t, "the tablet has both peers", func() bool {
		return len(slices.DeleteFunc(tablet.Status().Peers, func(peer dagkv.PeerStatus) bool { return !peer.Connected })) == 2
	})
	putValue(t, waitForDataset(t, tablet, dagkv.DefaultDataset), "key", "value")
	waitForKey(t, relay, "key")
	requireNoError(t, errors.Join(tablet.Close(), os.RemoveAll(fleet.options["tablet"].DataDirectory)))
	fleet.addGrant(relay, "holder")
	waitForDatasets(t, holder, "")
	_, err := fleet.openReady("tablet", identity.RoleTablet, relay).Get(t.Context(), "key")
	requireNoError(t, err)
}

func TestHeadOfficeRelayHoldsEveryDatasetAndNoTabletNeedsIt(t *testing.T) {
	fleet := newDatasetFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.DisableDiscovery = false }
	relay := fleet.openReady("relay", identity.RoleRelay)
	office := fleet.openReady("office", identity.RoleRelay, relay)
	fleet.createDataset("north", relay)
	fleet.addGrant(relay, "office", "*:read")
	fleet.createDataset("south", relay)
	waitForDatasets(t, office, "default:write north:read south:read")
	tablet, north := fleet.openGranted("tablet", "north", relay)
	putValue(t, north, "key", "value")
	officeNorth := waitForDataset(t, office, "north")
	waitForKey(t, officeNorth, "key")
	requirePutError(t, officeNorth, dagkv.ErrForbidden)
	if peers := north.Status().Peers; len(peers) != 1 || peers[0].Name != "relay" {
		t.Errorf("peers = %+v", peers)
	}

	requireNoError(t, errors.Join(office.Close(), tablet.Close(), os.RemoveAll(fleet.options["tablet"].DataDirectory)))
	_, err := waitForDataset(t, fleet.open("tablet", identity.RoleTablet, relay), "north").Get(t.Context(), "key")
	requireNoError(t, err)
	office = fleet.open("office", identity.RoleRelay)
	fleet.addGrant(relay, "office")
	waitForDatasets(t, office, "default:write")
}

func TestReaderIsListedAndIsNoCopy(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	catalogue := fleet.createDataset("catalogue", relay)
	reader := fleet.open("reader", identity.RoleTablet, relay)
	fleet.addGrant(relay, "reader", "catalogue:read")
	putValue(t, catalogue, "first", "value")
	var backup bytes.Buffer
	requireNoError(t, relay.Backup(t.Context(), &backup))
	putValue(t, catalogue, "second", "value")
	readerCatalogue := waitForDataset(t, reader, "catalogue")
	waitForKey(t, readerCatalogue, "second")
	requireNoError(t, readerCatalogue.WaitUntilCurrent(newTestContext(t)))
	waitUntil(t, "the fleet view shows the reader as current", func() bool {
		devices, err := catalogue.Fleet()
		return err == nil && slices.ContainsFunc(devices, func(device dagkv.FleetDevice) bool {
			return device.Name == "reader" && device.Health == dagkv.HealthCurrent && device.LagBlocks == 0
		})
	})
	if status := catalogue.Status(); status.UnreplicatedBlocks < 2 || !strings.Contains(status.Health.Message, "only reads") {
		t.Errorf("the relay has %d unreplicated blocks and the health %+v", status.UnreplicatedBlocks, status.Health)
	}

	// The reader is now ahead of a restored relay.
	directory := fleet.options["relay"].DataDirectory
	requireNoError(t, errors.Join(relay.Close(), os.RemoveAll(directory), dagkv.Restore(directory, &backup)))
	relay = fleet.open("relay", identity.RoleRelay)
	catalogue, err := relay.Dataset("catalogue")
	requireNoError(t, err)
	requireNoError(t, catalogue.ForceReady())
	putValue(t, catalogue, "third", "value")
	waitForKey(t, readerCatalogue, "third")
	_, err = catalogue.Get(t.Context(), "second")
	requireErrorIs(t, err, dagkv.ErrNotFound)

	requireNoError(t, errors.Join(reader.Close(), os.RemoveAll(fleet.options["reader"].DataDirectory)))
	reader = fleet.open("reader", identity.RoleTablet, relay)
	waitForKey(t, waitForDataset(t, reader, "catalogue"), "third")
	fleet.addGrant(relay, "reader")
	fleet.waitForErasure("reader", "catalogue")
}

// The writer is demoted while only the wiped relay is connected, so its entry for that relay stays.
func TestWipedRelayAwaitsNoReader(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	other := fleet.openReady("other", identity.RoleRelay, relay)
	putValue(t, fleet.createDataset("catalogue", relay, other), "key", "value")
	waitForKey(t, waitForDataset(t, other, "catalogue"), "key")
	reader := fleet.open("reader", identity.RoleTablet, relay)
	fleet.addGrant(relay, "reader", "catalogue:read")
	waitForKey(t, waitForDataset(t, reader, "catalogue"), "key")
	writer, _ := fleet.openGranted("writer", "catalogue", relay)
	requireNoError(t, errors.Join(reader.Close(), other.Close()))
	fleet.addGrant(relay, "writer", "catalogue:read")
	waitForDatasets(t, writer, "catalogue:read default:write")

	requireNoError(t, errors.Join(relay.Close(), os.RemoveAll(fleet.getDatasetDirectory("relay", "catalogue"))))
	fleet.open("other", identity.RoleRelay)
	_, err := waitForDataset(t, fleet.open("relay", identity.RoleRelay), "catalogue").Get(t.Context(), "key")
	requireNoError(t, err)
}

func TestBackupAndVerifyCoverAllDatasets(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	other := fleet.openReady("other", identity.RoleRelay, relay)
	expected := map[string][]dagkv.Record{}
	for _, name := range []string{"north", "south"} {
		dataset := fleet.createDataset(name, relay)
		importChain(t, dataset, name+"/", 50)
		expected[name] = scanAll(t, dataset, dagkv.ScanOptions{})
	}
	fleet.createDataset(dagkv.DefaultDataset, other)
	waitForDatasets(t, relay, "north:write south:write")
	if report, err := relay.Verify(t.Context()); err != nil || !report.OK || report.CheckedKeys != 100 {
		t.Errorf("Verify = %+v, %v", report, err)
	}
	var backup bytes.Buffer
	requireNoError(t, errors.Join(relay.Backup(t.Context(), &backup), relay.Close(), other.Close()))
	directory := fleet.options["relay"].DataDirectory
	requireNoError(t, os.RemoveAll(directory))
	requireErrorIs(t, dagkv.Restore(directory, bytes.NewReader(backup.Bytes()[:backup.Len()*3/4])), dagkv.ErrInvalid)
	if names := listEntries(t, directory); len(names) > 0 {
		t.Fatalf("a failed restore has left %q", names)
	}
	requireNoError(t, dagkv.Restore(directory, &backup))
	fleet.configure = func(options *dagkv.Options) { options.ForceReady = true }
	relay = fleet.open("relay", identity.RoleRelay)
	waitForDatasets(t, relay, "north:write south:write")
	for name, records := range expected {
		if actual := scanAll(t, waitForDataset(t, relay, name), dagkv.ScanOptions{}); !reflect.DeepEqual(actual, records) {
			t.Errorf("%s has %d records that differ from the %d of the backup", name, len(actual), len(records))
		}
	}
}

func TestFailingDatasetsDelayNoOther(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	gone := fleet.openReady("gone", identity.RoleRelay, relay)
	fleet.createDataset("joining", gone)
	fleet.createDataset("stalled", relay)
	fleet.createDataset("damaged", relay)
	sound := fleet.createDataset("sound", relay)
	tablet := fleet.open("tablet", identity.RoleTablet, relay)
	fleet.addGrant(relay, "tablet", "stalled", "damaged")
	waitForDataset(t, tablet, "stalled")
	waitForDataset(t, tablet, "damaged")
	requireNoError(t, errors.Join(tablet.Close(), gone.Close()))
	formatPath := filepath.Join(fleet.getDatasetDirectory("tablet", "damaged"), "FORMAT")
	format, err := os.ReadFile(formatPath)
	requireNoError(t, errors.Join(err, os.Remove(formatPath), os.Mkdir(formatPath, 0o700)))

	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	_, err = tablet.Dataset("damaged")
	requireErrorIs(t, err, dagkv.ErrStorage)
	if datasets := tablet.ListDatasets(); len(datasets) != 3 || datasets[1].Status.Health.Code != dagkv.HealthStorageError {
		t.Errorf("datasets = %+v", datasets)
	}
	stalled := waitForDataset(t, tablet, "stalled")
	requireNoError(t, stalled.SetFaults(dagkv.Faults{StallFsync: true}))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go stalled.Put(ctx, "key", []byte("value")) //nolint:errcheck // It hangs until the node closes.
	putValue(t, sound, "key", "value")
	fleet.addGrant(relay, "tablet", "joining", "damaged", "sound")
	waitForKey(t, waitForDataset(t, tablet, "sound"), "key")

	requireNoError(t, errors.Join(os.Remove(formatPath), os.WriteFile(formatPath, format, 0o600)))
	waitForDataset(t, tablet, "damaged")
}

func TestRevocationEndsEveryDataset(t *testing.T) {
	fleet := newDatasetFleet(t)
	seed := fleet.openReady("seed", identity.RoleRelay)
	relay := fleet.openReady("relay", identity.RoleRelay, seed)
	fleet.createDataset(dagkv.DefaultDataset, seed)
	waitForDatasets(t, relay, "")
	fleet.createDataset("north", relay)
	_, north := fleet.openGranted("tablet", "north", seed)
	requireNoError(t, seed.AddRevocation(fleet.authority.Revoke(t, "tablet")))
	waitUntil(t, "the tablet is revoked", func() bool { return north.Status().Revoked })
}

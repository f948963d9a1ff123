package dagkv_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// replaceWithBackup restores archive in place of the directory of the closed device name.
func (f *testFleet) replaceWithBackup(name string, archive []byte) {
	f.t.Helper()
	directory := f.options[name].DataDirectory
	requireNoError(f.t, errors.Join(os.RemoveAll(directory), dagkv.Restore(directory, bytes.NewReader(archive))))
}

// openForced opens the known device name with Options.ForceReady.
func (f *testFleet) openForced(name string, role identity.Role) *dagkv.Node {
	f.t.Helper()
	f.configure = func(options *dagkv.Options) { options.ForceReady = true }
	defer func() { f.configure = nil }()
	return f.open(name, role)
}

func TestBackupOfOneDatasetRestoresUnderItsName(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	north := fleet.createDataset("north", relay)
	putValue(t, north, "orders/1", "open")
	archive := takeBackup(t, north)
	requireNoError(t, relay.Close())
	fleet.replaceWithBackup("relay", archive)
	relay = fleet.openForced("relay", identity.RoleRelay)
	waitForKey(t, waitForDataset(t, relay, "north"), "orders/1")
	if genesis := relay.Status().Dataset; genesis != "" {
		t.Errorf("the default dataset has the genesis %s, expected none", genesis)
	}
	// The default dataset is joining.
	requireErrorIs(t, relay.Backup(t.Context(), io.Discard), dagkv.ErrNotReady)
}

func TestBackupOmitsOnlyADatasetThatIsGivenUp(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	north := fleet.createDataset("north", relay)
	putValue(t, north, "orders/1", "open")
	archive := bytes.NewBuffer(takeBackup(t, north))
	// The second round restores the backup of all datasets.
	for range 2 {
		requireNoError(t, relay.Close())
		fleet.replaceWithBackup("relay", archive.Bytes())
		relay = fleet.openForced("relay", identity.RoleRelay)
		waitForKey(t, waitForDataset(t, relay, "north"), "orders/1")
		requireErrorIs(t, relay.ForceReady(), dagkv.ErrNotReady)
		requireErrorIs(t, relay.BackupWithout(t.Context(), io.Discard, dagkv.DefaultDataset), dagkv.ErrNotReady)
		if err := relay.ForceDatasetsReady(dagkv.DefaultDataset); !errors.Is(err, dagkv.ErrNotReady) || !strings.Contains(err.Error(), "backups omit it") {
			t.Fatalf("ForceDatasetsReady = %v, expected ErrNotReady with its effect on backups", err)
		}
		if err := relay.Backup(t.Context(), io.Discard); !errors.Is(err, dagkv.ErrNotReady) || !strings.Contains(err.Error(), "omit=default") {
			t.Fatalf("Backup = %v, expected ErrNotReady with the parameter that omits the dataset", err)
		}
		archive.Reset()
		requireNoError(t, relay.BackupWithout(t.Context(), archive, dagkv.DefaultDataset, "north"))
	}
}

// moveDatasetToRoot leaves only the dataset name in the directory of the closed device, at the root and without statements.
// The backup of a single dataset has that layout in release 2bb644c.
func (f *testFleet) moveDatasetToRoot(device, name string) {
	f.t.Helper()
	directory, moved := f.options[device].DataDirectory, filepath.Join(f.t.TempDir(), name)
	requireNoError(f.t, errors.Join(os.Rename(f.getDatasetDirectory(device, name), moved), os.RemoveAll(directory), os.Rename(moved, directory)))
}

func TestAnotherDatasetIsNotServedAsTheDefault(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	descriptor := fleet.signDescriptor("north", relay)
	requireNoError(t, relay.AddStatement(descriptor))
	putValue(t, waitForDataset(t, relay, "north"), "orders/1", "open")
	requireNoError(t, relay.Close())
	fleet.moveDatasetToRoot("relay", "north")
	relay = fleet.openForced("relay", identity.RoleRelay)
	requireNoError(t, relay.AddStatement(descriptor))
	if _, err := relay.Dataset(dagkv.DefaultDataset); err == nil || !strings.Contains(err.Error(), `holds the dataset "north"`) {
		t.Errorf("Dataset = %v, expected an error that names north", err)
	}
	tablet := fleet.open("tablet", identity.RoleTablet, relay)
	waitUntil(t, "the tablet is refused", func() bool {
		peers := tablet.Status().Peers
		return len(peers) > 0 && peers[0].LastError != ""
	})
	if count := tablet.Status().Counters.BlocksReceived; count > 0 {
		t.Errorf("the tablet has %d blocks, expected 0", count)
	}
}

// Without a descriptor, that archive equals one of a fleet that has only the default dataset.
func TestKnownFaultUnnamedDatasetIsServedAsTheDefault(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, fleet.createDataset("north", relay), "orders/1", "open")
	requireNoError(t, relay.Close())
	fleet.moveDatasetToRoot("relay", "north")
	tablet := fleet.open("tablet", identity.RoleTablet, fleet.openForced("relay", identity.RoleRelay))
	knownfault.ExpectFailure(t, !pollForKey(t, tablet, "orders/1"), "a tablet without a grant has read a value of north")
}

func TestBackupAfterANewAuthorityKeepsTheDefaultDatasetClosed(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset(dagkv.DefaultDataset, relay)
	requireNoError(t, relay.Close())
	options := fleet.options["relay"]
	options.CredentialsFile = identitytest.NewFleet(t).Enroll(t, "relay", identity.RoleRelay)
	fleet.options["relay"] = options
	relay = fleet.open("relay", identity.RoleRelay)
	// The second backup is that of a recovering dataset without rights.
	for range 2 {
		archive := takeBackup(t, relay)
		requireNoError(t, relay.Close())
		fleet.replaceWithBackup("relay", archive)
		relay = fleet.open("relay", identity.RoleRelay)
		if datasets := describeDatasets(relay); datasets != "default:leaving" {
			t.Fatalf("datasets = %q, expected default:leaving", datasets)
		}
	}
}

// hookWriter discards its input, and calls onWrite first.
type hookWriter struct{ onWrite func() }

func (w hookWriter) Write(data []byte) (int, error) {
	w.onWrite()
	return len(data), nil
}

func TestBackupFailsIfADatasetIsErasedBeforeItIsRead(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, fleet.createDataset("north", relay), "orders/1", "open")
	tablet, _ := fleet.openGranted("tablet", "north", relay)
	requireNoError(t, tablet.WaitUntilReady(newTestContext(t)))
	// This value exceeds the buffer of the archive, so the first output precedes north.
	value := make([]byte, 1<<19)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	putValue(t, tablet, "large", string(value))
	err := tablet.Backup(t.Context(), hookWriter{sync.OnceFunc(func() {
		fleet.addGrant(relay, "tablet")
		fleet.waitForErasure("tablet", "north")
	})})
	requireErrorIs(t, err, os.ErrNotExist)
}

func TestSeededTabletKeepsOnlyWhatItsGrantNames(t *testing.T) {
	fleet := newDatasetFleet(t)
	// No other relay confirms its writes.
	relay := fleet.openReady("relay", identity.RoleRelay)
	for _, name := range []string{"north", "south", dagkv.DefaultDataset} {
		putValue(t, fleet.createDataset(name, relay), "orders/1", name)
	}
	// The grant is newer than the backup.
	fleet.restore("tablet", takeBackup(t, relay))
	fleet.addGrant(relay, "tablet", "north")
	tablet := fleet.openForced("tablet", identity.RoleTablet)
	for _, name := range []string{"north", "south", dagkv.DefaultDataset} {
		dataset, err := tablet.Dataset(name)
		requireNoError(t, err)
		requireErrorIs(t, dataset.ForceReady(), dagkv.ErrForbidden)
		_, err = dataset.Get(t.Context(), "orders/1")
		requireErrorIs(t, err, dagkv.ErrNotReady)
	}
	requireNoError(t, tablet.Close())

	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	north := waitForDataset(t, tablet, "north")
	fleet.waitForErasure("tablet", "south")
	waitUntil(t, "the default dataset is erased", func() bool {
		_, err := os.Stat(filepath.Join(fleet.options["tablet"].DataDirectory, "log"))
		return errors.Is(err, os.ErrNotExist)
	})
	waitForDatasets(t, tablet, "north:write")
	waitForKey(t, north, "orders/1")
	if count := north.Status().Counters.BlocksReceived; count > 0 {
		t.Errorf("north has received %d blocks, expected to keep those of the backup", count)
	}
	takeBackup(t, tablet)
}

package dagkv_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// forwardOnce copies "north/" into the dataset north, and returns how many versions it has written.
func forwardOnce(t *testing.T, source *dagkv.Node) (versionCount uint64) {
	t.Helper()
	for progress, err := range source.Forward(newTestContext(t), dagkv.ForwardOptions{Prefix: "north/", To: "north"}) {
		requireNoError(t, err)
		versionCount = progress.VersionCount
	}
	return versionCount
}

func applyOperations(t *testing.T, node *dagkv.Node, operations ...dagkv.Operation) {
	t.Helper()
	_, err := node.Apply(t.Context(), operations)
	requireNoError(t, err)
}

func expectLiveValues(t *testing.T, node *dagkv.Node, key, expected string) {
	t.Helper()
	versions, err := node.Versions(t.Context(), key)
	requireNoError(t, err)
	var values []string
	for _, version := range versions {
		values = append(values, fmt.Sprintf("%s:%s", version.Author, version.Value))
	}
	if actual := fmt.Sprint(values); actual != expected {
		t.Errorf("%s has the versions %s, expected %s", key, actual, expected)
	}
}

func TestForwardKeepsVersionsAndSupersedesNoEditOfTheDestination(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.open("relay", identity.RoleRelay)
	north, tablet := fleet.createDataset("north", relay), fleet.openReady("tablet", identity.RoleTablet, relay)
	applyOperations(t, tablet, dagkv.Operation{Key: "north/edited", Value: []byte("0")}, dagkv.Operation{Key: "north/deleted", Value: []byte("0")},
		dagkv.Operation{Key: "north/document", Value: []byte(`{"count":1}`)}, dagkv.Operation{Key: "north/hot", Value: []byte("0")}, dagkv.Operation{Key: "south/1"})
	requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
	if count := forwardOnce(t, relay); count != 4 || north.Status().MergedBlocks != 2 {
		t.Fatalf("the copy has %d versions in %d blocks, expected 4 in one block after the genesis", count, north.Status().MergedBlocks)
	}
	if copied, original := scanAll(t, north, dagkv.ScanOptions{}), scanAll(t, relay, dagkv.ScanOptions{Prefix: "north/"}); !reflect.DeepEqual(copied, original) {
		t.Fatalf("the copy is %v, expected %v", copied, original)
	}

	// The tablet's edits are earlier, and arrive later.
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	applyOperations(t, tablet, dagkv.Operation{Key: "north/edited", Value: []byte("late")}, dagkv.Operation{Key: "north/deleted", Delete: true},
		dagkv.Operation{Key: "north/document", Patch: []byte(`{"note":"late"}`), Add: map[string]int64{"/count": 10}})
	// More overwrites than a key has names.
	for i := range 40 {
		putValue(t, tablet, "north/hot", fmt.Sprint(i))
	}
	putValue(t, north, "north/edited", "new")
	applyOperations(t, north, dagkv.Operation{Key: "north/document", Add: map[string]int64{"/count": 100}})
	requireNoError(t, errors.Join(tablet.SetSyncMode(dagkv.SyncFull), tablet.WaitUntilCurrent(newTestContext(t))))
	forwardOnce(t, relay)
	expectLiveValues(t, north, "north/edited", "[relay:new tablet:late]")
	expectLiveValues(t, north, "north/deleted", "[tablet:]")
	expectLiveValues(t, north, "north/hot", "[tablet:39]")
	if document, err := north.GetDocument(t.Context(), "north/document"); err != nil || string(document.Value) != `{"count":111,"note":"late"}` || document.ConflictCount != 0 {
		t.Errorf("the document is %s with %d conflicts and the error %v", document.Value, document.ConflictCount, err)
	}

	for i := range 40 {
		putValue(t, north, "north/edited", fmt.Sprint(i))
	}
	blockCount := north.Status().MergedBlocks
	if count := forwardOnce(t, relay); count != 0 || north.Status().MergedBlocks != blockCount {
		t.Errorf("a repeated copy has written %d versions in %d blocks", count, north.Status().MergedBlocks-blockCount)
	}
	expectLiveValues(t, north, "north/edited", "[relay:39]")
}

func TestForwardedVersionsCrossASnapshot(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.SnapshotMinBytes = 1 }
	relay := fleet.open("relay", identity.RoleRelay)
	north := fleet.createDataset("north", relay)
	overwriteKeys := func(roundCount int) {
		for round := range roundCount {
			operations := make([]dagkv.Operation, 200)
			for i := range operations {
				operations[i] = dagkv.Operation{Key: fmt.Sprintf("north/%03d", i), Value: fmt.Appendf(nil, "%d %s", round, north.Status().HeadsDigest)}
			}
			applyOperations(t, relay, operations...)
			forwardOnce(t, relay)
		}
	}
	overwriteKeys(30)
	tablet, copied := fleet.openGranted("tablet", "north", relay)
	waitForConvergence(t, north, copied)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	putValue(t, copied, "north/007", "offline")
	overwriteKeys(30)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	waitForConvergence(t, north, copied)
	if count := copied.Status().Counters.SnapshotsInstalled; count == 0 {
		t.Error("the tablet has installed no snapshot")
	}
	records := scanAll(t, copied, dagkv.ScanOptions{})
	if expected := scanAll(t, north, dagkv.ScanOptions{}); !reflect.DeepEqual(records, expected) || len(records) != 200 || records[7].ConflictCount != 1 || records[8].ConflictCount != 0 {
		t.Errorf("the tablet has %.300v, expected %.300v with one conflict", records, expected)
	}
}

func TestForwardOnARelayThatTookASnapshotRevivesNoValue(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.SnapshotMinBytes = 1 }
	relay := fleet.open("relay", identity.RoleRelay)
	north, second := fleet.createDataset("north", relay), fleet.openReady("second", identity.RoleRelay, relay)
	putValue(t, relay, "north/hot", "forwarded")
	forwardOnce(t, relay)
	for i := range 40 {
		putValue(t, north, "north/hot", fmt.Sprint(i))
	}
	// The second relay starts from the pruned backup of a tablet.
	for range 20 {
		importChain(t, north, "north/other", 200)
	}
	waitForConvergence(t, relay, second)
	_, pruned := fleet.openGranted("tablet", "north", relay)
	waitForConvergence(t, north, pruned)
	var archive bytes.Buffer
	requireNoError(t, errors.Join(pruned.Backup(t.Context(), &archive), second.Close()))
	if pruned.Status().PrunedBlocks == 0 {
		t.Fatal("the tablet has taken no snapshot")
	}
	restoredDirectory := t.TempDir()
	requireNoError(t, errors.Join(dagkv.Restore(restoredDirectory, &archive),
		os.Rename(filepath.Join(restoredDirectory, "datasets"), filepath.Join(fleet.options["second"].DataDirectory, "datasets"))))
	second = fleet.openReady("second", identity.RoleRelay, relay)
	descriptor := fleet.signDescriptor("north", relay, second)
	requireNoError(t, errors.Join(relay.AddStatement(descriptor), second.AddStatement(descriptor)))
	restored := waitForDataset(t, second, "north")
	waitUntil(t, "the forwarder has the history", func() (isCopied bool) {
		for progress, err := range second.Forward(t.Context(), dagkv.ForwardOptions{Prefix: "north/", To: "north"}) {
			isCopied = err == nil && progress.IsCopied
		}
		return isCopied
	})
	expectLiveValues(t, restored, "north/hot", "[relay:39]")
}

func TestForwardRefusesAnUnsuitableDestination(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.open("relay", identity.RoleRelay)
	fleet.createDataset("catalogue", relay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	fleet.addGrant(relay, "tablet", "catalogue:read")
	waitForDataset(t, tablet, "catalogue")
	for to, expected := range map[string]error{"catalogue": dagkv.ErrForbidden, "default": dagkv.ErrInvalid, "south": dagkv.ErrUnknownDataset} {
		var failure error
		for _, err := range tablet.Forward(t.Context(), dagkv.ForwardOptions{To: to}) {
			failure = err
		}
		if !errors.Is(failure, expected) {
			t.Errorf("Forward to %s has ended with %v, expected %v", to, failure, expected)
		}
	}
}

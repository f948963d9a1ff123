package dagkv_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// The tablet merges the carriers before their originals, and the relay after them.
func TestCarriedWriteIsListedOnceUnderItsOriginalVersion(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	withheld := putValue(t, tablet, "other", "1")
	expected := []dagkv.Version{putValue(t, tablet, "order", "open").Version, putValue(t, tablet, "order", "assigned").Version}
	waitForConvergence(t, relay, tablet)
	requireNoError(t, errors.Join(tablet.Close(), os.RemoveAll(fleet.options["tablet"].DataDirectory)))
	requireNoError(t, relay.SetFaults(dagkv.Faults{Withhold: []dagkv.BlockID{withheld.Block}}))
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	waitUntil(t, "the tablet has staged its writes", func() bool { return tablet.Status().StagedBlocks == 2 })
	requireNoError(t, tablet.Close())

	tablet = fleet.open("tablet", identity.RoleTablet)
	requireNoError(t, tablet.ForceReady())
	_, err := tablet.DropStaged(t.Context())
	requireNoError(t, err)
	expected = append(expected, putValue(t, tablet, "order", "done").Version)
	requireNoError(t, errors.Join(tablet.Close(), relay.SetFaults(dagkv.Faults{})))
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	waitForConvergence(t, relay, tablet)
	importer := fleet.open("importer", identity.RoleRelay)
	copyHistory(t, tablet, importer)
	requireNoError(t, importer.ForceReady())

	for _, node := range []*dagkv.Node{tablet, relay, importer} {
		changes, _, err := readChanges(t, node, dagkv.ChangeOptions{Prefix: "order"})
		requireNoError(t, err)
		var fed, listed []dagkv.Version
		for _, change := range changes {
			for _, operation := range change.Operations {
				fed = append(fed, operation.Version)
			}
		}
		for _, version := range slices.Backward(collectAll(t, node.History(t.Context(), "order", dagkv.VersionOptions{}))) {
			listed = append(listed, version.Version)
		}
		live, err := node.Versions(t.Context(), "order")
		if requireNoError(t, err); !slices.Equal(fed, expected) || !slices.Equal(listed, expected) || len(live) != 1 {
			t.Errorf("%s has the feed %v, the history %v and %d live versions, expected %v twice and 1", node.Status().Name, fed, listed, len(live), expected)
		}
		requireVerified(t, node)
	}
}

// The first value has only a carrier. The second has an original, and a carrier that follows the third.
func TestFilledHistoryListsEachCarriedWriteOnce(t *testing.T) {
	relay, fillHole := openRelayWithHole(t, func(source *dagkv.Node) {
		requireNoError(t, source.PutAsEarlierRelease(t.Context(), time.Now().Add(-time.Hour), true, "first", "order"))
		putValue(t, source, "order", "second")
		mergeCarrier, err := source.MakeWinnerCarrier("order")
		requireNoError(t, err)
		putValue(t, source, "order", "third")
		requireNoError(t, mergeCarrier(t.Context()))
	})
	fillHole()
	changes, _, err := readChanges(t, relay, dagkv.ChangeOptions{Prefix: "order"})
	requireNoError(t, err)
	var fed, listed []string
	for _, change := range changes {
		fed = append(fed, string(change.Operations[0].Value))
	}
	for _, version := range slices.Backward(collectAll(t, relay.History(t.Context(), "order", dagkv.VersionOptions{}))) {
		listed = append(listed, string(version.Value))
	}
	if expected := []string{"first", "second", "third"}; !slices.Equal(fed, expected) || !slices.Equal(listed, expected) {
		t.Errorf("the feed has %q and the history %q, expected %q", fed, listed, expected)
	}
}

// The carrier moves the version out of the hole, and adds nothing.
func TestRevertReportsACarriedWriteWhoseOriginalIsInAHole(t *testing.T) {
	since := time.Now().Add(-time.Hour)
	relay, _ := openRelayWithHole(t, func(source *dagkv.Node) { putValue(t, source, "order", "bad") })
	mergeCarrier, err := relay.MakeWinnerCarrier("order")
	requireNoError(t, err)
	requireNoError(t, mergeCarrier(t.Context()))
	if outcome := revertOrder(t, relay, "source", since); outcome != dagkv.RevertPruned {
		t.Errorf("the outcome is %s, expected %s", outcome, dagkv.RevertPruned)
	}
}

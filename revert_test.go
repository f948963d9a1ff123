package dagkv_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestRevertUndoesOnlyTheSelectedWrites(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, faulty := nodes[0], nodes[1]
	for _, key := range []string{"a/twice", "a/removed", "a/same", "a/edited", "a/concurrent", "a/between", "b/outside"} {
		putValue(t, relay, key, "good")
	}
	copyHistory(t, relay, faulty)
	putValue(t, faulty, "a/earlier", "good")
	putValue(t, faulty, "a/untouched", "good")
	time.Sleep(20 * time.Millisecond) // Times are in milliseconds.
	since := time.Now()
	for _, key := range []string{"a/twice", "a/twice", "a/created", "a/earlier", "a/edited", "a/concurrent", "a/between", "b/outside"} {
		putValue(t, faulty, key, "bad")
	}
	putValue(t, faulty, "a/same", "good")
	_, err := faulty.Delete(t.Context(), "a/removed")
	requireNoError(t, err)
	putValue(t, relay, "a/concurrent", "other")
	copyHistory(t, faulty, relay)
	putValue(t, relay, "a/edited", "other")
	putValue(t, relay, "a/between", "other")
	copyHistory(t, relay, faulty)
	putValue(t, faulty, "a/between", "bad")
	copyHistory(t, faulty, relay)

	expected := map[string]dagkv.RevertOutcome{
		"a/twice": dagkv.RevertRestored, "a/removed": dagkv.RevertRestored, "a/earlier": dagkv.RevertRestored, "a/between": dagkv.RevertRestored,
		"a/created": dagkv.RevertDeleted, "a/same": dagkv.RevertUnchanged, "a/edited": dagkv.RevertEdited, "a/concurrent": dagkv.RevertEdited,
	}
	for _, isDryRun := range []bool{true, false} {
		outcomes, mergedCount := make(map[string]dagkv.RevertOutcome), relay.Status().MergedBlocks
		for _, result := range collectAll(t, relay.Revert(t.Context(), dagkv.RevertOptions{Author: "left", Since: since, Prefix: "a/", DryRun: isDryRun})) {
			if outcomes[result.Key] = result.Outcome; result.Version != "" {
				mergedCount++
			}
		}
		if !maps.Equal(outcomes, expected) || relay.Status().MergedBlocks != mergedCount || (relay.Status().HeadsDigest == faulty.Status().HeadsDigest) != isDryRun {
			t.Fatalf("with DryRun = %t, the outcomes are %v, expected %v, and one block per reported version", isDryRun, outcomes, expected)
		}
	}
	for key, value := range map[string]string{
		"a/twice": "good", "a/removed": "good", "a/earlier": "good", "a/untouched": "good", "a/between": "other", "a/edited": "other", "b/outside": "bad",
	} {
		requireValue(t, relay, key, value)
	}
	if _, err := relay.Get(t.Context(), "a/created"); !errors.Is(err, dagkv.ErrNotFound) {
		t.Fatalf("Get of the created key = %v, expected ErrNotFound", err)
	}
}

func TestRevertKeepsAnEditThatArrivesDuringIt(t *testing.T) {
	const keyCount = 3000
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	importChain(t, tablet, "key/", keyCount)
	waitForConvergence(t, relay, tablet)
	lastKey, counts := fmt.Sprintf("key/%07d", keyCount-1), make(map[dagkv.RevertOutcome]int)
	for result, err := range relay.Revert(t.Context(), dagkv.RevertOptions{Author: "tablet", Since: time.Unix(1, 0)}) {
		if requireNoError(t, err); len(counts) == 0 {
			putValue(t, relay, lastKey, "edited")
		}
		counts[result.Outcome]++
	}
	if records := scanAll(t, relay, dagkv.ScanOptions{}); len(records) != 1 || counts[dagkv.RevertDeleted] != keyCount-1 || counts[dagkv.RevertEdited] != 1 {
		t.Fatalf("%d keys remain after the outcomes %v, expected the edited one", len(records), counts)
	}
}

package dagkv_test

import (
	"maps"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// An earlier release whose clock is up to 60 s before Since writes the same block as one whose clock is 1 ms after the superseded version.
func TestRevertSkipsAWriteWhoseTimeMayBeRaised(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, faulty, runaway := nodes[0], nodes[1], nodes[2]
	start := time.Now().Add(-time.Hour).Truncate(time.Second)
	putAt := func(node *dagkv.Node, offsetMillis int, value string, keys ...string) {
		requireNoError(t, node.PutAsEarlierRelease(t.Context(), start.Add(time.Duration(offsetMillis)*time.Millisecond), false, value, keys...))
	}
	putAt(relay, -1, "first", "raised")
	putAt(relay, 19, "first", "later")
	copyHistory(t, relay, faulty)
	putAt(faulty, 0, "good", "batched", "overwritten", "raised")
	putAt(faulty, 10, "bad", "overwritten")
	putAt(faulty, 21, "bad", "later")
	copyHistory(t, faulty, relay)
	// The blocks of this release have the time of the clock.
	putOrderAt(t, runaway, "good", start.Add(-time.Millisecond))
	putOrderAt(t, runaway, "bad", start)
	copyHistory(t, runaway, relay)

	const ambiguous, restored, deleted = dagkv.RevertAmbiguous, dagkv.RevertRestored, dagkv.RevertDeleted
	for _, test := range []struct {
		author   string
		lead     time.Duration
		expected map[string]dagkv.RevertOutcome
	}{
		{"left", 0, map[string]dagkv.RevertOutcome{"batched": ambiguous, "overwritten": ambiguous, "raised": ambiguous, "later": restored}},
		{"left", time.Minute - time.Millisecond, map[string]dagkv.RevertOutcome{"batched": ambiguous, "overwritten": ambiguous, "raised": ambiguous, "later": restored}},
		{"left", time.Minute, map[string]dagkv.RevertOutcome{"batched": deleted, "overwritten": deleted, "raised": restored, "later": restored}},
		{"right", 0, map[string]dagkv.RevertOutcome{"order": restored}},
	} {
		outcomes := make(map[string]dagkv.RevertOutcome)
		for _, result := range collectAll(t, relay.Revert(t.Context(), dagkv.RevertOptions{Author: test.author, Since: start.Add(-test.lead), DryRun: true})) {
			outcomes[result.Key] = result.Outcome
		}
		if !maps.Equal(outcomes, test.expected) {
			t.Errorf("the revert of %s from %v before its write has the outcomes %v, expected %v", test.author, test.lead, outcomes, test.expected)
		}
	}
}

func TestRevertSkipsACarriedWriteWhoseTimeMayBeRaised(t *testing.T) {
	for _, lead := range []time.Duration{-time.Hour, 0, 30 * time.Second, 3 * time.Hour} {
		t.Run(lead.String(), func(t *testing.T) {
			relay, since := newTestFleet(t).openReady("relay", identity.RoleRelay), time.Now().Add(lead)
			putOrderAt(t, relay, "first", since.Add(-time.Millisecond))
			requireNoError(t, relay.PutAsEarlierRelease(t.Context(), since, true, "raised", "order"))
			requireValue(t, relay, "order", "raised")
			if outcome := revertOrder(t, relay, "relay", since); outcome != dagkv.RevertAmbiguous {
				t.Errorf("the outcome is %s, expected ambiguous", outcome)
			}
		})
	}
}

func TestRevertUndoesANewWriteAfterAReissue(t *testing.T) {
	fleet, raisedTime := newTestFleet(t), time.Now().Add(30*time.Second)
	relay := fleet.openReady("relay", identity.RoleRelay)
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	offline, lostValue := fleet.open("tablet", identity.RoleTablet), makeRandomBytes(7, 1000)
	requireNoError(t, offline.ApplyAt([]dagkv.Operation{{Key: "meter", Value: lostValue}}, raisedTime.Add(-time.Millisecond)))
	requireNoError(t, offline.ApplyAt([]dagkv.Operation{{Key: "meter", Value: []byte("raised")}}, raisedTime))
	requireNoError(t, offline.Close())
	fleet.damageLog("tablet", lostValue[100:], 10)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	waitForConvergence(t, relay, tablet)
	requireValue(t, relay, "meter", "raised")
	_, err := tablet.DropStaged(t.Context()) // It waits for the end of the reissue.
	requireNoError(t, err)
	now := time.Now()
	putOrderAt(t, tablet, "bad", now)
	if outcome := revertOrder(t, tablet, "tablet", now.Add(-time.Second)); outcome == dagkv.RevertAmbiguous {
		t.Errorf("the outcome is %s, expected a revert of the new write", outcome)
	}
}

func TestRevertUndoesAWriteOneMillisecondAfterItsPredecessor(t *testing.T) {
	nodes, since := openOfflineNodes(t, newTestFleet(t)), time.Now().Add(-time.Hour)
	relay, faulty := nodes[0], nodes[1]
	putOrderAt(t, relay, "good", since)
	copyHistory(t, relay, faulty)
	putOrderAt(t, faulty, "bad", since.Add(time.Millisecond))
	if outcome := revertOrder(t, faulty, "left", since); outcome != dagkv.RevertRestored {
		t.Errorf("the outcome is %s, expected restored", outcome)
	}
	requireValue(t, faulty, "order", "good")
}

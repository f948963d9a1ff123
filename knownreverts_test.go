package dagkv_test

import (
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// revertOrder returns the outcome for the key "order".
func revertOrder(t *testing.T, node *dagkv.Node, author string, since time.Time) dagkv.RevertOutcome {
	t.Helper()
	results := collectAll(t, node.Revert(t.Context(), dagkv.RevertOptions{Author: author, Since: since, Prefix: "order"}))
	if len(results) != 1 {
		t.Fatalf("the revert of %s has the results %v, expected one", author, results)
	}
	return results[0].Outcome
}

func putOrderAt(t *testing.T, node *dagkv.Node, value string, clock time.Time) {
	t.Helper()
	requireNoError(t, node.ApplyAt([]dagkv.Operation{{Key: "order", Value: []byte(value)}}, clock))
}

func TestRevertSkipsAReissuedWriteWithARaisedTime(t *testing.T) {
	for _, lead := range []time.Duration{-time.Hour, 0, 30 * time.Second} {
		t.Run(lead.String(), func(t *testing.T) {
			if outcome := revertReissuedWrite(t, time.Now().Add(lead)); outcome != dagkv.RevertAmbiguous {
				t.Errorf("the outcome is %s after the reissue, expected ambiguous", outcome)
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

// The writer of this reissue is not created after its time, like that of an earlier release within the hour of the write.
func TestKnownFaultRevertUndoesAnUnrecognizedReissueWithARaisedTime(t *testing.T) {
	outcome := revertReissuedWrite(t, time.Now().Add(3*time.Hour))
	knownfault.ExpectFailure(t, outcome == dagkv.RevertAmbiguous, "a revert undoes a write that may precede Since")
}

// An earlier release whose clock is before since writes the same block as the second put.
func revertReissuedWrite(t *testing.T, since time.Time) dagkv.RevertOutcome {
	t.Helper()
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	offline, lostValue := fleet.open("tablet", identity.RoleTablet), makeRandomBytes(7, 1000)
	putOrderAt(t, offline, string(lostValue), since.Add(-time.Millisecond))
	putOrderAt(t, offline, "raised", since)
	if outcome := revertOrder(t, offline, "tablet", since); outcome != dagkv.RevertAmbiguous {
		t.Fatalf("the outcome is %s before the reissue, expected ambiguous", outcome)
	}
	requireNoError(t, offline.Close())
	fleet.damageLog("tablet", lostValue[100:], 10)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	waitForConvergence(t, relay, tablet)
	requireValue(t, relay, "order", "raised")
	return revertOrder(t, relay, "tablet", since)
}

func TestKnownFaultRevertSkipsAWriteOneMillisecondAfterItsPredecessor(t *testing.T) {
	nodes, since := openOfflineNodes(t, newTestFleet(t)), time.Now().Add(-time.Hour)
	relay, faulty := nodes[0], nodes[1]
	putOrderAt(t, relay, "good", since)
	copyHistory(t, relay, faulty)
	putOrderAt(t, faulty, "bad", since.Add(time.Millisecond))
	knownfault.ExpectFailure(t, revertOrder(t, faulty, "left", since) != dagkv.RevertAmbiguous, "a revert skips a write that was made after Since")
}

func TestKnownFaultRevertSkipsAPurgedDeleteAfterAnotherRevert(t *testing.T) {
	for name, isPurged := range map[string]bool{"with the tombstone": false, "after its purge": true} {
		t.Run(name, func(t *testing.T) {
			fleet, start := newTestFleet(t), time.Now().Add(-time.Hour)
			nodes := openOfflineNodes(t, fleet)
			relay, left, right := nodes[0], nodes[1], nodes[2]
			putOrderAt(t, relay, "original", start)
			copyHistory(t, relay, left)
			requireNoError(t, left.ApplyAt([]dagkv.Operation{{Key: "order", Delete: true}}, start.Add(time.Second)))
			putOrderAt(t, right, "good", start.Add(2*time.Second))
			putOrderAt(t, right, "bad", start.Add(3*time.Second))
			if copyHistory(t, left, relay); isPurged {
				requireNoError(t, relay.PurgeTombstones())
				waitForPurge(t, relay, "order")
			}
			copyHistory(t, right, relay)
			if outcome := revertOrder(t, relay, "right", start.Add(3*time.Second)); outcome != dagkv.RevertRestored {
				t.Fatalf("the outcome of the first revert is %s, expected restored", outcome)
			}
			if outcome := revertOrder(t, relay, "left", start); isPurged {
				knownfault.ExpectFailure(t, outcome != dagkv.RevertEdited, "a revert counts as an edit of a delete that it would have kept")
			} else if outcome != dagkv.RevertRestored {
				t.Errorf("the outcome is %s, expected restored", outcome)
			}
		})
	}
}

func TestKnownFaultRevertSkipsEveryKeyAfterAPrunedPurge(t *testing.T) {
	relay, faulty, _ := openPurgingNodes(t)
	deleteKey(t, relay, "unrelated")
	waitForPurge(t, relay, "unrelated")
	copyHistory(t, relay, faulty)
	requireNoError(t, faulty.PruneLog())
	putValue(t, faulty, "order", "bad")
	knownfault.ExpectFailure(t, revertOrder(t, faulty, "left", time.Unix(1, 0)) != dagkv.RevertPruned, "a revert skips a key whose whole history is stored")
}

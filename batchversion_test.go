package dagkv_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

func TestBatchAfterARecentWriteHasOneVersion(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	for lead, expectedCount := range map[time.Duration]int{0: 1, 400 * time.Millisecond: 1, time.Hour: 2} {
		key, otherKey := fmt.Sprint("key/", lead), fmt.Sprint("other/", lead)
		conflicttest.ImportVersions(t, node, key, uint64(time.Now().Add(lead).UnixMilli()), []byte("earlier"))
		result, err := node.Apply(t.Context(), []dagkv.Operation{{Key: otherKey, Value: []byte("1")}, {Key: key, Value: []byte("later")}})
		requireNoError(t, err)
		endTime := time.Now()
		if versions := slices.Compact(result.Versions.Split()); len(versions) != expectedCount || versions[0] != result.Version {
			t.Errorf("after a version %v ahead, the batch has %q and the versions %q, expected %d distinct ones", lead, result.Version, versions, expectedCount)
		}
		versions, err := node.Versions(t.Context(), otherKey)
		if requireNoError(t, err); versions[0].Time.After(endTime) {
			t.Errorf("after a version %v ahead, the other key has the time %v, which is after the clock's %v", lead, versions[0].Time, endTime)
		}
		requireValue(t, node, key, "later")
	}
}

// A further attempt after a wait would fail whenever the key's writer is faster than that wait.
func TestConditionalBatchAfterAFastClockNeedsOneAttempt(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	conflicttest.ImportVersions(t, node, "key", uint64(time.Now().Add(490*time.Millisecond).UnixMilli()), []byte("earlier"))
	attemptCount := 0
	ctx := delayingContext{t.Context(), func() { attemptCount++ }}
	countChecks := func(key string) int {
		attemptCount = 0
		_, err := node.Apply(ctx, []dagkv.Operation{{Key: key + "/new", Value: []byte("1"), IfAbsent: true}, {Key: key, Value: []byte("later")}})
		requireNoError(t, err)
		return attemptCount
	}
	if checkCount, expectedCount := countChecks("key"), countChecks("other"); checkCount != expectedCount {
		t.Errorf("the batch checked its context %d times, expected the %d of one attempt", checkCount, expectedCount)
	}
}

func TestPutReturnsAfterTheTimeOfItsVersion(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	earlierTime := time.Now().Add(490 * time.Millisecond)
	conflicttest.ImportVersions(t, node, "key", uint64(earlierTime.UnixMilli()), []byte("earlier"))
	putValue(t, node, "key", "later")
	if lead := time.Until(earlierTime); lead > 0 {
		t.Errorf("Put returned %v before the time of the version that it superseded", lead)
	}
}

func TestImportReturnsAfterTheTimeOfItsVersions(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	_, err := node.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
		for count := 0; count < 400 && yield(dagkv.Operation{Key: "key", Value: []byte("value")}, nil); {
			count++
		}
	}, 1)
	requireNoError(t, err)
	endTime := time.Now()
	versions, err := node.Versions(t.Context(), "key")
	if requireNoError(t, err); versions[0].Time.After(endTime) {
		t.Errorf("Import returned at %v, before its last version's time %v", endTime, versions[0].Time)
	}
}

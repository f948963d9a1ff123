package dagkv_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

// getClockLead returns how far the winner of key is dated ahead of the clock.
func getClockLead(t *testing.T, node *dagkv.Node, key string) time.Duration {
	t.Helper()
	versions, err := node.Versions(t.Context(), key)
	requireNoError(t, err)
	return time.Until(versions[0].Time)
}

// Another node would take a lead of over 500 ms for a wrong clock, and its writes of the key would not wait.
func TestLongImportKeepsUpWithTheClock(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	putValue(t, node, "key", "first")
	var maxLead time.Duration
	_, err := node.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
		for count := 0; count < 5000 && yield(dagkv.Operation{Key: "key", Value: []byte("value")}, nil); count++ {
			maxLead = max(maxLead, getClockLead(t, node, "key"))
		}
	}, 1)
	requireNoError(t, err)
	if lead := getClockLead(t, node, "key"); lead > 0 || maxLead > 500*time.Millisecond {
		t.Errorf("the key is %v ahead of the clock after the import, and was %v ahead during it; expected at most 0s and 500ms", lead, maxLead)
	}
}

func TestImportWaitsForItsOwnLeadAfterAFastClock(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	conflicttest.ImportVersions(t, node, "key", uint64(time.Now().Add(490*time.Millisecond).UnixMilli()), []byte("earlier"))
	_, err := node.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
		for count := 0; count < 200 && yield(dagkv.Operation{Key: "key", Value: []byte("value")}, nil); {
			count++
		}
	}, 1)
	requireNoError(t, err)
	if lead := getClockLead(t, node, "key"); lead > 0 {
		t.Errorf("Import returned %v before the time of its last version", lead)
	}
}

func TestConcurrentPutsOfOneKeyReturnAfterTheirTimes(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	var writers sync.WaitGroup
	for range 2000 {
		writers.Go(func() {
			if _, err := node.Put(t.Context(), "key", []byte("value")); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if lead := getClockLead(t, node, "key"); lead > 0 {
		t.Errorf("the last put returned %v before the time of the last version", lead)
	}
}

func TestConcurrentPutsOfOneKeyBoundItsClockLead(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	putValue(t, node, "key", "first")
	var writers sync.WaitGroup
	var remainingCount atomic.Int64
	remainingCount.Store(1000)
	for range remainingCount.Load() {
		writers.Go(func() {
			defer remainingCount.Add(-1)
			if _, err := node.Put(t.Context(), "key", []byte("value")); err != nil {
				t.Error(err)
			}
		})
	}
	var maxLead time.Duration
	waitUntil(t, "all puts have returned", func() bool {
		maxLead = max(maxLead, getClockLead(t, node, "key"))
		return remainingCount.Load() == 0
	})
	if writers.Wait(); maxLead > 500*time.Millisecond {
		t.Errorf("the key was %v ahead of the clock, expected at most 500ms", maxLead)
	}
}

func TestRevertReportsAVersionAfterItsTime(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	conflicttest.ImportVersions(t, node, "key", uint64(time.Now().Add(490*time.Millisecond).UnixMilli()), []byte("bad"))
	expectRevert(t, node, "author-0", map[string]dagkv.RevertOutcome{"key": dagkv.RevertDeleted})
	if lead := getClockLead(t, node, "key"); lead > 0 {
		t.Errorf("Revert returned %v before the time of its version", lead)
	}
}

// The version of "good" is dated after Since, and its block before. No write may wait for the wrong clock.
func TestRevertKeepsAWriteOverAWrongClockBeforeSince(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	conflicttest.ImportVersions(t, node, "meter", uint64(time.Now().Add(55*time.Second).UnixMilli()), []byte("earlier"))
	putValue(t, node, "meter", "good")
	since := time.Now().Add(2 * time.Millisecond)
	waitUntil(t, "the clock has passed since", func() bool { return time.Now().After(since) })
	putValue(t, node, "meter", "bad")
	collectAll(t, node.Revert(t.Context(), dagkv.RevertOptions{Author: "relay", Since: since}))
	if requireValue(t, node, "meter", "good"); getClockLead(t, node, "meter") <= 0 {
		t.Error("a write has waited for the wrong clock")
	}
}

func TestStalledPutsBoundTheClockLeadAfterANewerVersion(t *testing.T) {
	const putCount = 1000
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	var stalled, writers sync.WaitGroup
	var returnedCount atomic.Int64
	resumed := make(chan struct{})
	stalled.Add(putCount)
	for range putCount {
		writers.Go(func() {
			defer returnedCount.Add(1)
			ctx := delayingContext{t.Context(), sync.OnceFunc(func() {
				stalled.Done()
				<-resumed
			})}
			if _, err := node.Put(ctx, "key", []byte("stalled")); err != nil {
				t.Error(err)
			}
		})
	}
	stalled.Wait()
	putValue(t, node, "key", "newer")
	close(resumed)
	var maxLead time.Duration
	waitUntil(t, "all puts have returned", func() bool {
		maxLead = max(maxLead, getClockLead(t, node, "key"))
		return returnedCount.Load() == putCount
	})
	if writers.Wait(); maxLead > 500*time.Millisecond {
		t.Errorf("the key was %v ahead of the clock, expected at most 500ms", maxLead)
	}
}

func TestCloseEndsTheWaitForACommitTime(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	defer node.ReserveVersions(slices.Repeat([]string{"key"}, 120000))()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	closeNode := func() { requireNoError(t, node.Close()) }
	if _, err := node.Put(doneHookContext{ctx, closeNode}, "key", nil); !errors.Is(err, dagkv.ErrClosed) {
		t.Errorf("Put returned %v, expected %v", err, dagkv.ErrClosed)
	}
}

// doneHookContext calls onDone when a call starts to wait for it.
type doneHookContext struct {
	context.Context
	onDone func()
}

func (c doneHookContext) Done() <-chan struct{} {
	c.onDone()
	return c.Context.Done()
}

func TestImportAfterANewerVersionDoesNotDateItsKeyAhead(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	operations := slices.Repeat([]dagkv.Operation{{Key: "meter", Value: []byte("imported")}}, 2000)
	// The import waits for about 1.9 s before its commit.
	startTime, putNewerVersion := time.Now(), sync.OnceFunc(func() {
		requireNoError(t, node.ApplyAt([]dagkv.Operation{{Key: "meter", Value: []byte("newer")}}, time.Now()))
	})
	ctx := delayingContext{t.Context(), func() {
		if time.Since(startTime) > time.Second {
			putNewerVersion()
		}
	}}
	result := make(chan error, 1)
	go func() {
		_, err := node.Import(ctx, yieldOperations(operations, nil), 1)
		result <- err
	}()
	var maxLead time.Duration
	waitUntil(t, "the import has ended", func() bool {
		if versions, err := node.Versions(t.Context(), "meter"); err == nil {
			maxLead = max(maxLead, time.Until(versions[0].Time))
		}
		return len(result) > 0
	})
	if requireNoError(t, <-result); maxLead > 500*time.Millisecond {
		t.Errorf("the key was dated %v ahead, expected at most 500ms", maxLead)
	}
	requireValue(t, node, "meter", "imported")
}

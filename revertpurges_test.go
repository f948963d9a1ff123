package dagkv_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

// The nodes of a revertFleet. The depot sends nothing, and is the only one that prunes.
const (
	relayIndex = iota
	faultyIndex
	technicianIndex
	dispatcherIndex
	depotIndex
)

type revertFleet []*dagkv.Node

func openRevertFleet(t *testing.T) revertFleet {
	t.Helper()
	fleet := &testFleet{t: t, authority: identitytest.NewFleet(t), options: make(map[string]dagkv.Options)}
	nodes := openOfflineNodes(t, fleet)
	for _, name := range []string{"dispatcher", "depot"} {
		requireNoError(t, fleet.openReady(name, identity.RoleTablet, nodes[relayIndex]).Close())
		nodes = append(nodes, fleet.open(name, identity.RoleTablet))
	}
	return nodes
}

// revertedKey is the result of a revert without the tombstones, which a purge removes.
type revertedKey struct {
	outcome dagkv.RevertOutcome
	state   string
}

func (k revertedKey) isWritten() bool {
	return k.outcome == dagkv.RevertRestored || k.outcome == dagkv.RevertDeleted
}

// isEquivalent accepts RevertUnchanged for a write of expected that only removes the conflict with a tombstone.
func (k revertedKey) isEquivalent(expected revertedKey) bool {
	return k.state == expected.state && (k.outcome == expected.outcome || k.outcome == dagkv.RevertUnchanged && expected.isWritten())
}

func listLiveVersions(t *testing.T, node *dagkv.Node, key string) []dagkv.KeyVersion {
	t.Helper()
	versions, err := node.Versions(t.Context(), key)
	if !errors.Is(err, dagkv.ErrNotFound) {
		requireNoError(t, err)
	}
	return versions
}

// getNextVersionTime returns the time of the version that a write of key gets with the clock at now.
func getNextVersionTime(t *testing.T, node *dagkv.Node, key string, now time.Time) time.Time {
	t.Helper()
	if versions := listLiveVersions(t, node, key); len(versions) > 0 && !versions[0].Time.Before(now) {
		return versions[0].Time.Add(time.Millisecond)
	}
	return now
}

func revertAndReadKeys(t *testing.T, node *dagkv.Node, since time.Time) map[string]revertedKey {
	t.Helper()
	reverted := make(map[string]revertedKey)
	for _, result := range collectAll(t, node.Revert(t.Context(), dagkv.RevertOptions{Author: "left", Since: since})) {
		versions := listLiveVersions(t, node, result.Key)
		state := fmt.Sprint("deleted=", len(versions) == 0 || versions[0].Deleted)
		for _, version := range versions {
			// The stamps of a revert have a random writer and the time of the clock.
			if parsed := new(document.Document); parsed.Parse(version.Value, 0) == nil && parsed.HasStamps() {
				version.Value = parsed.EncodeValue()
			}
			state += string(version.Value)
		}
		reverted[result.Key] = revertedKey{result.Outcome, state}
	}
	return reverted
}

// Two fleets make the same writes and exchanges, and one also purges and prunes. Only selected writes delete,
// since a late edit wins over any other tombstone once that is purged.
func TestRevertIsIndependentOfPurges(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			compareReverts(t, seed)
		})
	}
}

func compareReverts(t *testing.T, seed uint64) {
	const keyCount, stepCount = 300, 24
	random := rand.New(rand.NewPCG(seed, 1))
	reference, purging := openRevertFleet(t), openRevertFleet(t)
	copyInBoth := func(source, target int) {
		copyHistory(t, reference[source], reference[target])
		copyHistory(t, purging[source], purging[target])
	}
	// The faulty clock is an hour behind, correct, or an hour ahead.
	start, clockError := time.Now().Add(-3*time.Hour).Truncate(time.Second), time.Duration(int(seed%3)-1)*time.Hour
	sinceStep, pruneStep := 2+random.IntN(stepCount/3), random.IntN(stepCount)
	storesAllSelected := seed%2 == 0
	if storesAllSelected {
		pruneStep %= sinceStep - 1
	}
	traces, unselectedTimes := make(map[string][]string), make(map[string][][2]time.Time)
	for step := range stepCount {
		writer := []int{faultyIndex, faultyIndex, relayIndex, technicianIndex, dispatcherIndex}[random.IntN(5)]
		if step == sinceStep-1 {
			writer = faultyIndex
		}
		now, isSelected := start.Add(time.Duration(step)*time.Second), writer == faultyIndex && step >= sinceStep
		if writer == faultyIndex {
			now = now.Add(clockError)
		}
		// These documents have one origin, so a revert merges them.
		templateKey := fmt.Sprint("template/", step)
		patchDocument(t, reference[depotIndex], templateKey, fmt.Sprintf(`{"step%d":1}`, step), nil)
		template, err := reference[depotIndex].Get(t.Context(), templateKey)
		requireNoError(t, err)
		var operations []dagkv.Operation
		for index := range keyCount {
			operation := dagkv.Operation{Key: fmt.Sprintf("key/%03d", index)}
			switch {
			case random.IntN(2+index%5) > 0:
				continue
			case isSelected && random.IntN(3) > 0:
				operation.Delete = true
			case index%2 == 0:
				operation.Value = template.Value
			default:
				operation.Value = fmt.Append(nil, " step", step)
			}
			if !isSelected {
				// A purged tombstone from a faster clock raises no time, so the fleets could order this value differently. Hashes would break a tie.
				times := [2]time.Time{getNextVersionTime(t, reference[writer], operation.Key, now), getNextVersionTime(t, purging[writer], operation.Key, now)}
				if slices.ContainsFunc(unselectedTimes[operation.Key], func(other [2]time.Time) bool { return times[0].Compare(other[0])*times[1].Compare(other[1]) <= 0 }) {
					continue
				}
				unselectedTimes[operation.Key] = append(unselectedTimes[operation.Key], times)
			}
			operations = append(operations, operation)
			traces[operation.Key] = append(traces[operation.Key], fmt.Sprintf("(step=%d node=%d delete=%t)", step, writer, operation.Delete))
		}
		requireNoError(t, errors.Join(reference[writer].ApplyAt(operations, now), purging[writer].ApplyAt(operations, now)))
		for source := writer; random.IntN(4) > 0; {
			target := (source + 1 + random.IntN(depotIndex-1)) % depotIndex
			if copyInBoth(source, target); random.IntN(2) == 0 {
				requireNoError(t, purging[target].PurgeTombstones())
			}
			source = target
		}
		if step == pruneStep {
			copyHistory(t, purging[writer], purging[depotIndex])
			requireNoError(t, purging[depotIndex].PruneLog())
		}
	}
	for source := faultyIndex; source < depotIndex; source++ {
		copyInBoth(source, relayIndex)
	}
	copyHistory(t, purging[relayIndex], purging[depotIndex])

	since := start.Add(time.Duration(sinceStep)*time.Second + clockError)
	expected, complete := revertAndReadKeys(t, reference[relayIndex], since), revertAndReadKeys(t, purging[relayIndex], since)
	repeated, pruned := revertAndReadKeys(t, purging[relayIndex], since), revertAndReadKeys(t, purging[depotIndex], since)
	hasRestoredAfterPruning := false
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		switch {
		case !complete[key].isEquivalent(expected[key]):
			t.Fatalf("the revert of %s gives %v with purges, expected %v; the writes are %v", key, complete[key], expected[key], traces[key])
		case repeated[key].isWritten() || repeated[key].state != complete[key].state:
			t.Fatalf("the second revert of %s gives %v after %v, expected no write; the writes are %v", key, repeated[key], complete[key], traces[key])
		case pruned[key] != complete[key] && pruned[key].outcome != "" && pruned[key].outcome != dagkv.RevertPruned:
			t.Fatalf("the revert of %s gives %v after pruning, expected %v; the writes are %v", key, pruned[key], complete[key], traces[key])
		}
		hasRestoredAfterPruning = hasRestoredAfterPruning || pruned[key].outcome == dagkv.RevertRestored
	}
	if storesAllSelected && !hasRestoredAfterPruning {
		t.Error("the depot has restored no key, although it stores all selected blocks")
	}
}

func TestRevertOfAPurgedDeleteAfterAnotherRevertIsNoEdit(t *testing.T) {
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
			expected := map[bool]dagkv.RevertOutcome{false: dagkv.RevertRestored, true: dagkv.RevertUnchanged}[isPurged]
			if outcome := revertOrder(t, relay, "left", start); outcome != expected {
				t.Errorf("the outcome is %s, expected %s", outcome, expected)
			}
			requireValue(t, relay, "order", "good")
		})
	}
}

func TestRevertAfterAPrunedPurgeSkipsOnlyKeysThatItMayConcern(t *testing.T) {
	for name, test := range map[string]struct {
		purgedKey   string
		isCollected bool
		// sinceOffset is relative to the purged delete.
		sinceOffset time.Duration
		expected    dagkv.RevertOutcome
	}{
		"another key":                    {"unrelated", false, -time.Hour, dagkv.RevertDeleted},
		"the same key":                   {"order", false, -time.Hour, dagkv.RevertPruned},
		"an unknown key":                 {"unrelated", true, -time.Hour, dagkv.RevertPruned},
		"an unknown key, before --since": {"unrelated", true, time.Second, dagkv.RevertDeleted},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, deleteTime := openOfflineNodes(t, newTestFleet(t)), time.Now().Add(-time.Minute)
			relay, faulty := nodes[0], nodes[1]
			defer faulty.SuspendMaintenance()() // It would collect the marker of a pruned purge within a second.
			requireNoError(t, relay.ApplyAt([]dagkv.Operation{{Key: test.purgedKey, Delete: true}}, deleteTime))
			requireNoError(t, relay.PurgeTombstones())
			if copyHistory(t, relay, faulty); test.isCollected {
				requireNoError(t, faulty.CollectMarkers())
			}
			requireNoError(t, faulty.PruneLog())
			putValue(t, faulty, "order", "bad")
			if outcome := revertOrder(t, faulty, "left", deleteTime.Add(test.sinceOffset)); outcome != test.expected {
				t.Errorf("the outcome is %s, expected %s", outcome, test.expected)
			}
		})
	}
}

package documenttest

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
)

// TestPatchesSurviveFaults injects each fault under load. Every step waits for a count or a status, and never for a duration.
func TestPatchesSurviveFaults(t *testing.T) {
	f := newFleet(t)
	// relay-1 keeps its disk, so that its history has the stamps of every patch.
	relay1 := f.startNode("relay-1", nil)
	relay2 := f.startNode("relay-2", []*node{relay1})
	tablet1 := f.startNode("tablet-1", []*node{relay1, relay2})
	// A tablet prunes blocks that no relay has above twice its retention. That exceeds all patches, so only padding makes it prune.
	pruningTablet := f.startNode("tablet-2", []*node{relay1, relay2}, "--retention-bytes", strconv.Itoa(4<<20))
	leafTablet := f.startNode("tablet-3", []*node{pruningTablet})
	load := startLoad(f)
	load.waitForPatches(f.nodes...)
	f.pruneLog(pruningTablet, relay1)

	t.Log("SIGKILL")
	for _, group := range [][]*node{{relay1, pruningTablet}, {relay2, tablet1, leafTablet}} {
		for _, n := range group {
			n.Kill()
		}
		load.waitForPatches(f.listOtherNodes(group...)...)
		if !slices.Contains(group, pruningTablet) {
			f.pruneLog(pruningTablet, relay1)
		}
		for _, n := range group {
			requireNoError(t, n.Start())
		}
		load.waitForPatches(f.nodes...)
	}

	t.Log("SIGSTOP")
	requireNoError(t, relay1.Process().Pause(), tablet1.Process().Pause())
	load.waitForPatches(f.listOtherNodes(relay1, tablet1)...)
	f.pruneLog(pruningTablet, relay2)
	requireNoError(t, relay1.Process().Resume(), tablet1.Process().Resume())
	f.pruneLog(pruningTablet, relay1)
	load.waitForPatches(f.nodes...)

	t.Log("partition, until the only peer of tablet-3 has pruned what it lacks")
	for _, n := range []*node{relay2, tablet1, leafTablet} {
		n.setPartitioned(true)
	}
	load.waitForPatches(f.nodes...)
	snapshotCount := f.getStatus(leafTablet).Counters.SnapshotsInstalled
	f.pruneLog(pruningTablet, relay1)
	for _, n := range []*node{relay2, tablet1, leafTablet} {
		n.setPartitioned(false)
		requireNoError(t, n.api.NotifyNetworkChanged(f.ctx))
	}
	f.waitUntil("tablet-3 has installed a snapshot", func() bool {
		return f.getStatus(leafTablet).Counters.SnapshotsInstalled > snapshotCount
	})
	load.waitForPatches(f.nodes...)

	for _, n := range []*node{leafTablet, relay2} {
		t.Log("wipe of", n.name)
		// A write that is on one disk only is lost with that disk, so the load stops until the process is dead.
		load.suspendWhile(func() {
			f.waitUntilConverged()
			f.waitUntil("relay-1 has the whole history", func() bool { return !f.getStatus(relay1).HistoryIncomplete })
			n.Kill()
		})
		requireNoError(t, os.RemoveAll(n.Config.DataDirectory), n.Start())
		load.waitForPatches(f.nodes...)
	}

	t.Log("check")
	load.stop()
	f.waitUntilConverged()
	f.waitUntil("relay-1 has the whole history", func() bool { return !f.getStatus(relay1).HistoryIncomplete })
	for key, record := range load.records {
		var history []dagkv.KeyVersion
		for version, err := range relay1.api.History(f.ctx, key, dagkv.VersionOptions{}) {
			requireNoError(t, err)
			history = append(history, version)
		}
		record.assignStamps(t, history)
		record.checkCalls(t)
		checkFinalDocuments(f, key, record.mergeAllPatches(t))
		t.Logf("key %s: %d patches sent, %d stored, %d reads", key, len(record.patches), len(history), len(record.reads))
	}
	t.Logf("%d patches refused for their rank, %d reads of several live versions", load.refusedCount.Load(), load.mergedReadCount.Load())
}

func checkFinalDocuments(f *fleet, key string, expected members) {
	f.t.Helper()
	var first []byte
	for _, n := range f.nodes {
		document, err := n.api.GetDocument(f.ctx, key)
		actual, parseError := parseMembers(document.Value)
		requireNoError(f.t, err, parseError)
		if first == nil {
			first = document.Value
		}
		if !maps.Equal(actual, expected) || string(document.Value) != string(first) {
			f.t.Errorf("%s ends with %s = %s, expected the members %v in the order of %s", n.name, key, document.Value, expected, first)
		}
	}
}

// isUnavailable reports whether err is a lost connection, or the response of a node that is recovering.
func isUnavailable(err error) bool {
	var response *client.Error
	return !errors.As(err, &response) || errors.Is(err, dagkv.ErrNotReady)
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

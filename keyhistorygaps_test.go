package dagkv_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv"
)

func TestHistoryFailsAfterAPruneDuringIt(t *testing.T) {
	const versionCount = 40
	tablet := openOfflineNodes(t, newTestFleet(t))[1]
	for i := range versionCount {
		putValue(t, tablet, "order", fmt.Sprint(i))
	}
	var versions []dagkv.KeyVersion
	var streamError error
	for version, err := range tablet.History(t.Context(), "order", dagkv.VersionOptions{}) {
		if versions, streamError = append(versions, version), err; len(versions) == 1 {
			requireNoError(t, tablet.PruneLog())
		}
	}
	if !errors.Is(streamError, dagkv.ErrCursorExpired) {
		t.Errorf("History ended with %v after %d of %d versions, expected ErrCursorExpired", streamError, len(versions), versionCount)
	}
	for _, index := range []int{0, 9} {
		page, err := collectUntilError(tablet.History(t.Context(), "order", dagkv.VersionOptions{StartAfter: versions[index].Version}))
		if !errors.Is(err, dagkv.ErrCursorExpired) {
			t.Errorf("History after version %d = %v, %v, expected ErrCursorExpired", index, page, err)
		}
	}
}

func TestHistoryPagesContinueAfterATruncatedVersion(t *testing.T) {
	const concurrentCount = 15 // With the winner, they fill one call of readHistoryPage.
	nodes, start := openOfflineNodes(t, newTestFleet(t)), time.Now().Add(-time.Hour)
	relay, tablet := nodes[0], nodes[1]
	putOrderAt(t, tablet, "pruned", start)
	requireNoError(t, tablet.PruneLog())
	winner := putValue(t, tablet, "order", "winner")
	for i := range concurrentCount {
		putOrderAt(t, relay, "concurrent", start.Add(time.Duration(i+1)*time.Second))
	}
	copyHistory(t, relay, tablet)
	page := collectAll(t, tablet.History(t.Context(), "order", dagkv.VersionOptions{StartAfter: winner.Version}))
	if len(page) != concurrentCount || page[0].Truncated || !page[concurrentCount-1].Truncated {
		t.Errorf("History = %+v, expected %d versions of which the last is truncated", page, concurrentCount)
	}
}

func TestHistoryReportsAnUnstoredPurge(t *testing.T) {
	var tombstone dagkv.Version
	relay, fillHole := openRelayWithHole(t, func(source *dagkv.Node) {
		putAndPurgeOrder(t, source)
		tombstone = collectAll(t, source.History(t.Context(), "order", dagkv.VersionOptions{}))[0].Version
	})
	for startAfter, expected := range map[dagkv.Version]error{"": dagkv.ErrNotFound, tombstone: dagkv.ErrCursorExpired} {
		if page, err := collectUntilError(relay.History(t.Context(), "order", dagkv.VersionOptions{StartAfter: startAfter})); !errors.Is(err, expected) {
			t.Errorf("History after %q = %v, %v, expected %v", startAfter, page, err, expected)
		}
	}
	putValue(t, relay, "order", "recreated")
	// The second call of Err follows the view with which the purges are listed.
	if history := collectAll(t, relay.History(&hookContext{t.Context(), 2, fillHole}, "order", dagkv.VersionOptions{})); len(history) != 1 || !history[0].Truncated {
		t.Errorf("History during the fill = %+v, expected one truncated version", history)
	}
	if history := collectAll(t, relay.History(t.Context(), "order", dagkv.VersionOptions{})); len(history) != 3 || history[2].Truncated {
		t.Errorf("History after the fill = %+v, expected three versions that are not truncated", history)
	}
}

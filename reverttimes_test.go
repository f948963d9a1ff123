package dagkv_test

import (
	"maps"
	"testing"
	"time"

	"github.com/norvane/dagkv"
)

// An earlier release whose clock is up to 60 s before Since writes the same block as one whose clock is 1 ms after the superseded version.
func TestRevertSkipsAWriteWhoseTimeMayBeRaised(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, faulty, runaway := nodes[0], nodes[1], nodes[2]
	start := time.Now().Add(-time.Hour).Truncate(time.Second)
	putAt := func(node *dagkv.Node, offsetMillis int, value string, keys ...string) {
		var operations []dagkv.Operation
		for _, key := range keys {
			operations = append(operations, dagkv.Operation{Key: key, Value: []byte(value)})
		}
		requireNoError(t, node.ApplyAt(operations, start.Add(time.Duration(offsetMillis)*time.Millisecond)))
	}
	putAt(relay, -1, "first", "raised")
	putAt(relay, 19, "first", "later")
	copyHistory(t, relay, faulty)
	putAt(faulty, 0, "good", "batched", "overwritten", "raised")
	putAt(faulty, 10, "bad", "overwritten")
	putAt(faulty, 20, "bad", "later")
	copyHistory(t, faulty, relay)
	// The second write has its own time, which identifies the release.
	putAt(runaway, -2, "first", "meter")
	putAt(runaway, -2, "good", "meter")
	putAt(runaway, 0, "bad", "meter")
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
		{"right", 0, map[string]dagkv.RevertOutcome{"meter": restored}},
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

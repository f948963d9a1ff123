package store

import "testing"

func TestRetentionBelowTheCheckpointIntervalIsEnforced(t *testing.T) {
	const budgetBytes = 8 << 10
	f := newSectorFixture(t)
	for range 8 {
		f.receive(budgetBytes)
	}
	requireNoError(t, f.store.Sync())
	prefix, err := f.store.ProposePrune(budgetBytes)
	requireNoError(t, err)
	if prefix.End == 0 {
		t.Error("a log of 8 times budgetBytes is not pruned")
	}
}

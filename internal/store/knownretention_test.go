package store

import (
	"testing"

	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// Neither the retention nor a timer causes a checkpoint.
func TestKnownFaultRetentionWaitsForACheckpoint(t *testing.T) {
	const budgetBytes = 8 << 10
	f := newSectorFixture(t)
	for range 8 {
		f.receive(budgetBytes)
	}
	requireNoError(t, f.store.Sync())
	prefix, err := f.store.ProposePrune(budgetBytes)
	requireNoError(t, err)
	requireNoError(t, f.store.Checkpoint())
	if control, err := f.store.ProposePrune(budgetBytes); control.End == 0 || err != nil {
		t.Fatalf("ProposePrune = %d, %v after a checkpoint, expected a prefix", control.End, err)
	}
	knownfault.ExpectFailure(t, prefix.End > 0, "a log of 8 times budgetBytes is not pruned")
}

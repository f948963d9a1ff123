package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// TestRebuiltTabletWaitsForARelayThatItNeverMet has the executions in which the same record requires that wait.
func TestKnownFaultKilledTabletWithoutAnIndexWaitsForEveryRelay(t *testing.T) {
	t.Parallel()
	f := newFleetWithUnmetRelay(t)
	record := f.tablet.record.file.Get()
	f.tablet.changeDiskAndRestartWithoutIndex(func() { requireNoError(t, f.tablet.record.file.Save(record)) })
	f.connect(f.tablet, f.near)
	f.maintainFor(time.Minute)
	knownfault.ExpectFailure(t, f.tablet.State() == StateReady, "the tablet waits for a relay that it has never met")
}

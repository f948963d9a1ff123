package nodestatus

import (
	"testing"
	"time"
)

func TestStalledTransferBecomesAWarning(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		modifyStatus     func(status *Status, second uint64)
		expectedSeverity Severity
	}{
		"no download": {func(status *Status, _ uint64) { status.LagBlocks = 900 }, SeverityWarning},
		"no download while uploads pass": {func(status *Status, second uint64) {
			status.LagBlocks, status.ReplicatedBlocks = 900, second
		}, SeverityWarning},
		"no download on short connections": {func(status *Status, second uint64) {
			status.LagBlocks, status.Peers[0].Connected, status.Peers[0].BytesReceived = 900, second%10 < 8, second%10*1000
		}, SeverityWarning},
		"no upload":  {func(status *Status, _ uint64) { status.UnreplicatedBlocks = 900 }, SeverityWarning},
		"no joining": {func(status *Status, _ uint64) { status.State, status.LagBlocks = StateJoining, 900 }, SeverityWarning},
		"slow blocks": {func(status *Status, second uint64) {
			status.LagBlocks, status.Counters.BlocksReceived = 900, second/40
		}, SeverityInfo},
		"one large block at 2 kB/s": {func(status *Status, second uint64) {
			status.UnreplicatedBlocks, status.Peers[0].BytesSent = 900, second*2000
		}, SeverityInfo},
		"a long installation": {func(status *Status, _ uint64) { status.SnapshotBytes, status.SnapshotInstalling = 1, true }, SeverityInfo},
	} {
		var timers HealthTimers
		for second := range uint64(120) {
			now := time.Unix(int64(second), 0)
			status := Status{State: StateReady, Peers: []PeerStatus{{Connected: true, LastContact: now}}}
			test.modifyStatus(&status, second)
			timers.UpdateStatus(&status, false, now)
			health := DeriveHealth(status, now)
			if second < 45 && health.Severity != SeverityInfo || second >= 70 && health.Severity != test.expectedSeverity {
				t.Fatalf("%s: the health after %d s is %+v", name, second, health)
			}
		}
	}
}

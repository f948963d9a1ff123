package nodestatus

import (
	"strings"
	"testing"
	"time"
)

func TestDeriveHealthReportsRootCause(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	connected := []PeerStatus{{Connected: true, LastContact: now}}
	disconnectedFor := func(age time.Duration) []PeerStatus {
		return []PeerStatus{{Address: "relay:7420", LastError: "connection refused", LastContact: now.Add(-age)}}
	}
	missingFor := func(age time.Duration) []MissingBlock {
		return []MissingBlock{{Block: "bafyexample", Since: now.Add(-age), LastError: "timeout"}}
	}
	for _, test := range []struct {
		status    Status
		code      HealthCode
		severity  Severity
		substring string
	}{
		{Status{State: StateReady, Peers: connected, LagBlocks: 30, UnreplicatedBlocks: 2}, HealthCurrent, SeverityOK, "1 peer, except for 32 blocks in flight"},
		{Status{State: StateReady, Peers: connected, Role: "tablet", PrunedBlocks: 9}, HealthCurrent, SeverityOK, "1 peer"},
		{Status{State: StateReady, Peers: connected, Role: "relay", PrunedBlocks: 9}, HealthCurrent, SeverityOK, "history lacks 9 blocks"},
		{Status{State: StateReady, Peers: connected, UnreplicatedBlocks: 20, UnreplicatedBytes: 20e6}, HealthUploading, SeverityInfo, "20.0 MB"},
		{Status{State: StateReady, Peers: connected, UnreplicatedBlocks: 1, UnreplicatedBytes: -1}, HealthUploading, SeverityInfo, "1 local write"},
		{Status{State: StateReady, Peers: connected, UnreplicatedBlocks: 1, UnreplicatedSeconds: 60}, HealthUploading, SeverityInfo, "for 1m0s"},
		{Status{State: StateReady, Peers: connected, LagBlocks: 20, LagBytes: 20e6}, HealthCatchingUp, SeverityInfo, "20.0 MB"},
		{Status{State: StateReady, Peers: connected, LagBlocks: 1, LagSeconds: 60}, HealthCatchingUp, SeverityInfo, "for 1m0s"},
		{Status{State: StateJoining, Peers: connected, AwaitedDevices: []string{"depot-2", "depot-7"}}, HealthJoining, SeverityWarning, "waits for depot-2, depot-7,"},
		{Status{State: StateRecovering, Peers: connected, UnrecoveredBlocks: 3}, HealthRecovering, SeverityWarning, "lacks 3 blocks"},
		{Status{State: StateRecovering, Peers: connected, UnrecoveredBlocks: 3, LagBlocks: 9}, HealthRecovering, SeverityInfo, "9 blocks behind"},
		{Status{State: StateReady, Revoked: true, StorageError: "no space left"}, HealthRevoked, SeverityError, "revoked"},
		{Status{State: StateJoining, StorageError: "no space left"}, HealthStorageError, SeverityError, "no space left"},
		{Status{State: StateJoining, Peers: connected}, HealthJoining, SeverityWarning, "no connected peer has a dataset"},
		{Status{State: StateRecovering, Peers: []PeerStatus{{Connected: true, State: StateJoining}}, MergedBlocks: 7}, HealthRecovering, SeverityWarning, "every connected peer is new"},
		{Status{State: StateRecovering, Peers: []PeerStatus{{Connected: true, State: StateRecovering}}, MergedBlocks: 7}, HealthRecovering, SeverityInfo, "0 blocks"},
		{Status{State: StateJoining, Peers: []PeerStatus{{Connected: true, State: StateRecovering}}, MergedBlocks: 7}, HealthJoining, SeverityWarning, "no connected peer has caught up"},
		{Status{State: StateJoining, Peers: []PeerStatus{{Connected: true, State: StateRecovering}}, LagBlocks: 7}, HealthJoining, SeverityInfo, "7 blocks"},
		{Status{State: StateJoining}, HealthJoining, SeverityWarning, "no peer"},
		{Status{State: StateJoining, Peers: connected, LagBlocks: 7}, HealthJoining, SeverityInfo, "7 blocks"},
		{Status{State: StateRecovering, Peers: connected, Missing: missingFor(time.Hour)}, HealthRecovering, SeverityWarning, "bafyexample"},
		{Status{State: StateJoining, Peers: connected, SnapshotBytes: 2_500_000}, HealthJoining, SeverityInfo, "2.5 MB"},
		{Status{State: StateReady, Peers: connected, SnapshotBytes: 1}, HealthCatchingUp, SeverityInfo, "snapshot"},
		{Status{State: StateReady, Peers: connected, SnapshotBytes: 1, SnapshotSuspended: true}, HealthCurrent, SeverityOK, "in sync"},
		{Status{State: StateReady, Peers: connected, SnapshotBytes: 1, SnapshotInstalling: true}, HealthCatchingUp, SeverityInfo, "installing"},
		{Status{State: StateReady, DamagedBlocks: 2}, HealthDamagedBlocks, SeverityWarning, "2 stored blocks"},
		{Status{State: StateReady, UnreplicatedBlocks: 3}, HealthOffline, SeverityWarning, "3 local writes"},
		{Status{State: StateReady, Peers: disconnectedFor(time.Hour), Missing: missingFor(time.Hour)}, HealthOffline, SeverityWarning, "relay:7420: connection refused"},
		{Status{State: StateReady, Peers: disconnectedFor(time.Second)}, HealthReconnecting, SeverityInfo, "stale"},
		{Status{State: StateReady, Peers: connected, MissingBlocks: 1, Missing: missingFor(time.Minute)}, HealthMissingBlocks, SeverityWarning, "bafyexample has been unavailable for 1m0s"},
		{Status{State: StateReady, Peers: connected, MissingBlocks: 1, Missing: missingFor(time.Second)}, HealthCatchingUp, SeverityInfo, "1 missing"},
		{Status{State: StateReady, Peers: connected, NoRelaySince: now.Add(-time.Second)}, HealthNoRelay, SeverityInfo, "stale"},
		{Status{State: StateReady, Peers: connected, NoRelaySince: now.Add(-time.Minute), UnconfirmedBlocks: 25}, HealthNoRelay, SeverityWarning, "25 local writes"},
		{Status{State: StateReady, Revoked: true, UnconfirmedBlocks: 5}, HealthRevoked, SeverityError, "only copy of 5 writes"},
		{Status{State: StateReady, SyncMode: SyncOff}, HealthSyncOff, SeverityWarning, "stale"},
		{Status{State: StateReady, Peers: connected, SyncMode: SyncUploadOnly}, HealthUploadOnly, SeverityWarning, "stale"},
		{Status{State: StateReady, Peers: connected, LagBlocks: 9000}, HealthCatchingUp, SeverityInfo, "9000 blocks"},
		{Status{State: StateReady, Peers: connected, UnreplicatedBlocks: 9000}, HealthUploading, SeverityInfo, "9000 local writes"},
	} {
		health := DeriveHealth(test.status, now)
		if health.Code != test.code || health.Severity != test.severity || !strings.Contains(health.Message, test.substring) {
			t.Errorf("got %+v, expected code %s, severity %s and %q in the message", health, test.code, test.severity, test.substring)
		}
		if needsOperator := test.severity == SeverityWarning || test.severity == SeverityError; needsOperator != (health.Action != "") {
			t.Errorf("%s at severity %s has action %q", health.Code, health.Severity, health.Action)
		}
	}
}

func TestStorageWarningsKeepTheHealthCode(t *testing.T) {
	t.Parallel()
	current := Status{State: StateReady, Peers: []PeerStatus{{Connected: true}}}
	filling, overdue := current, current
	filling.DiskFilling, filling.DiskDaysLeft, overdue.ErasureOverdue = true, 9.5, true
	for expected, status := range map[string]Status{"full in about 9 days": filling, "not erased yet": overdue} {
		health := DeriveHealth(status, time.Now())
		isWarning := health.Code == HealthCurrent && health.Severity == SeverityWarning
		if !isWarning || !strings.Contains(health.Message, expected) || health.Action == "" {
			t.Errorf("the health is %+v, expected current with a warning that contains %q", health, expected)
		}
	}
}

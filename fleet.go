package dagkv

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/nodestatus"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/store"
)

// Fleet returns every device that has ever connected to a relay, this one included, sorted by name.
// It answers in every state, and reads nothing from disk. On a tablet it returns ErrNotRelay.
func (n *Node) Fleet() ([]FleetDevice, error) {
	if n.credentials.Role != identity.RoleRelay {
		return nil, ErrNotRelay
	}
	if cause := cmp.Or(context.Cause(n.gate.Closing), context.Cause(n.gate.GetRun().Running)); cause != nil && !errors.Is(cause, instance.ErrRebuilding) {
		return nil, cause
	}
	now := time.Now()
	records := n.gate.GetRun().Replica.ListFleet(now)
	// A tablet that has got its grant meanwhile is listed in its datasets, once it has connected for them.
	records = slices.DeleteFunc(records, func(record readiness.Device) bool {
		return record.Report.Health == readiness.HealthNoGrant && len(n.statements.Set.ListDatasets(statement.Device{Name: record.Name})) > 0
	})
	devices := make([]FleetDevice, len(records))
	for i := range records {
		record, report := &records[i], &records[i].Report
		devices[i] = FleetDevice{
			Name: record.Name, Role: string(identity.RoleTablet), Version: report.Version, IsConnected: report.IsConnected, Relay: report.Reporter,
			LastContact: report.LastContact.UTC(), LagBlocks: report.LagBlocks, UnreplicatedBlocks: report.UnreplicatedBlocks,
			Health: deriveDeviceHealth(report, now), IsBlocked: report.IsBlocked, NeedsUpgrade: report.IsOutdated,
			UnreplicatedAttachmentBytes: report.UnreplicatedAttachmentBytes,
		}
		if report.AwaitedCount > 0 {
			devices[i].AwaitedCount, devices[i].AwaitedDevices = report.AwaitedCount, report.ListAwaited()
		}
		if record.IsRelay {
			devices[i].Role = string(identity.RoleRelay)
		}
		switch {
		case record.Name == n.credentials.Name:
			devices[i].Health = n.deriveOwnFleetHealth()
		case n.overlay.IsRevoked(record.Name):
			devices[i].Health, devices[i].IsConnected = HealthRevoked, false
		case report.Health == readiness.HealthNoGrant:
			devices[i].Health, devices[i].LagBlocks = HealthNoGrant, 0
		case n.statements.Set.IsExcluded(record.Name, n.name):
			devices[i].Health, devices[i].IsConnected = HealthLeft, false
		}
		devices[i].Condition = DeriveCondition(devices[i], now)
	}
	return devices, nil
}

// deriveOwnFleetHealth returns the health of this relay's own row. The only relay of a dataset
// that has no connected device, such as an ended one, is not offline while it has a peer in another.
func (n *Node) deriveOwnFleetHealth() HealthCode {
	code := n.Status().Health.Code
	if code != HealthOffline && code != HealthReconnecting || len(n.listOtherRelays(n.gate.GetRun().Replica)) > 0 {
		return code
	}
	for _, other := range n.listRunning() {
		for range other.links.Range {
			return HealthCurrent
		}
	}
	return code
}

// recordUngrantedTablet is overlay.MeshConfig.RecordUngranted.
func (n *Node) recordUngrantedTablet(name string) {
	n.gate.GetRun().Replica.RecordUngrantedTablet(time.Now(), name)
}

// deriveDeviceHealth combines a device's own health code with what its relay has observed, by the ranks of DeriveHealth.
func deriveDeviceHealth(report *readiness.Report, now time.Time) HealthCode {
	own := HealthCode(report.Health)
	switch {
	case slices.Contains([]HealthCode{HealthStorageError, HealthJoining, HealthRecovering, HealthDamagedBlocks, HealthLostWrites}, own):
		return own
	case !report.IsConnected && now.Sub(report.LastContact) < nodestatus.HealthGracePeriod:
		return HealthReconnecting
	case !report.IsConnected:
		return HealthOffline
	case own != "":
		return own
	case report.LagBlocks > readiness.MaxInFlightBlocks:
		return HealthCatchingUp
	case report.UnreplicatedBlocks > readiness.MaxInFlightBlocks:
		return HealthUploading
	}
	return HealthCurrent
}

// newHealthReporter returns the function that tells the replica what to announce to its relays.
// They observe the connection themselves, so the codes that describe it count as current.
func (n *Node) newHealthReporter(replicaStore *store.Store) func(now time.Time) readiness.OwnHealth {
	var lastUnblockedTime time.Time
	return func(now time.Time) (own readiness.OwnHealth) {
		if !n.hasStatus.Load() {
			// Status is not available yet, and a short first connection must not erase the loss from the fleet view.
			if replicaStore.GetLoss().LostCount > 0 {
				own.Health = string(HealthLostWrites)
			}
			return own
		}
		status := n.Status()
		health := status.Health
		own.SetAwaited(status.AwaitedDevices)
		if mesh := n.mesh.Load(); mesh != nil {
			mesh.SetAwaited(status.AwaitedDevices)
		}
		if !slices.Contains([]HealthCode{HealthCurrent, HealthOffline, HealthReconnecting, HealthSyncOff, HealthNoRelay}, health.Code) {
			own.Health = string(health.Code)
		}
		if lastUnblockedTime.IsZero() || health.Severity != SeverityWarning || health.Code != HealthJoining && health.Code != HealthRecovering {
			lastUnblockedTime = now
		}
		own.IsBlocked = now.Sub(lastUnblockedTime) >= nodestatus.HealthGracePeriod
		return own
	}
}

package nodestatus

import (
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/readiness"
)

const (
	// longSilence exceeds a night, during which tablets are off routinely.
	longSilence = 24 * time.Hour
	// farBehindBlocks is one minute of the fleet's peak write rate, the promised time to converge.
	farBehindBlocks = 15000
)

// HealthNoGrant is the health of a FleetDevice that has connected without a grant for any dataset.
const HealthNoGrant HealthCode = readiness.HealthNoGrant

// Condition is a stable name for what an operator should know about a device of the fleet.
type Condition string

// The conditions, the most urgent first.
const (
	ConditionRelayOffline Condition = "relay_offline"
	ConditionFault        Condition = "fault"
	ConditionBlocked      Condition = "blocked"
	ConditionNeedsUpgrade Condition = "needs_upgrade"
	ConditionOnlyCopy     Condition = "only_copy"
	ConditionLongSilent   Condition = "long_silent"
	ConditionFarBehind    Condition = "far_behind"
	ConditionOffline      Condition = "offline"
	ConditionUploadOnly   Condition = "upload_only"
	ConditionUpdating     Condition = "updating"
	ConditionReconnecting Condition = "reconnecting"
	ConditionCurrent      Condition = "current"
	ConditionLeft         Condition = "left"
	ConditionRevoked      Condition = "revoked"
)

// DeriveCondition computes the Condition of device at the time now. It ignores device.Condition.
func DeriveCondition(device FleetDevice, now time.Time) Condition {
	connected := ConditionUpdating
	switch device.Health {
	case HealthRevoked:
		return ConditionRevoked
	case HealthLeft:
		return ConditionLeft
	case HealthNoGrant:
		if now.Sub(device.LastContact) < longSilence {
			return ConditionBlocked
		}
	case HealthJoining, HealthRecovering, HealthCatchingUp, HealthUploading:
	case HealthCurrent:
		connected = ConditionCurrent
	case HealthUploadOnly:
		connected = ConditionUploadOnly
	// Only the relay that answers is listed as connected with one of the next three codes.
	case HealthReconnecting:
		connected = ConditionReconnecting
	case HealthOffline, HealthSyncOff:
		connected = ConditionRelayOffline
	default:
		return ConditionFault // This includes the codes of later releases.
	}
	switch silence := now.Sub(device.LastContact); {
	case device.IsConnected && device.IsBlocked:
		return ConditionBlocked
	case device.IsConnected && device.LagBlocks > farBehindBlocks && connected != ConditionUploadOnly:
		return ConditionFarBehind
	case device.IsConnected:
		return connected
	case device.NeedsUpgrade:
		return ConditionNeedsUpgrade
	case silence < HealthGracePeriod:
		return ConditionReconnecting
	case device.Role == string(identity.RoleRelay):
		return ConditionRelayOffline
	case device.UnreplicatedBlocks > 0 || device.UnreplicatedAttachmentBytes > 0:
		return ConditionOnlyCopy
	case silence >= longSilence:
		return ConditionLongSilent
	}
	return ConditionOffline
}

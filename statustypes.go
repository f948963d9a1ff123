package dagkv

import (
	"time"

	"github.com/norvane/dagkv/internal/nodestatus"
)

// Condition is a stable name for what an operator should know about a device of the fleet.
type Condition = nodestatus.Condition

// The conditions, the most urgent first.
const (
	ConditionRelayOffline = nodestatus.ConditionRelayOffline
	ConditionFault        = nodestatus.ConditionFault
	ConditionBlocked      = nodestatus.ConditionBlocked
	ConditionNeedsUpgrade = nodestatus.ConditionNeedsUpgrade
	ConditionOnlyCopy     = nodestatus.ConditionOnlyCopy
	ConditionLongSilent   = nodestatus.ConditionLongSilent
	ConditionFarBehind    = nodestatus.ConditionFarBehind
	ConditionOffline      = nodestatus.ConditionOffline
	ConditionUploadOnly   = nodestatus.ConditionUploadOnly
	ConditionUpdating     = nodestatus.ConditionUpdating
	ConditionReconnecting = nodestatus.ConditionReconnecting
	ConditionCurrent      = nodestatus.ConditionCurrent
	ConditionLeft         = nodestatus.ConditionLeft
	ConditionRevoked      = nodestatus.ConditionRevoked
)

// DeriveCondition computes the Condition of device at the time now. It ignores device.Condition.
func DeriveCondition(device FleetDevice, now time.Time) Condition {
	return nodestatus.DeriveCondition(device, now)
}

// HealthCode is a stable name for the condition of a node.
type HealthCode = nodestatus.HealthCode

// The health codes, from the highest rank to the lowest. A node reports the
// first one that applies, so that a root cause hides its consequences.
const (
	HealthRevoked       = nodestatus.HealthRevoked
	HealthLeft          = nodestatus.HealthLeft    // The device's access to the dataset has ended. In a Status, the device has erased it.
	HealthNoGrant       = nodestatus.HealthNoGrant // Only a FleetDevice has it: the tablet has connected without a grant for any dataset.
	HealthStorageError  = nodestatus.HealthStorageError
	HealthJoining       = nodestatus.HealthJoining
	HealthRecovering    = nodestatus.HealthRecovering
	HealthDamagedBlocks = nodestatus.HealthDamagedBlocks
	HealthLostWrites    = nodestatus.HealthLostWrites
	HealthSyncOff       = nodestatus.HealthSyncOff
	HealthOffline       = nodestatus.HealthOffline
	HealthReconnecting  = nodestatus.HealthReconnecting
	HealthUploadOnly    = nodestatus.HealthUploadOnly
	HealthMissingBlocks = nodestatus.HealthMissingBlocks
	HealthNoRelay       = nodestatus.HealthNoRelay
	HealthAheadOfRelays = nodestatus.HealthAheadOfRelays
	HealthCatchingUp    = nodestatus.HealthCatchingUp
	HealthUploading     = nodestatus.HealthUploading
	HealthCurrent       = nodestatus.HealthCurrent
)

// HealthBehindHorizon is never reported.
//
// Deprecated: A node catches up from any peer, whatever that has pruned.
const HealthBehindHorizon HealthCode = "behind_horizon"

// Severity says whether a health code needs an operator.
type Severity = nodestatus.Severity

// The severities. SeverityInfo ends without intervention: the condition passes, or becomes a SeverityWarning.
const (
	SeverityOK      = nodestatus.SeverityOK
	SeverityInfo    = nodestatus.SeverityInfo
	SeverityWarning = nodestatus.SeverityWarning
	SeverityError   = nodestatus.SeverityError
)

// Health says whether a node is current and, if not, why and what to do.
// Programs match Code; the wording of Message and Action may change.
type Health = nodestatus.Health

// DeriveHealth computes the Health of status at the time now. It ignores status.Health.
func DeriveHealth(status Status, now time.Time) Health { return nodestatus.DeriveHealth(status, now) }

// State says whether a node serves data.
type State = nodestatus.State

// The states of a node.
const (
	StateJoining    = nodestatus.StateJoining
	StateRecovering = nodestatus.StateRecovering
	StateReady      = nodestatus.StateReady
)

// Status describes a node. Its JSON form is the body of GET /v1/status.
type Status = nodestatus.Status

// Counters count events since the node was opened.
type Counters = nodestatus.Counters

// PeerStatus describes a connected peer, or an address whose last connection failed.
type PeerStatus = nodestatus.PeerStatus

// Refusal is a stable name for the reason why two nodes refuse to sync.
type Refusal = nodestatus.Refusal

// The refusals.
const (
	// RefusalOwnCertificate means that the peer rejected this device's certificate.
	RefusalOwnCertificate = nodestatus.RefusalOwnCertificate
	// RefusalPeerCertificate means that this node rejected the peer's certificate.
	RefusalPeerCertificate = nodestatus.RefusalPeerCertificate
	RefusalProtocol        = nodestatus.RefusalProtocol
	RefusalDataset         = nodestatus.RefusalDataset
	// RefusalGrant means that one of the two nodes has no grant for the dataset, or does not hold it.
	RefusalGrant = nodestatus.RefusalGrant
	// RefusalNotDagkv means that another program answers at the address, such as a captive portal.
	RefusalNotDagkv = nodestatus.RefusalNotDagkv
	// RefusalProxy means that a proxy or a reverse proxy does not allow the connection, or that the proxy is misconfigured.
	RefusalProxy = nodestatus.RefusalProxy
)

// MissingBlock describes a block that is known to exist and could not be fetched.
type MissingBlock = nodestatus.MissingBlock

// SyncMode says which traffic a node allows. Local reads and writes work in every mode.
type SyncMode = nodestatus.SyncMode

// The sync modes.
const (
	SyncFull = nodestatus.SyncFull
	// SyncMetered receives everything with less traffic: in pushes up to 5 s apart, and from one relay. A tablet's own writes leave at once.
	SyncMetered = nodestatus.SyncMetered
	// SyncUploadOnly sends a tablet's writes and downloads no others, for an app in the background.
	SyncUploadOnly = nodestatus.SyncUploadOnly
	// SyncOff closes every socket of the peer protocol and of mDNS, and then sends no packet.
	SyncOff = nodestatus.SyncOff
)

// FleetDevice is what the relays know of one device. Its JSON form is a line of GET /v1/fleet.
type FleetDevice = nodestatus.FleetDevice

// Package fleetview turns a relay's device table into what an operator needs: a condition per device, an order and a verdict.
// The status page, the CLI and the metrics share it, so that they agree.
package fleetview

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

const (
	// reconnectPeriod keeps routine cellular drops from counting as offline.
	reconnectPeriod = 30 * time.Second
	// longSilence exceeds a night, during which tablets are off routinely.
	longSilence = 24 * time.Hour
	// farBehindBlocks is one minute of the fleet's peak write rate, the promised time to converge.
	farBehindBlocks = 15000
)

// Condition is a stable name for what an operator should know about a device.
type Condition string

// The conditions. Conditions has their order.
const (
	ConditionRelayOffline Condition = "relay_offline"
	ConditionFault        Condition = "fault"
	ConditionOnlyCopy     Condition = "only_copy"
	ConditionLongSilent   Condition = "long_silent"
	ConditionFarBehind    Condition = "far_behind"
	ConditionOffline      Condition = "offline"
	ConditionUpdating     Condition = "updating"
	ConditionReconnecting Condition = "reconnecting"
	ConditionCurrent      Condition = "current"
	ConditionRevoked      Condition = "revoked"
)

// Conditions lists every condition, the most urgent first.
var Conditions = []Condition{
	ConditionRelayOffline, ConditionFault, ConditionOnlyCopy, ConditionLongSilent, ConditionFarBehind,
	ConditionOffline, ConditionUpdating, ConditionReconnecting, ConditionCurrent, ConditionRevoked,
}

// Device is a row of the device table with its assessment.
type Device struct {
	dagkv.FleetDevice
	Condition Condition      `json:"condition"`
	Severity  dagkv.Severity `json:"severity"`
	// Label names the condition for an operator. Action is empty when there is nothing to do.
	Label  string `json:"label"`
	Action string `json:"action,omitempty"`
}

var descriptions = map[Condition]struct {
	severity      dagkv.Severity
	label, action string
}{
	ConditionRelayOffline: {dagkv.SeverityError, "Relay offline", "Check its power and its network."},
	ConditionFault:        {dagkv.SeverityError, "Reports a fault", "Run dagkv status on the device."},
	ConditionOnlyCopy:     {dagkv.SeverityWarning, "Offline with unsent changes", "It may have the only copy. Connect it; do not reset it."},
	ConditionLongSilent:   {dagkv.SeverityWarning, "Silent for over a day", "Connect it, or revoke it if it is lost."},
	ConditionFarBehind:    {dagkv.SeverityWarning, "Far behind", "Keep it connected, on a faster network if possible."},
	ConditionOffline:      {dagkv.SeverityInfo, "Offline", ""},
	ConditionUpdating:     {dagkv.SeverityInfo, "Updating", ""},
	ConditionReconnecting: {dagkv.SeverityInfo, "Reconnecting", ""},
	ConditionCurrent:      {dagkv.SeverityOK, "Up to date", ""},
	ConditionRevoked:      {dagkv.SeverityInfo, "Revoked", ""},
}

// faultLabels replaces the label of ConditionFault for the health codes that have a plainer name.
var faultLabels = map[dagkv.HealthCode]string{
	dagkv.HealthStorageError:  "Disk full or failing",
	dagkv.HealthDamagedBlocks: "Damaged data",
	dagkv.HealthLostWrites:    "Changes were lost",
	dagkv.HealthMissingBlocks: "Stuck on a missing change",
}

// AssessDevices returns devices with their conditions at the time now, the most urgent first.
func AssessDevices(devices []dagkv.FleetDevice, now time.Time) []Device {
	assessed := make([]Device, len(devices))
	for i, device := range devices {
		condition := classifyDevice(device, now)
		description := descriptions[condition]
		assessed[i] = Device{device, condition, description.severity, cmp.Or(faultLabels[device.Health], description.label), description.action}
	}
	slices.SortFunc(assessed, func(a, b Device) int { return cmp.Or(compareUrgency(a, b), compareNames(a.Name, b.Name)) })
	return assessed
}

func classifyDevice(device dagkv.FleetDevice, now time.Time) Condition {
	isUpdating := false
	switch device.Health {
	case dagkv.HealthRevoked:
		return ConditionRevoked
	case dagkv.HealthJoining, dagkv.HealthRecovering, dagkv.HealthCatchingUp, dagkv.HealthUploading, dagkv.HealthUploadOnly:
		isUpdating = true
	case dagkv.HealthCurrent, dagkv.HealthReconnecting, dagkv.HealthOffline:
	default:
		// This includes the codes of later releases.
		return ConditionFault
	}
	if !device.IsConnected {
		return classifyDisconnectedDevice(device, now)
	}
	switch {
	case device.LagBlocks > farBehindBlocks:
		return ConditionFarBehind
	case isUpdating:
		return ConditionUpdating
	}
	return ConditionCurrent
}

func classifyDisconnectedDevice(device dagkv.FleetDevice, now time.Time) Condition {
	switch silence := now.Sub(device.LastContact); {
	case silence < reconnectPeriod:
		return ConditionReconnecting
	case device.Role == string(identity.RoleRelay):
		return ConditionRelayOffline
	case device.UnreplicatedBlocks > 0:
		return ConditionOnlyCopy
	case silence >= longSilence:
		return ConditionLongSilent
	}
	return ConditionOffline
}

// compareUrgency uses only values that are constant while a condition lasts, so that rows do not move under the reader.
func compareUrgency(a, b Device) int {
	if a.Condition != b.Condition {
		return cmp.Compare(slices.Index(Conditions, a.Condition), slices.Index(Conditions, b.Condition))
	}
	switch a.Condition {
	case ConditionOnlyCopy:
		return cmp.Compare(b.UnreplicatedBlocks, a.UnreplicatedBlocks)
	case ConditionLongSilent, ConditionOffline:
		return a.LastContact.Compare(b.LastContact)
	default:
		return 0
	}
}

// compareNames orders a trailing number by value: tablet-2 precedes tablet-10.
func compareNames(a, b string) int {
	const digits = "0123456789"
	return cmp.Or(cmp.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}

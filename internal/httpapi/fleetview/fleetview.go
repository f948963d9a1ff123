// Package fleetview turns a relay's device table into what an operator needs: a description per device, an order and a verdict.
// The status page, the CLI and the metrics share it, so that they agree.
package fleetview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/norvane/dagkv"
)

// Conditions lists every condition, the most urgent first.
var Conditions = []dagkv.Condition{
	dagkv.ConditionRelayOffline, dagkv.ConditionFault, dagkv.ConditionBlocked, dagkv.ConditionNeedsUpgrade, dagkv.ConditionOnlyCopy,
	dagkv.ConditionLongSilent, dagkv.ConditionFarBehind, dagkv.ConditionOffline, dagkv.ConditionUploadOnly, dagkv.ConditionUpdating,
	dagkv.ConditionReconnecting, dagkv.ConditionCurrent, dagkv.ConditionLeft, dagkv.ConditionRevoked,
}

// Device is a row of the device table with its assessment.
type Device struct {
	dagkv.FleetDevice
	Severity dagkv.Severity `json:"severity"`
	// Label names the condition for an operator. Action is empty when there is nothing to do.
	Label  string `json:"label"`
	Action string `json:"action,omitempty"`
	// Datasets are those that the device has a row in and has not left. KeepMostUrgent sets them.
	Datasets []string `json:"datasets,omitzero"`
}

var descriptions = map[dagkv.Condition]struct {
	severity      dagkv.Severity
	label, action string
}{
	dagkv.ConditionRelayOffline: {dagkv.SeverityError, "Relay offline", "Check its power and its network."},
	dagkv.ConditionFault:        {dagkv.SeverityError, "Reports a fault", "Run dagkv status on the device."},
	dagkv.ConditionBlocked:      {dagkv.SeverityError, "Blocked", "It refuses reads and writes. Run dagkv status on it to see what it waits for."},
	dagkv.ConditionNeedsUpgrade: {dagkv.SeverityWarning, "Needs an upgrade", "It cannot sync until it runs the relays' release. Do not reset it."},
	dagkv.ConditionUploadOnly:   {dagkv.SeverityWarning, "Only sending changes", "Its reads are stale until its sync mode is full again."},
	dagkv.ConditionOnlyCopy:     {dagkv.SeverityWarning, "Offline with unsent changes", "It may have the only copy. Connect it; do not reset it."},
	dagkv.ConditionLongSilent:   {dagkv.SeverityWarning, "Silent for over a day", "Connect it, or revoke it if it is lost."},
	dagkv.ConditionFarBehind:    {dagkv.SeverityWarning, "Far behind", "Keep it connected, on a faster network if possible."},
	dagkv.ConditionOffline:      {dagkv.SeverityInfo, "Offline", ""},
	dagkv.ConditionUpdating:     {dagkv.SeverityInfo, "Updating", ""},
	dagkv.ConditionReconnecting: {dagkv.SeverityInfo, "Reconnecting", ""},
	dagkv.ConditionCurrent:      {dagkv.SeverityOK, "Up to date", ""},
	dagkv.ConditionLeft:         {dagkv.SeverityOK, "Has left", ""},
	dagkv.ConditionRevoked:      {dagkv.SeverityOK, "Revoked", ""},
}

// faultLabels replaces the label of dagkv.ConditionFault for the health codes that have a plainer name.
var faultLabels = map[dagkv.HealthCode]string{
	dagkv.HealthStorageError:  "Disk full or failing",
	dagkv.HealthDamagedBlocks: "Damaged data",
	dagkv.HealthLostWrites:    "Changes were lost",
	dagkv.HealthMissingBlocks: "Stuck on a missing change",
	dagkv.HealthAheadOfRelays: "Has changes that the relays lack",
}

// AssessDevices returns devices with the descriptions of their conditions, the most urgent first.
func AssessDevices(devices []dagkv.FleetDevice) []Device {
	assessed := make([]Device, len(devices))
	for i, device := range devices {
		description := descriptions[device.Condition]
		assessed[i] = Device{FleetDevice: device, Severity: description.severity, Label: description.label, Action: description.action}
		switch {
		case device.Condition == dagkv.ConditionFault:
			assessed[i].Label = cmp.Or(faultLabels[device.Health], description.label)
		case device.Condition == dagkv.ConditionRelayOffline && device.IsConnected:
			assessed[i].Label = "Relay has no connections"
		case device.Condition == dagkv.ConditionBlocked && device.Health == dagkv.HealthNoGrant:
			assessed[i].Label, assessed[i].Action = "Has no grant", "It holds no data. Run dagkv fleet grant for it, or revoke it."
		case device.Condition == dagkv.ConditionBlocked && device.AwaitedCount > 0:
			assessed[i].Action = describeWait(device)
		}
	}
	slices.SortFunc(assessed, func(a, b Device) int {
		return cmp.Or(compareUrgency(a, b), compareNames(a.Name, b.Name), compareNames(a.Dataset, b.Dataset))
	})
	return assessed
}

// KeepMostUrgent keeps one row of each device from the result of AssessDevices: that of the dataset in which its condition is worst,
// and of those the one with the most unreplicated blocks, and then the greatest lag.
// A relay without connections in only some datasets is not cut off. Any device that it lacks there has a row of its own.
func KeepMostUrgent(rows []Device) []Device {
	isIsolated := func(row Device) bool { return row.Condition == dagkv.ConditionRelayOffline && row.IsConnected }
	hasConnections, datasets := map[string]bool{}, make(map[string][]string, len(rows))
	for _, row := range rows {
		if row.Dataset != "" && row.Condition != dagkv.ConditionLeft {
			datasets[row.Name] = append(datasets[row.Name], row.Dataset)
		}
		if row.IsConnected && !isIsolated(row) {
			hasConnections[row.Name] = true
		}
	}
	kept, indexes := rows[:0], make(map[string]int, len(rows))
	for _, row := range rows {
		if isIsolated(row) && hasConnections[row.Name] {
			continue
		}
		row.Datasets = datasets[row.Name]
		if index, isListed := indexes[row.Name]; !isListed {
			slices.SortFunc(row.Datasets, compareNames)
			indexes[row.Name], kept = len(kept), append(kept, row)
		} else if row.Condition == kept[index].Condition && compareBacklogs(row, kept[index]) > 0 {
			kept[index] = row
		}
	}
	return kept
}

func compareBacklogs(a, b Device) int {
	return cmp.Or(cmp.Compare(a.UnreplicatedBlocks, b.UnreplicatedBlocks), cmp.Compare(a.UnreplicatedAttachmentBytes, b.UnreplicatedAttachmentBytes),
		cmp.Compare(a.LagBlocks, b.LagBlocks))
}

// describeWait returns the action for a wiped or restored device that waits for others.
func describeWait(device dagkv.FleetDevice) string {
	names := strings.Join(device.AwaitedDevices, ", ")
	if otherCount := device.AwaitedCount - uint64(len(device.AwaitedDevices)); otherCount > 0 {
		names += fmt.Sprintf(" and %d more", otherCount)
	}
	return "It waits for " + names + ", which may have changes that it showed before. Connect them, or revoke any that are lost."
}

// FilterDevices keeps the devices whose names contain name, in any case, and that have condition, unless it is empty.
// A device with exactly that name comes first.
func FilterDevices(devices []Device, name string, condition dagkv.Condition) []Device {
	name = strings.ToLower(name)
	devices = slices.DeleteFunc(devices, func(device Device) bool {
		return !strings.Contains(strings.ToLower(device.Name), name) || condition != "" && device.Condition != condition
	})
	if index := slices.IndexFunc(devices, func(device Device) bool { return strings.EqualFold(device.Name, name) }); index > 0 {
		exact := devices[index]
		devices = slices.Insert(slices.Delete(devices, index, index+1), 0, exact)
	}
	return devices
}

// compareUrgency uses only values that are constant while a condition lasts, so that rows do not move under the reader.
func compareUrgency(a, b Device) int {
	if a.Condition != b.Condition {
		return cmp.Compare(slices.Index(Conditions, a.Condition), slices.Index(Conditions, b.Condition))
	}
	switch a.Condition {
	case dagkv.ConditionOnlyCopy:
		return cmp.Or(cmp.Compare(b.UnreplicatedBlocks, a.UnreplicatedBlocks), cmp.Compare(b.UnreplicatedAttachmentBytes, a.UnreplicatedAttachmentBytes))
	case dagkv.ConditionLongSilent, dagkv.ConditionOffline:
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

// GetLabel returns an operator's name for condition.
func GetLabel(condition dagkv.Condition) string { return descriptions[condition].label }

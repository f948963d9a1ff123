package fleetview

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/norvane/dagkv"
)

// healthyPercent is the share of current devices from which a fleet is ok. Under load some always are updating.
const healthyPercent = 95

// Counts partitions the devices that are not revoked.
type Counts struct {
	Current int `json:"current"`
	// Updating includes the devices that are reconnecting.
	Updating int `json:"updating"`
	// Offline includes the devices that only upload, which do not become current either.
	Offline   int `json:"offline"`
	Attention int `json:"attention"`
}

func (c Counts) getTotal() int { return c.Current + c.Updating + c.Offline + c.Attention }

// Verdict says in two sentences whether the fleet is current. The headline of an error names the problem.
type Verdict struct {
	Severity dagkv.Severity `json:"severity"`
	Headline string         `json:"headline"`
	// Detail is empty when every device is current.
	Detail string `json:"detail"`
	Counts Counts `json:"counts"`
}

// DeriveVerdict summarizes the result of AssessDevices.
func DeriveVerdict(devices []Device) Verdict {
	var counts Counts
	hasError, disconnectedCount, uploadOnlyCount := false, 0, 0
	for i := range devices {
		device := &devices[i]
		switch device.Condition {
		case dagkv.ConditionLeft, dagkv.ConditionRevoked:
			continue
		case dagkv.ConditionCurrent:
			counts.Current++
			continue
		case dagkv.ConditionUpdating, dagkv.ConditionReconnecting:
			counts.Updating++
			continue
		case dagkv.ConditionUploadOnly:
			counts.Offline++
			uploadOnlyCount++
		case dagkv.ConditionOffline:
			counts.Offline++
		default:
			counts.Attention++
		}
		hasError = hasError || device.Severity == dagkv.SeverityError
		if !device.IsConnected && device.Condition != dagkv.ConditionNeedsUpgrade {
			disconnectedCount++
		}
	}
	verdict := Verdict{Severity: dagkv.SeverityOK, Headline: formatHeadline(counts), Detail: formatDetail(counts, uploadOnlyCount), Counts: counts}
	switch total := counts.getTotal(); {
	case hasError || 2*disconnectedCount > total:
		verdict.Severity, verdict.Detail = dagkv.SeverityError, verdict.Headline+". "+verdict.Detail
		verdict.Headline = describeProblem(devices, disconnectedCount, total)
	case counts.Attention > 0 || 4*disconnectedCount > total:
		verdict.Severity = dagkv.SeverityWarning
	case 100*counts.Current < healthyPercent*total:
		verdict.Severity = dagkv.SeverityInfo
	}
	return verdict
}

// describeProblem names the most urgent error of devices, or else how many are disconnected.
func describeProblem(devices []Device, disconnectedCount, total int) string {
	first := &devices[0]
	if first.Severity != dagkv.SeverityError {
		return fmt.Sprintf("%s of %s %s offline", humanize.Comma(int64(disconnectedCount)),
			formatCount(total, "device", "devices"), english.PluralWord(disconnectedCount, "is", "are"))
	}
	otherCount := 0
	for i := 1; i < len(devices); i++ {
		if devices[i].Label == first.Label {
			otherCount++
		}
	}
	if otherCount == 0 {
		return first.Label + ": " + first.Name
	}
	return fmt.Sprintf("%s: %s and %s more", first.Label, first.Name, humanize.Comma(int64(otherCount)))
}

func formatHeadline(counts Counts) string {
	total := counts.getTotal()
	switch {
	case total == 1 && counts.Current == 1:
		return "The only device is up to date"
	case counts.Current == total:
		return "All " + humanize.Comma(int64(total)) + " devices are up to date"
	}
	return fmt.Sprintf("%s of %s %s up to date", humanize.Comma(int64(counts.Current)),
		formatCount(total, "device", "devices"), english.PluralWord(counts.Current, "is", "are"))
}

func formatDetail(counts Counts, uploadOnlyCount int) string {
	var sentences []string
	if counts.Attention > 0 {
		sentences = append(sentences, formatCount(counts.Attention, "needs attention.", "need attention."))
	}
	if counts.Offline > uploadOnlyCount {
		sentences = append(sentences, formatCount(counts.Offline-uploadOnlyCount, "is offline.", "are offline."))
	}
	if uploadOnlyCount > 0 {
		sentences = append(sentences, formatCount(uploadOnlyCount, "only sends its changes.", "only send their changes."))
	}
	if counts.Updating > 0 {
		sentences = append(sentences, formatCount(counts.Updating, "is updating or reconnecting.", "are updating or reconnecting."))
	}
	return strings.Join(sentences, " ")
}

func formatCount(count int, singular, plural string) string {
	return humanize.Comma(int64(count)) + " " + english.PluralWord(count, singular, plural)
}

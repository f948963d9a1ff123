package layersync

import (
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/selection"
)

var trialPolicy = backoff.Policy{Min: time.Minute, Max: time.Hour}

// trial suspends a slow plan while a tablet delivers the blocks in under half the time. Only relays have the files.
type trial struct {
	selector selection.Selector
	// relays measures the files while the plan is active, and keeps its rate during the trial.
	relays selection.Sender
	// periodStart is zero unless the plan is suspended. startLead was Conditions.TabletLead at that time.
	periodStart time.Time
	startLead   uint64
	retry       backoff.Backoff
}

// update reports whether the plan is suspended. isDownloading says that it is receiving files.
func (t *trial) update(now time.Time, current progress, isDownloading bool, lead uint64) (isSuspended bool) {
	if elapsed := now.Sub(t.periodStart); !t.periodStart.IsZero() {
		if lead > 0 && elapsed < download.MeasurementPeriod {
			return true
		}
		if gain := t.startLead - min(t.startLead, lead); lead > 0 && gain > 0 {
			expectedSeconds := min(elapsed.Seconds()*float64(lead)/float64(gain), (24 * time.Hour).Seconds())
			if t.relays.ExceedsDuration(t.relays.RemainingBytes, 2*time.Duration(expectedSeconds)*time.Second) {
				t.periodStart, t.startLead = now, lead
				return true
			}
		}
		t.periodStart, isDownloading = time.Time{}, false
		t.retry.RecordFailure(now, trialPolicy)
	}
	if !isDownloading || uint64(current.receivedBytes) < t.relays.ByteCount {
		t.relays = selection.Sender{}
		return false
	}
	t.relays.Period, t.relays.ByteCount, t.relays.RemainingBytes = download.MeasurementPeriod, uint64(current.receivedBytes), float64(current.totalBytes-current.receivedBytes)
	if t.selector.Measure(now, &t.relays); lead == 0 || !t.relays.IsSlow() || !t.retry.IsDue(now) {
		return false
	}
	t.periodStart, t.startLead = now, lead
	return true
}

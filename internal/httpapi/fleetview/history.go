package fleetview

import (
	"sync"
	"time"
)

const (
	// SampleInterval is how often a relay calls History.Add.
	SampleInterval = 5 * time.Second
	// HistoryDuration is how long History keeps a sample.
	HistoryDuration = 24 * time.Hour
	// maxChartSamples bounds the result of History.List.
	maxChartSamples = 300
)

// Sample is the fleet's Counts at one time.
type Sample struct {
	Time time.Time `json:"time"`
	Counts
}

// History keeps samples in memory, oldest first. The zero value is empty. It is safe for concurrent use.
type History struct {
	mutex   sync.Mutex
	samples []Sample
}

// Add appends sample, and drops those that are older than HistoryDuration.
func (h *History) Add(sample Sample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = append(h.samples, sample)
	for sample.Time.Sub(h.samples[0].Time) > HistoryDuration {
		h.samples = h.samples[1:]
	}
}

// List returns about maxChartSamples samples at most from the window that ends at now.
// Of each interval it keeps the sample with the most devices that are not current, so that a short outage stays visible.
func (h *History) List(now time.Time, window time.Duration) []Sample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	samples := h.samples
	for len(samples) > 0 && now.Sub(samples[0].Time) > window {
		samples = samples[1:]
	}
	selected := []Sample{}
	if len(samples) == 0 {
		return selected
	}
	// Intervals are whole multiples of SampleInterval and aligned to the clock, so that the chart's past is stable between calls.
	interval := (now.Sub(samples[0].Time) / maxChartSamples).Truncate(SampleInterval) + SampleInterval
	for _, sample := range samples {
		last := len(selected) - 1
		if last < 0 || !selected[last].Time.Truncate(interval).Equal(sample.Time.Truncate(interval)) {
			selected = append(selected, sample)
		} else if sample.getTotal()-sample.Current > selected[last].getTotal()-selected[last].Current {
			selected[last] = sample
		}
	}
	return selected
}

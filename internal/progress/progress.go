// Package progress estimates how much of a catch-up is done, and how long the rest takes.
package progress

import (
	"sync"
	"time"
)

// minSampleTime is how long a transfer is observed before its rate counts. The first round trips deliver little.
const minSampleTime = 2 * time.Second

// Backlog is the work that remains. Each part has its own unit, and they proceed concurrently.
type Backlog struct {
	DownloadBlocks, UploadBlocks uint64
	// SnapshotFraction is the part of a snapshot that has yet to arrive.
	SnapshotFraction float64
}

// Estimate describes the part of a backlog that ends last.
type Estimate struct {
	// Fraction is the work that is done, counted from the start of this catch-up.
	Fraction float64
	// TimeLeft is meaningful only if HasTimeLeft.
	TimeLeft    time.Duration
	HasTimeLeft bool
}

// Estimator follows one node's catch-ups. The zero value is ready, and it is safe for concurrent use.
type Estimator struct {
	mutex                      sync.Mutex
	download, upload, snapshot meter
}

// Update takes the present backlog, which is empty between catch-ups. Time without a connection counts toward no rate.
func (e *Estimator) Update(now time.Time, backlog Backlog, isConnected bool) Estimate {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	combined := Estimate{Fraction: 1, HasTimeLeft: true}
	for _, part := range []Estimate{
		e.download.update(now, float64(backlog.DownloadBlocks), isConnected),
		e.upload.update(now, float64(backlog.UploadBlocks), isConnected),
		e.snapshot.update(now, backlog.SnapshotFraction, isConnected),
	} {
		combined = Estimate{min(combined.Fraction, part.Fraction), max(combined.TimeLeft, part.TimeLeft), combined.HasTimeLeft && part.HasTimeLeft}
	}
	return combined
}

// meter measures the net decrease of one part, since new writes add to it meanwhile.
type meter struct {
	// peak is the most that has remained in this catch-up. The decrease has been observed for activeTime.
	peak       float64
	activeTime time.Duration
	lastTime   time.Time
}

func (m *meter) update(now time.Time, remaining float64, isConnected bool) Estimate {
	elapsed := now.Sub(m.lastTime)
	m.lastTime = now
	switch {
	case remaining == 0:
		m.peak = 0
		return Estimate{Fraction: 1, HasTimeLeft: true}
	case remaining >= m.peak:
		m.peak, m.activeTime = remaining, 0
	case isConnected:
		m.activeTime += elapsed
	}
	estimate := Estimate{Fraction: 1 - remaining/m.peak, HasTimeLeft: isConnected && m.activeTime >= minSampleTime}
	if estimate.HasTimeLeft {
		estimate.TimeLeft = time.Duration(min(float64(m.activeTime)*remaining/(m.peak-remaining), 1<<62))
	}
	return estimate
}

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
	// BlockBytes is the mean size of DownloadBlocks, or 0 if their sender has not told it.
	BlockBytes uint64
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
	// blockBytes is the last Backlog.BlockBytes of this catch-up that was not 0.
	blockBytes uint64
}

// Update takes the present backlog, which is empty between catch-ups. Time without a connection counts toward no rate.
func (e *Estimator) Update(now time.Time, backlog Backlog, isConnected bool) Estimate {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	combined := Estimate{Fraction: 1, HasTimeLeft: true}
	for _, part := range []Estimate{
		e.download.update(now, e.measureDownload(backlog), isConnected),
		e.upload.update(now, float64(backlog.UploadBlocks), isConnected),
		e.snapshot.update(now, backlog.SnapshotFraction, isConnected),
	} {
		combined = Estimate{min(combined.Fraction, part.Fraction), max(combined.TimeLeft, part.TimeLeft), combined.HasTimeLeft && part.HasTimeLeft}
	}
	return combined
}

// measureDownload returns bytes once the sender has told them, since one imported block can outweigh thousands of others. Until then it returns blocks.
func (e *Estimator) measureDownload(backlog Backlog) float64 {
	switch {
	case backlog.DownloadBlocks == 0:
		e.blockBytes = 0
	case backlog.BlockBytes > 0 && e.blockBytes == 0:
		e.blockBytes, e.download = backlog.BlockBytes, meter{}
	case backlog.BlockBytes > 0:
		e.blockBytes = backlog.BlockBytes
	}
	return float64(backlog.DownloadBlocks) * float64(max(e.blockBytes, 1))
}

// minBurstFraction of the total, added at once, is a backlog of its own, such as another tablet's offline writes. It does not change the rate.
const minBurstFraction = 0.05

// meter measures the net decrease of one part, since new writes add to it meanwhile.
type meter struct {
	// total is the work of this catch-up. Its decrease to remaining has been observed for activeTime.
	total, remaining float64
	activeTime       time.Duration
	lastTime         time.Time
}

func (m *meter) update(now time.Time, remaining float64, isConnected bool) Estimate {
	elapsed := now.Sub(m.lastTime)
	if increase := remaining - m.remaining; increase > minBurstFraction*m.total {
		m.total += increase
	}
	m.remaining, m.lastTime = remaining, now
	switch {
	case remaining == 0:
		m.total = 0
		return Estimate{Fraction: 1, HasTimeLeft: true}
	case remaining >= m.total:
		m.total, m.activeTime = remaining, 0
	case isConnected:
		m.activeTime += elapsed
	}
	estimate := Estimate{Fraction: 1 - remaining/m.total, HasTimeLeft: isConnected && m.activeTime >= minSampleTime}
	if estimate.HasTimeLeft {
		estimate.TimeLeft = time.Duration(min(float64(m.activeTime)*remaining/(m.total-remaining), 1<<62))
	}
	return estimate
}

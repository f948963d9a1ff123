package readiness

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/defect"
)

// The bounds of a backlog that counts as in flight (I12). Under load a backlog is never empty.
const (
	// MaxInFlightBlocks is two seconds of the fleet's peak write rate.
	MaxInFlightBlocks = 500
	MaxInFlightBytes  = 1 << 20
	// MaxInFlightAge outlasts a cellular stall of 4 s.
	MaxInFlightAge = 5 * time.Second
)

// UnknownByteCount is the ByteCount of a backlog that predates the connection or the process that would measure it.
const UnknownByteCount = -1

// Backlog is what has yet to move in one direction between a node and its peers.
type Backlog struct {
	BlockCount uint64
	// ByteCount is an upper bound, or UnknownByteCount.
	ByteCount int64
	// Age is how long the oldest part has waited.
	Age time.Duration
}

// IsInFlight reports whether the backlog is within all three bounds.
func (b Backlog) IsInFlight() bool {
	return b.BlockCount <= MaxInFlightBlocks && b.ByteCount != UnknownByteCount && b.ByteCount <= MaxInFlightBytes && b.Age <= MaxInFlightAge ||
		defect.IsEnabled(defect.CurrentWhileBehind)
}

// Combine returns the maximum of each measure. An unknown ByteCount is the greatest.
func (b Backlog) Combine(other Backlog) Backlog {
	combined := Backlog{max(b.BlockCount, other.BlockCount), max(b.ByteCount, other.ByteCount), max(b.Age, other.Age)}
	if min(b.ByteCount, other.ByteCount) == UnknownByteCount {
		combined.ByteCount = UnknownByteCount
	}
	return combined
}

// maxUploadSamples limits UploadMeter.samples. The last sample absorbs later writes, which overstates their age.
const maxUploadSamples = 32

// UploadMeter measures the size and age of the local writes that no peer has confirmed.
type UploadMeter struct{ samples []uploadSample }

// uploadSample is the local writes up to the block number end that follow the previous sample.
type uploadSample struct {
	end       uint64
	byteCount int64
	since     time.Time
}

// RecordWrites adds the local writes up to the block number end. byteCount may be UnknownByteCount.
func (m *UploadMeter) RecordWrites(now time.Time, end uint64, byteCount int64) {
	if len(m.samples) < maxUploadSamples {
		m.samples = append(m.samples, uploadSample{end, byteCount, now})
		return
	}
	last := &m.samples[len(m.samples)-1]
	last.end, last.byteCount = end, addByteCounts(last.byteCount, byteCount)
}

func addByteCounts(a, b int64) int64 {
	if min(a, b) == UnknownByteCount {
		return UnknownByteCount
	}
	return a + b
}

// RecordWithdrawal adds the local writes up to the block number end, which RecordConfirmed has dropped, again.
func (m *UploadMeter) RecordWithdrawal(now time.Time, end uint64) {
	if len(m.samples) == 0 {
		m.RecordWrites(now, end, UnknownByteCount)
	}
	m.samples[0].end, m.samples[0].byteCount = max(m.samples[0].end, end), UnknownByteCount
}

// RecordConfirmed drops the writes up to the block number end.
func (m *UploadMeter) RecordConfirmed(end uint64) {
	m.samples = slices.DeleteFunc(m.samples, func(sample uploadSample) bool { return sample.end <= end })
}

// GetBacklog returns the backlog of the blockCount unconfirmed writes.
func (m *UploadMeter) GetBacklog(now time.Time, blockCount uint64) Backlog {
	backlog := Backlog{BlockCount: blockCount}
	for _, sample := range m.samples {
		backlog.ByteCount = addByteCounts(backlog.ByteCount, sample.byteCount)
	}
	if len(m.samples) > 0 {
		backlog.Age = now.Sub(m.samples[0].since)
	}
	return backlog
}

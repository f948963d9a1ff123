package syncer

import (
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

const (
	// The growth is measured over forecastWindow, which covers a day's peak and its night, with a sample per forecastSampleInterval.
	forecastWindow         = 24 * time.Hour
	forecastSampleInterval = time.Hour
	maxForecastInterval    = time.Minute
	// diskWarningDays leaves time to order and install a disk.
	diskWarningDays = 14
)

// DiskForecast says when a relay's own growth fills its disk.
type DiskForecast struct {
	// DaysLeft is negative without growth. It is also negative in the first hour of measurement, unless IsFilling.
	DaysLeft float64
	// IsFilling says that fewer than diskWarningDays are left, even if the rest of the window brings no growth.
	// So a short burst on a large disk is no warning.
	IsFilling bool
}

type sizeSample struct {
	measuredAt time.Time
	byteCount  int64
}

// diskForecaster belongs to the caller of Maintain, except for latest.
type diskForecaster struct {
	// samples ascend in time. All follow the state merge number snapshotCount, which is no growth.
	samples         []sizeSample
	snapshotCount   uint64
	nextMeasurement time.Time
	latest          atomic.Pointer[DiskForecast]
}

// GetDiskForecast returns the last forecast. Only a ready relay makes any.
func (r *Replica) GetDiskForecast() DiskForecast {
	if forecast := r.forecaster.latest.Load(); forecast != nil {
		return *forecast
	}
	return DiskForecast{DaysLeft: -1}
}

func (r *Replica) updateDiskForecast(now time.Time) {
	f, space := &r.forecaster, r.store.GetSpace()
	if !r.config.IsRelay || r.State() != StateReady || now.Before(f.nextMeasurement) || space.AvailableBytes == store.UnlimitedBytes {
		return
	}
	logBytes, indexBytes, cacheBytes, err := r.store.MeasureFiles()
	if err != nil {
		return // The next call tries again.
	}
	if count := r.store.View().SnapshotCount; count != f.snapshotCount {
		f.samples, f.snapshotCount = nil, count
	}
	// The cache gives way to other files, and so does the log of a node that prunes.
	usedBytes, freeBytes := indexBytes+logBytes, space.CountBytesAbove(store.SpaceFull)+cacheBytes
	if r.config.RetentionBytes > 0 {
		usedBytes, freeBytes = indexBytes, freeBytes+logBytes
	}
	forecast := f.addSample(sizeSample{now, usedBytes}, freeBytes)
	if forecast.IsFilling && !r.GetDiskForecast().IsFilling {
		r.logger.Warn("the disk is filling", "days_left", forecast.DaysLeft, "available_bytes", space.AvailableBytes)
	}
	f.latest.Store(&forecast)
}

// addSample returns the forecast for a disk that has room for freeBytes more.
func (f *diskForecaster) addSample(sample sizeSample, freeBytes int64) DiskForecast {
	now := sample.measuredAt
	if len(f.samples) == 0 || now.Sub(f.samples[len(f.samples)-1].measuredAt) >= forecastSampleInterval {
		f.samples = append(f.samples, sample)
	}
	for len(f.samples) > 1 && now.Sub(f.samples[1].measuredAt) >= forecastWindow {
		f.samples = f.samples[1:]
	}
	elapsed, growthBytes := now.Sub(f.samples[0].measuredAt), sample.byteCount-f.samples[0].byteCount
	f.nextMeasurement = now.Add(min(elapsed/10, maxForecastInterval))
	if growthBytes <= 0 {
		return DiskForecast{DaysLeft: -1}
	}
	countDays := func(period time.Duration) float64 {
		return float64(max(0, freeBytes)) / float64(growthBytes) * period.Hours() / 24
	}
	forecast := DiskForecast{DaysLeft: countDays(elapsed), IsFilling: countDays(max(elapsed, forecastWindow)) < diskWarningDays}
	if elapsed < forecastSampleInterval && !forecast.IsFilling {
		forecast.DaysLeft = -1
	}
	return forecast
}

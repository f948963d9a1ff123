package syncer

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

const (
	// The growth is measured over forecastWindow, which covers a day's peak and its night, with a sample per forecastSampleInterval.
	forecastWindow         = 24 * time.Hour
	forecastSampleInterval = time.Hour
	maxForecastInterval    = time.Minute
	// maxGrowthAge is how long the growth of a dataset counts after its last measurement.
	maxGrowthAge = 10 * maxForecastInterval
	// diskWarningDays leaves time to order and install a disk.
	diskWarningDays = 14
)

// DiskForecast says when the growth of all datasets of a relay fills its disk.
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

// DiskGrowth adds up the growth of the datasets on one disk. The zero value has none. It is safe for concurrent use.
type DiskGrowth struct {
	mutex    sync.Mutex
	datasets map[string]datasetGrowth
}

// datasetGrowth is byteCount in the period before measuredAt.
type datasetGrowth struct {
	measuredAt time.Time
	period     time.Duration
	byteCount  int64
}

// update returns the bytes per day of all datasets, and the same if the rest of their forecastWindow brings no growth.
// A dataset that is measured for less than forecastSampleInterval adds only the latter, unless it is the caller's.
func (g *DiskGrowth) update(datasetName string, growth datasetGrowth) (dailyBytes, minDailyBytes float64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.datasets == nil {
		g.datasets = make(map[string]datasetGrowth)
	}
	g.datasets[datasetName] = growth
	maps.DeleteFunc(g.datasets, func(_ string, other datasetGrowth) bool {
		return growth.measuredAt.Sub(other.measuredAt) > maxGrowthAge
	})
	for name, other := range g.datasets {
		period := other.period
		if period <= 0 || period < forecastSampleInterval && name != datasetName {
			period = forecastWindow
		}
		dailyBytes += float64(other.byteCount) * 24 / period.Hours()
		minDailyBytes += float64(other.byteCount) * 24 / max(period, forecastWindow).Hours()
	}
	return dailyBytes, minDailyBytes
}

// diskForecaster belongs to the caller of Maintain, except for latest.
type diskForecaster struct {
	// disk is nil until the first sample, unless it is shared. datasetName is the key in it.
	disk        *DiskGrowth
	datasetName string
	// samples ascend in time. All follow the state merge number snapshotCount, which is no growth.
	samples         []sizeSample
	snapshotCount   uint64
	nextMeasurement time.Time
	latest          atomic.Pointer[DiskForecast]
}

// ShareDiskGrowth makes the forecast count the other datasets in disk. It precedes the first call of Maintain.
func (r *Replica) ShareDiskGrowth(disk *DiskGrowth, datasetName string) {
	r.forecaster.disk, r.forecaster.datasetName = disk, datasetName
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
	if r.attachments != nil {
		usedBytes += r.attachments.GetGrowthBytes()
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
	if f.disk == nil {
		f.disk = new(DiskGrowth)
	}
	// A dataset that shrinks, as after a compaction, does not keep doing so.
	dailyBytes, minDailyBytes := f.disk.update(f.datasetName, datasetGrowth{now, elapsed, max(0, growthBytes)})
	if dailyBytes == 0 {
		return DiskForecast{DaysLeft: -1}
	}
	freeBytes = max(0, freeBytes)
	forecast := DiskForecast{DaysLeft: float64(freeBytes) / dailyBytes, IsFilling: float64(freeBytes)/minDailyBytes < diskWarningDays}
	if elapsed < forecastSampleInterval && !forecast.IsFilling {
		forecast.DaysLeft = -1
	}
	return forecast
}

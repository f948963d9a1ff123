// Package memorylimit keeps the Go heap of a tablet's process within its memory limit.
package memorylimit

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/syncer"
)

// TabletMemoryLimitBytes is the soft limit of the Go runtime that keeps a tablet under 96 MiB, with the
// binary's pages. Open does not set it, since it applies to the whole process; see LimitTabletMemory.
const TabletMemoryLimitBytes = 68 << 20

const (
	// lowMemoryLimitBytes keeps a tablet that only follows live writes under 64 MiB.
	lowMemoryLimitBytes = 42 << 20
	// The low limit may cost one collection per collectionInterval, and maxCollectionBurst more for a checkpoint.
	collectionInterval = time.Second
	maxCollectionBurst = 100
	// A catch-up by blocks receives this much uncompressed data between two collections, and also per second.
	minCatchUpBytes = 1 << 20
	// Under the high limit, the heap grows up to it instead of to twice its live size.
	lowGCPercent, highGCPercent = 100, 400
	// Above maxHeapBytes, a reader that allocates minPacedBytes waits for a collection.
	maxHeapBytes  = 88 << 20
	minPacedBytes = 32 << 10

	// Each dataset after the first raises those three limits by extraDatasetBytes.
	extraDatasetBytes = 3 << 20
)

// ExtraDatasetCount counts the running datasets of the process, except one of each data directory.
var ExtraDatasetCount atomic.Int64

func getExtraBytes() int64 {
	return extraDatasetBytes * min(ExtraDatasetCount.Load(), statement.MaxGrantedDatasets)
}

// isTabletProcess says that LimitTabletMemory manages the memory limit, so the heap is one tablet's.
var isTabletProcess atomic.Bool

// PaceAllocation accompanies an allocation of sizeBytes by a reader, which still holds its slot. When the live heap is
// near the soft limit, the runtime caps the collector's CPU time and stops slowing allocations, so garbage grows without bound.
func PaceAllocation(sizeBytes int) {
	if sizeBytes >= minPacedBytes && isTabletProcess.Load() && readMetric("/memory/classes/heap/objects:bytes") > maxHeapBytes+getExtraBytes() {
		runtime.GC()
	}
}

// LimitTabletMemory manages the soft memory limit of a process whose Go heap is one tablet. The limit is 42 MiB, and
// TabletMemoryLimitBytes in a catch-up or while collections are frequent, plus 3 MiB for each dataset after the first. It has no effect if GOMEMLIMIT
// is set, and ends when debug.SetMemoryLimit sets another limit.
func LimitTabletMemory() {
	if os.Getenv("GOMEMLIMIT") == "" {
		limiter := &memoryLimiter{limitBytes: lowMemoryLimitBytes, lastCollection: time.Now()}
		isTabletProcess.Store(true)
		limiter.applyLimit()
		limiter.awaitCollection()
	}
}

type memoryLimiter struct {
	// limitBytes is one of the two limits, and appliedBytes includes the share of further datasets.
	limitBytes, appliedBytes int64
	lastCollection           time.Time
	// burst is a leaky bucket of collections.
	burst                    float64
	receivedBytes, stepCount uint64
}

// awaitCollection needs no timer, since wake-ups are most of an idle tablet's CPU time.
func (l *memoryLimiter) awaitCollection() {
	runtime.AddCleanup(new(*byte), (*memoryLimiter).handleCollection, l)
}

func (l *memoryLimiter) handleCollection() {
	if readMemoryLimit() == l.appliedBytes {
		receivedBytes, stepCount := syncer.CountReceived()
		if l.recordCollection(time.Now(), receivedBytes, stepCount); l.limitBytes+getExtraBytes() != l.appliedBytes {
			l.applyLimit()
		}
		l.awaitCollection()
	} else {
		isTabletProcess.Store(false)
	}
}

func (l *memoryLimiter) recordCollection(now time.Time, receivedBytes, stepCount uint64) {
	elapsed := now.Sub(l.lastCollection)
	l.burst += 1 - float64(elapsed)/float64(collectionInterval)
	isCatchingUp := stepCount > l.stepCount || float64(receivedBytes-l.receivedBytes) >= minCatchUpBytes*max(1, elapsed.Seconds())
	l.lastCollection, l.receivedBytes, l.stepCount = now, receivedBytes, stepCount
	if isCatchingUp || l.burst >= maxCollectionBurst {
		l.burst, l.limitBytes = maxCollectionBurst, TabletMemoryLimitBytes
	} else if l.burst <= 0 {
		l.burst, l.limitBytes = 0, lowMemoryLimitBytes
	}
}

func (l *memoryLimiter) applyLimit() {
	l.appliedBytes = l.limitBytes + getExtraBytes()
	debug.SetMemoryLimit(l.appliedBytes)
	switch {
	case os.Getenv("GOGC") != "":
	case l.limitBytes == lowMemoryLimitBytes:
		debug.SetGCPercent(lowGCPercent)
	default:
		debug.SetGCPercent(highGCPercent)
	}
}

// readMemoryLimit does not stop the world, unlike debug.SetMemoryLimit(-1).
func readMemoryLimit() int64 { return readMetric("/gc/gomemlimit:bytes") }

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

package index

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compaction waits for a burst of runs to end. That leaves the cores to a
// catch-up, and merges the whole burst in one pass instead of rewriting it repeatedly.
const (
	// burstInterval is the longest pause between two runs of one burst.
	burstInterval = 1500 * time.Millisecond
	// A read checks one Bloom filter for each overlapping run. At these depths the
	// filters still fit a tablet's cache, and beyond them compactions stop waiting.
	maxDeferredDepth      = 32
	maxDeferredValueDepth = 96
	// An iterator and a compaction each hold a block of every overlapping run, and a block is at least as large as a value.
	// maxOverlapBytes bounds that sum. minDepthLimit exceeds Pebble's own thresholds.
	maxOverlapBytes = 24 << 20
	minDepthLimit   = (minCompactionThreshold+compactionThresholdSpread)/2 + 4
	// throttleDelay slows runs that are maxDeferredValueDepth past their limit to a rate that compactions exceed.
	throttleDelay = time.Second
	// retryDelay follows a failure. Pebble would retry at once, which on a nearly full disk takes a core and all the free space.
	retryDelay = 10 * time.Second
	// yieldInterval exceeds the turns of a catch-up's stages, so that a compaction keeps up with them.
	yieldInterval = time.Millisecond
)

// scheduler runs one compaction at a time. It is also that compaction's grant handle.
type scheduler struct {
	db pebble.DBForCompaction
	// wake reports a waiting compaction or a new run, and finished the end of a compaction.
	wake, finished     chan struct{}
	stop, stopped      chan struct{}
	burst              atomic.Pointer[burst]
	closing, hasFailed atomic.Bool
	// urgentCount is the number of callers that are blocked until a compaction ends, which then waits for no burst.
	urgentCount atomic.Int32
	// working ends when a compaction fails, and is replaced after retryDelay.
	working atomic.Pointer[workingPeriod]
	// lastYield belongs to the running compaction.
	lastYield time.Time
}

// burst is the time and the depth limit of the last run.
type burst struct {
	lastRun  time.Time
	maxDepth int
}

func newScheduler() *scheduler {
	s := &scheduler{
		wake: make(chan struct{}, 1), finished: make(chan struct{}, 1),
		stop: make(chan struct{}), stopped: make(chan struct{}),
	}
	s.burst.Store(&burst{time.Now(), maxDeferredDepth})
	s.startWorking()
	return s
}

// run schedules compactions until close. getDepth returns the number of overlapping runs, and
// syncCatalog fails while the inputs of the last compaction cannot be removed.
func (s *scheduler) run(getDepth func() int, syncCatalog func() error, onCompacted func()) {
	defer close(s.stopped)
	for !s.closing.Load() {
		var burstEnd <-chan time.Time
		event := s.wake
		last := s.burst.Load()
		if s.hasFailed.Swap(false) || syncCatalog() != nil {
			s.waitAfterFailure()
			continue
		} else if delay := burstInterval - time.Since(last.lastRun); delay > 0 && s.urgentCount.Load() == 0 && getDepth() < last.maxDepth {
			burstEnd = time.After(delay)
		} else if waiting, _ := s.db.GetWaitingCompaction(); waiting && s.startCompaction() {
			event = s.finished
		}
		select {
		case <-event:
			if event == s.finished {
				onCompacted()
			}
		case <-burstEnd:
		case <-s.stop:
		}
	}
}

// startCompaction reports whether Pebble has started one. Pebble 2.1.7 keeps its cached pick of a manual compaction whose context
// has ended, and then panics in Schedule. It has discarded that pick and changed nothing else by then, and it releases its locks.
func (s *scheduler) startCompaction() (isStarted bool) {
	defer func() {
		if failure := recover(); failure != nil {
			if !strings.Contains(fmt.Sprint(failure), "did not find manual compaction") {
				panic(failure)
			}
			signal(s.wake)
		}
	}()
	return s.db.Schedule(s)
}

// workingPeriod is the time between two failures.
type workingPeriod struct {
	ctx    context.Context //nolint:containedctx // It is the period's lifetime.
	cancel context.CancelFunc
}

func (s *scheduler) startWorking() {
	ctx, cancel := context.WithCancel(context.Background()) //nolint:gosec // waitAfterFailure calls it.
	s.working.Store(&workingPeriod{ctx, cancel})
}

func (s *scheduler) waitAfterFailure() {
	s.working.Load().cancel()
	select {
	case <-time.After(retryDelay):
	case <-s.stop:
	}
	s.startWorking()
}

// getDepthLimit returns the depth at which a run with a value of valueBytes waits for a compaction.
func getDepthLimit(valueBytes int) int { return max(minDepthLimit, maxOverlapBytes/max(1, valueBytes)) }

func (s *scheduler) recordRun(maxDepth int) {
	s.burst.Store(&burst{time.Now(), maxDepth})
	signal(s.wake)
}

// ExtendBurst makes compactions wait as after a run, since the next one is being prepared.
func (d *DB) ExtendBurst() {
	if s := d.scheduler; s != nil {
		last := s.burst.Load()
		s.burst.CompareAndSwap(last, &burst{time.Now(), last.maxDepth})
	}
}

func (s *scheduler) close() {
	s.closing.Store(true)
	close(s.stop)
	<-s.stopped
}

func signal(events chan<- struct{}) {
	select {
	case events <- struct{}{}:
	default:
	}
}

func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	signal(s.wake)
	return false, nil
}

// MeasureCPU is called every 128 keys of a compaction, and lets readers have its core.
func (s *scheduler) MeasureCPU(kind pebble.CompactionGoroutineKind) {
	const primaryGoroutine = 0
	if kind == primaryGoroutine && time.Since(s.lastYield) >= yieldInterval {
		runtime.Gosched()
		s.lastYield = time.Now()
	}
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction)         { s.db = db }
func (s *scheduler) Done()                                             { signal(s.finished) }
func (s *scheduler) Unregister()                                       {}
func (s *scheduler) UpdateGetAllowedWithoutPermission()                {}
func (s *scheduler) Started()                                          {}
func (s *scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}

// cancellingFS ends a compaction at its next table once closing is set. Pebble's Close would wait for all of it.
type cancellingFS struct {
	vfs.FS
	closing *atomic.Bool
}

func (fs cancellingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.closing.Load() && strings.HasSuffix(name, ".sst") {
		return nil, pebble.ErrCancelledCompaction
	}
	return fs.FS.Create(name, category)
}

package instance

import (
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/budget"
	"github.com/norvane/dagkv/internal/store"
)

// readLimits bound the memory that a node holds for its readers. See journal/read-budget.md.
type readLimits struct {
	// resultBytes bounds a result that is returned whole.
	resultBytes int
	// resultCount bounds the results above versionPageBytes that are being read. It also bounds the parsed documents,
	// and the batches that hold over smallDocumentBytes of patched values until their commit.
	resultCount int
	// iteratorBytes bounds the index blocks of all scans that are not suspended.
	iteratorBytes int64
	// memtableCount bounds the distinct active memtables that open scans pin.
	memtableCount int64
	// packReaderCount bounds the verifications, history exports, reverts and staged listings, which hold a decoded pack throughout.
	packReaderCount int64
	// ChangeFeedCount bounds the change feeds, which hold a decoded pack and a copy of one block.
	ChangeFeedCount int64
	// WatcherCount bounds the decoded packs, of up to 8 MiB each, that watchers read at once, and historyCount those of key histories.
	WatcherCount, historyCount int
	// liveQueryBytes bounds the keys of the results of live queries.
	liveQueryBytes int64
}

var (
	tabletReadLimits = readLimits{
		resultBytes: 16 << 20, resultCount: 2, iteratorBytes: 16 << 20, memtableCount: 3,
		packReaderCount: 4, ChangeFeedCount: 4, WatcherCount: 2, historyCount: 1, liveQueryBytes: 16 << 20,
	}
	relayReadLimits = readLimits{
		resultBytes: 1 << 30, resultCount: 16, iteratorBytes: 512 << 20, memtableCount: 32,
		packReaderCount: 32, ChangeFeedCount: 256, WatcherCount: 2, historyCount: 2, liveQueryBytes: 512 << 20,
	}
)

const (
	// scanTimeSlice is how long a scan keeps its index blocks while another waits. A suspension costs one seek.
	scanTimeSlice = 20 * time.Millisecond
	// Scans that pin an old memtable and read less than minScanBytesPerSecond end once a new scan has waited for scanStallTimeout.
	scanStallTimeout      = 5 * time.Second
	minScanBytesPerSecond = 1 << 10
)

// ReadBudget has the pools and slots that keep the readers of a process within readLimits.
type ReadBudget struct {
	readLimits
	Iterators, Memtables     *budget.Pool
	packReaders, ChangeFeeds *semaphore.Weighted
	// WatchSlots has an element for each free slot: the pack that was last read in it. Watchers refer to
	// packs weakly, so this is what keeps the collector from freeing one between two events.
	WatchSlots chan *store.LogPack
	// HistorySlots is separate, since a watcher queues again for each event, and a history holds its slot for many packs.
	HistorySlots chan struct{}
	ResultSlots  chan struct{}
	// DocumentSlots and PatchSlots are separate, so that a stalled commit delays no read.
	DocumentSlots chan struct{}
	PatchSlots    *semaphore.Weighted

	LiveQueryMemory, QueryScanSlots *semaphore.Weighted
}

// NewReadBudget returns the budget of a relay or a tablet.
func NewReadBudget(isRelay bool) *ReadBudget {
	limits := tabletReadLimits
	if isRelay {
		limits = relayReadLimits
	}
	watchSlots := make(chan *store.LogPack, limits.WatcherCount)
	for range limits.WatcherCount {
		watchSlots <- nil
	}
	return &ReadBudget{
		readLimits:    limits,
		Iterators:     budget.NewPool(budget.Config{Capacity: limits.iteratorBytes, StallTimeout: scanTimeSlice}),
		Memtables:     budget.NewPool(budget.Config{Capacity: limits.memtableCount, StallTimeout: scanStallTimeout, MinBytesPerSecond: minScanBytesPerSecond}),
		packReaders:   semaphore.NewWeighted(limits.packReaderCount),
		ChangeFeeds:   semaphore.NewWeighted(limits.ChangeFeedCount),
		WatchSlots:    watchSlots,
		HistorySlots:  make(chan struct{}, limits.historyCount),
		ResultSlots:   make(chan struct{}, limits.resultCount),
		DocumentSlots: make(chan struct{}, limits.resultCount),
		PatchSlots:    semaphore.NewWeighted(int64(limits.resultCount)),

		LiveQueryMemory: semaphore.NewWeighted(limits.liveQueryBytes),
		QueryScanSlots:  semaphore.NewWeighted(int64(limits.resultCount)),
	}
}

// AcquirePackReader refuses rather than waits, since a holder that is blocked in its caller's code cannot be interrupted.
func (b *ReadBudget) AcquirePackReader() (release func(), err error) {
	if !b.packReaders.TryAcquire(1) {
		return nil, fmt.Errorf("%w: %d verifications, history exports, reverts and listings of staged writes are open, which is the limit", api.ErrBusy, b.packReaderCount)
	}
	return func() { b.packReaders.Release(1) }, nil
}

// MaxResultBytes implements dagkv.Node.MaxResultBytes.
func (g *Gate) MaxResultBytes() int { return g.ReadBudget.resultBytes }

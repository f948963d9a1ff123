package dagkv

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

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
	// changeFeedCount bounds the change feeds, which hold a decoded pack and a copy of one block.
	changeFeedCount int64
	// watcherCount bounds the decoded packs, of up to 8 MiB each, that watchers read at once, and historyCount those of key histories.
	watcherCount, historyCount int
	// liveQueryBytes bounds the keys of the results of live queries.
	liveQueryBytes int64
}

var (
	tabletReadLimits = readLimits{
		resultBytes: 16 << 20, resultCount: 2, iteratorBytes: 16 << 20, memtableCount: 3,
		packReaderCount: 4, changeFeedCount: 4, watcherCount: 2, historyCount: 1, liveQueryBytes: 16 << 20,
	}
	relayReadLimits = readLimits{
		resultBytes: 1 << 30, resultCount: 16, iteratorBytes: 512 << 20, memtableCount: 32,
		packReaderCount: 32, changeFeedCount: 256, watcherCount: 2, historyCount: 2, liveQueryBytes: 512 << 20,
	}
)

const (
	// scanTimeSlice is how long a scan keeps its index blocks while another waits. A suspension costs one seek.
	scanTimeSlice = 20 * time.Millisecond
	// Scans that pin an old memtable and read less than minScanBytesPerSecond end once a new scan has waited for scanStallTimeout.
	scanStallTimeout      = 5 * time.Second
	minScanBytesPerSecond = 1 << 10
)

type readBudget struct {
	readLimits
	iterators, memtables     *budget.Pool
	packReaders, changeFeeds *semaphore.Weighted
	// watchSlots has an element for each free slot: the pack that was last read in it. Watchers refer to
	// packs weakly, so this is what keeps the collector from freeing one between two events.
	watchSlots chan *store.LogPack
	// historySlots is separate, since a watcher queues again for each event, and a history holds its slot for many packs.
	historySlots chan struct{}
	resultSlots  chan struct{}
	// documentSlots and patchSlots are separate, so that a stalled commit delays no read.
	documentSlots chan struct{}
	patchSlots    *semaphore.Weighted

	liveQueryMemory, queryScanSlots *semaphore.Weighted

	// mutex guards scanGroups and the members of each group.
	mutex      sync.Mutex
	scanGroups map[any]*scanGroup
}

func newReadBudget(isRelay bool) *readBudget {
	limits := tabletReadLimits
	if isRelay {
		limits = relayReadLimits
	}
	watchSlots := make(chan *store.LogPack, limits.watcherCount)
	for range limits.watcherCount {
		watchSlots <- nil
	}
	return &readBudget{
		readLimits:    limits,
		iterators:     budget.NewPool(budget.Config{Capacity: limits.iteratorBytes, StallTimeout: scanTimeSlice}),
		memtables:     budget.NewPool(budget.Config{Capacity: limits.memtableCount, StallTimeout: scanStallTimeout, MinBytesPerSecond: minScanBytesPerSecond}),
		packReaders:   semaphore.NewWeighted(limits.packReaderCount),
		changeFeeds:   semaphore.NewWeighted(limits.changeFeedCount),
		watchSlots:    watchSlots,
		historySlots:  make(chan struct{}, limits.historyCount),
		resultSlots:   make(chan struct{}, limits.resultCount),
		documentSlots: make(chan struct{}, limits.resultCount),
		patchSlots:    semaphore.NewWeighted(int64(limits.resultCount)),
		scanGroups:    make(map[any]*scanGroup),

		liveQueryMemory: semaphore.NewWeighted(limits.liveQueryBytes),
		queryScanSlots:  semaphore.NewWeighted(int64(limits.resultCount)),
	}
}

// acquirePackReader refuses rather than waits, since a holder that is blocked in its caller's code cannot be interrupted.
func (b *readBudget) acquirePackReader() (release func(), err error) {
	if !b.packReaders.TryAcquire(1) {
		return nil, fmt.Errorf("%w: %d verifications, history exports, reverts and listings of staged writes are open, which is the limit", ErrBusy, b.packReaderCount)
	}
	return func() { b.packReaders.Release(1) }, nil
}

// MaxResultBytes returns the limit of a result that is returned whole, such as that of Versions: 16 MiB on a tablet, 1 GiB on a relay.
func (n *Node) MaxResultBytes() int { return n.readBudget.resultBytes }

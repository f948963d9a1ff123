package httpapi

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/budget"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const (
	// unbudgetedBodyBytes is the size up to which a body skips the budgets, so that
	// ordinary requests never queue behind large ones. The connection limit bounds their sum.
	unbudgetedBodyBytes = 8 << 10
	// streamReservationBytes covers the current value of a stream and its buffer of JSON.
	streamReservationBytes = dagkv.MaxValueBytes + 512<<10
	profileCount           = 2

	// While a request waits for a budget, a client that holds part of it is
	// disconnected once it has fallen stallTimeout behind minBytesPerSecond.
	stallTimeout      = time.Second
	minBytesPerSecond = 32 << 10
	// Imports and backups are costly to repeat, and their other end may be a slow pipeline.
	bulkStallTimeout      = 10 * time.Second
	minBulkBytesPerSecond = 4 << 10
)

// limits bound the memory of concurrent requests. See journal/read-budget.md.
type limits struct {
	connectionCount int
	// waitingCount bounds the watches and the requests that wait for a block or a budget. queuedCount more may wait for
	// a budget, so that watches, which never end, cannot exclude them. The sum leaves connections for all other requests.
	waitingCount, queuedCount int64
	importCount               int64
	// maintenanceCount bounds verifications, backups, history exports and staged listings together, and separately the lookups of the status page.
	maintenanceCount int64
	// readCount bounds the reads of single keys whose size is not yet known.
	readCount int64
	// streamCount bounds scans and long lists of versions.
	streamCount int64
	// bodyBudgetBytes is shared by the bodies of puts and batches. Responses with values have a second budget of that size, and attachments a third.
	bodyBudgetBytes int64
	// retainedBytes is shared by the results of batches that wait for a relay, and by the parsed cursors of change feeds.
	retainedBytes int64
}

var (
	tabletLimits = limits{connectionCount: 1024, waitingCount: 640, queuedCount: 256, importCount: 1, maintenanceCount: 1, readCount: 4, streamCount: 12, bodyBudgetBytes: 8 << 20, retainedBytes: 16 << 20}
	relayLimits  = limits{connectionCount: 16384, waitingCount: 12288, queuedCount: 3072, importCount: 16, maintenanceCount: 4, readCount: 64, streamCount: 256, bodyBudgetBytes: 128 << 20, retainedBytes: 1 << 30}
)

// budgets enforce limits. A request never waits for one pool while it holds a lease of another.
type budgets struct {
	requestBudget, responseBudget, streamBudget, importSlots, maintenanceSlots, lookupSlots *budget.Pool
	// retainedBudget is held during waits without a bound, so no request waits for it.
	retainedBudget *budget.Pool
	// attachmentBudget is separate because a transfer may wait for a slow peer.
	attachmentBudget *budget.Pool
	// fetchSlots keeps a quarter of attachmentBudget from the reads that wait for a peer.
	fetchSlots *budget.Pool
	// profileSlots is separate so that an overloaded node can be profiled.
	profileSlots                        *budget.Pool
	evictionCount                       atomic.Int64
	waitingSlots, queueSlots, readSlots *semaphore.Weighted
}

func newBudgets(limits limits) *budgets {
	newPool := func(capacity int64) *budget.Pool {
		return budget.NewPool(budget.Config{Capacity: capacity, StallTimeout: stallTimeout, MinBytesPerSecond: minBytesPerSecond})
	}
	newBulkPool := func(capacity int64) *budget.Pool {
		return budget.NewPool(budget.Config{Capacity: capacity, StallTimeout: bulkStallTimeout, MinBytesPerSecond: minBulkBytesPerSecond})
	}
	return &budgets{
		requestBudget: newPool(limits.bodyBudgetBytes), responseBudget: newPool(limits.bodyBudgetBytes),
		streamBudget: newPool(limits.streamCount * streamReservationBytes), retainedBudget: newPool(limits.retainedBytes),
		importSlots: newBulkPool(limits.importCount), maintenanceSlots: newBulkPool(limits.maintenanceCount), profileSlots: newPool(profileCount),
		lookupSlots: newPool(limits.maintenanceCount), attachmentBudget: newBulkPool(limits.bodyBudgetBytes),
		fetchSlots:   newBulkPool(max(1, limits.bodyBudgetBytes/attachmentReservationBytes*3/4)),
		waitingSlots: semaphore.NewWeighted(limits.waitingCount), queueSlots: semaphore.NewWeighted(limits.queuedCount),
		readSlots: semaphore.NewWeighted(limits.readCount),
	}
}

// admitWait must precede every wait without a short bound. The request keeps its slot until it ends.
func (x *exchange) admitWait() error {
	if !x.hasWaitingSlot && !x.budgets.waitingSlots.TryAcquire(1) {
		x.Header().Set("Connection", "close")
		return protocol.Errorf(dagkv.ErrBusy, "the node has reached its limit of watches and waiting requests; retry later")
	}
	x.hasWaitingSlot = true
	return nil
}

// admitRetained charges the request, until it ends, with sizeBytes that it keeps during a wait.
func (x *exchange) admitRetained(sizeBytes int64) error {
	if sizeBytes <= unbudgetedBodyBytes || x.retainedLease != nil {
		return nil
	}
	if x.retainedLease = x.budgets.retainedBudget.TryAcquire(sizeBytes, &x.client); x.retainedLease == nil {
		return protocol.Errorf(dagkv.ErrBusy, "the node has reached its memory limit for waiting batches and change feeds; retry later")
	}
	return nil
}

func (x *exchange) releaseWaitingSlot() {
	x.retainedLease.Release()
	if x.hasWaitingSlot {
		x.budgets.waitingSlots.Release(1)
	}
}

// reserve waits for a lease, which the caller releases before the handler returns.
func (x *exchange) reserve(pool *budget.Pool, size int64) (*budget.Lease, error) {
	if lease := pool.TryAcquire(size, &x.client); lease != nil {
		return lease, nil
	}
	if !x.hasWaitingSlot && x.budgets.queueSlots.TryAcquire(1) {
		defer x.budgets.queueSlots.Release(1)
	} else if err := x.admitWait(); err != nil {
		return nil, err
	}
	return pool.Acquire(x.request.Context(), size, &x.client)
}

// reserveBody returns a nil lease for a body whose decoded form takes at most unbudgetedBodyBytes.
func (s *Server) reserveBody(x *exchange, decodedBytes int64) (*budget.Lease, error) {
	if decodedBytes <= unbudgetedBodyBytes {
		return nil, nil //nolint:nilnil // A nil lease can be released.
	}
	return x.reserve(s.requestBudget, decodedBytes)
}

// withLease runs handler with size of pool.
func withLease(pool *budget.Pool, size int64, handler handlerFunc) handlerFunc {
	return func(x *exchange) error {
		lease, err := x.reserve(pool, size)
		if err != nil {
			return err
		}
		defer lease.Release()
		return handler(x)
	}
}

func (s *Server) getWithSlot(x *exchange, key string, isRaw bool) (dagkv.Record, error) {
	ctx := x.request.Context()
	if err := s.readSlots.Acquire(ctx, 1); err != nil {
		return dagkv.Record{}, err
	}
	defer s.readSlots.Release(1)
	if isRaw {
		return x.node.GetRaw(ctx, key)
	}
	return x.node.Get(ctx, key)
}

// reserveValue returns a lease for *record, of the size that measure gives for the length of its value. When the budget is
// exhausted, it drops the value, waits, and replaces *record by the key's current winner, so that a waiting request holds no value.
func (s *Server) reserveValue(x *exchange, record *dagkv.Record, isRaw bool, measure func(valueBytes int) int64) (*budget.Lease, error) {
	if lease := s.responseBudget.TryAcquire(measure(len(record.Value)), &x.client); lease != nil {
		return lease, nil
	}
	reservedBytes := measure(max(len(record.Value), dagkv.MaxValueBytes)) // A merged document may exceed the limit of a value.
	record.Value = nil
	lease, err := x.reserve(s.responseBudget, reservedBytes)
	if err != nil {
		*record = dagkv.Record{}
		return nil, err
	}
	*record, err = s.getWithSlot(x, record.Key, isRaw)
	lease.Resize(measure(len(record.Value)))
	return lease, err
}

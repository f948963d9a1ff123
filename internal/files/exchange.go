package files

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/selection"
)

// A download is synced after syncBytes or syncInterval. They bound what a power loss costs, and what an fsync of the log may wait for.
const syncBytes, syncInterval = 8 << 20, time.Second

// Exchange has the downloads and the peers of one replica. It is safe for concurrent use.
type Exchange struct {
	flushRequests chan struct{}
	sentBytes     atomic.Uint64
	claims        atomic.Pointer[Claims]

	// mutex guards the rest, and the control state of each download and peer. Its holder never uses the disk.
	mutex  sync.Mutex
	stores []*Store
	peers  []*Peer
	// downloads are the incomplete ones, in the order of their requests.
	downloads    []*download
	upstreamName string
	selector     selection.Selector
	// lastWindow is that of the last closed connection that had one, whose PeerConfig.LinkName was lastLinkName.
	lastWindow   window
	lastLinkName string
}

// NewExchange returns an exchange without peers. Its owner calls Tick, and either Run or Flush.
func NewExchange() *Exchange {
	e := &Exchange{flushRequests: make(chan struct{}, 1)}
	e.claims.Store(new(Claims))
	return e
}

// Serve lets the peers read the complete files of store.
func (e *Exchange) Serve(store *Store) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.stores = append(e.stores, store)
}

// SetUpstream names the peer that downloads ask first after their holders.
func (e *Exchange) SetUpstream(name string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.upstreamName = name
}

// GetUpstream returns the last argument of SetUpstream.
func (e *Exchange) GetUpstream() string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.upstreamName
}

// CountSentBytes returns how much of its files the exchange has read for peers.
func (e *Exchange) CountSentBytes() uint64 { return e.sentBytes.Load() }

// Tick retries, and leaves slow senders. Call it several times a second. It does not use the disk.
func (e *Exchange) Tick(now time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, d := range e.downloads {
		if d.needsFlush(now) {
			e.requestFlush()
		} else if d.retry.IsDue(now) {
			d.askAgain(now)
		}
	}
	for _, p := range e.peers {
		p.reviewSender(now)
	}
}

func (e *Exchange) enqueue(d *download) {
	e.downloads = slices.DeleteFunc(e.downloads, func(other *download) bool { return other == d })
	index := len(e.downloads)
	for index > 0 && e.downloads[index-1].priority < d.priority {
		index--
	}
	e.downloads = slices.Insert(e.downloads, index, d)
}

func (e *Exchange) dequeue(d *download) {
	e.downloads = slices.DeleteFunc(e.downloads, func(other *download) bool { return other == d })
	d.setPeer(nil)
}

func (e *Exchange) requestFlush() {
	select {
	case e.flushRequests <- struct{}{}:
	default:
	}
}

// Run calls Flush whenever that has work, until ctx ends.
func (e *Exchange) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.flushRequests:
			e.Flush(time.Now())
		}
	}
}

// Flush does the fsyncs that are due, so that no connection waits for them. It completes the downloads that have all their bytes.
func (e *Exchange) Flush(now time.Time) {
	e.mutex.Lock()
	due := slices.DeleteFunc(slices.Clone(e.downloads), func(d *download) bool { return !d.needsFlush(now) })
	e.mutex.Unlock()
	for _, d := range due {
		d.flush(now)
	}
}

func (d *download) needsFlush(now time.Time) bool {
	if d.status.Err != nil {
		return d.retry.IsDue(now)
	}
	return d.missingCount == 0 || d.unsyncedBytes >= syncBytes ||
		d.status.ReceivedBytes > d.status.SavedBytes && now.Sub(d.unsyncedSince).Abs() >= syncInterval
}

func (d *download) flush(now time.Time) {
	d.syncMutex.Lock()
	defer d.syncMutex.Unlock()
	if d.partial == nil || d.isComplete.Load() {
		return
	}
	e := d.exchange
	e.mutex.Lock()
	status, hasAllBytes, isVerified := d.status, d.missingCount == 0, slices.Clone(d.isVerified)
	d.unsyncedBytes = 0
	e.mutex.Unlock()
	err := d.file.file.Sync()
	isSynced := err == nil
	if !isSynced {
		d.discardUnsynced()
	} else if d.partial.isSynced = isVerified; hasAllBytes {
		err = d.partial.commit()
	} else {
		err = d.admitRest()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if isSynced {
		d.status.SavedBytes = status.ReceivedBytes
		d.notify()
	}
	switch {
	case err != nil:
		d.recordDiskError(now, err)
	case hasAllBytes:
		d.isComplete.Store(true)
		d.status.IsComplete, d.status.IsUnavailable, d.status.Err = true, false, nil
		e.dequeue(d)
		d.notify()
	case status.Err != nil:
		d.status.Err = nil
		d.askAgain(now)
		d.notify()
	}
}

// discardUnsynced follows a failed fsync, after which the page cache may show bytes that the disk will never get.
func (d *download) discardUnsynced() {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	fileutil.EvictCleanPages(d.file.file)
	if d.partial.hasher = nil; !d.partial.isSynced[d.file.ref.getListSegment()] {
		d.partial.list = nil
	}
	d.exchange.mutex.Lock()
	defer d.exchange.mutex.Unlock()
	d.resumeOffset = noOffset
	d.resetSegments(d.partial.isSynced)
}

func (d *download) recordDiskError(now time.Time, err error) {
	d.status.Err = err
	d.claims.remove(d)
	d.retry.RecordFailure(now, retryPolicy)
	d.setPeer(nil)
	d.notify()
}

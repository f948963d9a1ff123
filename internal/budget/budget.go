// Package budget shares a fixed amount of memory among calls that a client can stall.
//
// A Pool grants leases in arrival order. While a call waits, the pool revokes the
// leases whose clients have stalled, so no client can starve the others. Without
// a waiter it revokes nothing and runs no timer.
package budget

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const samplesPerTimeout = 10

// Config describes a Pool.
type Config struct {
	// Capacity is the sum of all leases, in bytes or in slots. A larger request gets all of it.
	Capacity int64
	// StallTimeout is how long a client may block its lease while another call waits.
	StallTimeout time.Duration
	// MinBytesPerSecond is the rate of progress that offsets blocked time. With 0, progress offsets nothing.
	MinBytesPerSecond int64
}

// Client is the activity of the holder of leases.
type Client struct {
	// BlockedCount is positive while the holder waits for its client rather than for the node.
	BlockedCount atomic.Int32
	// ProgressBytes counts what the client has sent or consumed.
	ProgressBytes atomic.Int64
	// Revoke must make the holder release its lease. It runs at most once per lease and
	// never after Release. It must not block or call the pool.
	Revoke func()
}

// Pool is safe for concurrent use.
type Pool struct {
	config    Config
	available *semaphore.Weighted

	mutex  sync.Mutex
	leases map[*Lease]struct{}
	// waitingSize is the sum of the requests that are blocked in Acquire.
	waitingSize int64
	isSampling  bool
}

// Lease is a share of a Pool. The pool's mutex guards its fields.
type Lease struct {
	pool   *Pool
	client *Client
	size   int64
	// stalledTime is the blocked time that progress has not offset. sampledBytes is ProgressBytes at the last sample.
	stalledTime  time.Duration
	sampledBytes int64
	isRevoked    bool
}

// NewPool returns a pool without leases.
func NewPool(config Config) *Pool {
	return &Pool{config: config, available: semaphore.NewWeighted(config.Capacity), leases: make(map[*Lease]struct{})}
}

// TryAcquire returns nil if size is not available, or if another call is waiting.
func (p *Pool) TryAcquire(size int64, client *Client) *Lease {
	size = min(size, p.config.Capacity)
	if !p.available.TryAcquire(size) {
		return nil
	}
	return p.addLease(size, client)
}

// Acquire waits until size is available or ctx ends.
func (p *Pool) Acquire(ctx context.Context, size int64, client *Client) (*Lease, error) {
	if lease := p.TryAcquire(size, client); lease != nil {
		return lease, nil
	}
	size = min(size, p.config.Capacity)
	p.addWaitingSize(size)
	defer p.addWaitingSize(-size)
	if err := p.available.Acquire(ctx, size); err != nil {
		return nil, err
	}
	return p.addLease(size, client), nil
}

func (p *Pool) addLease(size int64, client *Client) *Lease {
	lease := &Lease{pool: p, client: client, size: size, sampledBytes: client.ProgressBytes.Load()}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.leases[lease] = struct{}{}
	return lease
}

func (p *Pool) addWaitingSize(size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitingSize += size
	if p.waitingSize > 0 && !p.isSampling {
		p.isSampling = true
		time.AfterFunc(p.config.StallTimeout/samplesPerTimeout, p.sampleLeases)
	}
}

// sampleLeases counts samples rather than elapsed time, so a paused process revokes nothing when it resumes.
func (p *Pool) sampleLeases() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.waitingSize == 0 {
		p.isSampling = false
		return
	}
	interval, deficit := p.config.StallTimeout/samplesPerTimeout, p.waitingSize
	for lease := range p.leases {
		lease.updateStalledTime(interval)
		if lease.isRevoked {
			deficit -= lease.size
		}
	}
	for _, lease := range slices.SortedFunc(maps.Keys(p.leases), func(a, b *Lease) int { return cmp.Compare(b.stalledTime, a.stalledTime) }) {
		if deficit > 0 && !lease.isRevoked && lease.stalledTime >= p.config.StallTimeout {
			lease.isRevoked, deficit = true, deficit-lease.size
			lease.client.Revoke()
		}
	}
	time.AfterFunc(interval, p.sampleLeases)
}

func (l *Lease) updateStalledTime(interval time.Duration) {
	if l.client.BlockedCount.Load() > 0 {
		l.stalledTime += interval
	}
	if rate := l.pool.config.MinBytesPerSecond; rate > 0 {
		progressBytes := l.client.ProgressBytes.Load()
		offset := time.Duration(float64(progressBytes-l.sampledBytes) / float64(rate) * float64(time.Second))
		l.stalledTime, l.sampledBytes = max(0, l.stalledTime-offset), progressBytes
	}
}

// Resize reports whether the lease now has size. It never waits, and shrinking always succeeds.
func (l *Lease) Resize(size int64) bool {
	size = min(size, l.pool.config.Capacity)
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if size < l.size {
		l.pool.available.Release(l.size - size)
	} else if size > l.size && !l.pool.available.TryAcquire(size-l.size) {
		return false
	}
	l.size = size
	return true
}

// Release returns the lease to its pool. It is idempotent, and does nothing on a nil lease.
func (l *Lease) Release() {
	if l == nil {
		return
	}
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	delete(l.pool.leases, l)
	l.pool.available.Release(l.size)
	l.size = 0
}

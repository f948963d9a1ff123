// Package state answers reads from the effects of the merge log: each key's live versions and their values,
// the positions and locations of blocks, and the keys that mutations set.
//
// The effects of new records collect in a memtable, and a checkpoint moves a frozen memtable into the index.
// Values stay in the log, and recent ones in the value cache, until the value copier has added them to the index.
// Those that came with layers stay in the layer files, until a Collection moves them to the index.
package state

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/valuecache"
)

// Options configures a DB.
type Options struct {
	// GetVisibleEnd returns the length of the durable log, at which readers see the state. It must not block.
	GetVisibleEnd func() uint64
	// GetHoleEnd returns a log position that no hole of the durable log exceeds. It must not block.
	GetHoleEnd func() uint64
	// OnSkip is called when the value copier skips a damaged pack.
	OnSkip func()
	// ValueRunBytes is the amount of values that one run copies from the log to the index.
	ValueRunBytes int
	// LogReadCount limits the concurrent reads of values from the log, each of which may decode a pack of 8 MiB.
	LogReadCount int
	// DigestRangeKeys is the number of keys in a RangeDigest.
	DigestRangeKeys int
	// IsSequential keeps the order of file operations repeatable.
	IsSequential bool
}

// DB is the index and the memtables above it. One goroutine at a time may call Apply, Freeze, Replace,
// MarkOverwritten and FindLatestVersions, and one WriteCheckpoint. The other methods are safe for concurrent use.
type DB struct {
	options Options
	index   *index.DB
	log     *mergelog.Reader
	cache   *valuecache.Cache
	layers  *layerset.Set
	// readSlots is a semaphore; see readSlotsPerCore.
	readSlots chan struct{}
	// logReadSlots is a semaphore of Options.LogReadCount. Its holder takes no read slot.
	logReadSlots chan struct{}
	// values.mutex precedes mutex in the lock order.
	values      valueCopier
	skipLists   [filterCount]skipList
	skipSearch  skipSearch
	originCache originCache
	digests     atomic.Pointer[digestCache]

	// mutex guards these fields and the content of active.
	mutex sync.RWMutex
	// frozen is nil unless a checkpoint is due.
	active, frozen *Memtable
	scanners       map[*Scanner]struct{}
	// generation counts the calls of Replace, after which the state may have changed without a write.
	generation uint64
}

// New returns a DB that is usable after Replace and LoadCopiedEnd.
func New(indexDB *index.DB, log *mergelog.Reader, cache *valuecache.Cache, layers *layerset.Set, options Options) *DB {
	return &DB{
		options: options, index: indexDB, log: log, cache: cache, layers: layers, scanners: make(map[*Scanner]struct{}),
		readSlots:    make(chan struct{}, readSlotsPerCore*max(2, runtime.GOMAXPROCS(0))),
		logReadSlots: make(chan struct{}, max(1, options.LogReadCount)),
	}
}

// Replace sets both memtables, and calls publish, which changes the visible end, before any reader sees them.
func (d *DB) Replace(active, frozen *Memtable, publish func()) {
	defer d.originCache.invalidate()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.active, d.frozen = active, frozen
	d.generation++
	if frozen != nil {
		active.previousContext = frozen.context
	}
	publish()
}

// Reserve prepares the active memtable for merged, without blocking readers.
func (d *DB) Reserve(merged *mergelog.Pack) {
	if merged.Len() >= minCatchUpPackBlocks {
		d.active.reserveSlots(&d.mutex)
	}
}

// Apply is Memtable.Apply for the active memtable.
func (d *DB) Apply(record *mergelog.Record, at mergelog.Location, derived []mergelog.Mutation) {
	if slices.ContainsFunc(record.Mutations, func(change mergelog.Mutation) bool { return change.Key == keyspace.CarriedOrigins }) {
		defer d.originCache.invalidate()
	}
	d.values.pendingBytes.Add(int64(at.RawSize))
	if record.Merged != nil {
		d.values.deletions.addPack(record.Merged)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.active.Apply(record, at, derived)
	d.skipSearch.deletionCount.Add(d.active.state.deletionCount)
	d.active.state.deletionCount = 0
}

// Freeze hands the active memtable to the next checkpoint, and starts another at nextSegment. No memtable may be frozen.
func (d *DB) Freeze(frontier []byte, nextSegment uint64) {
	next := NewMemtable(d.active.base+uint64(d.active.hashes.length), nextSegment)
	next.previousContext = d.active.context
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.active.Freeze(frontier, nextSegment)
	d.frozen, d.active = d.active, next
}

// GetActive returns the active memtable. Only the caller of Apply may read it.
func (d *DB) GetActive() *Memtable { return d.active }

// GetFrozen returns the memtable that awaits its checkpoint, or nil.
func (d *DB) GetFrozen() *Memtable {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.frozen
}

// GetUsage returns Memtable.GetUsage of the active memtable, and whether the previous one awaits its checkpoint.
func (d *DB) GetUsage(maxEntries int) (usage float64, hasFrozen bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.active.GetUsage(maxEntries), d.frozen != nil
}

// GetCheckpointEnd returns the log position below which the index has the effects of all blocks.
func (d *DB) GetCheckpointEnd() uint64 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.frozen != nil {
		return d.frozen.base
	}
	return d.active.base
}

// CloseScanners closes the scanners that are still open. It must be the only user of d.
func (d *DB) CloseScanners() (err error) {
	for scanner := range d.scanners {
		err = errors.Join(err, scanner.Close())
	}
	return err
}

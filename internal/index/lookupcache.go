package index

import (
	"errors"
	"sync"
	"sync/atomic"
)

// maxIdleIterators bounds the blocks that idle iterators keep in memory, one per overlapping run each.
const maxIdleIterators = 4

// maxAbsentKeyBytes admits block IDs, which a sender looks up at every step while it lacks its peer's heads.
const maxAbsentKeys, maxAbsentKeyBytes = 1024, 32

// maxCachedValues holds the context entries of four starts of each of 4,000 devices, in about 2 MB.
const maxCachedValues = 16 << 10

// lookupCache spares point lookups the opening of a table of every overlapping run,
// which costs several times the seek. It is valid for one set of tables.
type lookupCache struct {
	mutex sync.Mutex
	// generation counts the changes of the set of tables. The other fields are of the current one.
	generation uint64
	idle       []*Iterator
	absentKeys map[string]struct{}
	// values has results of GetCached.
	values map[string][]byte
	// ingestionCount is the number of ingestions in progress.
	ingestionCount atomic.Int32
}

// suspend keeps the cache empty during an ingestion. Pebble publishes a run before
// Ingest returns, and a lookup must not miss what an earlier one has seen.
func (c *lookupCache) suspend() (resume func()) {
	c.ingestionCount.Add(1)
	c.invalidate()
	return func() {
		c.invalidate()
		c.ingestionCount.Add(-1)
	}
}

// isCurrent reports whether a lookup that began in generation may be cached. The caller holds mutex.
func (c *lookupCache) isCurrent(generation uint64) bool {
	return generation == c.generation && c.ingestionCount.Load() == 0
}

// invalidate also follows a compaction, whose inputs idle iterators would keep on disk.
func (c *lookupCache) invalidate() {
	c.mutex.Lock()
	idle := c.idle
	c.idle, c.absentKeys, c.values = nil, nil, nil
	c.generation++
	c.mutex.Unlock()
	for _, iterator := range idle {
		_ = iterator.Close() // Release found no error.
	}
}

func (c *lookupCache) findAbsent(key []byte) (generation uint64, isAbsent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isAbsent = c.absentKeys[string(key)]
	return c.generation, isAbsent
}

// recordAbsent takes the generation from before the lookup of key.
func (c *lookupCache) recordAbsent(key []byte, generation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isCurrent(generation) || len(key) > maxAbsentKeyBytes {
		return
	}
	if c.absentKeys == nil || len(c.absentKeys) == maxAbsentKeys {
		c.absentKeys = make(map[string]struct{})
	}
	c.absentKeys[string(key)] = struct{}{}
}

// GetCached is Get for short keys and values that are read many times between two runs. The result must not be modified.
func (d *DB) GetCached(key string) ([]byte, error) {
	c := &d.lookups
	c.mutex.Lock()
	value, found := c.values[key]
	generation := c.generation
	if c.mutex.Unlock(); found && !d.catalog.blocksReads.Load() {
		return value, nil
	}
	value, err := d.Get([]byte(key))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && c.isCurrent(generation) {
		if c.values == nil || len(c.values) == maxCachedValues {
			c.values = make(map[string][]byte)
		}
		c.values[key] = value
	}
	return value, err
}

// BorrowedIterator is an iterator that ends with Release instead of Close.
type BorrowedIterator struct {
	*Iterator
	cache      *lookupCache
	generation uint64
}

// BorrowIterator returns an iterator over the keys that start with VersionedPrefix.
// It reads what a new one would. Its position is undefined.
func (d *DB) BorrowIterator() (borrowed BorrowedIterator, err error) {
	cache := &d.lookups
	cache.mutex.Lock()
	borrowed = BorrowedIterator{cache: cache, generation: cache.generation}
	if last := len(cache.idle) - 1; last >= 0 {
		borrowed.Iterator, cache.idle = cache.idle[last], cache.idle[:last]
	}
	cache.mutex.Unlock()
	if borrowed.Iterator == nil {
		borrowed.Iterator, err = d.NewIterator([]byte{VersionedPrefix})
	} else if d.catalog.blocksReads.Load() {
		err = errors.Join(ErrNotDurable, borrowed.Close())
	}
	return borrowed, err
}

// Release returns the error of the last seek and the steps after it.
func (b BorrowedIterator) Release() error {
	b.cache.mutex.Lock()
	isReusable := b.cache.isCurrent(b.generation) && len(b.cache.idle) < maxIdleIterators && b.Error() == nil
	if isReusable {
		b.cache.idle = append(b.cache.idle, b.Iterator)
	}
	b.cache.mutex.Unlock()
	if isReusable {
		return nil
	}
	return b.Close()
}

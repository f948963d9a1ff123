package index

import (
	"errors"
	"sync"
)

// maxIdleIterators bounds the blocks that idle iterators keep in memory, one per overlapping run each.
const maxIdleIterators = 4

// iteratorPool reuses iterators for point lookups. A new one opens a table
// of every overlapping run, which costs several times the lookup itself.
type iteratorPool struct {
	mutex sync.Mutex
	// generation counts the changes of the set of tables. Every idle iterator has the current one.
	generation uint64
	idle       []*Iterator
}

// invalidate follows an ingestion, which older iterators miss, and a compaction, whose inputs they keep on disk.
func (p *iteratorPool) invalidate() {
	p.mutex.Lock()
	idle := p.idle
	p.idle = nil
	p.generation++
	p.mutex.Unlock()
	for _, iterator := range idle {
		_ = iterator.Close() // Release found no error.
	}
}

// BorrowedIterator is an iterator that ends with Release instead of Close.
type BorrowedIterator struct {
	*Iterator
	pool       *iteratorPool
	generation uint64
}

// BorrowIterator returns an iterator over the keys that start with VersionedPrefix.
// It includes every run whose Commit has returned. Its position is undefined.
func (d *DB) BorrowIterator() (borrowed BorrowedIterator, err error) {
	pool := &d.iterators
	pool.mutex.Lock()
	borrowed = BorrowedIterator{pool: pool, generation: pool.generation}
	if last := len(pool.idle) - 1; last >= 0 {
		borrowed.Iterator, pool.idle = pool.idle[last], pool.idle[:last]
	}
	pool.mutex.Unlock()
	if borrowed.Iterator == nil {
		borrowed.Iterator, err = d.NewIterator([]byte{VersionedPrefix})
	} else if d.catalog.blocksReads.Load() {
		err = errors.Join(ErrNotDurable, borrowed.Close())
	}
	return borrowed, err
}

// Release returns the error of the last seek and the steps after it.
func (b BorrowedIterator) Release() error {
	b.pool.mutex.Lock()
	isReusable := b.generation == b.pool.generation && len(b.pool.idle) < maxIdleIterators && b.Error() == nil
	if isReusable {
		b.pool.idle = append(b.pool.idle, b.Iterator)
	}
	b.pool.mutex.Unlock()
	if isReusable {
		return nil
	}
	return b.Close()
}

package dagkv

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/budget"
	"github.com/norvane/dagkv/internal/store"
)

// indexBlockBytes is the memory of a scan per index level, besides one large value: a block of the state and one of values.
const indexBlockBytes = 64 << 10

// A scan whose records take at most shortScanBytes, each with recordOverheadBytes, never waits for other scans' memtables.
const shortScanBytes, recordOverheadBytes = MaxValueBytes + 64<<10, 128

var errScanEvicted = fmt.Errorf("%w: the scan was stalled on an old view while newer scans waited for its memory; continue with StartAfter, or in reverse with End", ErrBusy)

// Scan yields the keys that have a value, in key order, from one consistent view. It merges documents as Get does. An error ends it.
// It ends with ErrBusy if its consumer stalls while newer scans need the memory of that view.
func (n *Node) Scan(ctx context.Context, options ScanOptions) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		reader := &documentScanner{slots: n.readBudget.documentSlots}
		n.scan(ctx, options, store.WithValue, func(scanner *store.Scanner, key []byte, live []store.Entry) (Record, error) {
			if live[0].Deleted {
				return Record{}, nil
			} else if options.Raw {
				return makeRawRecord(key, live, scanner.ReadContent)
			}
			return reader.readRecord(scanner, key, live)
		})(yield)
	}
}

// recordReader returns the record of the scanner's current key, or the zero Record to omit the key.
type recordReader func(scanner *store.Scanner, key []byte, live []store.Entry) (Record, error)

// scan may skip the keys that filter does not select.
func (n *Node) scan(ctx context.Context, options ScanOptions, filter store.Filter, read recordReader) iter.Seq2[Record, error] {
	return n.scanSource(ctx, options, filter, func() recordSource { return (&keyRange{options, read, []byte(options.End)}).readRecord })
}

// scanSource calls newSource within useData, before it opens a scanner. It may discard that one's records and open another, before it yields any.
func (n *Node) scanSource(ctx context.Context, options ScanOptions, filter store.Filter, newSource func() recordSource) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		scan := &openScan{node: n, filter: filter, reservedBytes: indexBlockBytes}
		// A paused consumer and a busy one both get a time slice.
		scan.client.BlockedCount.Store(1)
		scan.client.Revoke = func() { go scan.suspend() }
		defer scan.close()
		records, isComplete, err := scan.open(ctx, options, newSource)
		for _, record := range records {
			if !yield(record, nil) {
				return
			}
		}
		if isComplete {
			return
		}
		// The store is not in use while yield runs, so the loop body may call any method, Close included.
		for count := 0; err == nil && (options.Limit == 0 || count < options.Limit); count++ {
			var record Record
			record, err = scan.readRecord(ctx)
			if err == nil && (record.Key == "" || !yield(record, nil)) {
				return
			}
		}
		if err != nil {
			yield(Record{}, err)
		}
	}
}

// openScan keeps a store.Scanner within the read budget. Other goroutines suspend or evict it between two records.
type openScan struct {
	node   *Node
	filter store.Filter
	client budget.Client

	mutex   sync.Mutex
	run     *replicaRun
	scanner *store.Scanner
	source  recordSource
	group   *scanGroup
	// lease covers the scanner's index blocks. It is nil while the scanner is suspended.
	lease                            *budget.Lease
	reservedBytes, largestValueBytes int64
	// failure is the result of the next read, after an eviction or a failed suspension.
	failure error
}

// scanGroup is the open scans that pin one memtable, and share one lease for it.
type scanGroup struct {
	memtableID any
	client     budget.Client
	lease      *budget.Lease
	members    map[*openScan]struct{}
}

// open either joins a group, or returns all records of a short scan and closes the scanner.
func (s *openScan) open(ctx context.Context, options ScanOptions, newSource func() recordSource) (records []Record, isComplete bool, err error) {
	if options.Limit < 0 {
		return nil, false, fmt.Errorf("%w: limit %d is negative", ErrInvalid, options.Limit)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pools := s.node.readBudget
	spare := pools.newScanGroup()
	for {
		if s.lease, err = pools.iterators.Acquire(ctx, s.reservedBytes, &s.client); err == nil {
			err = s.node.useData(ctx, func() (err error) {
				s.run, s.source = s.node.replicaRun, newSource()
				s.scanner, err = s.node.store.NewScanner([]byte(options.Prefix), []byte(options.StartAfter))
				if err == nil {
					s.scanner.SetFilter(s.filter)
				}
				return err
			})
		}
		if err == nil {
			// The first seek loads a block of each overlapping run, of which any may hold a large value.
			s.reservedBytes = int64(s.scanner.CountOpenBlocks()) * (indexBlockBytes + MaxValueBytes)
			if !s.lease.Resize(s.reservedBytes) {
				s.suspendLocked()
			}
			s.group = pools.joinScanGroup(s, spare)
		}
		if s.group != spare {
			spare.lease.Release()
		}
		if err != nil || s.group != nil {
			return nil, false, err
		}
		records, isComplete, err = s.readShortScan(ctx, options.Limit)
		// A waiting scan pins no view. The second attempt has a lease for any memtable.
		if s.closeScanner(); isComplete || err != nil {
			return records, isComplete, err
		}
		s.reservedBytes, s.largestValueBytes = indexBlockBytes, 0
		if spare.lease, err = pools.memtables.Acquire(ctx, 1, &spare.client); err != nil {
			return nil, false, err
		}
	}
}

// readShortScan returns all records of a scan that ends within shortScanBytes. No consumer can delay that, so it needs no lease for its memtable.
func (s *openScan) readShortScan(ctx context.Context, limit int) (records []Record, isComplete bool, err error) {
	for sizeBytes := 0; limit == 0 || len(records) < limit; {
		record, err := s.readLeasedRecord(ctx)
		if record.Key == "" || err != nil {
			return records, err == nil, err
		}
		if sizeBytes += recordOverheadBytes + len(record.Key) + len(record.Value); sizeBytes > shortScanBytes {
			return nil, false, nil
		}
		records = append(records, record)
	}
	return records, true, nil
}

// readRecord returns the zero Record at the end.
func (s *openScan) readRecord(ctx context.Context) (record Record, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.group == nil {
		return Record{}, s.failure
	}
	s.group.client.BlockedCount.Add(-1)
	defer s.group.client.BlockedCount.Add(1)
	record, err = s.readLeasedRecord(ctx)
	s.group.client.ProgressBytes.Add(int64(len(record.Key) + len(record.Value)))
	return record, err
}

// readLeasedRecord is readRecord for a caller that holds the mutex.
func (s *openScan) readLeasedRecord(ctx context.Context) (record Record, err error) {
	if s.failure != nil {
		return Record{}, s.failure
	}
	wasSuspended := s.lease == nil
	if wasSuspended {
		if s.lease, err = s.node.readBudget.iterators.Acquire(ctx, s.reservedBytes, &s.client); err != nil {
			return Record{}, err
		}
	}
	fitsLease := true
	err = s.node.useRun(s.run, func() (err error) {
		if wasSuspended {
			s.scanner.Resume()
		}
		record, err = s.source(ctx, s.scanner)
		if valueBytes := int64(len(record.Value)); err == nil && (s.largestValueBytes == 0 || valueBytes > s.largestValueBytes) {
			s.largestValueBytes = max(valueBytes, s.scanner.GetLargestValueBytes(), 1)
			s.reservedBytes = int64(s.scanner.CountOpenBlocks()) * (indexBlockBytes + s.largestValueBytes)
			fitsLease = s.lease.Resize(s.reservedBytes)
		}
		return err
	})
	if !fitsLease {
		s.suspendLocked()
	}
	return record, err
}

func (s *openScan) suspend() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.suspendLocked()
}

func (s *openScan) suspendLocked() {
	if s.scanner != nil && s.lease != nil {
		s.failure = errors.Join(s.failure, s.node.useRun(s.run, s.scanner.Suspend))
	}
	s.lease.Release()
	s.lease = nil
}

func (s *openScan) closeScanner() {
	if s.scanner != nil {
		_ = s.node.useRun(s.run, s.scanner.Close) // After the run, the store has closed the scanner.
	}
	s.lease.Release()
	s.scanner, s.lease = nil, nil
}

// close is idempotent. A scan that is read afterwards was evicted.
func (s *openScan) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeScanner()
	if s.group != nil {
		s.node.readBudget.leaveScanGroup(s)
	}
	s.group, s.failure = nil, errScanEvicted
}

func (b *readBudget) newScanGroup() *scanGroup {
	group := &scanGroup{members: make(map[*openScan]struct{})}
	group.client.BlockedCount.Store(1) // Each member subtracts 1 while it reads.
	group.client.Revoke = func() { go b.evictScanGroup(group) }
	return group
}

// joinScanGroup adds scan to the group of its memtable, which becomes spare if there is none. It returns nil if that needs a wait.
func (b *readBudget) joinScanGroup(scan *openScan, spare *scanGroup) *scanGroup {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	id := scan.scanner.MemtableID()
	group := b.scanGroups[id]
	if group == nil {
		if spare.lease == nil {
			spare.lease = b.memtables.TryAcquire(1, &spare.client)
		}
		if spare.lease == nil {
			return nil
		}
		group, spare.memtableID, b.scanGroups[id] = spare, id, spare
	}
	group.members[scan] = struct{}{}
	return group
}

func (b *readBudget) leaveScanGroup(scan *openScan) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	group := scan.group
	delete(group.members, scan)
	if len(group.members) == 0 {
		delete(b.scanGroups, group.memtableID)
		group.lease.Release()
	}
}

func (b *readBudget) evictScanGroup(group *scanGroup) {
	b.mutex.Lock()
	members := slices.Collect(maps.Keys(group.members))
	b.mutex.Unlock()
	for _, scan := range members {
		scan.close()
	}
}

package keyvalue

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/budget"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/query"
	"github.com/norvane/dagkv/internal/store"
)

// indexBlockBytes is the memory of a scan per index level, besides one large value: a block of the state and one of values.
const indexBlockBytes = 64 << 10

// A scan whose records take at most shortScanBytes, each with recordOverheadBytes, never waits for other scans' memtables.
const shortScanBytes, recordOverheadBytes = api.MaxValueBytes + 64<<10, 128

var errScanEvicted = fmt.Errorf("%w: the scan was stalled on an old view while newer scans waited for its memory; continue with StartAfter, or in reverse with End", api.ErrBusy)

// Scan implements dagkv.Node.Scan.
func (t *Table) Scan(ctx context.Context, options api.ScanOptions) iter.Seq2[api.Record, error] {
	return func(yield func(api.Record, error) bool) {
		reader := &documentScanner{slots: t.ReadBudget.DocumentSlots}
		t.scan(ctx, options, store.WithValue, func(scanner *store.Scanner, key []byte, live []store.Entry) (api.Record, error) {
			if live[0].Deleted {
				return api.Record{}, nil
			} else if options.Raw {
				return MakeRawRecord(key, live, scanner.ReadContent)
			}
			return reader.readRecord(scanner, key, live)
		})(yield)
	}
}

// recordReader returns the record of the scanner's current key, or the zero Record to omit the key.
type recordReader func(scanner *store.Scanner, key []byte, live []store.Entry) (api.Record, error)

// scan may skip the keys that filter does not select.
func (t *Table) scan(ctx context.Context, options api.ScanOptions, filter store.Filter, read recordReader) iter.Seq2[api.Record, error] {
	return t.ScanSource(ctx, options, filter, func() RecordSource { return (&keyRange{options, read, []byte(options.End)}).readRecord })
}

// ScanSource calls newSource within useData, before it opens a scanner. It may discard that one's records and open another, before it yields any.
func (t *Table) ScanSource(ctx context.Context, options api.ScanOptions, filter store.Filter, newSource func() RecordSource) iter.Seq2[api.Record, error] {
	return func(yield func(api.Record, error) bool) {
		scan := &openScan{table: t, filter: filter, reservedBytes: indexBlockBytes}
		// A paused consumer and a busy one both get a time slice.
		scan.client.BlockedCount.Store(1)
		scan.client.Revoke = func() {
			scan.isRevoked.Store(true)
			go scan.suspend()
		}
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
			var record api.Record
			record, err = scan.readRecord(ctx)
			if err == nil && (record.Key == "" || !yield(record, nil)) {
				return
			}
		}
		if err != nil {
			yield(api.Record{}, err)
		}
	}
}

// openScan keeps a store.Scanner within the read budget. Other goroutines suspend or evict it between two records.
type openScan struct {
	table  *Table
	filter store.Filter
	client budget.Client
	// isRevoked asks a read, which holds the mutex, to give up lease after its step.
	isRevoked atomic.Bool

	mutex   sync.Mutex
	run     *instance.Run
	scanner *store.Scanner
	source  RecordSource
	group   *scanGroup
	// lease covers the scanner's index blocks. It is nil while the scanner is suspended.
	lease                            *budget.Lease
	reservedBytes, largestValueBytes int64
	// hasRead is false before the first call of source, which shares a lease with the opening of the view.
	// An index query costs more the older its view is, so a wait in between would lengthen the queue that causes it.
	hasRead bool
	// failure is the result of the next read, after an eviction or a failed suspension.
	failure error
}

// ScanGroups has the open scans of a process, by memtable.
type ScanGroups struct {
	// mutex guards byMemtable and the members of each group.
	mutex      sync.Mutex
	byMemtable map[any]*scanGroup
}

// NewScanGroups returns an empty set.
func NewScanGroups() *ScanGroups { return &ScanGroups{byMemtable: make(map[any]*scanGroup)} }

// scanGroup is the open scans that pin one memtable, and share one lease for it.
type scanGroup struct {
	memtableID any
	client     budget.Client
	lease      *budget.Lease
	members    map[*openScan]struct{}
}

// open either joins a group, or returns all records of a short scan and closes the scanner.
func (s *openScan) open(ctx context.Context, options api.ScanOptions, newSource func() RecordSource) (records []api.Record, isComplete bool, err error) {
	if options.Limit < 0 {
		return nil, false, fmt.Errorf("%w: limit %d is negative", api.ErrInvalid, options.Limit)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pools := s.table.ReadBudget
	spare := s.table.groups.newScanGroup()
	for {
		if s.lease, err = pools.Iterators.Acquire(ctx, s.reservedBytes, &s.client); err == nil {
			err = s.table.UseData(ctx, func() (err error) {
				s.run, s.source, s.hasRead = s.table.Run, newSource(), false
				s.scanner, err = s.table.Store.NewScanner([]byte(options.Prefix), []byte(options.StartAfter))
				if err == nil {
					s.scanner.SetFilter(s.filter)
				}
				return err
			})
		}
		if err == nil {
			// The first seek loads a block of each overlapping run, of which any may hold a large value.
			s.reservedBytes = int64(s.scanner.CountOpenBlocks()) * (indexBlockBytes + api.MaxValueBytes)
			if !s.lease.Resize(s.reservedBytes) {
				// The scan waits without a view. Each attempt reserves more, up to the whole pool.
				s.closeScanner()
				continue
			}
			s.group = s.table.groups.joinScanGroup(s, spare)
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
		if spare.lease, err = pools.Memtables.Acquire(ctx, 1, &spare.client); err != nil {
			return nil, false, err
		}
	}
}

// readShortScan returns all records of a scan that ends within shortScanBytes. No consumer can delay that, so it needs no lease for its memtable.
func (s *openScan) readShortScan(ctx context.Context, limit int) (records []api.Record, isComplete bool, err error) {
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
func (s *openScan) readRecord(ctx context.Context) (record api.Record, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.group == nil {
		return api.Record{}, s.failure
	}
	s.group.client.BlockedCount.Add(-1)
	defer s.group.client.BlockedCount.Add(1)
	record, err = s.readLeasedRecord(ctx)
	s.group.client.ProgressBytes.Add(int64(len(record.Key) + len(record.Value)))
	return record, err
}

// readLeasedRecord is readRecord for a caller that holds the mutex.
func (s *openScan) readLeasedRecord(ctx context.Context) (api.Record, error) {
	for {
		record, err := s.readStep(ctx)
		if s.hasRead = true; s.isRevoked.Load() {
			s.suspendLocked()
		}
		if !errors.Is(err, query.ErrUnfinished) {
			return record, err
		}
	}
}

// readStep calls source once, under a lease.
func (s *openScan) readStep(ctx context.Context) (record api.Record, err error) {
	if s.failure != nil {
		return api.Record{}, s.failure
	}
	wasSuspended := s.lease == nil
	if wasSuspended {
		if s.lease, err = s.table.ReadBudget.Iterators.Acquire(ctx, s.reservedBytes, &s.client); err != nil {
			return api.Record{}, err
		}
	}
	fitsLease := true
	err = s.table.UseRun(s.run, func() (err error) {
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
	if s.hasRead {
		s.suspendLocked()
	}
}

func (s *openScan) suspendLocked() {
	if s.scanner != nil && s.lease != nil {
		s.failure = errors.Join(s.failure, s.table.UseRun(s.run, s.scanner.Suspend))
	}
	s.lease.Release()
	s.lease = nil
	s.isRevoked.Store(false)
}

func (s *openScan) closeScanner() {
	if s.scanner != nil {
		_ = s.table.UseRun(s.run, s.scanner.Close) // After the run, the store has closed the scanner.
	}
	s.lease.Release()
	s.scanner, s.lease = nil, nil
	s.isRevoked.Store(false)
}

// close is idempotent. A scan that is read afterwards was evicted.
func (s *openScan) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeScanner()
	if s.group != nil {
		s.table.groups.leaveScanGroup(s)
	}
	s.group, s.failure = nil, errScanEvicted
}

func (g *ScanGroups) newScanGroup() *scanGroup {
	group := &scanGroup{members: make(map[*openScan]struct{})}
	group.client.Revoke = func() { go g.evictScanGroup(group) }
	return group
}

// joinScanGroup adds scan to the group of its memtable, which becomes spare if there is none. It returns nil if that needs a wait.
func (g *ScanGroups) joinScanGroup(scan *openScan, spare *scanGroup) *scanGroup {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	id := scan.scanner.MemtableID()
	group := g.byMemtable[id]
	if group == nil {
		if spare.lease == nil {
			spare.lease = scan.table.ReadBudget.Memtables.TryAcquire(1, &spare.client)
		}
		if spare.lease == nil {
			return nil
		}
		// Each member subtracts 1 while it reads. A revocation before the first has joined would evict nothing, and is not repeated.
		spare.client.BlockedCount.Store(1)
		group, spare.memtableID, g.byMemtable[id] = spare, id, spare
	}
	group.members[scan] = struct{}{}
	return group
}

func (g *ScanGroups) leaveScanGroup(scan *openScan) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	group := scan.group
	delete(group.members, scan)
	if len(group.members) == 0 {
		delete(g.byMemtable, group.memtableID)
		group.lease.Release()
	}
}

func (g *ScanGroups) evictScanGroup(group *scanGroup) {
	g.mutex.Lock()
	members := slices.Collect(maps.Keys(group.members))
	g.mutex.Unlock()
	for _, scan := range members {
		scan.close()
	}
}

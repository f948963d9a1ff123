// Package transfer moves packs over one connection. A Sender serves the peer's fetch from
// the log, and a Receiver joins the fragments that arrive. Neither does network I/O, and
// a Sender reaches the rest of the node only through its Host.
package transfer

import (
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
)

// bulkLeaseDuration frees the slot of a step that waits for the disk, so that a hung read delays no other peer.
const bulkLeaseDuration = 200 * time.Millisecond

// Config configures a Server.
type Config struct {
	Store   *store.Store
	IsRelay bool
	// Resources, if set, are shared with the servers of other datasets.
	Resources *Resources
	// FS and SegmentDirectory hold a relay's sealed segments.
	FS               vfs.FS
	SegmentDirectory string
	// Synchronous reads blocks without goroutines or timeouts, for simulation.
	Synchronous bool
	// DictionaryEditBytes replaces pack.DictionaryEditBytes unless it is 0, for simulation.
	DictionaryEditBytes int
	// SegmentBlocks, a multiple of 16, replaces defaultSegmentBlocks unless it is 0, for simulation.
	SegmentBlocks uint64
	// UsesAllEdits uses edits however little they save, for simulation.
	UsesAllEdits bool
	Logger       *slog.Logger
}

// Resources limit the memory and the cores of all the servers that use them.
type Resources struct {
	packs *packLRU
	// bulkSlots keeps catch-ups from taking the cores that live traffic needs.
	bulkSlots chan struct{}
	budgets   memoryBudgets
}

// NewResources returns those of one process. It uses only config.IsRelay and config.Synchronous.
func NewResources(config Config) *Resources {
	return &Resources{newPackLRU(config.IsRelay), make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), newMemoryBudgets(&config)}
}

// Server has what the senders of one replica share. It is safe for concurrent use.
type Server struct {
	config Config
	reader storeReader
	// faults wraps reader, or is nil.
	faults   atomic.Pointer[faultReader]
	cache    *packCache
	segments *segmentSet
	trainer  dictionaryTrainer
	// compactCount counts the compact packs that have been encoded.
	compactCount atomic.Uint64
	*Resources
}

// NewServer returns a server of config.Store.
func NewServer(config Config) *Server {
	if config.Resources == nil {
		config.Resources = NewResources(config)
	}
	return &Server{
		config:    config,
		reader:    storeReader{config.Store, &timeoutRunner{isSynchronous: config.Synchronous, hung: make(map[any]struct{})}},
		cache:     &packCache{packLRU: config.Resources.packs},
		segments:  newSegmentSet(&config),
		Resources: config.Resources,
	}
}

// Close waits for the reads that are past their timeout, and for the dictionary. No sender or encoder may be running.
func (s *Server) Close() {
	s.SetFaults(nil, false)
	s.reader.runner.reads.Wait()
	s.trainer.workers.Wait()
}

// CountCompactPacks returns how many packs have been encoded with edits, for any number of peers each.
func (s *Server) CountCompactPacks() uint64 { return s.compactCount.Load() }

// AcquireBulkSlot waits for one of the slots that limit the parallel bulk work.
func (s *Server) AcquireBulkSlot() (release func()) {
	s.bulkSlots <- struct{}{}
	return s.leaseBulkSlot()
}

// leaseBulkSlot frees the slot that the caller has taken after bulkLeaseDuration, unless release does so earlier.
func (s *Server) leaseBulkSlot() (release func()) {
	freeSlot := sync.OnceFunc(func() { <-s.bulkSlots })
	timer := time.AfterFunc(bulkLeaseDuration, freeSlot)
	return func() {
		timer.Stop()
		freeSlot()
	}
}

// HasIdleCores reports whether at most half of the bulk slots are taken.
func (s *Server) HasIdleCores() bool { return 2*len(s.bulkSlots) <= cap(s.bulkSlots) }

// runInBulkSlot reports false, without running step, if no slot is free within WorkingInterval. It skips step once unneeded is closed.
func (s *Server) runInBulkSlot(unneeded <-chan struct{}, step func()) bool {
	select {
	case <-unneeded:
		return true
	default:
	}
	select {
	case s.bulkSlots <- struct{}{}:
	case <-unneeded:
		return true
	case <-time.After(WorkingInterval):
		return false
	}
	defer s.leaseBulkSlot()()
	step()
	return true
}

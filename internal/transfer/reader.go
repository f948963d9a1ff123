package transfer

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// readTimeout turns a block that the disk does not deliver into a gap. A false gap only costs staging.
	readTimeout = time.Second
	// hungReadTimeout applies while another read is hung, so that many bad blocks do not add up.
	hungReadTimeout = 100 * time.Millisecond
	// maxHungReads limits the goroutines that wait for reads past their timeout.
	maxHungReads = 4096
)

var (
	errReadTimeout = errors.New("read timed out")
	errWithheld    = errors.New("block is withheld by fault injection")
)

// faultSet makes reads of blocks for peers fail.
type faultSet struct {
	withheld map[block.ID]struct{}
	stall    bool
	// cleared releases the stalled reads.
	cleared chan struct{}
}

// blockReader reads blocks for peers, with a timeout on each read.
type blockReader struct {
	store *store.Store
	// synchronous reads on the calling goroutine, where a stall can only be an error.
	synchronous bool
	faults      atomic.Pointer[faultSet]
	// readers counts the goroutines that use the store.
	readers sync.WaitGroup

	mutex sync.Mutex
	// hung has the keys of the reads that are past their timeout. Another read of one fails at once.
	hung map[any]struct{}
}

// SetFaults makes reads of the withheld blocks for peers fail, or hang if stall is set. It replaces earlier faults.
func (s *Server) SetFaults(withheld []block.Hash, stall bool) {
	var faults *faultSet
	if len(withheld) > 0 {
		faults = &faultSet{make(map[block.ID]struct{}), stall, make(chan struct{})}
		for _, hash := range withheld {
			faults.withheld[hash.ID()] = struct{}{}
		}
	}
	if previous := s.reader.faults.Swap(faults); previous != nil {
		close(previous.cleared)
	}
}

// runWithTimeout returns the result of read, or errReadTimeout while read goes on.
func runWithTimeout[T any](b *blockReader, key any, read func() (T, error)) (value T, err error) {
	if b.synchronous {
		return read()
	}
	b.mutex.Lock()
	_, isHung := b.hung[key]
	hungCount := len(b.hung)
	b.mutex.Unlock()
	if isHung || hungCount >= maxHungReads {
		return value, errReadTimeout
	}
	var result T
	done := make(chan error, 1)
	b.readers.Go(func() {
		var err error
		result, err = read()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delete(b.hung, key)
		done <- err
	})
	timer := time.NewTimer(readTimeout)
	if _, isBlock := key.(block.ID); isBlock && hungCount > 0 {
		timer.Reset(hungReadTimeout)
	}
	defer timer.Stop()
	select {
	case err := <-done:
		return result, err
	case <-timer.C:
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(done) == 0 {
		b.hung[key] = struct{}{}
	}
	return value, errReadTimeout
}

// readPack returns the pack that contains position. On failure it returns the positions that are affected.
func (b *blockReader) readPack(position uint64, depth store.Depth) (*store.LogPack, store.Range, error) {
	cached, positions, err := b.store.FindCachedPack(position)
	if err != nil {
		return nil, store.Range{First: position, End: position + 1}, err
	}
	if cached != nil {
		return cached, positions, nil // A timeout costs two passes through the run queue.
	}
	type readKey struct {
		first uint64
		depth store.Depth
	}
	p, err := runWithTimeout(b, readKey{positions.First, depth}, func() (*store.LogPack, error) { return b.store.ReadPack(position, depth) })
	return p, positions, err
}

// checkFaults is the injected part of reading one block.
func (b *blockReader) checkFaults(id block.ID) error {
	faults := b.faults.Load()
	if faults == nil {
		return nil
	}
	if _, withheld := faults.withheld[id]; !withheld {
		return nil
	}
	_, err := runWithTimeout(b, id, func() (struct{}, error) {
		if faults.stall && !b.synchronous {
			<-faults.cleared
		}
		return struct{}{}, errWithheld
	})
	return err
}

// HasFaults reports whether any block is withheld.
func (s *Server) HasFaults() bool { return s.reader.faults.Load() != nil }

// IsReadable reports whether a fetch would deliver the block now.
func (s *Server) IsReadable(id block.ID) bool {
	b := &s.reader
	position, found, err := b.store.FindPosition(id)
	if !found || err != nil || b.checkFaults(id) != nil {
		return false
	}
	_, _, err = b.readPack(position, store.DepthPayload)
	return err == nil
}

// ReadCanonical returns the canonical bytes of a merged block.
func (s *Server) ReadCanonical(id block.ID, encoder *block.Encoder) ([]byte, error) {
	b := &s.reader
	position, found, err := b.store.FindPosition(id)
	if err = errors.Join(err, b.checkFaults(id)); err != nil || !found {
		return nil, errors.Join(errors.New("block is not available"), err)
	}
	stored, _, err := b.readPack(position, store.DepthValues)
	if err != nil {
		return nil, err
	}
	index := int(position - stored.First)
	return encoder.Encode(&stored.Blocks[index], stored.Table, stored.Parents(index))
}

package transfer

import (
	"errors"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// readTimeout turns a block that the disk does not deliver into a gap. A false gap only costs staging.
	readTimeout = time.Second
	// maxHungReads limits the goroutines that wait for reads past their timeout.
	maxHungReads = 4096
)

var errReadTimeout = errors.New("read timed out")

// blockReader is the only source of the block contents that are sent to peers.
type blockReader interface {
	// readPack returns the stored pack that contains position. The range, which contains
	// position too, is the part of the pack that may be sent, or that the error applies to.
	readPack(position uint64, depth store.DecodeLevel) (*store.LogPack, store.Range, error)
}

// storeReader reads from the store, with a timeout.
type storeReader struct {
	store  *store.Store
	runner *timeoutRunner
}

func (r *storeReader) readPack(position uint64, depth store.DecodeLevel) (*store.LogPack, store.Range, error) {
	cached, positions, err := r.store.FindCachedPack(position)
	if err != nil {
		return nil, store.Range{First: position, End: position + 1}, err
	}
	if cached != nil {
		return cached, positions, nil // A timeout costs two passes through the run queue.
	}
	type readKey struct {
		first uint64
		depth store.DecodeLevel
	}
	p, err := r.runner.runRead(readKey{positions.First, depth}, readTimeout, func() (*store.LogPack, error) { return r.store.ReadPack(position, depth) })
	if err == nil {
		positions = p.Range() // The log may have been repacked since the lookup.
	}
	return p, positions, err
}

// timeoutRunner abandons the reads that hang.
type timeoutRunner struct {
	// isSynchronous reads on the calling goroutine, without a timeout.
	isSynchronous bool
	// reads counts the goroutines that use the store.
	reads sync.WaitGroup

	mutex sync.Mutex
	// hung has the keys of the reads that are past their timeout. Another read of one fails at once.
	hung map[any]struct{}
}

func (t *timeoutRunner) countHung() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.hung)
}

// runRead returns the result of read, or errReadTimeout while read goes on.
func (t *timeoutRunner) runRead(key any, timeout time.Duration, read func() (*store.LogPack, error)) (*store.LogPack, error) {
	if t.isSynchronous {
		return read()
	}
	t.mutex.Lock()
	_, isHung := t.hung[key]
	isFull := len(t.hung) >= maxHungReads
	t.mutex.Unlock()
	if isHung || isFull {
		return nil, errReadTimeout
	}
	var result *store.LogPack
	done := make(chan error, 1)
	t.reads.Go(func() {
		var err error
		result, err = read()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.hung, key)
		done <- err
	})
	select {
	case err := <-done:
		return result, err
	case <-time.After(timeout):
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(done) == 0 {
		t.hung[key] = struct{}{}
	}
	return nil, errReadTimeout
}

func (s *Server) getReader() blockReader {
	if faults := s.faults.Load(); faults != nil {
		return faults
	}
	return &s.reader
}

// readBlock returns the stored pack of a merged block, and the block's index in it.
func (s *Server) readBlock(id block.ID, depth store.DecodeLevel) (stored *store.LogPack, index int, err error) {
	position, isMerged, err := s.config.Store.FindStoredPosition(id)
	if err != nil || !isMerged {
		return nil, 0, errors.Join(errors.New("block is not available"), err)
	}
	if stored, _, err = s.getReader().readPack(position, depth); err != nil {
		return nil, 0, err
	}
	return stored, int(position - stored.First), nil
}

// IsReadable reports whether a fetch would deliver the block now.
func (s *Server) IsReadable(id block.ID) bool {
	_, _, err := s.readBlock(id, store.DecodePayload)
	return err == nil
}

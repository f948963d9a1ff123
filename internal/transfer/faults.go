package transfer

import (
	"errors"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// repeatedStallTimeout applies while another read is hung, so that the timeouts of many stalled blocks do not add up.
const repeatedStallTimeout = 100 * time.Millisecond

var errWithheld = errors.New("block is withheld by fault injection")

// faultReader wraps a blockReader, and fails to read the contents of some blocks.
type faultReader struct {
	inner    blockReader
	runner   *timeoutRunner
	withheld map[block.Hash]bool
	// stalled, unless it is nil, holds the reads of those blocks until it is closed.
	stalled chan struct{}
}

// SetFaults makes reads of the withheld blocks fail, or hang if stall is set. It replaces earlier faults.
func (s *Server) SetFaults(withheld []block.Hash, stall bool) {
	var faults *faultReader
	if len(withheld) > 0 {
		faults = &faultReader{inner: &s.reader, runner: s.reader.runner, withheld: make(map[block.Hash]bool)}
		for _, hash := range withheld {
			faults.withheld[hash] = true
		}
		if stall && !s.config.Synchronous {
			faults.stalled = make(chan struct{})
		}
	}
	if previous := s.faults.Swap(faults); previous != nil && previous.stalled != nil {
		close(previous.stalled)
	}
	s.cache.clear()
}

func (f *faultReader) readPack(position uint64, depth store.DecodeLevel) (*store.LogPack, store.Range, error) {
	stored, positions, err := f.inner.readPack(position, depth)
	if err != nil || depth == store.DecodeLinks {
		return stored, positions, err
	}
	for index, hash := range stored.Hashes() {
		switch other := stored.First + uint64(index); {
		case !f.withheld[hash]:
		case other < position:
			positions.First = other + 1
		case other > position:
			positions.End = min(positions.End, other)
		default:
			return nil, store.Range{First: position, End: position + 1}, f.failRead(hash)
		}
	}
	return stored, positions, nil
}

func (f *faultReader) failRead(hash block.Hash) error {
	if f.stalled == nil {
		return errWithheld
	}
	timeout := readTimeout
	if f.runner.countHung() > 0 {
		timeout = repeatedStallTimeout
	}
	_, err := f.runner.runRead(hash, timeout, func() (*store.LogPack, error) {
		<-f.stalled
		return nil, errWithheld
	})
	return err
}

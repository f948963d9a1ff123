package store

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/codec"
)

// The value copier skips a damaged pack, and returns to it after its repair.
// Copying the log again from there gives the same result, since later removals follow.

// noSkippedPosition is valueCopier.firstSkipped when every pack has been copied.
const noSkippedPosition = math.MaxUint64

// encodeValueEnd returns the value of keyValueEnd.
func encodeValueEnd(end, firstSkipped uint64) []byte {
	return codec.AppendUints(nil, end, firstSkipped+1)
}

// retrySkippedValues rewinds the copier once the first pack that it skipped is readable.
func (s *Store) retrySkippedValues() {
	position := s.values.firstSkipped.Load()
	if position == noSkippedPosition || slices.ContainsFunc(s.ListDamage(), func(positions Range) bool { return positions.Contains(position) }) {
		return
	}
	if _, err := s.ReadPack(position, DepthPayload); err != nil {
		return
	}
	s.values.mutex.Lock()
	defer s.values.mutex.Unlock()
	if s.values.firstSkipped.CompareAndSwap(position, noSkippedPosition) {
		s.values.end.Store(min(position, s.values.end.Load()))
		s.values.pendingBytes.Store(int64(s.options.ValueRunBytes))
		s.background.requestValueCopy()
	}
}

// copyValuesBelow does one step towards having every value below end in the index, and reports whether there are more.
func (s *Store) copyValuesBelow(end uint64) (more bool, err error) {
	s.values.mutex.Lock()
	copiedEnd, firstSkipped := s.values.end.Load(), s.values.firstSkipped.Load()
	s.values.mutex.Unlock()
	switch {
	case firstSkipped < end:
		return false, fmt.Errorf("%w: the pack at log position %d must be repaired first", ErrDamaged, firstSkipped)
	case copiedEnd < end:
		return true, s.copyValues()
	default:
		return false, s.syncIndex()
	}
}

// truncateValues starts the copy of an unpruned log again, if that was cut at end. The blocks
// past the cut have removed the values that they superseded, and may never return.
func (s *Store) truncateValues(end uint64) error {
	if s.values.end.Load() <= end {
		return nil
	}
	s.values.end.Store(0)
	s.values.firstSkipped.Store(noSkippedPosition)
	run := s.index.NewRun("values")
	run.Put([]byte(keyValueEnd), encodeValueEnd(0, noSkippedPosition))
	return errors.Join(run.Commit(), s.index.Sync())
}

package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// valueCopier copies values from the log into the index, in key order.
//
// A merge records only where a value is in the log, which keeps values off the
// catch-up path. The copy follows later, and makes scans sequential.
type valueCopier struct {
	mutex sync.Mutex
	// end is the log position up to which values are copied.
	end atomic.Uint64
	// pendingBytes estimates the uncompressed size of the log from end on.
	pendingBytes atomic.Int64
}

// valueChange writes a version's content, or removes it if content is nil.
type valueChange struct {
	key     []byte
	version block.Version
	content *block.Block
	value   []byte
}

// bytesPerValueChange is the memory of a valueChange and its decoded operation.
const bytesPerValueChange = 200

func (s *Store) loadValueEnd() error {
	value, err := s.index.Get([]byte(keyValueEnd))
	s.values.end.Store(codec.NewReader(value).Uint())
	// The size of the backlog is unknown, so one run finds out.
	s.values.pendingBytes.Store(int64(s.options.ValueRunBytes))
	return err
}

// isValueCopyDue leaves at most half a run uncopied, which the pack cache can hold.
func (s *Store) isValueCopyDue() bool {
	return s.values.end.Load() < s.View().End && s.values.pendingBytes.Load() >= int64(s.options.ValueRunBytes/2)
}

// copyValues copies one run of values.
func (s *Store) copyValues() error {
	s.values.mutex.Lock()
	defer s.values.mutex.Unlock()
	start, end := s.values.end.Load(), s.View().End
	if start >= end {
		return nil
	}
	changes, position, err := s.collectValueChanges(start, end)
	if err != nil {
		return fmt.Errorf("copy values from log position %d: %w", start, err)
	}
	// The removal of a version sorts before its write, and cancels it.
	slices.SortFunc(changes, func(a, b valueChange) int {
		if comparison := bytes.Compare(a.key, b.key); comparison != 0 {
			return comparison
		}
		if a.version != b.version {
			return a.version.Compare(b.version)
		}
		return countContent(a) - countContent(b)
	})
	run := s.index.NewRun("values")
	var key, value []byte
	for len(changes) > 0 {
		first, count := changes[0], 1
		for count < len(changes) && changes[count].version == first.version && bytes.Equal(changes[count].key, first.key) {
			count++
		}
		key = appendVersionKey(key[:0], prefixValue, first.key, first.version)
		if first.content != nil {
			value = Content{first.content.Author, first.value}.append(value[:0])
			run.Put(key, value)
		} else if changes[count-1].content == nil {
			run.Put(key, nil)
		}
		changes = changes[count:]
	}
	run.Put([]byte(keyValueEnd), codec.AppendUints(nil, position))
	if err := run.Commit(); err != nil {
		return err
	}
	s.values.end.Store(position)
	if position == end {
		s.values.pendingBytes.Store(0)
	}
	return nil
}

func countContent(change valueChange) int {
	if change.content == nil {
		return 0
	}
	return 1
}

// collectValueChanges reads packs from start until a run is full, and returns the position that it reached.
func (s *Store) collectValueChanges(start, end uint64) (changes []valueChange, position uint64, err error) {
	size := 0
	for position = start; position < end && size+len(changes)*bytesPerValueChange < s.options.ValueRunBytes; {
		source, err := s.ReadPack(position, DepthPayload)
		if err == nil {
			err = source.DecodeValues()
		}
		if err != nil {
			return nil, 0, err
		}
		for size += source.RawSize(); position < min(end, source.Range().End); position++ {
			content := &source.Blocks[position-source.First]
			version := block.NewVersion(content.Time, &source.Hashes()[position-source.First])
			for _, operation := range content.Operations {
				changes = append(changes, valueChange{operation.Key, version, content, operation.Value})
				for _, superseded := range operation.Supersedes {
					changes = append(changes, valueChange{key: operation.Key, version: superseded})
				}
			}
		}
	}
	return changes, position, nil
}

package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
)

const (
	valueBatchBytes       = 128 << 10
	maxQueuedValueBatches = 8
)

// ValuePrefetcher decompresses pinned values ahead of a scan, on another core.
// That is half of the scan's time. A nil one finds nothing.
type ValuePrefetcher struct {
	// A batch has index keys and values in turn.
	batches chan []byte
	stop    chan struct{}
	batch   codec.Reader
	// key and value are the pair that was read last.
	key, value, soughtKey []byte
}

// PrefetchValues starts at startKey. It returns nil if the store starts no goroutines.
func (p *Pin) PrefetchValues(startKey []byte) *ValuePrefetcher {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state == nil || p.store.options.Manual {
		return nil
	}
	values, err := p.values.Clone(pebble.CloneOptions{})
	if err != nil {
		return nil
	}
	f := &ValuePrefetcher{batches: make(chan []byte, maxQueuedValueBatches), stop: make(chan struct{})}
	go f.readBatches(values, appendKeyPrefix(nil, prefixValue, startKey))
	return f
}

func (f *ValuePrefetcher) readBatches(values *index.Iterator, first []byte) {
	defer close(f.batches)
	defer func() { _ = values.Close() }() // The scan repeats a failed read, and reports it.
	// Besides the queue, one buffer is being read and one filled.
	var buffers [maxQueuedValueBatches + 2][]byte
	for i, valid := 0, values.SeekGE(first); valid; i = (i + 1) % len(buffers) {
		for buffers[i] = buffers[i][:0]; valid && len(buffers[i]) < valueBatchBytes; valid = values.Next() {
			buffers[i] = codec.AppendBytes(codec.AppendBytes(buffers[i], values.Key()), values.Value())
		}
		select {
		case f.batches <- buffers[i]:
		case <-f.stop:
			return
		}
	}
}

// FindContent is Scanner.ReadContent for the versions whose values were in the index when the view was pinned.
func (f *ValuePrefetcher) FindContent(key []byte, version block.Version) (Content, bool) {
	if f == nil {
		return Content{}, false
	}
	for f.soughtKey = appendVersionKey(f.soughtKey[:0], prefixValue, key, version); bytes.Compare(f.key, f.soughtKey) < 0; {
		if f.batch.Len() == 0 {
			batch, isOpen := <-f.batches
			if !isOpen {
				break
			}
			f.batch = *codec.NewReader(batch)
		}
		f.key, f.value = f.batch.Bytes(), f.batch.Bytes()
	}
	// The value is empty if its read failed.
	if !bytes.Equal(f.key, f.soughtKey) || len(f.value) == 0 {
		return Content{}, false
	}
	return decodeContent(f.value), true
}

// Close returns once the goroutine has released the index.
func (f *ValuePrefetcher) Close() {
	if f == nil {
		return
	}
	close(f.stop)
	for isOpen := true; isOpen; {
		_, isOpen = <-f.batches
	}
}

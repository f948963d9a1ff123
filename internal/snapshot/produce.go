package snapshot

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/store"
)

// maxScannedKeys ends a chunk where few keys have changed, so that each takes bounded time.
const maxScannedKeys = 64 << 10

// Request asks for the keys of an interval that changed since Base.
type Request struct {
	Interval
	// Base are the heads whose state the tablet has for this interval.
	Base []block.ID
}

// Producer streams one request from a pinned view of an unpruned store.
type Producer struct {
	pin       *store.Pin
	base      *dag.Ancestors
	remaining Interval
	// scanner, if set, has passed the keys up to scannedKey.
	scanner    *store.Scanner
	scannedKey []byte
	// queue has the chunks that are started and not yet returned. isScanned says that the last is among them.
	queue     []pendingChunk
	isScanned bool

	cache           *Cache
	series          *series
	hasChosenSeries bool
	// sharedBytes counts the versions sent from series, and excessBytes those of them that base has.
	sharedBytes, excessBytes int
}

// pendingChunk waits for a chunk's encoding.
type pendingChunk func() ([]byte, error)

// NewProducer requires that the pinned view contains request.Base. cache belongs to pin.
func NewProducer(source *store.Store, pin *store.Pin, cache *Cache, request Request) (*Producer, error) {
	if !ContainsAll(source, pin, request.Base) {
		return nil, dag.ErrUnknownBlock
	}
	base, err := dag.FindAncestors(source, request.Base)
	return &Producer{pin: pin, cache: cache, base: base, remaining: request.Interval}, err
}

// Contains reports whether a block is part of the pinned history.
func Contains(source *store.Store, pin *store.Pin, id block.ID) (bool, error) {
	position, found, err := source.FindPosition(id)
	return found && position < pin.View.End, err
}

// ContainsAll reports whether all of ids are known to be part of the pinned history.
func ContainsAll(source *store.Store, pin *store.Pin, ids []block.ID) bool {
	return !slices.ContainsFunc(ids, func(id block.ID) bool {
		contained, _ := Contains(source, pin, id)
		return !contained
	})
}

// Next returns the next chunk, of about sizeLimit uncompressed bytes, and whether
// it is the last. It scans readAheadCount chunks more, which other goroutines compress.
func (p *Producer) Next(sizeLimit, readAheadCount int) (encoded []byte, isLast bool, err error) {
	for !p.isScanned && len(p.queue) <= readAheadCount {
		interval, chunk, err := p.startChunk(sizeLimit)
		if err != nil {
			return nil, false, err
		}
		p.queue = append(p.queue, chunk)
		p.isScanned, p.remaining.After = bytes.Equal(interval.Through, p.remaining.Through), interval.Through
	}
	encoded, err = p.queue[0]()
	p.queue = slices.Delete(p.queue, 0, 1)
	return encoded, p.isScanned && len(p.queue) == 0, err
}

// startChunk returns the chunk at the start of the remaining keys, and its interval.
func (p *Producer) startChunk(sizeLimit int) (Interval, pendingChunk, error) {
	if sizeLimit < p.cache.chunkBytes {
		return p.startOwnChunk(p.remaining, sizeLimit)
	}
	return p.startSharedChunk()
}

func (p *Producer) startOwnChunk(interval Interval, sizeLimit int) (Interval, pendingChunk, error) {
	builder, err := p.scanChunk(interval, sizeLimit, p.base.Contains)
	if err != nil {
		return interval, nil, err
	}
	interval, wait := startEncoding(builder, builder.encode)
	return interval, func() ([]byte, error) { return wait(), nil }, nil
}

// startEncoding runs encode on another goroutine, and then recycles builder. It does no I/O, so a simulation stays repeatable.
func startEncoding(builder *chunkBuilder, encode func() []byte) (interval Interval, wait func() []byte) {
	interval, wait = builder.interval, sync.OnceValue(func() []byte {
		defer chunkBuilders.Put(builder)
		return encode()
	})
	go wait()
	return interval, wait
}

func (p *Producer) seekScanner(after []byte) (err error) {
	if p.scanner == nil || !bytes.Equal(p.scannedKey, after) {
		p.closeScanner()
		p.scanner, err = p.pin.NewScanner(after)
	}
	return err
}

// scanChunk collects the changed keys at the start of interval.
func (p *Producer) scanChunk(interval Interval, sizeLimit int, isInBase func(position uint64) bool) (*chunkBuilder, error) {
	if err := p.seekScanner(interval.After); err != nil {
		return nil, err
	}
	builder := newChunkBuilder(interval)
	for scanned := 1; ; scanned++ {
		key, live, err := p.scanner.Next()
		if err != nil || key == nil || !interval.contains(key) {
			p.closeScanner()
			return builder, err
		}
		isFull := scanned >= maxScannedKeys
		// Superseding a version writes a new one, so a key with none outside the base is unchanged.
		if slices.ContainsFunc(live, func(entry store.Entry) bool { return !isInBase(entry.Position) }) {
			if err := p.addKey(builder, key, live, isInBase); err != nil {
				return nil, err
			}
			isFull = isFull || builder.computeSize() >= sizeLimit || builder.versionCount >= maxChunkVersions/4
		}
		if isFull || bytes.Equal(key, interval.Through) {
			p.scannedKey = bytes.Clone(key)
			builder.interval.Through = p.scannedKey
			return builder, nil
		}
	}
}

func (p *Producer) addKey(builder *chunkBuilder, key []byte, live []store.Entry, isInBase func(position uint64) bool) error {
	builder.addKey(key, len(live))
	for _, entry := range slices.Backward(live) {
		version := store.SnapshotVersion{Version: entry.Version, Deleted: entry.Deleted}
		if !isInBase(entry.Position) {
			content, err := p.scanner.ReadContent(entry)
			if err != nil {
				return err
			}
			version.Content = &content
			builder.origins = codec.AppendUints(builder.origins, entry.Position, uint64(block.VersionBytes+len(content.Value)))
		}
		if builder.addVersion(version); builder.computeSize() > maxChunkRawBytes || builder.versionCount > maxChunkVersions {
			return fmt.Errorf("the %d conflicting versions of key %q do not fit in a snapshot chunk", len(live), key)
		}
	}
	return nil
}

func (p *Producer) closeScanner() {
	if p.scanner != nil {
		_ = p.scanner.Close() // A failed read has been reported, or repeated from the log.
		p.scanner = nil
	}
}

// Close releases the scan, and moves the chunks that it read ahead from memory to the cache's file.
func (p *Producer) Close() {
	for _, chunk := range p.queue {
		_, _ = chunk() // The cache keeps the error.
	}
	p.queue = nil
	p.closeScanner()
}

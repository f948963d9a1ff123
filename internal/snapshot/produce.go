package snapshot

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/pack"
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
	scanner   *store.Scanner
	base      *dag.Ancestors
	remaining Interval
	// queue has the chunks that are scanned and not yet returned. isScanned says that the last is among them.
	queue     []<-chan []byte
	isScanned bool
}

// NewProducer requires that the pinned view contains request.Base.
func NewProducer(source *store.Store, pin *store.Pin, request Request) (*Producer, error) {
	if !ContainsAll(source, pin, request.Base) {
		return nil, dag.ErrUnknownBlock
	}
	base, err := dag.FindAncestors(source, request.Base)
	if err != nil {
		return nil, err
	}
	scanner, err := pin.NewScanner(request.After)
	return &Producer{scanner: scanner, base: base, remaining: request.Interval}, err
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
		var builder chunkBuilder
		interval, err := p.scanChunk(&builder, sizeLimit)
		if err != nil {
			return nil, false, err
		}
		result := make(chan []byte, 1)
		go func() { result <- builder.encode(interval) }()
		p.queue = append(p.queue, result)
	}
	encoded, p.queue = <-p.queue[0], p.queue[1:]
	return encoded, p.isScanned && len(p.queue) == 0, nil
}

func (p *Producer) scanChunk(builder *chunkBuilder, sizeLimit int) (Interval, error) {
	interval := p.remaining
	for scanned := 1; ; scanned++ {
		key, live, err := p.scanner.Next()
		if err != nil {
			return interval, err
		}
		if p.isScanned = key == nil || !interval.contains(key); p.isScanned {
			return interval, nil
		}
		// Superseding a version writes a new one, so a key with none outside the base is unchanged.
		if slices.ContainsFunc(live, func(entry store.Entry) bool { return !p.base.Contains(entry.Position) }) {
			if err := p.addKey(builder, key, live); err != nil {
				return interval, err
			}
		}
		p.isScanned = bytes.Equal(key, interval.Through)
		if p.isScanned || builder.computeSize() >= min(sizeLimit, pack.TargetBytes) || builder.versionCount >= maxChunkVersions/4 || scanned >= maxScannedKeys {
			interval.Through = bytes.Clone(key)
			p.remaining.After = interval.Through
			return interval, nil
		}
	}
}

func (p *Producer) addKey(builder *chunkBuilder, key []byte, live []store.Entry) error {
	builder.addKey(key, len(live))
	for _, entry := range slices.Backward(live) {
		version := store.SnapshotVersion{Version: entry.Version, Deleted: entry.Deleted}
		if !p.base.Contains(entry.Position) {
			content, err := p.scanner.ReadContent(entry)
			if err != nil {
				return err
			}
			version.Content = &content
		}
		if builder.addVersion(version); builder.computeSize() > maxChunkRawBytes || builder.versionCount > maxChunkVersions {
			return fmt.Errorf("the %d conflicting versions of key %q do not fit in a snapshot chunk", len(live), key)
		}
	}
	return nil
}

// Close releases the scan.
func (p *Producer) Close() error { return p.scanner.Close() }

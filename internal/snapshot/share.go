package snapshot

import (
	"bytes"
	"slices"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

// A request leaves a series once more than maxExcessFraction of the bytes are versions
// that its base has. Block counts cannot predict that, since one block may be a large batch.
const maxExcessFraction = 0.3

// startSharedChunk is startOwnChunk through the cache. Where a cached chunk overlaps the
// start or the end of the remaining keys, the request builds that part for itself.
func (p *Producer) startSharedChunk(interval Interval, sizeLimit int) (Interval, pendingChunk, error) {
	isUsable, hasRoom := p.cache.getState()
	if p.chooseSeries(); p.series == nil || !isUsable {
		return p.startOwnChunk(interval, sizeLimit)
	}
	s := p.series
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.bases != nil && !s.bases.isComplete {
		// Small chunks keep the link busy meanwhile.
		s.bases.advance()
		p.isPreparing = true
		return p.startOwnChunk(interval, sizeLimit/compactFactor)
	}
	index, isCached := s.findChunk(interval.After), false
	if index < len(s.chunks) {
		next := s.chunks[index]
		if isCached = bytes.Compare(next.After, interval.After) <= 0; !isCached {
			interval.limitTo(next.After)
		} else if interval.limitTo(next.Through); bytes.Equal(interval.After, next.After) && bytes.Equal(interval.Through, next.Through) {
			return interval, p.loadChunk(next), nil
		}
	}
	if isCached || !hasRoom {
		return p.startOwnChunk(interval, sizeLimit)
	}
	builder, err := p.scanChunk(interval, sizeLimit, func(entry store.Entry) bool { return entry.Position < s.floor }, s.bases)
	if err == nil && builder.isPartial {
		return p.startOwnChunk(interval, sizeLimit)
	}
	if err != nil {
		// The version that is unreadable may be one that this request does not need.
		p.series = nil
		p.closeScanner()
		return p.startOwnChunk(interval, sizeLimit)
	}
	chunk := &cachedChunk{}
	chunk.Interval, chunk.build = startEncoding(builder, func() []byte {
		return builder.appendBody(codec.AppendBytes(nil, builder.origins))
	})
	s.chunks = slices.Insert(s.chunks, index, chunk)
	return chunk.Interval, p.loadChunk(chunk), nil
}

// chooseSeries tries a similar base first, then the request's own floor, and then no series.
func (p *Producer) chooseSeries() {
	floor := p.base.Floor()
	switch {
	case !p.hasChosenSeries:
		p.series, p.hasChosenSeries = nil, true
		if p.isCompact && p.remaining.AcceptsEdits {
			p.series = p.cache.findEditedSeries(p.source, floor, p.pin.View.End)
		}
		if p.series == nil {
			p.series = p.cache.findSeries(floor, p.pin.View.End, false, p.isCompact)
		}
	case p.series == nil || float64(p.excessBytes-p.getChunkBytes()) <= maxExcessFraction*float64(p.sharedBytes):
	case p.series.floor == floor:
		p.series = nil
	default:
		// The queued chunks are still to be counted, and belong to the previous series.
		p.series, p.excessBytes, p.sharedBytes = p.cache.findSeries(floor, p.pin.View.End, true, p.isCompact), -len(p.queue)*p.getChunkBytes(), 0
	}
}

func (p *Producer) getChunkBytes() int {
	if p.isCompact {
		return compactFactor * p.cache.chunkBytes
	}
	return p.cache.chunkBytes
}

// loadChunk also counts the contents that the request's base has, which the receiver ignores.
func (p *Producer) loadChunk(chunk *cachedChunk) pendingChunk {
	return func() ([]byte, error) {
		record, err := p.cache.loadRecord(chunk)
		if err != nil {
			return nil, err
		}
		reader := codec.NewReader(record)
		for origins := codec.NewReader(reader.Bytes()); origins.Len() > 0; {
			position, size := origins.Uint(), int(origins.Uint())
			p.sharedBytes += size
			if p.base.Contains(position) {
				p.excessBytes += size
			}
		}
		return appendDigest(slices.Clone(reader.Rest())), nil
	}
}

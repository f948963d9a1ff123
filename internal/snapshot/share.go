package snapshot

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/norvane/dagkv/internal/store"
)

// Each chunk is shared by itself, among all requests that it suits. A range of keys that have all changed since
// two bases has the same chunks for both, however far apart those are. See journal/state-encoding.md.
const (
	// A chunk suits a request that would waste at most maxExcessSamples of its originSampleCount sampled contents.
	originSampleCount, maxExcessSamples = 32, 3
	// A new chunk has the changes from a fixed boundary on, up to 1/floorAlignmentDivisor of the backlog before the request's floor.
	floorAlignmentDivisor = 32
)

// origin describes a content of a chunk. endOffset is the size of all contents up to and including it.
type origin struct {
	position, keyHash uint64
	endOffset         int
}

// sampleOrigins returns originSampleCount of origins, evenly by bytes, or none.
func sampleOrigins(origins []origin) (samples []origin) {
	for _, o := range origins {
		for (2*len(samples)+1)*origins[len(origins)-1].endOffset < 2*originSampleCount*o.endOffset {
			samples = append(samples, o)
		}
	}
	return samples
}

// isSuitable reports whether chunk has all that the request needs of its interval, and little else.
func (p *Producer) isSuitable(chunk *cachedChunk) bool {
	if chunk.floor > p.base.Floor() || chunk.omitsMarkers != p.remaining.OmitsMarkers || chunk.bases != nil && chunk.bases != p.bases {
		return false
	}
	excessCount := 0
	for _, sample := range chunk.samples {
		// A whole value is excess too if the request could have it as an edit.
		if p.base.Contains(sample.position) || chunk.bases == nil && p.bases.hasBase(sample.keyHash) {
			if excessCount++; excessCount > maxExcessSamples {
				return false
			}
		}
	}
	return true
}

// getSharedFloor returns the position from which a new chunk has the changes, so that it also suits slightly longer absences.
func (p *Producer) getSharedFloor() uint64 {
	if p.bases != nil {
		return p.bases.floors.First
	}
	floor := p.base.Floor()
	shift := max(0, bits.Len64((p.pin.View.End-min(floor, p.pin.View.End))/floorAlignmentDivisor)-1)
	return floor >> shift << shift
}

// startSharedChunk is startOwnChunk through the cache.
func (p *Producer) startSharedChunk(interval Interval, sizeLimit int) (Interval, pendingChunk, error) {
	if !p.cache.isUsable() {
		return p.startOwnChunk(interval, sizeLimit)
	}
	if p.bases != nil && p.bases.advance() {
		// Small chunks keep the link busy meanwhile.
		return p.startOwnChunk(interval, sizeLimit/compactFactor)
	}
	floor := p.getSharedFloor()
	defer p.cache.lockScan(floor)()
	chunk, interval := p.findChunk(interval)
	if chunk == nil {
		builder, err := p.scanChunk(interval, sizeLimit, func(entry store.Entry) bool { return entry.Position < floor }, p.bases)
		if err == nil {
			chunk = p.describeChunk(builder)
		}
		if err != nil || builder.isPartial || !p.isSuitable(chunk) {
			// The unreadable or excess versions may be ones that this request does not need, as one block may be a large batch.
			p.closeScanner()
			if builder, err = p.scanChunk(interval, sizeLimit, p.isInBase, p.bases); err != nil {
				return interval, nil, err
			}
			chunk = p.describeChunk(builder)
		}
		if builder.isPartial || !p.isSuitable(chunk) || !p.cache.hasRoom() {
			return p.finishOwnChunk(builder)
		}
		_, chunk.build = startEncoding(builder, builder.encode)
		p.cache.addChunk(chunk)
	}
	return chunk.Interval, func() ([]byte, error) { return p.cache.loadRecord(chunk) }, nil
}

// findChunk returns the oldest suitable chunk that starts with interval, so a repeated request gets the same one.
// Without any, it returns the part of interval up to the next boundary of a suitable chunk, where sharing can resume.
func (p *Producer) findChunk(interval Interval) (*cachedChunk, Interval) {
	gap := interval
	for _, chunk := range p.cache.listChunks() {
		switch comparison := bytes.Compare(chunk.After, interval.After); {
		case comparison == 0 && (bytes.Equal(chunk.Through, interval.Through) || interval.contains(chunk.Through)) && p.isSuitable(chunk):
			return chunk, chunk.Interval
		case comparison > 0 && gap.contains(chunk.After) && p.isSuitable(chunk):
			gap.Through = chunk.After
		case comparison < 0 && gap.contains(chunk.Through) && p.isSuitable(chunk):
			gap.Through = chunk.Through
		}
	}
	return nil, gap
}

func (p *Producer) describeChunk(builder *chunkBuilder) *cachedChunk {
	chunk := &cachedChunk{floor: builder.floor, omitsMarkers: p.remaining.OmitsMarkers, samples: sampleOrigins(builder.origins)}
	chunk.Interval = Interval{slices.Clone(builder.interval.After), slices.Clone(builder.interval.Through)}
	if len(builder.bases) > 0 {
		chunk.bases = p.bases
	}
	return chunk
}

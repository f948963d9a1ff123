package snapshot

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// maxScannedKeys ends a chunk where few keys or writers have changed, so that each takes bounded time.
const maxScannedKeys = 64 << 10

// Producer streams one request from a pinned view. A version that it cannot read
// fails the request, since the receiver would count its block without having it.
type Producer struct {
	// OmitsGroups replaces groups of short names with a floor, for a receiver without wire.CapabilityLayers.
	OmitsGroups bool

	source *store.Store
	pin    *store.Pin
	base   *dag.Ancestors
	// isBaseSufficient says that every key which has changed outside base has an entry there.
	isBaseSufficient bool
	// remaining is the request without the chunks that have been started.
	remaining Request
	// scanner, if set, has passed the keys up to scannedKey. names is set with it.
	scanner    *store.Scanner
	names      *store.NameReader
	scannedKey []byte
	// queue has the chunks that are started and not yet returned. isScanned says that the last is among them.
	queue     []pendingChunk
	isScanned bool
	// queueStarts has, for each chunk of queue, the key after which it starts.
	queueStarts [][]byte

	// sentNames is the result of readNames.
	sentNames store.NameSet
}

// pendingChunk waits for a chunk's encoding.
type pendingChunk func() []byte

// NewProducer requires that the pinned view contains request.Base.
func NewProducer(source *store.Store, pin *store.Pin, request Request) (*Producer, error) {
	base, err := dag.FindAncestors(source, request.Base)
	if err != nil {
		return nil, err
	}
	removalEnd, err := source.ReadRemovalEnd()
	if err != nil {
		return nil, err
	}
	return &Producer{source: source, pin: pin, base: base, isBaseSufficient: base.IsExact && base.Floor() >= removalEnd, remaining: request}, nil
}

// EstimateFraction returns about which part of the state precedes the next chunk. Chunks that were only read ahead do not count.
func (p *Producer) EstimateFraction() float64 {
	if len(p.queueStarts) > 0 {
		return p.source.EstimateKeyFraction(p.queueStarts[0])
	}
	return p.source.EstimateKeyFraction(p.remaining.After)
}

// Next returns the next chunk, which must not be modified, of about sizeLimit uncompressed bytes,
// and whether it is the last. It scans readAheadCount chunks more, which other goroutines compress.
func (p *Producer) Next(sizeLimit, readAheadCount int) (encoded []byte, isLast bool, err error) {
	sizeLimit = min(sizeLimit, pack.TargetBytes)
	if p.remaining.IsContext {
		return p.scanContext(sizeLimit)
	}
	if p.remaining.IsDigests {
		digests, err := p.pin.ReadRangeDigests(p.remaining.After, maxDigestRanges)
		return encodeDigests(p.remaining.After, digests), true, err
	}
	if r := &p.remaining; !p.isBaseSufficient && len(r.Base) > 0 && r.Filter == nil {
		return appendDigest(codec.AppendUints(nil, Format, kindNeedsFilter)), true, nil
	}
	for !p.isScanned && len(p.queue) <= readAheadCount {
		interval, chunk, err := p.startChunk(sizeLimit)
		if err != nil {
			return nil, false, err
		}
		p.queueStarts = append(p.queueStarts, bytes.Clone(p.remaining.After))
		p.queue, p.remaining.After = append(p.queue, chunk), interval.Through
		p.isScanned = bytes.Equal(interval.Through, p.remaining.Through) && p.remaining.SkipThrough == block.Version{}
	}
	encoded = p.queue[0]()
	p.queue, p.queueStarts = slices.Delete(p.queue, 0, 1), slices.Delete(p.queueStarts, 0, 1)
	return encoded, p.isScanned && len(p.queue) == 0, nil
}

func (p *Producer) scanContext(sizeLimit int) (encoded []byte, isLast bool, err error) {
	through := p.remaining.ThroughWriter
	chunk := contextChunk{after: p.remaining.AfterWriter, through: through}
	scannedCount := 0
	err = p.pin.VisitContext(chunk.after+1, func(entry store.ContextEntry) bool {
		if entry.Writer <= through && !p.base.Contains(entry.Position) {
			chunk.entries = append(chunk.entries, entry)
		}
		if scannedCount++; len(chunk.entries)*contextEntryWireBytes >= sizeLimit || scannedCount >= 16*maxScannedKeys {
			chunk.through = min(through, entry.Writer)
		}
		return entry.Writer < chunk.through
	})
	p.remaining.AfterWriter = chunk.through
	return chunk.encode(), chunk.through == through, err
}

func (p *Producer) isInBase(entry store.Entry) bool {
	return p.remaining.Keys == nil && (p.base.Contains(entry.Position) || p.remaining.Filter.covers(entry.Dot))
}

// selectEntries returns the versions and markers of a key that the request needs, or none if it has not changed.
// A key with none outside the base is unchanged if isBaseSufficient. Otherwise the request has a filter, and its receiver verifies the result.
func (p *Producer) selectEntries(key []byte, entries []store.Entry) []store.Entry {
	r := &p.remaining
	isUnchanged := func() bool {
		return r.SkipThrough == block.Version{} && !slices.ContainsFunc(entries, func(entry store.Entry) bool { return !p.isInBase(entry) })
	}
	if isUnchanged() {
		return nil
	}
	entries, _ = store.RemoveNamed(entries, func(version block.Version) bool { return p.names.IsNamed(key, version) })
	if r.OmitsMarkers || r.IsListing {
		if entries = slices.DeleteFunc(entries, func(entry store.Entry) bool { return entry.Purged }); isUnchanged() {
			return nil
		}
	}
	return entries
}

// startChunk returns the next chunk, and the interval of its complete keys.
// Another goroutine encodes it and does no I/O, so a simulation stays repeatable.
func (p *Producer) startChunk(sizeLimit int) (Interval, pendingChunk, error) {
	builder, err := p.scanChunk(p.remaining.Interval, sizeLimit)
	if err != nil {
		return Interval{}, nil, err
	}
	if p.remaining.SkipThrough = (block.Version{}); builder.isPartial {
		p.remaining.SkipThrough = builder.last
	}
	interval, wait := builder.interval, sync.OnceValue(func() []byte {
		defer chunkBuilders.Put(builder)
		return builder.encode()
	})
	go wait()
	return interval, wait, nil
}

var chunkBuilders = sync.Pool{New: func() any { return &chunkBuilder{} }}

func newChunkBuilder(interval Interval) *chunkBuilder {
	b, _ := chunkBuilders.Get().(*chunkBuilder)
	for i := range b.columns {
		b.columns[i] = b.columns[i][:0]
	}
	*b = chunkBuilder{interval: interval, columns: b.columns, dots: b.dots[:0]}
	return b
}

func (p *Producer) seekScanner(after []byte) (err error) {
	if p.scanner != nil && bytes.Equal(p.scannedKey, after) {
		return nil
	}
	p.closeScanner()
	if p.names, err = p.pin.NewNameReader(); err != nil {
		return err
	}
	if p.scanner, err = p.pin.NewScanner(after); err != nil {
		return errors.Join(err, p.names.Close())
	}
	p.scannedKey = append(p.scannedKey[:0], after...)
	p.scanner.IncludeMarkers(p.pin.View.Purges.CollectedEnd)
	return nil
}

// readNextKey seeks to the next listed key, if there are any, and past the excluded ones.
func (p *Producer) readNextKey() ([]byte, []store.Entry, error) {
	if rest := p.listRemainingKeys(); len(rest) > 0 {
		p.scanner.SkipBelow(rest[0])
	}
	key, entries, err := p.scanner.Next()
	for _, excluded := range p.remaining.Excluded {
		if err != nil || bytes.Compare(key, excluded.After) <= 0 {
			break
		}
		if excluded.contains(key) {
			p.scanner.SkipBelow(append(slices.Clip(excluded.Through), 0))
			key, entries, err = p.scanner.Next()
		}
	}
	return key, entries, err
}

// listRemainingKeys returns the listed keys after scannedKey.
func (p *Producer) listRemainingKeys() [][]byte {
	first, found := slices.BinarySearchFunc(p.remaining.Keys, p.scannedKey, bytes.Compare)
	if found {
		first++
	}
	return p.remaining.Keys[first:]
}

// scanChunk collects the changed keys at the start of interval.
func (p *Producer) scanChunk(interval Interval, sizeLimit int) (*chunkBuilder, error) {
	if err := p.seekScanner(interval.After); err != nil {
		return nil, err
	}
	builder := newChunkBuilder(interval)
	builder.isCompact = !p.remaining.NeedsPlain
	for scanned := 1; ; scanned++ {
		key, live, err := p.readNextKey()
		if err != nil || key == nil || !interval.contains(key) {
			p.addAbsentKeys(builder, nil)
			p.closeScanner()
			return builder, err
		}
		isFull, continuesKey := scanned >= maxScannedKeys, p.remaining.SkipThrough != block.Version{}
		isRequested := p.addAbsentKeys(builder, key)
		if live = p.selectEntries(key, live); isRequested && (len(live) > 0 || p.remaining.Keys != nil) {
			if err := p.addKey(builder, key, live, sizeLimit); err != nil {
				return nil, err
			}
			// A chunk that continues a key ends with it, since the receiver keeps the parts of a key only together.
			isFull = isFull || builder.isFull(sizeLimit) || continuesKey
		}
		if builder.isPartial {
			builder.interval.Through = bytes.Clone(p.scannedKey)
			p.closeScanner()
			return builder, nil
		}
		p.scannedKey = append(p.scannedKey[:0], key...)
		if isFull || bytes.Equal(key, interval.Through) {
			builder.interval.Through = bytes.Clone(key)
			return builder, nil
		}
	}
}

// addAbsentKeys adds the listed keys before key, or all if that is nil, without versions. It reports whether key may be sent.
func (p *Producer) addAbsentKeys(builder *chunkBuilder, key []byte) bool {
	for _, listedKey := range p.listRemainingKeys() {
		if comparison := bytes.Compare(listedKey, key); key != nil && comparison >= 0 {
			return comparison == 0
		}
		builder.addVersion(store.SnapshotVersion{Key: listedKey})
		p.scannedKey = append(p.scannedKey[:0], listedKey...)
	}
	return p.remaining.Keys == nil
}

// addKey makes the chunk partial if the versions of key alone fill it.
func (p *Producer) addKey(builder *chunkBuilder, key []byte, live []store.Entry, sizeLimit int) error {
	if p.remaining.IsListing || len(live) == 0 {
		listKey(builder, key, live)
		return p.names.GetError()
	}
	var held []store.Name
	if index, found := slices.BinarySearchFunc(p.remaining.Keys, key, bytes.Compare); found && p.remaining.HeldNames != nil {
		held = p.remaining.HeldNames[index]
	}
	startSize, startCount := builder.computeSize(), len(builder.dots)
	for index, entry := range slices.Backward(live) {
		if entry.Version.Compare(p.remaining.SkipThrough) <= 0 {
			continue
		}
		if builder.computeSize()-startSize >= sizeLimit || len(builder.dots)-startCount >= maxChunkVersions/2 {
			builder.isPartial = true
			break
		}
		version := store.MakeSnapshotVersion(key, entry)
		if index == 0 {
			version.Names = p.readNames(key, held)
		}
		if !entry.Purged && !p.isInBase(entry) && !slices.Contains(held, store.MakeName(entry.Version)) {
			content, err := p.scanner.ReadContent(entry)
			if err != nil {
				return err
			}
			version.Content = &content
		}
		builder.addVersion(version)
	}
	return p.names.GetError()
}

// listKey adds only the versions of key, or the zero version if it has none. A listing has no partial key,
// so a version that no replica has stands for over maxListedVersions. The receiver then requests the key whole.
func listKey(builder *chunkBuilder, key []byte, live []store.Entry) {
	const maxListedVersions = 4096
	if len(live) == 0 || len(live) > maxListedVersions {
		live = []store.Entry{{Version: block.Version{HashPrefix: uint64(len(live))}}}
	}
	for _, entry := range slices.Backward(live) {
		builder.addVersion(store.SnapshotVersion{Key: key, Version: entry.Version})
	}
}

func (p *Producer) closeScanner() {
	if p.scanner != nil {
		_, _ = p.scanner.Close(), p.names.Close() // A failed read has been reported, or repeated from the log.
		p.scanner = nil
	}
}

// Close releases the scan.
func (p *Producer) Close() {
	p.queue, p.queueStarts = nil, nil
	p.closeScanner()
}

package pack

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// WindowSize is the number of recent hashes that both ends of a stream remember.
const WindowSize = 2048

// MaxStreamHeaderBytes limits what StreamEncoder.AppendHeader appends.
const MaxStreamHeaderBytes = MaxTableSize*ExternalBytes + MaxLinkBytes + max(maxTrainedDictionaryBytes, maxReferenceBytes) + 64

// window numbers every hash that a stream has introduced or carried. The last
// WindowSize of them can be named by that number.
type window struct {
	links []block.Link
	count uint64
}

func (w *window) push(link block.Link) {
	if len(w.links) < WindowSize {
		w.links = append(w.links, link)
	} else {
		w.links[w.count%WindowSize] = link
	}
	w.count++
}

// StreamEncoder writes pack headers for one ordered stream. A header omits the
// hashes of the blocks, which the receiver computes, and names external parents
// as runs in the window: a token 0 and a full hash, or (distance, length - 1).
// The dots of those full hashes and of the blocks come last.
type StreamEncoder struct {
	window window
	dots   dotEncoder
	// The window is indexed by hash chains, newest first, which need no removal. A link is
	// a number plus one: newest holds the first of each bucket, and older the next of each window entry.
	newest, older []uint64
	// forgotten is the number below which the window is not searched.
	forgotten uint64
	// forgottenParentCount is how many parents the last pack has introduced although the window was full.
	forgottenParentCount int
	run                  referenceRun

	// dictionary is what the receiver has. lostBytes is what a newer one would have saved so far.
	dictionary *dictionary
	lostBytes  int
	// trainedID is that of the last Dictionary of a compact pack.
	trainedID block.ID
}

func selectBucket(hash *block.Hash) uint16 { return binary.LittleEndian.Uint16(hash[:]) % WindowSize }

// findNumber returns the latest number of hash, if that is in the window.
func (e *StreamEncoder) findNumber(hash *block.Hash) (uint64, bool) {
	if e.newest == nil {
		return 0, false
	}
	oldest := max(e.forgotten, e.window.count-uint64(len(e.window.links)))
	for link := e.newest[selectBucket(hash)]; link > oldest; link = e.older[(link-1)%WindowSize] {
		if e.window.links[(link-1)%WindowSize].Hash == *hash {
			return link - 1, true
		}
	}
	return 0, false
}

// AppendHeader appends the wire form of all of p but its payload. It requires DecodeLinks.
func (e *StreamEncoder) AppendHeader(buffer []byte, p *Pack) []byte {
	return e.appendHeader(buffer, p, p.computeDigest(), p.Links, []byte{modePlain})
}

func (e *StreamEncoder) appendHeader(buffer []byte, p *Pack, digest block.ID, links, mode []byte) []byte {
	return e.appendTable(append(appendHeaderStart(buffer, p, digest, links), mode...), p, ascendingIndexes[:p.ExternalCount])
}

func appendHeaderStart(buffer []byte, p *Pack, digest block.ID, links []byte) []byte {
	return codec.AppendBytes(append(p.appendCounts(buffer), digest[:]...), links)
}

// ascendingIndexes lists all externals of a pack.
var ascendingIndexes = func() (indexes [MaxTableSize]uint16) {
	for i := range indexes {
		indexes[i] = uint16(i)
	}
	return indexes
}()

// appendTable appends the externals with the given table indexes, and the dots.
func (e *StreamEncoder) appendTable(buffer []byte, p *Pack, externals []uint16) []byte {
	var introduced []int
	for len(externals) > 0 {
		hash := &p.Table[externals[0]]
		number, found := e.findNumber(hash)
		length := 0
		for found && length < len(externals) && number+uint64(length) < e.window.count &&
			e.window.links[(number+uint64(length))%WindowSize] == p.GetLink(int(externals[length])) {
			length++
		}
		if length > 0 {
			buffer = codec.AppendUints(buffer, e.window.count-number, uint64(length-1))
		} else {
			buffer, introduced = append(binary.AppendUvarint(buffer, 0), hash[:]...), append(introduced, int(externals[0]))
		}
		externals = externals[max(length, 1):]
	}
	if e.run, e.forgottenParentCount = (referenceRun{}), 0; e.IsWindowFull() {
		e.forgottenParentCount = len(introduced)
	}
	dots := make([]block.Dot, 0, len(introduced)+p.Len())
	for _, tableIndex := range p.appendBlockIndexes(introduced) {
		e.push(p.GetLink(tableIndex))
		dots = append(dots, p.Dots[tableIndex])
	}
	return e.dots.appendDots(buffer, dots)
}

// appendBlockIndexes appends the table index of each block.
func (p *Pack) appendBlockIndexes(tableIndexes []int) []int {
	tableIndexes = slices.Grow(tableIndexes, p.Len())
	for index := range p.Len() {
		tableIndexes = append(tableIndexes, p.ExternalCount+index)
	}
	return tableIndexes
}

// Knows reports whether the stream has recently carried or introduced hash.
func (e *StreamEncoder) Knows(hash block.Hash) bool {
	_, found := e.findNumber(&hash)
	return found
}

// IsWindowFull reports whether the stream has carried or introduced WindowSize hashes that it has not forgotten.
func (e *StreamEncoder) IsWindowFull() bool { return e.window.count-e.forgotten >= WindowSize }

// Forget makes later packs introduce their external parents again.
func (e *StreamEncoder) Forget() { e.forgotten, e.run = e.window.count, referenceRun{} }

func (e *StreamEncoder) push(link block.Link) {
	if e.newest == nil {
		e.newest, e.older = make([]uint64, WindowSize), make([]uint64, WindowSize)
	}
	newest := &e.newest[selectBucket(&link.Hash)]
	e.older[e.window.count%WindowSize], *newest = *newest, e.window.count+1
	e.window.push(link)
}

// StreamDecoder mirrors a StreamEncoder.
type StreamDecoder struct {
	// Bases must be set before the first compact pack. Dictionaries is optional.
	Bases        BaseSource
	Dictionaries *DictionarySet

	dictionary *zstd.Decoder
	trained    *Dictionary
	segment    segmentDecoder
	// offered is the result of OfferDictionaries, and never changes.
	offered atomic.Pointer[DictionarySet]
	// resolveLast resolves the last parsed pack, and before it every earlier one. It alone uses window, dots and run.
	resolveLast func() error
	// compactCount counts the compact packs that are parsed and not resolved.
	compactCount      atomic.Int32
	nextCompactNumber uint64
	window            window
	dots              dotDecoder
	// run is nil unless the last pack had back references.
	run *runHistory
}

// Incoming is a decompressed pack whose hashes are not yet known.
type Incoming struct {
	pack    *Pack
	resolve func() error
	// restorer is nil unless the pack is compact and not yet resolved. finishCompact follows its last run.
	restorer      *restorer
	finishCompact func()
	// RawSize is the uncompressed size of the payload, and HeldSize that of what is in memory before Resolve.
	RawSize, HeldSize int
	// IsCompact says that Resolve takes Bases from StreamDecoder.Bases.
	IsCompact bool
	Bases     []BaseRef
	// CompactNumber is the number of compact packs that precede this one in the stream.
	CompactNumber uint64
	// NeedsStore says that Resolve must wait until the earlier packs are stored, since this pack or one of those is compact.
	NeedsStore bool
}

// Len returns the number of blocks.
func (i *Incoming) Len() int { return i.pack.Len() }

// Resolve computes the hashes of the pack and checks its digest, once. Unless NeedsStore is set, it is safe for
// concurrent use, also with Parse. The result has its links and keys decoded, and its values if it is small.
func (i *Incoming) Resolve() (*Pack, error) {
	if err := i.resolve(); err != nil {
		return nil, err
	}
	if i.restorer != nil {
		if err := i.restorer.run(); err != nil {
			return nil, err
		}
		i.restorer = nil
		i.finishCompact()
	}
	return i.pack, nil
}

// Parse decompresses the stream's next pack.
func (d *StreamDecoder) Parse(header, payload []byte) (_ *Incoming, err error) {
	reader := codec.NewReader(header)
	p, _ := readCounts(reader)
	var digest block.ID
	reader.Fill(digest[:])
	p.Links = reader.Bytes()
	incoming := &Incoming{pack: p}
	var edited *Edited
	releaseValues := func() {}
	var references []byte
	mode := reader.Count(modeReferenced)
	if mode == modeReferenced {
		references = ReadCompressed(reader, maxReferenceBytes)
	}
	if mode < modeCompact || mode == modeReferenced {
		p.Payload = payload
		if err = d.applyDictionary(reader, mode, p); err == nil {
			p.YieldIfLarge()
			releaseValues, err = p.decodeForHashing()
		}
		incoming.RawSize, incoming.HeldSize = p.RawSize(), p.RawSize()
	} else if edited, err = d.parseCompact(reader, mode, p, payload); err == nil {
		incoming.RawSize, incoming.HeldSize, incoming.IsCompact, incoming.Bases = edited.rawSize, edited.CountEditBytes(), true, edited.listBases()
		incoming.restorer, incoming.CompactNumber = &restorer{Edited: edited, pack: p, digest: digest, source: d.Bases}, d.nextCompactNumber
		d.nextCompactNumber++
		d.compactCount.Add(1)
	}
	if err != nil {
		return nil, err
	}
	resolvePrevious := d.resolveLast
	d.resolveLast = sync.OnceValue(func() error {
		defer releaseValues()
		if resolvePrevious != nil {
			_ = resolvePrevious() // Its own caller gets the error. A pack that depends on it fails its digest.
		}
		if mode == modeReferenced {
			return d.resolveInRun(p, references, reader, digest)
		}
		if d.run = nil; edited == nil {
			return d.resolve(p, ascendingIndexes[:p.ExternalCount], reader, digest)
		}
		introduced, err := d.readTable(p, ascendingIndexes[:p.ExternalCount], reader)
		incoming.finishCompact = func() {
			d.pushLinks(p, introduced)
			d.compactCount.Add(-1)
		}
		return err
	})
	incoming.resolve, incoming.NeedsStore = d.resolveLast, d.compactCount.Load() > 0
	return incoming, nil
}

func (d *StreamDecoder) resolveInRun(p *Pack, references []byte, reader *codec.Reader, digest block.ID) error {
	if d.run == nil {
		d.run = new(runHistory)
	}
	defer d.run.addBlocks(p)
	externals, err := d.run.resolveReferences(p, references)
	if err != nil {
		return err
	}
	return d.resolve(p, externals, reader, digest)
}

var errWrongDigest = fmt.Errorf("%w: the blocks do not match the pack's digest", codec.ErrMalformed)

// resolve hashes a pack that has its values.
func (d *StreamDecoder) resolve(p *Pack, externals []uint16, reader *codec.Reader, digest block.ID) error {
	introduced, err := d.readTable(p, externals, reader)
	if err != nil {
		return err
	}
	p.YieldIfLarge()
	if err = p.ComputeHashes(new(block.Encoder)); err == nil && p.computeDigest() != digest {
		err = errWrongDigest
	}
	d.pushLinks(p, introduced)
	return err
}

func (d *StreamDecoder) pushLinks(p *Pack, tableIndexes []int) {
	for _, tableIndex := range tableIndexes {
		d.window.push(p.GetLink(tableIndex))
	}
}

// readTable reads the externals with the given table indexes, and the dots. It returns the table indexes that enter the window.
func (d *StreamDecoder) readTable(p *Pack, externals []uint16, reader *codec.Reader) (introduced []int, err error) {
	for len(externals) > 0 && reader.Err() == nil {
		distance := reader.Count(len(d.window.links))
		if distance == 0 {
			reader.Fill(p.Table[externals[0]][:])
			introduced, externals = append(introduced, int(externals[0])), externals[1:]
			continue
		}
		for i := range 1 + reader.Count(min(distance, len(externals))-1) {
			link := &d.window.links[(d.window.count-uint64(distance-i))%WindowSize]
			p.Table[externals[0]], p.Dots[externals[0]] = link.Hash, link.Dot
			externals = externals[1:]
		}
	}
	introduced = p.appendBlockIndexes(introduced)
	dots := make([]block.Dot, len(introduced))
	d.dots.readDots(reader, dots)
	for i, tableIndex := range introduced {
		p.Dots[tableIndex] = dots[i]
	}
	return introduced, reader.Finish()
}

// ExternalBytes is the most that one parent outside a pack adds to its stream header.
const ExternalBytes = len(block.Hash{}) + 1 + maxDotBytes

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
const MaxStreamHeaderBytes = MaxTableSize*ExternalBytes + MaxLinkBytes + maxTrainedDictionaryBytes + 64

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
	return e.appendHeader(buffer, p, p.Links, []byte{modePlain})
}

func (e *StreamEncoder) appendHeader(buffer []byte, p *Pack, links, mode []byte) []byte {
	digest := p.computeDigest()
	buffer = append(codec.AppendBytes(append(p.appendCounts(buffer), digest[:]...), links), mode...)
	var introduced []int
	for index := 0; index < p.ExternalCount; {
		number, found := e.findNumber(&p.Table[index])
		length := 0
		for found && index+length < p.ExternalCount && number+uint64(length) < e.window.count &&
			e.window.links[(number+uint64(length))%WindowSize] == p.GetLink(index+length) {
			length++
		}
		if length > 0 {
			buffer = codec.AppendUints(buffer, e.window.count-number, uint64(length-1))
		} else {
			buffer, introduced = append(binary.AppendUvarint(buffer, 0), p.Table[index][:]...), append(introduced, index)
		}
		index += max(length, 1)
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

// Forget makes later packs introduce their external parents again.
func (e *StreamEncoder) Forget() { e.forgotten = e.window.count }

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
	// resolveLast resolves the last parsed pack, and before it every earlier one. It alone uses window and dots.
	resolveLast func() error
	// compactCount counts the compact packs that are parsed and not resolved.
	compactCount atomic.Int32
	window       window
	dots         dotDecoder
}

// Incoming is a decompressed pack whose hashes are not yet known.
type Incoming struct {
	pack    *Pack
	resolve func() error
	// RawSize is the uncompressed size of the payload, and HeldSize that of what is in memory before Resolve.
	RawSize, HeldSize int
	// IsCompact says that Resolve takes Bases from StreamDecoder.Bases.
	IsCompact bool
	Bases     []BaseRef
	// NeedsStore says that Resolve must wait until the earlier packs are stored, since this pack or one of those is compact.
	NeedsStore bool
}

// Len returns the number of blocks.
func (i *Incoming) Len() int { return i.pack.Len() }

// Resolve computes the hashes of the pack and checks its digest, once. It is safe for
// concurrent use, also with Parse. The result has its links and keys decoded, and its values if it is small.
func (i *Incoming) Resolve() (*Pack, error) {
	if err := i.resolve(); err != nil {
		return nil, err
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
	if mode := reader.Count(modeNewTrained); mode < modeCompact {
		p.Payload = payload
		if err = d.applyDictionary(reader, mode, p); err == nil {
			p.YieldIfLarge()
			releaseValues, err = p.decodeForHashing()
		}
		incoming.RawSize, incoming.HeldSize = p.RawSize(), p.RawSize()
	} else if edited, err = d.parseCompact(reader, mode, p, payload); err == nil {
		incoming.RawSize, incoming.HeldSize, incoming.IsCompact, incoming.Bases = edited.rawSize, edited.CountEditBytes(), true, edited.listBases()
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
		if edited != nil {
			defer d.compactCount.Add(-1)
		}
		return d.resolve(p, edited, reader, digest)
	})
	incoming.resolve, incoming.NeedsStore = d.resolveLast, d.compactCount.Load() > 0
	return incoming, nil
}

// resolve reads the externals of p from reader. edited is nil unless p is compact.
func (d *StreamDecoder) resolve(p *Pack, edited *Edited, reader *codec.Reader, digest block.ID) error {
	var introduced []int
	for index := 0; index < p.ExternalCount && reader.Err() == nil; {
		distance := reader.Count(len(d.window.links))
		if distance == 0 {
			reader.Fill(p.Table[index][:])
			introduced = append(introduced, index)
			index++
			continue
		}
		for i := range 1 + reader.Count(min(distance, p.ExternalCount-index)-1) {
			link := &d.window.links[(d.window.count-uint64(distance-i))%WindowSize]
			p.Table[index], p.Dots[index] = link.Hash, link.Dot
			index++
		}
	}
	introduced = p.appendBlockIndexes(introduced)
	dots := make([]block.Dot, len(introduced))
	d.dots.readDots(reader, dots)
	for i, tableIndex := range introduced {
		p.Dots[tableIndex] = dots[i]
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	err := d.verifyBlocks(p, edited, digest)
	if err != nil && edited != nil {
		err = fmt.Errorf("%w: %w", ErrMissingBase, err)
	}
	// A pack that fails keeps its numbers in the window, so that the stream can go on.
	for _, tableIndex := range introduced {
		d.window.push(p.GetLink(tableIndex))
	}
	return err
}

func (d *StreamDecoder) verifyBlocks(p *Pack, edited *Edited, digest block.ID) (err error) {
	if edited != nil {
		err = edited.restore(p, d.Bases)
	} else {
		p.YieldIfLarge()
		err = p.ComputeHashes(new(block.Encoder))
	}
	if err == nil && p.computeDigest() != digest {
		return fmt.Errorf("%w: the blocks do not match the pack's digest", codec.ErrMalformed)
	}
	return err
}

// ExternalBytes is the most that one parent outside a pack adds to its stream header.
const ExternalBytes = len(block.Hash{}) + 1 + maxDotBytes

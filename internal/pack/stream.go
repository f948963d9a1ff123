package pack

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// MaxStreamHeaderBytes limits what StreamEncoder.AppendHeader appends.
const MaxStreamHeaderBytes = MaxTableSize*ExternalBytes + MaxLinkBytes + max(maxTrainedDictionaryBytes, maxReferenceBytes) + 64

// StreamEncoder writes pack headers for one ordered stream. A header omits the hashes of the blocks, which the
// receiver computes, and names external parents as runs in the window, or else by a token 0 and a full hash.
// The dots of those full hashes and of the blocks come last.
type StreamEncoder struct {
	window windowIndex
	dots   dotEncoder
	// forgottenParentCount is how many parents the last pack has introduced although the window was full.
	forgottenParentCount int
	run                  referenceRun

	// dictionary is what the receiver has. lostBytes is what a newer one would have saved so far.
	dictionary *dictionary
	lostBytes  int
	// trainedID is that of the last Dictionary of a compact pack.
	trainedID block.ID
}

// UseLongWindow must precede the first pack, and requires StreamDecoder.UseLongWindow at the receiver.
func (e *StreamEncoder) UseLongWindow() { e.window.size = LongWindowSize }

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
	for previous := 0; len(externals) > 0; {
		distance, length := e.window.findDistance(p.GetLink(int(externals[0]))), 1
		for length < min(distance, len(externals)) && e.window.hasLinkAt(distance-length, p.GetLink(int(externals[length]))) {
			length++
		}
		if distance == 0 {
			buffer, introduced = append(append(buffer, 0), p.Table[externals[0]][:]...), append(introduced, int(externals[0]))
		} else {
			buffer, previous = appendWindowRun(buffer, int64(distance-previous), length), distance-length
		}
		externals = externals[length:]
	}
	if e.run, e.forgottenParentCount = (referenceRun{}), 0; e.IsWindowFull() {
		e.forgottenParentCount = len(introduced)
	}
	dots := make([]block.Dot, 0, len(introduced)+p.Len())
	for _, tableIndex := range p.appendBlockIndexes(introduced) {
		e.window.push(p.GetLink(tableIndex))
		dots = append(dots, p.Dots[tableIndex])
	}
	return e.dots.appendDots(buffer, dots)
}

// appendWindowRun appends a token, whose low bit says that a length of at least 2 follows. Its other bits are one more than
// the zigzag form of difference, which is to the distance after the previous run. The parents of a late branch take a byte each.
func appendWindowRun(buffer []byte, difference int64, length int) []byte {
	token := (uint64(difference<<1^difference>>63) + 1) << 1
	if length == 1 {
		return codec.AppendUints(buffer, token)
	}
	return codec.AppendUints(buffer, token|1, uint64(length-2))
}

// appendBlockIndexes appends the table index of each block.
func (p *Pack) appendBlockIndexes(tableIndexes []int) []int {
	tableIndexes = slices.Grow(tableIndexes, p.Len())
	for index := range p.Len() {
		tableIndexes = append(tableIndexes, p.ExternalCount+index)
	}
	return tableIndexes
}

// Knows reports whether the stream has recently carried or introduced link.
func (e *StreamEncoder) Knows(link block.Link) bool { return e.window.findDistance(link) > 0 }

// IsWindowFull reports whether further links displace earlier ones.
func (e *StreamEncoder) IsWindowFull() bool { return e.window.isFull() }

// Forget makes later packs introduce their external parents again.
func (e *StreamEncoder) Forget() { e.window, e.run = windowIndex{size: e.window.size}, referenceRun{} }

// StreamDecoder mirrors a StreamEncoder.
type StreamDecoder struct {
	// Bases must be set before the first compact pack. Dictionaries is optional.
	Bases        BaseSource
	Dictionaries *DictionarySet
	// IsUpload refuses a compact pack without a dictionary from AcceptDictionary, so that the peer cannot make this node hold a model.
	IsUpload bool

	dictionary *zstd.Decoder
	trained    atomic.Pointer[Dictionary]
	segment    segmentDecoder
	// offered has the dictionaries that the peer may name without sending them. The set itself never changes.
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

// UseLongWindow must precede the first pack.
func (d *StreamDecoder) UseLongWindow() { d.window.size = LongWindowSize }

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
			releaseValues, err = p.DecodeTemporarily()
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
	for distance := 0; len(externals) > 0 && reader.Err() == nil; {
		token, length := reader.Count(4*LongWindowSize+3), 1
		if token == 0 {
			reader.Fill(p.Table[externals[0]][:])
			introduced, externals = append(introduced, int(externals[0])), externals[1:]
			continue
		}
		if token&1 == 1 {
			length = 2 + reader.Count(len(externals))
		}
		zigzag := token>>1 - 1
		if distance += zigzag>>1 ^ -(zigzag & 1); zigzag < 0 || distance > len(d.window.links) || length > min(distance, len(externals)) {
			reader.Failf("a run of %d of %d externals has the distance %d in a window of %d links", length, len(externals), distance, len(d.window.links))
			break
		}
		for _, tableIndex := range externals[:length] {
			link := d.window.getLink(distance)
			p.Table[tableIndex], p.Dots[tableIndex], distance = link.Hash, link.Dot, distance-1
		}
		externals = externals[length:]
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

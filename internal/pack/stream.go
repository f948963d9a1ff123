package pack

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// WindowSize is the number of recent hashes that both ends of a stream remember.
const WindowSize = 2048

// MaxStreamHeaderBytes limits what StreamEncoder.AppendHeader appends.
const MaxStreamHeaderBytes = MaxTableSize*ExternalBytes + MaxLinkBytes + dictionaryBytes + 64

// window numbers every hash that a stream has introduced or carried. The last
// WindowSize of them can be named by that number.
type window struct {
	hashes []block.Hash
	count  uint64
}

func (w *window) push(hash block.Hash) {
	if len(w.hashes) < WindowSize {
		w.hashes = append(w.hashes, hash)
	} else {
		w.hashes[w.count%WindowSize] = hash
	}
	w.count++
}

// StreamEncoder writes pack headers for one ordered stream. A header omits the
// hashes of the blocks, which the receiver computes, and names external parents
// as runs in the window: a token 0 and a full hash, or (distance, length - 1).
type StreamEncoder struct {
	window window
	// The window is indexed by hash chains, newest first, which need no removal. A link is
	// a number plus one: newest holds the first of each bucket, and older the next of each window entry.
	newest, older []uint64
	// forgotten is the number below which the window is not searched.
	forgotten uint64

	// dictionary is what the receiver has. lostBytes is what a newer one would have saved so far.
	dictionary *dictionary
	lostBytes  int
}

func selectBucket(hash *block.Hash) uint16 { return binary.LittleEndian.Uint16(hash[:]) % WindowSize }

// findNumber returns the latest number of hash, if that is in the window.
func (e *StreamEncoder) findNumber(hash *block.Hash) (uint64, bool) {
	if e.newest == nil {
		return 0, false
	}
	oldest := max(e.forgotten, e.window.count-uint64(len(e.window.hashes)))
	for link := e.newest[selectBucket(hash)]; link > oldest; link = e.older[(link-1)%WindowSize] {
		if e.window.hashes[(link-1)%WindowSize] == *hash {
			return link - 1, true
		}
	}
	return 0, false
}

// AppendHeader appends the wire form of all of p but its payload. It requires DecodeLinks.
func (e *StreamEncoder) AppendHeader(buffer []byte, p *Pack) []byte {
	return e.appendHeader(buffer, p, []byte{modePlain})
}

func (e *StreamEncoder) appendHeader(buffer []byte, p *Pack, mode []byte) []byte {
	digest := p.computeDigest()
	buffer = append(codec.AppendBytes(append(p.appendCounts(buffer), digest[:]...), p.Links), mode...)
	var introduced []block.Hash
	for externals := p.Externals(); len(externals) > 0; {
		number, found := e.findNumber(&externals[0])
		length := 1
		if found {
			for length < len(externals) && number+uint64(length) < e.window.count &&
				e.window.hashes[(number+uint64(length))%WindowSize] == externals[length] {
				length++
			}
			buffer = codec.AppendUints(buffer, e.window.count-number, uint64(length-1))
		} else {
			buffer = append(binary.AppendUvarint(buffer, 0), externals[0][:]...)
			introduced = append(introduced, externals[0])
		}
		externals = externals[length:]
	}
	e.push(introduced)
	e.push(p.Hashes())
	return buffer
}

// Knows reports whether the stream has recently carried or introduced hash.
func (e *StreamEncoder) Knows(hash block.Hash) bool {
	_, found := e.findNumber(&hash)
	return found
}

// Forget makes later packs introduce their external parents again.
func (e *StreamEncoder) Forget() { e.forgotten = e.window.count }

func (e *StreamEncoder) push(hashes []block.Hash) {
	if e.newest == nil {
		e.newest, e.older = make([]uint64, WindowSize), make([]uint64, WindowSize)
	}
	for i := range hashes {
		newest := &e.newest[selectBucket(&hashes[i])]
		e.older[e.window.count%WindowSize], *newest = *newest, e.window.count+1
		e.window.push(hashes[i])
	}
}

// Incoming is a decompressed pack whose hashes are not yet known.
type Incoming struct {
	pack      *Pack
	digest    block.ID
	externals []byte
}

// StreamDecoder mirrors a StreamEncoder. Each pack goes through Parse and then
// Resolve, in stream order. Each of the two may have its own goroutine.
type StreamDecoder struct {
	// Parse owns dictionary, and Resolve owns window.
	dictionary *zstd.Decoder
	window     window
}

// Parse decompresses the stream's next pack.
func (d *StreamDecoder) Parse(header, payload []byte) (*Incoming, error) {
	reader := codec.NewReader(header)
	incoming := &Incoming{pack: readCounts(reader)}
	reader.Fill(incoming.digest[:])
	incoming.pack.Links, incoming.pack.Payload = reader.Bytes(), payload
	if err := d.applyDictionary(reader, incoming.pack); err != nil {
		return nil, err
	}
	incoming.externals = reader.Rest()
	return incoming, errors.Join(incoming.pack.DecodeLinks(), incoming.pack.BorrowValues())
}

// Resolve computes the hashes of the stream's next pack and checks its digest.
// The result has its links and keys decoded.
func (d *StreamDecoder) Resolve(incoming *Incoming) (*Pack, error) {
	p, reader := incoming.pack, codec.NewReader(incoming.externals)
	defer p.ReturnValues()
	var introduced []block.Hash
	for externals := p.Externals(); len(externals) > 0 && reader.Err() == nil; {
		distance := reader.Count(len(d.window.hashes))
		if distance == 0 {
			reader.Fill(externals[0][:])
			introduced, externals = append(introduced, externals[0]), externals[1:]
			continue
		}
		length := 1 + reader.Count(min(distance, len(externals))-1)
		for i := range length {
			externals[i] = d.window.hashes[(d.window.count-uint64(distance-i))%WindowSize]
		}
		externals = externals[length:]
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if err := p.ComputeHashes(new(block.Encoder)); err != nil {
		return nil, err
	}
	if p.computeDigest() != incoming.digest {
		return nil, fmt.Errorf("%w: the blocks do not match the pack's digest", codec.ErrMalformed)
	}
	for _, hashes := range [][]block.Hash{introduced, p.Hashes()} {
		for _, hash := range hashes {
			d.window.push(hash)
		}
	}
	return p, nil
}

// ExternalBytes is the most that one parent outside a pack adds to its stream header.
const ExternalBytes = len(block.Hash{}) + 1

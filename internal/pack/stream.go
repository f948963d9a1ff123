package pack

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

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

// StreamDecoder mirrors a StreamEncoder.
type StreamDecoder struct {
	dictionary *zstd.Decoder
	// resolveLast resolves the last parsed pack, and before it every earlier one. It alone uses window.
	resolveLast func() error
	window      window
}

// Incoming is a decompressed pack whose hashes are not yet known.
type Incoming struct {
	pack    *Pack
	resolve func() error
	// RawSize is the uncompressed size of the payload.
	RawSize int
}

// Resolve computes the hashes of the pack and checks its digest, once. It is safe for
// concurrent use, also with Parse. The result has its links and keys decoded, until its Release.
func (i *Incoming) Resolve() (*Pack, error) {
	if err := i.resolve(); err != nil {
		return nil, err
	}
	return i.pack, nil
}

var receivedBytes atomic.Uint64

// CountReceivedBytes returns the uncompressed size of all packs that the process has received.
func CountReceivedBytes() uint64 { return receivedBytes.Load() }

// Parse decompresses the stream's next pack.
func (d *StreamDecoder) Parse(header, payload []byte) (*Incoming, error) {
	reader := codec.NewReader(header)
	p := readCounts(reader)
	var digest block.ID
	reader.Fill(digest[:])
	p.Links, p.Payload = reader.Bytes(), payload
	if err := d.applyDictionary(reader, p); err != nil {
		return nil, err
	}
	receivedBytes.Add(uint64(p.RawSize()))
	p.YieldIfLarge()
	if err := p.Borrow(); err != nil {
		return nil, err
	}
	resolvePrevious := d.resolveLast
	d.resolveLast = sync.OnceValue(func() error {
		defer p.releaseValues()
		if resolvePrevious != nil && resolvePrevious() != nil {
			return resolvePrevious()
		}
		return d.resolve(p, reader, digest)
	})
	return &Incoming{p, d.resolveLast, p.RawSize()}, nil
}

// resolve reads the externals of p from reader.
func (d *StreamDecoder) resolve(p *Pack, reader *codec.Reader, digest block.ID) error {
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
		return err
	}
	p.YieldIfLarge()
	if err := p.ComputeHashes(new(block.Encoder)); err != nil {
		return err
	}
	if p.computeDigest() != digest {
		return fmt.Errorf("%w: the blocks do not match the pack's digest", codec.ErrMalformed)
	}
	for _, hashes := range [][]block.Hash{introduced, p.Hashes()} {
		for _, hash := range hashes {
			d.window.push(hash)
		}
	}
	return nil
}

// ExternalBytes is the most that one parent outside a pack adds to its stream header.
const ExternalBytes = len(block.Hash{}) + 1

package pack

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/norvane/dagkv/internal/codec"
)

// A section is {raw size, stored size, bytes}. The bytes are a zstd frame
// unless both sizes are equal.

// minCompressBytes is the size below which a zstd frame costs more than it saves.
const minCompressBytes = 128

// decoderSpareBytes after its output let the decoder use its fastest copy routines.
const decoderSpareBytes = 16

// residentPool is a sync.Pool whose first item survives garbage collections. Those are
// frequent on a tablet, and each new encoder of 1.4 MB would bring the next one closer.
type residentPool[T any] struct {
	resident atomic.Pointer[T]
	others   sync.Pool
	create   func() *T
}

func (p *residentPool[T]) get() *T {
	if item := p.resident.Swap(nil); item != nil {
		return item
	}
	if item, found := p.others.Get().(*T); found {
		return item
	}
	return p.create()
}

func (p *residentPool[T]) put(item *T) {
	if !p.resident.CompareAndSwap(nil, item) {
		p.others.Put(item)
	}
}

var (
	encoders     = residentPool[zstd.Encoder]{create: func() *zstd.Encoder { return newEncoder(zstd.SpeedDefault) }}
	fastEncoders = residentPool[zstd.Encoder]{create: func() *zstd.Encoder { return newEncoder(zstd.SpeedFastest) }}
)

func newEncoder(level zstd.EncoderLevel) *zstd.Encoder {
	// The options are constant and valid. Containers carry their own checksums.
	// Hexadecimal and base64 text has no matches, and would otherwise be left as it is.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(level),
		zstd.WithWindowSize(2*TargetBytes), zstd.WithLowerEncoderMem(true), zstd.WithAllLitEntropyCompression(true))
	return encoder
}

var decoders = residentPool[zstd.Decoder]{create: func() *zstd.Decoder {
	decoder, _ := newDecoder() // The options are constant and valid.
	return decoder
}}

func newDecoder(options ...zstd.DOption) (*zstd.Decoder, error) {
	// The capacity limit stops a frame that expands past its declared raw size.
	return zstd.NewReader(nil, append(options, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
		zstd.WithDecoderMaxMemory(MaxRawBytes))...)
}

type section struct {
	rawSize int
	stored  []byte
}

func (s section) append(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendUints(buffer, uint64(s.rawSize)), s.stored)
}

func appendUncompressed(buffer, raw []byte) []byte { return section{len(raw), raw}.append(buffer) }

func appendSection(buffer, raw []byte) []byte { return appendSectionFrom(&encoders, buffer, raw) }

// selectRestoredCompression returns the appendSection of a restored pack. The fastest level takes a third less time for JSON, and
// 1% more bytes. A single block keeps the usual level, since its transfer resumes only if every sender has the same payload.
func selectRestoredCompression(blockCount int) func(buffer, raw []byte) []byte {
	if blockCount == 1 {
		return appendSection
	}
	return func(buffer, raw []byte) []byte { return appendSectionFrom(&fastEncoders, buffer, raw) }
}

func appendSectionFrom(encoders *residentPool[zstd.Encoder], buffer, raw []byte) []byte {
	if len(raw) < minCompressBytes {
		return appendUncompressed(buffer, raw)
	}
	encoder := encoders.get()
	defer encoders.put(encoder)
	return appendFrame(buffer, raw, encoder)
}

// appendFrame appends raw as a section, compressed by encoder if that is smaller.
func appendFrame(buffer, raw []byte, encoder *zstd.Encoder) []byte {
	stored := encoder.EncodeAll(raw, make([]byte, 0, len(raw)/3))
	if len(stored) >= len(raw) {
		stored = raw
	}
	return section{len(raw), stored}.append(buffer)
}

func readSection(reader *codec.Reader, maxRawSize int) section {
	return section{reader.Count(maxRawSize), reader.Bytes()}
}

func (s section) decompress() ([]byte, error) { return s.decompressInto(nil) }

// decompressInto uses buffer if that has room for the section and decoderSpareBytes.
func (s section) decompressInto(buffer []byte) ([]byte, error) {
	if len(s.stored) == s.rawSize {
		return s.stored, nil // Taking a decoder may allocate one.
	}
	decoder := decoders.get()
	defer decoders.put(decoder)
	return s.decode(decoder, buffer)
}

func (s section) decode(decoder *zstd.Decoder, buffer []byte) ([]byte, error) {
	if len(s.stored) == s.rawSize {
		return s.stored, nil
	}
	if cap(buffer) < s.rawSize+decoderSpareBytes {
		buffer = make([]byte, 0, s.rawSize+decoderSpareBytes)
	}
	raw, err := decoder.DecodeAll(s.stored, buffer[:0])
	if err != nil {
		return nil, fmt.Errorf("%w: decompress section: %w", codec.ErrMalformed, err)
	}
	if len(raw) != s.rawSize {
		return nil, fmt.Errorf("%w: section has %d bytes, declared %d", codec.ErrMalformed, len(raw), s.rawSize)
	}
	return raw, nil
}

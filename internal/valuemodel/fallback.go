package valuemodel

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/norvane/dagkv/internal/codec"
)

const (
	// fallbackMarker starts no rANS record. It is followed by 0 and the value, or by the value's size and a zstd frame.
	fallbackMarker = 0
	// minCompressedBytes is the size below which a frame is rarely shorter than its content.
	minCompressedBytes = 48
)

// The options are constant and valid. Hexadecimal and base64 text has no matches, and gains only from the coding of all literals.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20),
			zstd.WithLowerEncoderMem(true), zstd.WithAllLitEntropyCompression(true))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(MaxValueBytes))
		return decompressor
	})
)

func appendFallback(buffer, value []byte) []byte {
	buffer = append(buffer, fallbackMarker)
	start := len(buffer)
	if len(value) >= minCompressedBytes && len(value) <= MaxValueBytes {
		if buffer = getCompressor().EncodeAll(value, codec.AppendUints(buffer, uint64(len(value)))); len(buffer)-start <= len(value) {
			return buffer
		}
	}
	return append(append(buffer[:start], 0), value...)
}

func decodeFallback(buffer, record []byte) ([]byte, error) {
	reader := codec.NewReader(record)
	reader.Count(fallbackMarker)
	size, content := reader.Count(MaxValueBytes), reader.Rest()
	if reader.Err() != nil {
		return buffer, fmt.Errorf("%w: %w", ErrMalformed, reader.Err())
	}
	if size == 0 {
		return append(buffer, content...), nil
	}
	start, grown := len(buffer), slices.Grow(buffer, size)
	value, err := getDecompressor().DecodeAll(content, grown[start:start:start+size])
	if err != nil || len(value) != size {
		return buffer, fmt.Errorf("%w: the zstd frame does not have %d bytes", ErrMalformed, size)
	}
	return append(grown, value...), nil
}

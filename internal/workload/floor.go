package workload

import "github.com/klauspost/compress/zstd"

const floorChunkBytes = 64 << 10

// FloorMeter measures the floor of a sequence of writes: the size of the keys
// and values alone under zstd level 3 in 64 KiB chunks.
type FloorMeter struct {
	encoder         *zstd.Encoder
	chunk           []byte
	compressed      []byte
	compressedBytes int64
	rawBytes        int64
}

// NewFloorMeter returns an empty meter.
func NewFloorMeter() *FloorMeter {
	// NewWriter fails on invalid options only.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.EncoderLevelFromZstd(3)),
		zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	return &FloorMeter{encoder: encoder}
}

// AddWrite accounts for one write.
func (m *FloorMeter) AddWrite(key string, value []byte) {
	m.rawBytes += int64(len(key) + len(value))
	m.chunk = append(append(m.chunk, key...), value...)
	for len(m.chunk) >= floorChunkBytes {
		m.compressedBytes += m.measureChunk(m.chunk[:floorChunkBytes])
		m.chunk = m.chunk[:copy(m.chunk, m.chunk[floorChunkBytes:])]
	}
}

// FloorBytes returns the floor of the writes so far.
func (m *FloorMeter) FloorBytes() int64 { return m.compressedBytes + m.measureChunk(m.chunk) }

// RawBytes returns the uncompressed size of the writes so far.
func (m *FloorMeter) RawBytes() int64 { return m.rawBytes }

func (m *FloorMeter) measureChunk(chunk []byte) int64 {
	m.compressed = m.encoder.EncodeAll(chunk, m.compressed[:0])
	return int64(len(m.compressed))
}

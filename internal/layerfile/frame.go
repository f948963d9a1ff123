package layerfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/norvane/dagkv/internal/fileutil"
)

// A frame is the size of its payload as a varint, the payload, and a CRC-32C that also covers the frame's offset.
const (
	checksumBytes = 4
	// speculativeReadBytes lets one read return a page of the usual size.
	speculativeReadBytes = targetPageBytes + 1<<10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(offset int64, data []byte) uint32 {
	return crc32.Update(uint32(offset), checksumTable, data)
}

// frameWriter appends frames to a file.
type frameWriter struct {
	output io.Writer
	offset int64
	buffer []byte
}

// writeFrame writes the concatenation of parts as one frame.
func (w *frameWriter) writeFrame(parts ...[]byte) error {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	w.buffer = binary.AppendUvarint(w.buffer[:0], uint64(size))
	for _, part := range parts {
		w.buffer = append(w.buffer, part...)
	}
	w.buffer = binary.BigEndian.AppendUint32(w.buffer, computeChecksum(w.offset, w.buffer))
	w.offset += int64(len(w.buffer))
	_, err := w.output.Write(w.buffer)
	return err
}

// frameReader reads the frames of a file of size bytes.
type frameReader struct {
	input  io.ReaderAt
	size   int64
	buffer []byte
}

// readFrame returns the payload at offset, which is valid until the next call, and the offset of the next frame.
func (r *frameReader) readFrame(offset int64, maxPayloadBytes int) (payload []byte, end int64, err error) {
	if offset >= r.size {
		return nil, 0, fmt.Errorf("%w: offset %d exceeds the size %d", ErrDamaged, offset, r.size)
	}
	r.buffer = r.buffer[:0]
	if err := r.fillBuffer(offset, int(min(r.size-offset, speculativeReadBytes))); err != nil {
		return nil, 0, err
	}
	size, sizeBytes := binary.Uvarint(r.buffer)
	if sizeBytes <= 0 || size > uint64(maxPayloadBytes) || offset+int64(sizeBytes)+int64(size)+checksumBytes > r.size {
		return nil, 0, fmt.Errorf("%w: the frame at offset %d has the invalid size %d", ErrDamaged, offset, size)
	}
	payloadEnd := sizeBytes + int(size)
	if err := r.fillBuffer(offset, payloadEnd+checksumBytes); err != nil {
		return nil, 0, err
	}
	if computeChecksum(offset, r.buffer[:payloadEnd]) != binary.BigEndian.Uint32(r.buffer[payloadEnd:]) {
		return nil, 0, fmt.Errorf("%w: the frame at offset %d fails its checksum", ErrDamaged, offset)
	}
	return r.buffer[sizeBytes:payloadEnd], offset + int64(payloadEnd) + checksumBytes, nil
}

// fillBuffer extends the buffer, which starts at offset, to at least size bytes.
func (r *frameReader) fillBuffer(offset int64, size int) error {
	start := len(r.buffer)
	if start >= size {
		return nil
	}
	r.buffer = slices.Grow(r.buffer, size-start)[:size]
	count, err := r.input.ReadAt(r.buffer[start:], offset+int64(start))
	switch {
	case start+count == size:
		return nil
	case err == nil, errors.Is(err, io.EOF), fileutil.IsUnreadable(err):
		return fmt.Errorf("%w: offset %d is unreadable", ErrDamaged, offset+int64(start+count))
	default:
		return err
	}
}

package mergelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
)

// A frame is a fixed prefix, a header and a payload. The header has its own
// checksum, so that a record's hashes and links are readable without the payload.
//
//	 0  magic
//	 4  CRC-32C of bytes 8 to the end of the header, seeded with the frame's offset
//	 8  header size
//	12  payload size
//	16  CRC-32C of the payload
//	20  an offset in the file, whose meaning depends on the kind
//	24  header, whose first byte gives the kind
const (
	frameMagic       = 0x31c6dad4
	framePrefixBytes = 24
	maxFrameBytes    = 4 * pack.MaxRawBytes
	// markerBytes is the size, without the payload, of a frame that is not a record.
	markerBytes = framePrefixBytes + 1
)

const (
	// sectorBytes is the most that one damaged sector costs, and the step of the search for a frame.
	sectorBytes     = 4096
	maxReadAttempts = 3
)

type frameKind uint8

const (
	// kindRecord has the length of the file that was durable when it was written. Its header starts with 0 or 1.
	kindRecord frameKind = iota + 1
	// kindExtent has the end of the extent that it reserves for copies, where the next record starts.
	kindExtent
	// kindCopy has the offset of the bytes that its payload repeats.
	kindCopy
	// kindSeal has a length of the file that is durable.
	kindSeal
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// frame is the bytes of a frame. Nothing in it is trusted until check succeeds.
type frame []byte

func (f frame) getHeaderEnd() int64 {
	return framePrefixBytes + int64(binary.LittleEndian.Uint32(f[8:]))
}

func (f frame) getSize() int64 { return f.getHeaderEnd() + int64(binary.LittleEndian.Uint32(f[12:])) }

func (f frame) getOffsetField() int64 { return int64(binary.LittleEndian.Uint32(f[20:])) }

func (f frame) getKind() frameKind { return max(kindRecord, frameKind(f[framePrefixBytes])) }

func (f frame) getPayload() []byte { return f[f.getHeaderEnd():] }

// finishFrame fills in the prefix of start, which is room for a prefix and then a header, and appends payload.
func finishFrame(start, payload []byte, offset, offsetField int64) frame {
	binary.LittleEndian.PutUint32(start, frameMagic)
	binary.LittleEndian.PutUint32(start[8:], uint32(len(start)-framePrefixBytes))
	binary.LittleEndian.PutUint32(start[12:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(start[16:], crc32.Checksum(payload, castagnoli))
	binary.LittleEndian.PutUint32(start[20:], uint32(offsetField))
	frame(start).moveTo(offset)
	return append(start, payload...)
}

// moveTo sets the header's checksum for the file offset offset.
func (f frame) moveTo(offset int64) {
	binary.LittleEndian.PutUint32(f[4:], crc32.Update(uint32(offset), castagnoli, f[8:f.getHeaderEnd()]))
}

// encodeMarker returns a frame that is not a record, for the file offset offset. It may reuse buffer.
func encodeMarker(buffer []byte, kind frameKind, payload []byte, offset, offsetField int64) frame {
	return finishFrame(append(append(buffer[:0], make([]byte, framePrefixBytes)...), byte(kind)), payload, offset, offsetField)
}

// check accepts a whole frame that was written at offset, or one that is cut off after its header.
func (f frame) check(offset int64) error {
	if len(f) <= framePrefixBytes || f.getHeaderEnd() > int64(len(f)) {
		return fmt.Errorf("%w: truncated record header", codec.ErrMalformed)
	}
	if binary.LittleEndian.Uint32(f[4:]) != crc32.Update(uint32(offset), castagnoli, f[8:f.getHeaderEnd()]) {
		return fmt.Errorf("%w: record header checksum mismatch", codec.ErrMalformed)
	}
	payload := f.getPayload()
	if len(payload) > 0 && binary.LittleEndian.Uint32(f[16:]) != crc32.Checksum(payload, castagnoli) && !defect.IsEnabled(defect.NoPayloadChecksum) {
		return fmt.Errorf("%w: record payload checksum mismatch", codec.ErrMalformed)
	}
	return nil
}

func (f frame) hasValidHeader(offset int64) bool {
	return len(f) > framePrefixBytes && f.getHeaderEnd() <= int64(len(f)) && f[:f.getHeaderEnd()].check(offset) == nil
}

// readFrame reads and checks the frame at offset, which must end by limit.
func readFrame(file io.ReaderAt, offset, limit int64) (frame, error) {
	result, err := readUnchecked(file, offset, limit)
	// Recovery never returns to an unreadable frame, so one failed read must not decide that.
	for attempt := 1; attempt < maxReadAttempts && fileutil.IsUnreadable(err); attempt++ {
		result, err = readUnchecked(file, offset, limit)
	}
	if err != nil {
		return nil, err
	}
	return result, result.check(offset)
}

func readUnchecked(file io.ReaderAt, offset, limit int64) (frame, error) {
	if limit-offset < framePrefixBytes {
		return nil, fmt.Errorf("%w: truncated record", codec.ErrMalformed)
	}
	prefix := make(frame, framePrefixBytes)
	if _, err := file.ReadAt(prefix, offset); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(prefix) != frameMagic || prefix.getSize() > min(limit-offset, maxFrameBytes) {
		return nil, fmt.Errorf("%w: invalid record prefix", codec.ErrMalformed)
	}
	result := make(frame, prefix.getSize())
	_, err := file.ReadAt(result, offset)
	return result, err
}

// findFrame returns the first valid frame from *offset on and advances past it, or returns nil at limit.
func findFrame(file io.ReaderAt, offset *int64, limit int64) (frame, error) {
	return searchFrame(file, offset, limit, func(frame, int64) {})
}

// searchFrame is findFrame, and passes the bytes of each invalid frame that it skips to onInvalid.
func searchFrame(file io.ReaderAt, offset *int64, limit int64, onInvalid func(invalid frame, offset int64)) (frame, error) {
	magic := binary.LittleEndian.AppendUint32(nil, frameMagic)
	var sector []byte
	for *offset < limit {
		found, err := readFrame(file, *offset, limit)
		if err == nil {
			*offset += int64(len(found))
			return found, nil
		}
		if !isDamage(err) {
			return nil, err
		}
		onInvalid(found, *offset)
		if sector == nil {
			sector = make([]byte, sectorBytes)
		}
		*offset++
		window := sector[:sectorBytes-*offset%sectorBytes]
		size, err := file.ReadAt(window, *offset)
		if err != nil && !isDamage(err) {
			return nil, err
		}
		// The magic may straddle the end of the window.
		distance := 0
		for distance < size && !bytes.HasPrefix(magic, window[distance:min(size, distance+len(magic))]) {
			distance++
		}
		if distance == size {
			distance = len(window)
		}
		*offset += int64(distance)
	}
	return nil, nil
}

// isDamage distinguishes lost bytes from a failure that leaves them intact, such as too many open files.
func isDamage(err error) bool {
	return errors.Is(err, codec.ErrMalformed) || errors.Is(err, io.EOF) || fileutil.IsUnreadable(err)
}

package mergelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math"

	"github.com/norvane/dagkv/internal/fileutil"
)

// atomicWriteBytes is the smallest sector. A crash leaves each one written, or as it was: zeros, or past the file's end.
const atomicWriteBytes = 512

// isTornTail reports whether a crash during its write explains the invalid record at offset, which has no valid copy. Otherwise it is damaged.
func isTornTail(file io.ReaderAt, offset, limit int64) (bool, error) {
	if sealedEnd, err := readSeal(file); sealedEnd > offset || err != nil {
		return false, err
	}
	if wasSynced, err := wasSyncedPast(file, offset, limit); wasSynced || err != nil {
		return false, err
	}
	tail := make([]byte, min(limit-offset, maxFrameBytes))
	if _, err := file.ReadAt(tail, offset); fileutil.IsUnreadable(err) {
		return true, nil // The record itself was readable, so the bad sector is past it.
	} else if err != nil {
		return false, err
	}
	return len(tail) < framePrefixBytes || !hasEverySector(tail, offset) && !hasFlippedPrefixBit(tail, offset), nil
}

// wasNeverDurable reports whether the other sectors of a segment prove that the unreadable bytes at offset have no frame that was ever visible.
// Such a frame has a copy at the start of unusedExtent, or is an extent frame with its own copy, or is below the seal.
// Each of those locations must be readable, and unwritten or valid.
func wasNeverDurable(file io.ReaderAt, offset, limit int64, unusedExtent byteRange) (bool, error) {
	if isEmpty, err := isUnwritten(file, unusedExtent.start, min(unusedExtent.end-unusedExtent.start, markerBytes)); !isEmpty {
		return false, err
	}
	// If only the end of the prefix is unreadable, its sector is the one for the copy of an extent frame.
	isEmpty, err := isUnwritten(file, offset, 1)
	if !isEmpty {
		isEmpty, err = isUnwritten(file, getExtentStart(offset), markerBytes)
	}
	if !isEmpty {
		return false, err
	}
	if hasNoSeal, _ := isUnwritten(file, sealOffset, markerBytes); !hasNoSeal { // readFrame repeats a failed read.
		if seal, err := readFrame(file, sealOffset, sealOffset+markerBytes); err != nil || seal.getOffsetField() > offset {
			return false, err
		}
	}
	wasSynced, err := wasSyncedPast(file, offset, limit)
	return !wasSynced && err == nil, err
}

// isUnwritten reports whether the size bytes at offset are readable, and are zeros or past the end of file.
func isUnwritten(file io.ReaderAt, offset, size int64) (bool, error) {
	data := make([]byte, max(0, size))
	count, err := file.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	return bytes.Count(data[:count], []byte{0}) == count, nil
}

// wasSyncedPast reports whether a later valid record was written when the one at offset was already durable.
func wasSyncedPast(file io.ReaderAt, offset, limit int64) (bool, error) {
	for next := offset; ; {
		found, err := findFrame(file, &next, limit)
		if found == nil || found.getKind() == kindRecord && found.getOffsetField() > offset {
			return found != nil, err
		}
	}
}

// cutRecord returns the record that tail starts with, or nil if its prefix is invalid.
func cutRecord(tail []byte) frame {
	if size := frame(tail).getSize(); binary.LittleEndian.Uint32(tail) == frameMagic && size <= int64(len(tail)) {
		return tail[:size]
	}
	return nil
}

func hasEverySector(tail []byte, offset int64) bool {
	record := cutRecord(tail)
	for rest, size := record, atomicWriteBytes-int(offset%atomicWriteBytes); len(rest) > 0; rest, size = rest[size:], atomicWriteBytes {
		if size = min(size, len(rest)); bytes.Count(rest[:size], []byte{0}) == size {
			return false
		}
	}
	return record != nil
}

// hasFlippedPrefixBit covers the magic and the sizes, without which the record's sectors are unknown.
func hasFlippedPrefixBit(tail []byte, offset int64) (isValid bool) {
	for bit := 0; bit < 8*framePrefixBytes && !isValid; bit++ {
		tail[bit/8] ^= 1 << (bit % 8)
		isValid = cutRecord(tail).check(offset) == nil
		tail[bit/8] ^= 1 << (bit % 8)
	}
	return isValid
}

// ReadValidLength returns the length that the header of its successor gives for the segment number, or math.MaxInt64 if none is known.
func (f Files) ReadValidLength(number uint64) (validLength int64, err error) {
	successor, _, err := f.open(FileID{Number: number + 1}.GetName())
	if err == nil {
		validLength, _, err = readSegmentHeader(successor)
		_ = successor.Close() // It was only read.
	}
	if err != nil && !isDamage(err) && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	return cmp.Or(validLength, math.MaxInt64), nil
}

// InspectTail examines the records of the segment number beyond the length that its successor's header gives. isCut says that
// a salvage may have excluded them after they had been durable. Otherwise a failed fsync or a crash has discarded
// them, and they must stay invisible. validLength is the offset of the first discarded one, or math.MaxInt64 if none is known.
func (f Files) InspectTail(number uint64) (validLength int64, isCut bool, err error) {
	if validLength, err = f.ReadValidLength(number); validLength == math.MaxInt64 || err != nil {
		return validLength, false, err
	}
	file, size, err := f.open(FileID{Number: number}.GetName())
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	if isCut, err = wasSyncedPast(file, validLength, size); isCut {
		validLength = math.MaxInt64
	}
	return validLength, isCut, err
}

package mergelog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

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

// HasExcludedTail reports whether the segment number may have data beyond the valid length that its successor's header gives.
// A salvage, a failed fsync and a crash leave such a tail.
func (f Files) HasExcludedTail(number uint64) bool {
	var length int64
	successor, _, err := f.open(FileID{Number: number + 1}.GetName())
	if err == nil {
		length, _, err = readSegmentHeader(successor)
		_ = successor.Close() // It was only read.
	}
	if length == 0 {
		return err != nil && !errors.Is(err, fs.ErrNotExist)
	}
	file, size, err := f.open(FileID{Number: number}.GetName())
	if err != nil {
		return true
	}
	defer file.Close()
	// The padding is zeros.
	for tail := bufio.NewReader(io.NewSectionReader(file, length, max(0, size-length))); ; {
		if value, err := tail.ReadByte(); value != 0 || err != nil {
			return !errors.Is(err, io.EOF)
		}
	}
}

package mergelog

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/norvane/dagkv/internal/fileutil"
)

// AtomicWriteBytes is the smallest sector. A crash leaves each one written, or as it was: zeros, or past the file's end.
const AtomicWriteBytes = 512

// isTornTail reports whether a crash during its write explains the invalid record at offset. Otherwise it is damaged.
func isTornTail(file io.ReaderAt, offset, limit int64) (bool, error) {
	if wasSynced, err := wasSyncedPast(file, offset, limit); wasSynced || err != nil {
		return false, err
	}
	tail := make([]byte, min(limit-offset, maxRecordBytes))
	if _, err := file.ReadAt(tail, offset); fileutil.IsUnreadable(err) {
		return true, nil // The record itself was readable, so the bad sector is past it.
	} else if err != nil {
		return false, err
	}
	return len(tail) < RecordPrefixBytes || !hasEverySector(tail, offset) && !hasFlippedPrefixBit(tail, offset), nil
}

// wasSyncedPast reports whether a later valid record was written when the one at offset was already durable.
func wasSyncedPast(file io.ReaderAt, offset, limit int64) (bool, error) {
	for next := offset; ; {
		record, prefix, err := findRecord(file, &next, limit)
		if record == nil || prefix.getSyncedOffset() > offset {
			return record != nil, err
		}
	}
}

// cutRecord returns the record that tail starts with, or nil if its prefix is invalid.
func cutRecord(tail []byte) []byte {
	if size := recordPrefix(tail).getSize(); binary.LittleEndian.Uint32(tail) == recordMagic && size <= int64(len(tail)) {
		return tail[:size]
	}
	return nil
}

func hasEverySector(tail []byte, offset int64) bool {
	record := cutRecord(tail)
	for rest, size := record, AtomicWriteBytes-int(offset%AtomicWriteBytes); len(rest) > 0; rest, size = rest[size:], AtomicWriteBytes {
		if size = min(size, len(rest)); bytes.Count(rest[:size], []byte{0}) == size {
			return false
		}
	}
	return record != nil
}

// hasFlippedPrefixBit covers the magic and the sizes, without which the record's sectors are unknown.
func hasFlippedPrefixBit(tail []byte, offset int64) (isValid bool) {
	for bit := 0; bit < 8*RecordPrefixBytes && !isValid; bit++ {
		tail[bit/8] ^= 1 << (bit % 8)
		_, err := decodeRecord(cutRecord(tail), offset)
		isValid = err == nil
		tail[bit/8] ^= 1 << (bit % 8)
	}
	return isValid
}

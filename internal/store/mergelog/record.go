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

// A record is a fixed prefix, a header and a pack payload. The header has its
// own checksum, so that hashes and links are readable without the payload.
//
//	 0  magic
//	 4  CRC-32C of bytes 8 to the end of the header, seeded with the record's offset
//	 8  header size
//	12  payload size
//	16  CRC-32C of the payload
//	20  length of the file that was durable when the record was written
const (
	recordMagic       = 0x31c6dad4
	RecordPrefixBytes = 24
	maxRecordBytes    = 4 * pack.MaxRawBytes
)

const (
	// sectorBytes is the step of the search for a record, and so what one unreadable sector costs.
	sectorBytes     = 4096
	maxReadAttempts = 3
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// encodeRecord returns the encoding of record for the given file offset, and the size of its prefix and header.
func encodeRecord(buffer []byte, record *Record, offset, syncedOffset int64) (encoded []byte, headerEnd int) {
	encoded = codec.AppendBool(append(buffer[:0], make([]byte, RecordPrefixBytes)...), record.Merged != nil)
	var payload []byte
	if record.Merged != nil {
		payload = record.Merged.Payload
		encoded = record.Merged.AppendHeader(codec.AppendUints(codec.AppendBool(encoded, record.IsLocal), record.Merged.First))
		for _, position := range record.Merged.ExternalPositions {
			encoded = codec.AppendUints(encoded, record.Merged.First-position)
		}
	}
	encoded = codec.AppendUints(encoded, uint64(len(record.Mutations)))
	for _, change := range record.Mutations {
		encoded = codec.AppendBytes(encoded, []byte(change.Key))
		encoded = codec.AppendBytes(codec.AppendBool(encoded, change.Value != nil), change.Value)
	}
	binary.LittleEndian.PutUint32(encoded, recordMagic)
	binary.LittleEndian.PutUint32(encoded[8:], uint32(len(encoded)-RecordPrefixBytes))
	binary.LittleEndian.PutUint32(encoded[12:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(encoded[16:], crc32.Checksum(payload, castagnoli))
	binary.LittleEndian.PutUint32(encoded[20:], uint32(syncedOffset))
	binary.LittleEndian.PutUint32(encoded[4:], crc32.Update(uint32(offset), castagnoli, encoded[8:]))
	return append(encoded, payload...), len(encoded)
}

// recordPrefix is the fixed part of a record. Nothing in it is trusted until decodeRecord succeeds.
type recordPrefix []byte

func (p recordPrefix) getHeaderEnd() int64 {
	return RecordPrefixBytes + int64(binary.LittleEndian.Uint32(p[8:]))
}

func (p recordPrefix) getSize() int64 {
	return p.getHeaderEnd() + int64(binary.LittleEndian.Uint32(p[12:]))
}

func (p recordPrefix) getSyncedOffset() int64 { return int64(binary.LittleEndian.Uint32(p[20:])) }

// readEncoded reads the bytes of the record at offset, which must end by limit.
func readEncoded(file io.ReaderAt, offset, limit int64) ([]byte, error) {
	prefix := make(recordPrefix, RecordPrefixBytes)
	if limit-offset < RecordPrefixBytes {
		return nil, fmt.Errorf("%w: truncated record", codec.ErrMalformed)
	}
	if _, err := file.ReadAt(prefix, offset); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(prefix) != recordMagic || prefix.getSize() > min(limit-offset, maxRecordBytes) {
		return nil, fmt.Errorf("%w: invalid record prefix", codec.ErrMalformed)
	}
	encoded := make([]byte, prefix.getSize())
	_, err := file.ReadAt(encoded, offset)
	return encoded, err
}

// decodeRecord decodes a whole record, or one that is cut off after its header. The result aliases encoded.
func decodeRecord(encoded []byte, offset int64) (*Record, error) {
	if len(encoded) < RecordPrefixBytes || recordPrefix(encoded).getHeaderEnd() > int64(len(encoded)) {
		return nil, fmt.Errorf("%w: truncated record header", codec.ErrMalformed)
	}
	headerEnd := recordPrefix(encoded).getHeaderEnd()
	if binary.LittleEndian.Uint32(encoded[4:]) != crc32.Update(uint32(offset), castagnoli, encoded[8:headerEnd]) {
		return nil, fmt.Errorf("%w: record header checksum mismatch", codec.ErrMalformed)
	}
	payload := encoded[headerEnd:]
	if len(payload) > 0 && binary.LittleEndian.Uint32(encoded[16:]) != crc32.Checksum(payload, castagnoli) && !defect.IsEnabled(defect.NoPayloadChecksum) {
		return nil, fmt.Errorf("%w: record payload checksum mismatch", codec.ErrMalformed)
	}
	reader, record := codec.NewReader(encoded[RecordPrefixBytes:headerEnd]), &Record{}
	if reader.Bool() {
		record.IsLocal = reader.Bool()
		record.Merged = &Pack{First: reader.Uint()}
		record.Merged.Pack = pack.ReadHeader(reader)
		record.Merged.Payload, record.Merged.ExternalPositions = payload, make([]uint64, record.Merged.ExternalCount)
		for i := range record.Merged.ExternalPositions {
			record.Merged.ExternalPositions[i] = record.Merged.First - reader.Uint()
		}
	}
	for range reader.Count(reader.Len()) {
		key, isSet, value := string(reader.Bytes()), reader.Bool(), reader.Bytes()
		if key == "" {
			reader.Failf("mutation has no key")
		}
		if !isSet {
			value = nil
		}
		record.Mutations = append(record.Mutations, Mutation{key, value})
	}
	return record, reader.Finish()
}

// readRecord reads a record and decodes its links and keys.
func readRecord(file io.ReaderAt, offset, limit int64) (*Record, recordPrefix, error) {
	encoded, err := readEncoded(file, offset, limit)
	// Recovery gives up on an unreadable record for good, so one failed read must not decide that.
	for attempt := 1; attempt < maxReadAttempts && fileutil.IsUnreadable(err); attempt++ {
		encoded, err = readEncoded(file, offset, limit)
	}
	if err != nil {
		return nil, nil, err
	}
	record, err := decodeRecord(encoded, offset)
	if err == nil && record.Merged != nil {
		err = errors.Join(record.Merged.DecodeLinks(), record.Merged.DecodeKeys())
	}
	return record, encoded, err
}

// findRecord returns the first valid record from *offset on and advances past it, or returns nil at limit.
func findRecord(file io.ReaderAt, offset *int64, limit int64) (*Record, recordPrefix, error) {
	magic, sector := binary.LittleEndian.AppendUint32(nil, recordMagic), make([]byte, sectorBytes)
	for *offset < limit {
		record, encoded, err := readRecord(file, *offset, limit)
		if err == nil {
			*offset += int64(len(encoded))
			return record, encoded, nil
		}
		if !isDamage(err) {
			return nil, nil, err
		}
		*offset++
		window := sector[:sectorBytes-*offset%sectorBytes]
		size, err := file.ReadAt(window, *offset)
		if err != nil && !isDamage(err) {
			return nil, nil, err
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
	return nil, nil, nil
}

// isDamage distinguishes lost bytes from a failure that leaves them intact, such as too many open files.
func isDamage(err error) bool {
	return errors.Is(err, codec.ErrMalformed) || errors.Is(err, io.EOF) || fileutil.IsUnreadable(err)
}

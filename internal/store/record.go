package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"runtime"
	"syscall"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/defect"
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
	recordPrefixBytes = 24
	maxRecordBytes    = 4 * pack.MaxRawBytes
)

const (
	// sectorBytes is the step of the search for a record, and so what one unreadable sector costs.
	sectorBytes     = 4096
	maxReadAttempts = 3
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// LogPack is a pack with its place in the merge log.
type LogPack struct {
	*pack.Pack
	// First is the log position of the first block.
	First uint64
	// ExternalPositions are the log positions of the pack's externals.
	ExternalPositions []uint64
}

// Range returns the log positions of the blocks.
func (p *LogPack) Range() Range { return Range{p.First, p.First + uint64(p.Len())} }

// GetPosition returns the log position of a table index.
func (p *LogPack) GetPosition(tableIndex uint16) uint64 {
	if int(tableIndex) < p.ExternalCount {
		return p.ExternalPositions[tableIndex]
	}
	return p.First + uint64(int(tableIndex)-p.ExternalCount)
}

// mutation sets an index key, or deletes it if value is nil.
type mutation struct {
	key   string
	value []byte
}

// commit is the unit of atomicity: blocks to merge, and every other change that goes with them.
type commit struct {
	merged    *LogPack
	local     bool
	mutations []mutation
}

// encodeRecord returns the record of c for the given file offset, and the size of its prefix and header.
func encodeRecord(buffer []byte, c *commit, offset, syncedOffset int64) (record []byte, headerEnd int) {
	record = codec.AppendBool(append(buffer[:0], make([]byte, recordPrefixBytes)...), c.merged != nil)
	var payload []byte
	if c.merged != nil {
		payload = c.merged.Payload
		record = c.merged.AppendHeader(codec.AppendUints(codec.AppendBool(record, c.local), c.merged.First))
		for _, position := range c.merged.ExternalPositions {
			record = codec.AppendUints(record, c.merged.First-position)
		}
	}
	record = codec.AppendUints(record, uint64(len(c.mutations)))
	for _, change := range c.mutations {
		record = codec.AppendBytes(record, []byte(change.key))
		record = codec.AppendBytes(codec.AppendBool(record, change.value != nil), change.value)
	}
	binary.LittleEndian.PutUint32(record, recordMagic)
	binary.LittleEndian.PutUint32(record[8:], uint32(len(record)-recordPrefixBytes))
	binary.LittleEndian.PutUint32(record[12:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(record[16:], crc32.Checksum(payload, castagnoli))
	binary.LittleEndian.PutUint32(record[20:], uint32(syncedOffset))
	binary.LittleEndian.PutUint32(record[4:], crc32.Update(uint32(offset), castagnoli, record[8:]))
	return append(record, payload...), len(record)
}

// recordPrefix is the fixed part of a record. Nothing in it is trusted until decodeRecord succeeds.
type recordPrefix []byte

func (p recordPrefix) getHeaderEnd() int64 {
	return recordPrefixBytes + int64(binary.LittleEndian.Uint32(p[8:]))
}

func (p recordPrefix) getSize() int64 {
	return p.getHeaderEnd() + int64(binary.LittleEndian.Uint32(p[12:]))
}

func (p recordPrefix) getSyncedOffset() int64 { return int64(binary.LittleEndian.Uint32(p[20:])) }

// readRecord reads the record at offset, which must end by limit.
func readRecord(file io.ReaderAt, offset, limit int64) ([]byte, error) {
	prefix := make(recordPrefix, recordPrefixBytes)
	if limit-offset < recordPrefixBytes {
		return nil, fmt.Errorf("%w: truncated record", codec.ErrMalformed)
	}
	if _, err := file.ReadAt(prefix, offset); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(prefix) != recordMagic || prefix.getSize() > min(limit-offset, maxRecordBytes) {
		return nil, fmt.Errorf("%w: invalid record prefix", codec.ErrMalformed)
	}
	record := make([]byte, prefix.getSize())
	_, err := file.ReadAt(record, offset)
	return record, err
}

// decodeRecord decodes a whole record, or one that is cut off after its header. The result aliases record.
func decodeRecord(record []byte, offset int64) (*commit, error) {
	if len(record) < recordPrefixBytes || recordPrefix(record).getHeaderEnd() > int64(len(record)) {
		return nil, fmt.Errorf("%w: truncated record header", codec.ErrMalformed)
	}
	headerEnd := recordPrefix(record).getHeaderEnd()
	if binary.LittleEndian.Uint32(record[4:]) != crc32.Update(uint32(offset), castagnoli, record[8:headerEnd]) {
		return nil, fmt.Errorf("%w: record header checksum mismatch", codec.ErrMalformed)
	}
	payload := record[headerEnd:]
	if len(payload) > 0 && binary.LittleEndian.Uint32(record[16:]) != crc32.Checksum(payload, castagnoli) && !defect.IsEnabled(defect.NoPayloadChecksum) {
		return nil, fmt.Errorf("%w: record payload checksum mismatch", codec.ErrMalformed)
	}
	reader, c := codec.NewReader(record[recordPrefixBytes:headerEnd]), &commit{}
	if reader.Bool() {
		c.local = reader.Bool()
		c.merged = &LogPack{First: reader.Uint()}
		c.merged.Pack = pack.ReadHeader(reader)
		c.merged.Payload, c.merged.ExternalPositions = payload, make([]uint64, c.merged.ExternalCount)
		for i := range c.merged.ExternalPositions {
			c.merged.ExternalPositions[i] = c.merged.First - reader.Uint()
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
		c.mutations = append(c.mutations, mutation{key, value})
	}
	return c, reader.Finish()
}

// readCommit reads a record and decodes what applyCommit needs.
func readCommit(file io.ReaderAt, offset, limit int64) (*commit, recordPrefix, error) {
	record, err := readRecord(file, offset, limit)
	// Recovery gives up on an unreadable record for good, so one failed read must not decide that.
	for attempt := 1; attempt < maxReadAttempts && isUnreadable(err); attempt++ {
		record, err = readRecord(file, offset, limit)
	}
	if err != nil {
		return nil, nil, err
	}
	c, err := decodeRecord(record, offset)
	if err == nil && c.merged != nil {
		err = errors.Join(c.merged.DecodeLinks(), c.merged.DecodeKeys())
	}
	return c, record, err
}

// findCommit returns the first valid record from *offset on and advances past it, or returns nil at limit.
func findCommit(file io.ReaderAt, offset *int64, limit int64) (*commit, recordPrefix, error) {
	magic, sector := binary.LittleEndian.AppendUint32(nil, recordMagic), make([]byte, sectorBytes)
	for *offset < limit {
		c, record, err := readCommit(file, *offset, limit)
		if err == nil {
			*offset += int64(len(record))
			return c, record, nil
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

// isUnreadable reports whether err is how the operating system reports a bad sector.
func isUnreadable(err error) bool {
	const windowsErrorCRC = syscall.Errno(23)
	return errors.Is(err, syscall.EIO) || runtime.GOOS == "windows" && errors.Is(err, windowsErrorCRC)
}

// isDamage tells lost bytes from a failure that leaves them intact, such as too many open files.
func isDamage(err error) bool {
	return errors.Is(err, codec.ErrMalformed) || errors.Is(err, io.EOF) || isUnreadable(err)
}

package record

import (
	"bytes"
	"fmt"
	"hash/crc32"
)

// Write IDs that name no recorded write.
const (
	// BulkWriteID marks values of the initial dataset and of imports, which are not recorded one by one.
	BulkWriteID = "bulk"
	// CorruptWriteID stands for a value that EncodeValue did not produce for its key.
	CorruptWriteID = "corrupt"
)

const (
	valueOpening = `{"write":"`
	// checksumFieldBytes is the length of the checksum and its closing quote and comma.
	checksumFieldBytes = 10
)

// EncodeValue returns document with writeID and a checksum as its first field, so
// that a reader can identify and validate the value without the record. The
// first byte of document is dropped; a JSON object stays a JSON object.
func EncodeValue(key, writeID string, document []byte) []byte {
	body := document[1:]
	value := make([]byte, 0, len(valueOpening)+len(writeID)+1+checksumFieldBytes+len(body))
	value = fmt.Appendf(value, `%s%s/%08x",`, valueOpening, writeID, computeChecksum(key, writeID, body))
	return append(value, body...)
}

// DecodeWriteID returns the write ID in value, or CorruptWriteID.
func DecodeWriteID(key string, value []byte) string {
	rest, hasOpening := bytes.CutPrefix(value, []byte(valueOpening))
	idBytes, rest, _ := bytes.Cut(rest, []byte("/"))
	if !hasOpening || len(rest) < checksumFieldBytes {
		return CorruptWriteID
	}
	writeID := string(idBytes)
	expected := fmt.Sprintf(`%08x",`, computeChecksum(key, writeID, rest[checksumFieldBytes:]))
	if string(rest[:checksumFieldBytes]) != expected {
		return CorruptWriteID
	}
	return writeID
}

func computeChecksum(key, writeID string, body []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(key+"\x00"+writeID)), crc32.IEEETable, body)
}

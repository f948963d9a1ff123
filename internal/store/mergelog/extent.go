package mergelog

import (
	"fmt"
	"io"
	"math"

	"github.com/norvane/dagkv/internal/codec"
)

// A crash can leave any sector of the last fsync unwritten, and so an invalid last record alone does
// not distinguish a torn write from damage. A segment therefore has one of two things for each record:
//
//   - A copy in another sector, under the same fsync. One valid instance is enough to replay the record,
//     and two invalid ones are a torn write. Copies fill extents, which precede their records in the file.
//   - A seal, which a second fsync makes durable before the record is visible. An invalid record below
//     the seal is damaged. This serves large records from peers, which can send them again.
//
// A segment of format 1 has no extent, no copy and no seal.
const (
	// maxCopiedRecordBytes is the size up to which a copy is cheaper than a second fsync.
	maxCopiedRecordBytes = 16 << 10
	// An extent has the size of all earlier copies in its segment, up to this or a small disk's lower limit, or else that of its one copy.
	maxPreallocationBytes = 256 << 10
	// sealOffset lies between the first extent frame and its extent. The seal is overwritten in place, within one sector.
	sealOffset = atomicWriteBytes
	// headerCopyOffset follows the copy of the first extent frame.
	headerCopyOffset = sectorBytes + 2*markerBytes
)

// needsCopy is false for a large local record, whose blocks the journal has.
func needsCopy(record *Record, size int) bool {
	return record.PrecedesJournal || size <= maxCopiedRecordBytes
}

func alignToSector(offset int64) int64 { return (offset + sectorBytes - 1) &^ (sectorBytes - 1) }

// getExtentStart returns the start of the extent whose frame is at offset. The first copy there is that of the frame.
func getExtentStart(offset int64) int64 { return alignToSector(offset + markerBytes) }

// getFirstRecordCopy returns the offset of the first copy of a record in the extent whose frame is at offset.
func getFirstRecordCopy(offset int64) int64 {
	if offset == fileHeaderBytes {
		return headerCopyOffset + markerBytes + fileHeaderBytes
	}
	return getExtentStart(offset) + 2*markerBytes
}

// readCopy returns the bytes for originalOffset that the copy frame at copyOffset holds.
func readCopy(file io.ReaderAt, copyOffset, originalOffset int64) ([]byte, error) {
	found, err := readFrame(file, copyOffset, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	if found.getKind() != kindCopy || found.getOffsetField() != originalOffset {
		return nil, fmt.Errorf("%w: offset %d has no copy of offset %d", codec.ErrMalformed, copyOffset, originalOffset)
	}
	return found.getPayload(), nil
}

// readSeal returns the length of a segment that is known to be durable, or 0.
func readSeal(file io.ReaderAt) (int64, error) {
	seal, err := readFrame(file, sealOffset, sealOffset+markerBytes)
	if err == nil && seal.getKind() == kindSeal {
		return seal.getOffsetField(), nil
	}
	if isDamage(err) {
		return 0, nil
	}
	return 0, err
}

func writeSeal(file io.WriterAt, durableLength int64) error {
	_, err := file.WriteAt(encodeMarker(nil, kindSeal, nil, sealOffset, durableLength), sealOffset)
	return err
}

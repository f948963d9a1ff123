package mergelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/layout"
)

// FileKind says what wrote a log file.
type FileKind uint8

// The kinds of log files.
const (
	// SegmentFile receives new records.
	SegmentFile FileKind = iota
	// PackFile replaces the segments of a checkpoint, and has the number of the first.
	PackFile
	// RepairFile replaces one damaged pack, and has its first log position as the number.
	RepairFile
	// OrphanFile holds salvaged blocks outside the log.
	OrphanFile
)

// FileID names a file of records.
type FileID struct {
	Number uint64
	Kind   FileKind
}

// GetName gives a repair file a name that sorts first, since it is always older than the checkpoint.
func (id FileID) GetName() string {
	return fmt.Sprintf([...]string{"%010d.log", "%010d.pack", "0-%015d.pack", "%010d.pack"}[id.Kind], id.Number)
}

// A log file is a header, then frames. The header of a segment gives the valid length of the previous
// one, so a torn or failed tail is never truncated in place, and each run of the process starts a new segment.
const (
	fileMagic = "dagkvlog"
	// fileHeaderBytes covers the magic, the previous length and a CRC-32C.
	fileHeaderBytes = 8 + 8 + 4
)

// Files is a directory of log files.
type Files struct{ layout.Directory }

// GetPath returns the path of the file id.
func (f Files) GetPath(id FileID) string { return f.Join(id.GetName()) }

func (f Files) open(name string) (file vfs.File, size int64, err error) {
	if file, err = f.FS.Open(f.Join(name)); err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// CreateFile returns a writer of a durable, empty log file.
func (f Files) CreateFile(id FileID, previousLength int64) (Writer, error) {
	writer, err := f.createFile(id.GetName(), previousLength)
	writer.id = id
	return writer, err
}

func encodeFileHeader(previousLength int64) []byte {
	header := binary.LittleEndian.AppendUint64([]byte(fileMagic), uint64(previousLength))
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))
}

func (f Files) createFile(name string, previousLength int64) (Writer, error) {
	file, err := f.FS.Create(f.Join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return Writer{}, err
	}
	if _, err = file.Write(encodeFileHeader(previousLength)); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = f.Sync()
	}
	if err != nil {
		return Writer{}, errors.Join(err, file.Close())
	}
	return Writer{
		file: file, previousLength: previousLength, offset: fileHeaderBytes, next: fileHeaderBytes, sealedEnd: new(int64),
		preallocationBytes: maxPreallocationBytes,
	}, nil
}

// readSegmentHeader returns the valid length of the previous segment, from the header or else from its copy.
func readSegmentHeader(file io.ReaderAt) (previousLength int64, isFromCopy bool, err error) {
	header := make([]byte, fileHeaderBytes)
	if _, err = file.ReadAt(header, 0); err == nil {
		previousLength, err = decodeFileHeader(header)
	}
	if !isDamage(err) {
		return previousLength, false, err
	}
	header, copyError := readCopy(file, headerCopyOffset, 0)
	if copyError != nil {
		return 0, false, selectError(err, copyError)
	}
	previousLength, err = decodeFileHeader(header)
	return previousLength, true, err
}

// selectError returns the damage of an original, unless the read of its copy failed for a reason that may pass.
func selectError(damage, copyError error) error {
	if isDamage(copyError) {
		return damage
	}
	return copyError
}

func decodeFileHeader(header []byte) (int64, error) {
	if len(header) != fileHeaderBytes || string(header[:8]) != fileMagic || binary.LittleEndian.Uint32(header[16:]) != crc32.Checksum(header[:16], castagnoli) {
		return 0, fmt.Errorf("%w: invalid segment header", codec.ErrMalformed)
	}
	return int64(binary.LittleEndian.Uint64(header[8:])), nil
}

// ListSegments returns the numbers of the segments from first on, in ascending order.
func (f Files) ListSegments(first uint64) (numbers []uint64, err error) {
	names, err := f.List()
	for _, name := range names {
		if number, isSegment := ParseSegmentName(name); isSegment && number >= first {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// ParseSegmentName returns the number of the segment whose file is name.
func ParseSegmentName(name string) (number uint64, isSegment bool) {
	_, err := fmt.Sscanf(name, "%d.log", &number)
	return number, err == nil && name == (FileID{Number: number}).GetName()
}

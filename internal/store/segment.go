package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
)

// A segment is a log file: a header, then records. The header gives the valid
// length of the previous segment, so a torn or failed tail is never truncated
// in place, and each run of the process starts a new segment.
const (
	segmentMagic       = "dagkvlog"
	segmentHeaderBytes = 8 + 8 + 4 // magic, previous length, CRC-32C
	// maxRetainedBufferBytes keeps one large record from pinning its buffer.
	maxRetainedBufferBytes = 1 << 20
)

// fileID names a log file. A checkpoint may rewrite segments into one repacked file.
type fileID struct {
	number   uint64
	repacked bool
}

func (s *Store) getLogDirectory() string { return s.getPath(logDirectoryName) }

func (s *Store) getLogPath(file fileID) string {
	extension := "log"
	if file.repacked {
		extension = "pack"
	}
	return s.fs.PathJoin(s.getLogDirectory(), fmt.Sprintf("%010d.%s", file.number, extension))
}

// location is where a pack of the merge log is on disk.
type location struct {
	positions       Range
	file            fileID
	offset          int64
	headerEnd, size int
	// rawSize is the uncompressed payload size. Only a memtable holds it.
	rawSize int
}

func (l location) appendValue(buffer []byte) []byte {
	return codec.AppendUints(codec.AppendBool(buffer, l.file.repacked),
		l.file.number, l.positions.First, l.positions.End, uint64(l.offset), uint64(l.headerEnd), uint64(l.size))
}

func decodeLocation(value []byte) (location, error) {
	reader := codec.NewReader(value)
	var l location
	l.file.repacked, l.file.number = reader.Bool(), reader.Uint()
	l.positions = Range{reader.Uint(), reader.Uint()}
	l.offset, l.headerEnd, l.size = int64(reader.Uint()), reader.Count(maxRecordBytes), reader.Count(maxRecordBytes)
	return l, reader.Finish()
}

// logWriter appends records to one file.
type logWriter struct {
	id fileID
	// file is nil until the first record. offset is then the valid length of the previous segment.
	file   vfs.File
	offset int64
	buffer []byte
}

// createLogFile returns a writer of a durable, empty log file.
func (s *Store) createLogFile(id fileID, previousLength int64) (logWriter, error) {
	file, err := s.fs.Create(s.getLogPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return logWriter{}, err
	}
	header := binary.LittleEndian.AppendUint64([]byte(segmentMagic), uint64(previousLength))
	header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))
	if _, err = file.Write(header); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = fileutil.SyncDirectory(s.fs, s.getLogDirectory())
	}
	if err != nil {
		return logWriter{}, errors.Join(err, file.Close())
	}
	return logWriter{id: id, file: file, offset: segmentHeaderBytes}, nil
}

// readSegmentHeader returns the valid length of the previous segment.
func readSegmentHeader(file io.ReaderAt) (int64, error) {
	header := make([]byte, segmentHeaderBytes)
	if _, err := file.ReadAt(header, 0); err != nil {
		return 0, err
	}
	if string(header[:8]) != segmentMagic || binary.LittleEndian.Uint32(header[16:]) != crc32.Checksum(header[:16], castagnoli) {
		return 0, fmt.Errorf("%w: invalid segment header", codec.ErrMalformed)
	}
	return int64(binary.LittleEndian.Uint64(header[8:])), nil
}

// write writes the record of c at the end of the valid data, without advancing
// it: after a failure, the next record overwrites the partial one.
func (w *logWriter) write(c *commit, syncedOffset int64) (location, error) {
	record, headerEnd := encodeRecord(w.buffer, c, w.offset, syncedOffset)
	if cap(record) <= maxRetainedBufferBytes {
		w.buffer = record
	}
	_, err := w.file.WriteAt(record, w.offset)
	return makeLocation(c, w.id, w.offset, headerEnd, len(record)), err
}

func makeLocation(c *commit, file fileID, offset int64, headerEnd, size int) location {
	at := location{file: file, offset: offset, headerEnd: headerEnd, size: size}
	if c.merged != nil {
		at.positions, at.rawSize = c.merged.Range(), c.merged.RawSize()
	}
	return at
}

// close ends the segment. The next record starts a new one.
func (w *logWriter) close() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file = nil
	w.id.number++
	return file.Close()
}

package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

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
	// Small records overwrite zeros, which spares their fsync a change of the file's size
	// and so a journal commit. The zeros grow with a series of small records up to paddingBytes, and replay as a torn tail.
	paddingBytes         = 256 << 10
	maxPaddedRecordBytes = 16 << 10
)

// fileKind says what wrote a log file.
type fileKind uint8

const (
	segmentFile fileKind = iota
	// packFile replaces the segments of a checkpoint, and has the number of the first.
	packFile
	// repairFile replaces one damaged pack, and has its first log position as the number.
	repairFile
	orphanFile
)

// fileID names a file of records.
type fileID struct {
	number uint64
	kind   fileKind
}

// getName gives a repair file a name that sorts first, since it is always older than the checkpoint.
func (id fileID) getName() string {
	return fmt.Sprintf([...]string{"%010d.log", "%010d.pack", "0-%015d.pack", "%010d.pack"}[id.kind], id.number)
}

func (s *Store) getLogDirectory() string { return s.getPath(logDirectoryName) }

func (s *Store) getLogPath(file fileID) string {
	if file.kind == orphanFile {
		return s.getPath(orphanDirectoryName, file.getName())
	}
	return s.getPath(logDirectoryName, file.getName())
}

func (s *Store) openLogFile(path string) (file vfs.File, size int64, err error) {
	if file, err = s.fs.Open(path); err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// removeSegments removes checkpointed segments, now or in a later call. The caller holds checkpointMutex.
func (s *Store) removeSegments(first, end uint64) {
	for number := first; number < end; number++ {
		s.obsoleteSegments = append(s.obsoleteSegments, number)
	}
	if len(s.obsoleteSegments) == 0 || s.syncIndex() != nil {
		return
	}
	// Windows does not remove a file that a reader has open.
	s.obsoleteSegments = slices.DeleteFunc(s.obsoleteSegments, func(number uint64) bool {
		err := s.fs.Remove(s.getLogPath(fileID{number: number}))
		return err == nil || errors.Is(err, fs.ErrNotExist)
	})
}

// syncIndex precedes whatever relies on the durability of an index run. Maintenance retries a failure.
func (s *Store) syncIndex() error {
	err := s.index.Sync()
	if err != nil {
		s.background.requestMaintenance()
	}
	return err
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
	return codec.AppendUints(buffer, uint64(l.file.kind),
		l.file.number, l.positions.First, l.positions.End, uint64(l.offset), uint64(l.headerEnd), uint64(l.size))
}

func decodeLocation(value []byte) (location, error) {
	reader := codec.NewReader(value)
	var l location
	l.file.kind, l.file.number = fileKind(reader.Count(int(repairFile))), reader.Uint()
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
	// paddedEnd follows the zeros that were written ahead of the records.
	paddedEnd int64
	// smallRecordBytes counts from the last large pack from a peer, since the next one would overwrite the zeros.
	smallRecordBytes int64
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
		err = fileutil.SyncDirectory(s.fs, s.fs.PathDir(s.getLogPath(id)))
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
	if w.id.kind == segmentFile && len(record) <= maxPaddedRecordBytes {
		w.writePadding(int64(len(record)))
	} else if !c.local {
		w.smallRecordBytes = 0
	}
	_, err := w.file.WriteAt(record, w.offset)
	return makeLocation(c, w.id, w.offset, headerEnd, len(record)), err
}

func (w *logWriter) writePadding(recordSize int64) {
	if w.smallRecordBytes += recordSize; w.offset+recordSize > w.paddedEnd {
		w.paddedEnd = w.offset + min(w.smallRecordBytes, paddingBytes)
		_, _ = w.file.WriteAt(make([]byte, w.paddedEnd-w.offset), w.offset) // Without the zeros, the record extends the file.
	}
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

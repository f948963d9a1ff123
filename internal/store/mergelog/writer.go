package mergelog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/fileutil"
)

const (
	// maxRetainedBufferBytes keeps one large record from pinning its buffer.
	maxRetainedBufferBytes = 1 << 20
	// Small records overwrite zeros, so their fsync changes no file size and needs no journal commit.
	// The padding grows with a series of small records up to paddingBytes, and replay treats it as a torn tail.
	paddingBytes         = 256 << 10
	maxPaddedRecordBytes = 16 << 10
)

// Writer appends records to one file.
type Writer struct {
	id FileID
	// file is nil until the first record. offset is then the valid length of the previous segment.
	file   vfs.File
	offset int64
	buffer []byte
	// paddedEnd follows the zeros that were written ahead of the records.
	paddedEnd int64
	// smallRecordBytes counts from the last large pack from a peer, since the next one would overwrite the zeros.
	smallRecordBytes int64
}

// NewSegmentWriter returns a closed writer for the segment number, whose predecessor needs no replay.
func NewSegmentWriter(number uint64) Writer { return Writer{id: FileID{Number: number}} }

// ID returns the file that is open, or else the next segment.
func (w *Writer) ID() FileID { return w.id }

// Offset returns the valid length of the open file, or else of the previous segment.
func (w *Writer) Offset() int64 { return w.offset }

// IsOpen reports whether Write may be called.
func (w *Writer) IsOpen() bool { return w.file != nil }

// Advance adds the record that Write returned at to the valid length.
func (w *Writer) Advance(at Location) { w.offset += int64(at.Size) }

// Append is Write and Advance for a file that is synced once, when it is complete.
func (w *Writer) Append(record *Record) (Location, error) {
	at, err := w.Write(record, 0)
	w.Advance(at)
	return at, err
}

// Write writes record at the end of the valid data, without advancing
// it: after a failure, the next record overwrites the partial one.
func (w *Writer) Write(record *Record, syncedOffset int64) (Location, error) {
	encoded, headerEnd := encodeRecord(w.buffer, record, w.offset, syncedOffset)
	if cap(encoded) <= maxRetainedBufferBytes {
		w.buffer = encoded
	}
	if w.id.Kind == SegmentFile && len(encoded) <= maxPaddedRecordBytes {
		w.writePadding(int64(len(encoded)))
	} else if !record.IsLocal {
		w.smallRecordBytes = 0
	}
	_, err := w.file.WriteAt(encoded, w.offset)
	return makeLocation(record, w.id, w.offset, headerEnd, len(encoded)), err
}

func (w *Writer) writePadding(recordSize int64) {
	w.smallRecordBytes += recordSize
	if w.offset+recordSize > w.paddedEnd {
		w.paddedEnd = w.offset + min(w.smallRecordBytes, paddingBytes)
		_, _ = w.file.WriteAt(make([]byte, w.paddedEnd-w.offset), w.offset) // Without the zeros, the record extends the file.
	}
}

// Close ends the segment. The next record starts a new one.
func (w *Writer) Close() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file = nil
	w.id.Number++
	return file.Close()
}

// Finish makes the open file, if any, durable and closes it.
func (w *Writer) Finish() error {
	if w.file == nil {
		return nil
	}
	return errors.Join(w.file.Sync(), w.Close())
}

// Syncer makes the records of one segment durable. It may be used concurrently with Writer.Write.
type Syncer struct{ file vfs.File }

// GetSyncer returns the Syncer of the open file. It is valid until Close.
func (w *Writer) GetSyncer() Syncer { return Syncer{w.file} }

// Sync must not be retried after a failure, since a failed fsync may have dropped its pages.
func (s Syncer) Sync() error {
	if defect.IsEnabled(defect.NoFsync) {
		return nil
	}
	err := s.file.SyncData()
	if err == nil && fileutil.IsDeleted(s.file) {
		return errors.New("its file has been deleted")
	}
	return err
}

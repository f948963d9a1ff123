package mergelog

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// Replayer receives the records that follow a checkpoint.
type Replayer interface {
	// StartSegment precedes the records of the segment number.
	StartSegment(number uint64)
	// GetEnd returns the log position that the next merged pack must have.
	GetEnd() uint64
	Apply(record *Record, at Location)
}

// ReplayResult is where a replay ended.
type ReplayResult struct {
	// Writer is closed, and continues the log after the last replayed record.
	Writer Writer
	// Damage ended the replay early. Records that were durable may follow it.
	Damage error
}

// Replay passes the records from firstSegment on to target. A lastLength above 0 is the known durable length of the last segment.
func (f Files) Replay(firstSegment uint64, lastLength int64, target Replayer) (ReplayResult, error) {
	result := ReplayResult{Writer: NewSegmentWriter(firstSegment)}
	numbers, err := f.ListSegments(firstSegment)
	if err != nil {
		return result, err
	}
	// previousLengths[i] is the valid length of the segment before the i-th one.
	var previousLengths []int64
	for i := range numbers {
		id := FileID{Number: firstSegment + uint64(i)}
		previousLength, isEmpty, err := f.inspectSegment(id)
		if err == nil {
			previousLengths = append(previousLengths, previousLength)
			continue
		}
		if !isDamage(err) && !errors.Is(err, fs.ErrNotExist) {
			return result, err
		}
		// The last segment may have been torn as it was created.
		if !isEmpty || i+1 < len(numbers) {
			result.Damage = fmt.Errorf("%w: %s: %w", ErrDamaged, f.GetPath(id), err)
		}
		break
	}
	for i := range previousLengths {
		length := lastLength
		if i+1 < len(previousLengths) {
			length = previousLengths[i+1]
		}
		id := result.Writer.id
		target.StartSegment(id.Number)
		err := f.replaySegment(&result.Writer, length, target)
		result.Writer.id.Number++
		if err == nil {
			continue
		}
		err = fmt.Errorf("replay %s: %w", f.GetPath(id), err)
		if !errors.Is(err, ErrDamaged) {
			return result, err
		}
		result.Damage = err
		break
	}
	return result, nil
}

// inspectSegment reads a segment's header. isEmpty says that the file has no room for a record.
func (f Files) inspectSegment(id FileID) (previousLength int64, isEmpty bool, err error) {
	file, size, err := f.open(id.GetName())
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	previousLength, err = readSegmentHeader(file)
	return previousLength, size <= FileHeaderBytes, err
}

// replaySegment applies the records of segment writer.id, and sets writer.offset to their
// end. If length is 0 the segment may have a torn tail, and ends at its first invalid record.
func (f Files) replaySegment(writer *Writer, length int64, target Replayer) error {
	// Windows flushes only a file that is open for writing.
	file, err := f.FS.OpenReadWrite(f.GetPath(writer.id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	limit := length
	if length == 0 {
		// A killed process leaves records in the page cache. They are about to become visible.
		info, err := file.Stat()
		if err = errors.Join(err, file.SyncData(), f.Sync()); err != nil {
			return fmt.Errorf("%w: %w", ErrStorage, err)
		}
		limit = info.Size()
	}
	for writer.offset = FileHeaderBytes; writer.offset < limit; {
		offset := writer.offset
		record, encoded, err := readRecord(file, offset, limit)
		if err != nil && !isDamage(err) {
			return err
		}
		if err != nil && length == 0 && !fileutil.IsUnreadable(err) {
			if isTorn, err := isTornTail(file, offset, limit); isTorn || err != nil {
				return err
			}
		}
		if err == nil && record.Merged != nil && record.Merged.First != target.GetEnd() {
			err = fmt.Errorf("its log position is %d, expected %d", record.Merged.First, target.GetEnd())
		}
		if err != nil {
			return fmt.Errorf("%w: record at offset %d: %w", ErrDamaged, offset, err)
		}
		target.Apply(record, makeLocation(record, writer.id, offset, int(encoded.getHeaderEnd()), len(encoded)))
		writer.offset += int64(len(encoded))
	}
	return nil
}

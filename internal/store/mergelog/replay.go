package mergelog

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	// RestoredCount is the number of damaged or torn frames and headers that were taken from their copies.
	RestoredCount int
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
		previousLength, isEmpty, err := f.inspectSegment(id, &result)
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
		err := f.replaySegment(&result, length, target)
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
func (f Files) inspectSegment(id FileID, result *ReplayResult) (previousLength int64, isEmpty bool, err error) {
	file, size, err := f.open(id.GetName())
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	previousLength, isFromCopy, err := readSegmentHeader(file)
	if err == nil && isFromCopy {
		result.RestoredCount++
		_ = f.restore(Location{File: id}, encodeFileHeader(previousLength)) // The copy stays readable.
	}
	return previousLength, size <= fileHeaderBytes, err
}

// replaySegment applies the records of segment result.Writer.id, and sets result.Writer.offset
// to their end. If length is 0 the segment may have a torn tail, and ends at its first invalid record.
func (f Files) replaySegment(result *ReplayResult, length int64, target Replayer) error {
	// Windows flushes only a file that is open for writing.
	file, err := f.FS.OpenReadWrite(f.GetPath(result.Writer.id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	s := segmentReplay{result: result, file: file, limit: length, mayBeTorn: length == 0}
	if s.mayBeTorn {
		// A killed process leaves records in the page cache. They are about to become visible.
		info, err := file.Stat()
		if err = errors.Join(err, file.SyncData(), f.Sync()); err != nil {
			return fmt.Errorf("%w: %w", ErrStorage, err)
		}
		s.limit = info.Size()
	}
	if err := s.applyRecords(target); err != nil {
		return err
	}
	if s.mayBeTorn {
		if err := s.rewriteUnsynced(); err != nil {
			return err
		}
		s.completeLastSync()
	}
	if s.hasWritten {
		_ = file.SyncData() // Each record has one durable instance without it.
	}
	return nil
}

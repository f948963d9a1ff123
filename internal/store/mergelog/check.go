package mergelog

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// discardingReplayer follows only the log positions.
type discardingReplayer struct{ end uint64 }

func (*discardingReplayer) StartSegment(uint64) {}

func (r *discardingReplayer) GetEnd() uint64 { return r.end }

func (r *discardingReplayer) Apply(record *Record, _ Location) {
	if record.Merged != nil {
		r.end = record.Merged.Range().End
	}
}

// LogEnd is the end of the records that a Writer has advanced past.
type LogEnd struct {
	// endSegment follows the last segment, whose valid length is lastLength.
	endSegment uint64
	lastLength int64
}

// GetLogEnd may run concurrently with Write.
func (w *Writer) GetLogEnd() LogEnd {
	if w.IsOpen() {
		return LogEnd{w.id.Number + 1, w.offset}
	}
	return LogEnd{w.id.Number, w.offset}
}

// CheckSegments returns ErrDamaged if a replay from firstSegment, at log position firstPosition, would not reach end.
// Unlike a read by position, it covers the records without blocks. No segment may be removed meanwhile.
func (f Files) CheckSegments(firstSegment, firstPosition uint64, end LogEnd) error {
	target := &discardingReplayer{firstPosition}
	for number := firstSegment; number < end.endSegment; number++ {
		result, length := ReplayResult{Writer: NewSegmentWriter(number)}, end.lastLength
		_, _, err := f.inspectSegment(result.Writer.id, &result)
		if err == nil && number+1 < end.endSegment {
			length, _, err = f.inspectSegment(FileID{Number: number + 1}, &result)
		}
		if err == nil {
			err = f.replaySegment(&result, max(length, fileHeaderBytes), target)
		}
		if !errors.Is(err, ErrDamaged) && (isDamage(err) || errors.Is(err, fs.ErrNotExist)) {
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", f.GetPath(result.Writer.id), err)
		}
	}
	return nil
}

// CheckFile returns ErrDamaged if a frame of the file name, outside its extents, is invalid and is not a torn tail.
func (f Files) CheckFile(name string) error {
	file, size, err := f.open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	for offset := int64(fileHeaderBytes); offset < size; {
		found, err := readFrame(file, offset, size)
		if isDamage(err) && !fileutil.IsUnreadable(err) {
			// A zeroed sector looks like a torn write, unless a valid frame follows it.
			next := offset
			later, searchError := findFrame(file, &next, size)
			if isTorn, tailError := isTornTail(file, offset, size); isTorn && later == nil || searchError != nil || tailError != nil {
				return errors.Join(searchError, tailError)
			}
		}
		if isDamage(err) {
			return fmt.Errorf("%w: %s: record at offset %d: %w", ErrDamaged, f.Join(name), offset, err)
		}
		if err != nil {
			return err
		}
		if offset += int64(len(found)); found.getKind() == kindExtent {
			offset = max(offset, found.getOffsetField())
		}
	}
	return nil
}

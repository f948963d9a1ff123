package mergelog

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// segmentReplay reads the records of one segment in order. It ignores the failure of a write that only restores redundancy.
type segmentReplay struct {
	result    *ReplayResult
	file      vfs.File
	limit     int64
	mayBeTorn bool
	// copyOffset is where the next record has its copy, if it needs one. It is 0 in a segment of format 1.
	copyOffset  int64
	uncopiedEnd int64
	// unsynced are the records with a copy whose fsync no later record confirms.
	unsynced []Location
	// syncedEnd is the length that a record proves to be durable. mergedEnd follows the last record with blocks.
	syncedEnd, mergedEnd int64
	hasWritten           bool
	// extents are in file order. Their unused parts may have no disk blocks.
	extents []byteRange
}

// byteRange is the file offsets from start up to but excluding end.
type byteRange struct{ start, end int64 }

func (s *segmentReplay) applyRecords(target Replayer) error {
	writer := &s.result.Writer
	writer.offset = fileHeaderBytes
	// The valid length never ends with an extent, since a crash may have left the file shorter than that.
	for offset := writer.offset; offset < s.limit; {
		found, err := s.readFrame(offset)
		if err != nil && !isDamage(err) {
			return err
		}
		if err != nil && s.mayBeTorn {
			if isEnd, err := s.isEndOfLog(offset, err); isEnd || err != nil {
				return err
			}
		}
		if err == nil && found.getKind() == kindExtent && found.getOffsetField() > offset {
			s.extents = append(s.extents, byteRange{getExtentStart(offset), found.getOffsetField()})
			s.copyOffset, offset = getFirstRecordCopy(offset), found.getOffsetField()
			continue
		}
		if err == nil {
			err = s.applyRecord(target, found, offset)
		}
		if err != nil {
			return fmt.Errorf("%w: record at offset %d: %w", ErrDamaged, offset, err)
		}
		offset += int64(len(found))
		writer.offset = offset
	}
	return nil
}

// isEndOfLog reports whether the last segment ends at offset, where readFrame has returned damage.
func (s *segmentReplay) isEndOfLog(offset int64, damage error) (bool, error) {
	if !fileutil.IsUnreadable(damage) {
		return isTornTail(s.file, offset, s.limit)
	}
	if len(s.extents) == 0 {
		return false, nil // A segment of format 1 has no copy and no seal.
	}
	isEnd, err := wasNeverDurable(s.file, offset, s.limit, byteRange{s.copyOffset, s.extents[len(s.extents)-1].end})
	if isDamage(err) {
		return false, nil
	}
	return isEnd, err
}

func (s *segmentReplay) applyRecord(target Replayer, found frame, offset int64) error {
	record, err := decodeForMerge(found)
	if err != nil {
		return err
	}
	if record.Merged != nil && record.Merged.First != target.GetEnd() {
		return fmt.Errorf("its log position is %d, expected %d", record.Merged.First, target.GetEnd())
	}
	at := makeLocation(record, s.result.Writer.id, offset, found)
	s.syncedEnd = max(s.syncedEnd, found.getOffsetField())
	if record.Merged != nil {
		s.mergedEnd = offset + int64(at.Size)
	}
	for len(s.unsynced) > 0 && s.unsynced[0].Offset < found.getOffsetField() {
		s.unsynced = s.unsynced[1:]
	}
	if s.copyOffset > 0 && needsCopy(record, at.Size) {
		at.CopyOffset = s.copyOffset
		s.copyOffset += markerBytes + int64(at.Size)
		s.unsynced = append(s.unsynced, at)
	} else if s.copyOffset > 0 && !record.IsLocal {
		s.uncopiedEnd = offset + int64(at.Size)
	}
	target.Apply(record, at)
	return nil
}

// readFrame returns the frame at offset. It restores an invalid one from the copy of a record or of an extent frame.
func (s *segmentReplay) readFrame(offset int64) (frame, error) {
	found, damage := readFrame(s.file, offset, s.limit)
	if !isDamage(damage) {
		return found, damage
	}
	for _, copyOffset := range []int64{s.copyOffset, getExtentStart(offset)} {
		original, err := readCopy(s.file, copyOffset, offset)
		if err != nil && !isDamage(err) {
			return nil, err
		}
		if err == nil && frame(original).check(offset) == nil {
			s.result.RestoredCount++
			s.write(bytes.Clone(original), offset)
			return original, nil
		}
	}
	return nil, damage
}

// rewriteUnsynced makes the records durable whose fsync no later record confirms. After a failed fsync
// they are in the page cache and count as clean, so another fsync would succeed without writing them.
func (s *segmentReplay) rewriteUnsynced() error {
	err := s.rewriteRange(s.syncedEnd, s.result.Writer.offset)
	for _, at := range s.unsynced {
		if err == nil && at.CopyOffset < s.syncedEnd {
			err = s.rewriteRange(at.CopyOffset, at.CopyOffset+markerBytes+int64(at.Size))
		}
	}
	if err == nil {
		err = s.file.SyncData()
	}
	// Records without blocks confirm no write, so they must not prevent a start on a full copy-on-write file system.
	if err != nil && s.mergedEnd > s.syncedEnd && !s.isOnDevice(err) {
		return fmt.Errorf("%w: rewrite the records from offset %d: %w", ErrStorage, s.syncedEnd, err)
	}
	return nil
}

// isOnDevice reports whether the last records read the same without the page cache, after their rewrite has failed with cause.
// Where the cache cannot be evicted, it trusts the start's fsync only on a full disk.
func (s *segmentReplay) isOnDevice(cause error) bool {
	hashRecords := func() (uint32, error) {
		digest := crc32.New(castagnoli)
		_, err := io.Copy(digest, io.NewSectionReader(s.file, s.syncedEnd, s.result.Writer.offset-s.syncedEnd))
		return digest.Sum32(), err
	}
	cached, cachedError := hashRecords()
	if s.file.SyncData() != nil {
		return false
	}
	if !fileutil.EvictCleanPages(s.file) {
		return errors.Is(cause, syscall.ENOSPC)
	}
	stored, err := hashRecords()
	return stored == cached && errors.Join(cachedError, err) == nil
}

// rewriteRange skips bad sectors, since the replay has read another instance of their records.
func (s *segmentReplay) rewriteRange(offset, end int64) error {
	const sectorsPerRead = 64
	return s.rewriteWithBuffer(offset, end, make([]byte, sectorsPerRead*sectorBytes))
}

// rewriteWithBuffer reads up to len(buffer) bytes at a time, a multiple of sectorBytes. It repeats a failed read sector by sector.
func (s *segmentReplay) rewriteWithBuffer(offset, end int64, buffer []byte) error {
	for offset < end {
		readEnd := min(end, offset&^(sectorBytes-1)+int64(len(buffer)))
		count, err := s.file.ReadAt(buffer[:readEnd-offset], offset)
		switch {
		case isDamage(err) && len(buffer) > sectorBytes:
			err = s.rewriteWithBuffer(offset, readEnd, buffer[:sectorBytes])
		case err == nil, isDamage(err):
			err = s.rewriteSectors(buffer[:count], offset)
		}
		if err != nil {
			return err
		}
		offset = readEnd
	}
	return nil
}

// rewriteSectors skips the zeros in an extent, whose rewrite could need free space.
func (s *segmentReplay) rewriteSectors(data []byte, offset int64) error {
	for len(data) > 0 {
		sector := data[:min(int64(len(data)), alignToSector(offset+1)-offset)]
		if bytes.Count(sector, []byte{0}) < len(sector) || !s.isInExtent(offset) {
			if _, err := s.file.WriteAt(sector, offset); err != nil {
				return err
			}
		}
		data, offset = data[len(sector):], offset+int64(len(sector))
	}
	return nil
}

func (s *segmentReplay) isInExtent(offset int64) bool {
	return slices.ContainsFunc(s.extents, func(extent byteRange) bool { return extent.start <= offset && offset < extent.end })
}

// completeLastSync writes the copies and the seal that a crash has interrupted, since their records now become visible.
func (s *segmentReplay) completeLastSync() {
	for _, at := range s.unsynced {
		if _, err := readCopy(s.file, at.CopyOffset, at.Offset); !isDamage(err) {
			continue
		}
		if original, err := readFrame(s.file, at.Offset, s.limit); err == nil {
			s.write(encodeMarker(nil, kindCopy, original, at.CopyOffset, at.Offset), at.CopyOffset)
		}
	}
	if s.uncopiedEnd == 0 {
		return
	}
	if sealedEnd, _ := readSeal(s.file); sealedEnd < s.uncopiedEnd {
		s.hasWritten = true
		_ = writeSeal(s.file, s.result.Writer.offset)
	}
}

func (s *segmentReplay) write(data []byte, offset int64) {
	s.hasWritten = true
	_, _ = s.file.WriteAt(data, offset)
}

package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
)

// loadedState is the last checkpoint plus the log records after it.
type loadedState struct {
	frontier       *frontier
	active, frozen *memtable
	log            logWriter
}

// load reads the checkpoint and replays the segments after it. A lastLength
// above 0 is the known durable length of the open segment.
func (s *Store) load(lastLength int64) (*loadedState, error) {
	loaded, err := s.loadCheckpoint()
	if err != nil {
		return nil, fmt.Errorf("load checkpoint: %w", err)
	}
	// previousLengths[i] is the valid length of the segment before the i-th one.
	var previousLengths []int64
	for number := loaded.active.firstSegment; ; number++ {
		previousLength, exists, err := s.inspectSegment(fileID{number: number})
		if err != nil {
			return nil, err
		}
		if !exists {
			break
		}
		previousLengths = append(previousLengths, previousLength)
	}
	for i := range previousLengths {
		length := lastLength
		if i+1 < len(previousLengths) {
			length = previousLengths[i+1]
		}
		if loaded.frozen == nil && loaded.active.isFull(s.options.MemtableEntries) {
			loaded.active.freeze(loaded.frontier, loaded.log.id.number)
			loaded.frozen, loaded.active = loaded.active, newMemtable(loaded.frontier.end, loaded.log.id.number)
		}
		if err := s.replaySegment(loaded, length); err != nil {
			return nil, fmt.Errorf("replay %s: %w", s.getLogPath(loaded.log.id), err)
		}
		loaded.log.id.number++
	}
	return loaded, nil
}

func (s *Store) loadCheckpoint() (*loadedState, error) {
	f, firstSegment := newFrontier(), uint64(0)
	value, err := s.index.Get([]byte(keyCheckpoint))
	if value != nil {
		reader := codec.NewReader(value)
		firstSegment = reader.Uint()
		firstObsolete := reader.Uint()
		f.readCheckpoint(reader)
		if err = reader.Finish(); err == nil {
			s.removeSegments(firstObsolete, firstSegment)
		}
	}
	for _, prefix := range []string{keyHorizon, keyReplication, keyStaging, string(prefixMissing), string(prefixStagedTip)} {
		err = errors.Join(err, s.index.Visit([]byte(prefix), func(key, value []byte) error {
			f.applyMutation(mutation{string(key), append(present, value...)}) //nolint:gocritic // Makes an empty value non-nil.
			return nil
		}))
	}
	return &loadedState{frontier: f, active: newMemtable(f.end, firstSegment), log: logWriter{id: fileID{number: firstSegment}}}, err
}

// inspectSegment treats a file with a torn header and no records as absent.
func (s *Store) inspectSegment(id fileID) (previousLength int64, exists bool, err error) {
	file, err := s.fs.Open(s.getLogPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, false, err
	}
	previousLength, err = readSegmentHeader(file)
	switch {
	case err == nil:
		return previousLength, true, nil
	case !errors.Is(err, codec.ErrMalformed) && !errors.Is(err, io.EOF):
		return 0, false, err
	case info.Size() <= segmentHeaderBytes:
		return 0, false, nil
	default:
		return 0, false, fmt.Errorf("%w: %s: %w", ErrDamaged, s.getLogPath(id), err)
	}
}

// replaySegment applies the records of segment loaded.log.id. If length is 0
// the segment may have a torn tail, and ends at its first invalid record.
func (s *Store) replaySegment(loaded *loadedState, length int64) error {
	file, err := s.fs.OpenReadWrite(s.getLogPath(loaded.log.id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	limit := length
	if length == 0 {
		// A killed process leaves records in the page cache. They are about to become visible.
		info, err := file.Stat()
		if err = errors.Join(err, file.SyncData(), fileutil.SyncDirectory(s.fs, s.getLogDirectory())); err != nil {
			return err
		}
		limit = info.Size()
	}
	offset := int64(segmentHeaderBytes)
	for offset < limit {
		c, record, err := readCommit(file, offset, limit)
		if err != nil && !errors.Is(err, codec.ErrMalformed) && !errors.Is(err, io.EOF) {
			return err
		}
		if err != nil {
			if length == 0 && !wasSyncedPast(file, offset, limit) {
				break
			}
			return fmt.Errorf("%w: record at offset %d: %w", ErrDamaged, offset, err)
		}
		if c.merged != nil && c.merged.First != loaded.frontier.end {
			return fmt.Errorf("%w: record at offset %d has position %d, expected %d", ErrDamaged, offset, c.merged.First, loaded.frontier.end)
		}
		applyCommit(loaded.frontier, loaded.active, c, makeLocation(c, loaded.log.id, offset, int(record.getHeaderEnd()), len(record)))
		offset += int64(len(record))
	}
	loaded.log.offset = offset
	return nil
}

// readCommit reads a record and decodes what applyCommit needs.
func readCommit(file io.ReaderAt, offset, limit int64) (*commit, recordPrefix, error) {
	record, err := readRecord(file, offset, limit)
	if err != nil {
		return nil, nil, err
	}
	c, err := decodeRecord(record, offset)
	if err == nil && c.merged != nil {
		err = errors.Join(c.merged.DecodeLinks(), c.merged.DecodeKeys())
	}
	return c, record, err
}

// wasSyncedPast tells damage from a torn tail: it reports whether a later valid
// record was written when the invalid one at offset was already durable.
func wasSyncedPast(file io.ReaderAt, offset, limit int64) bool {
	tail := make([]byte, limit-offset)
	size, _ := file.ReadAt(tail, offset) // A short read only shortens the search.
	magic := binary.LittleEndian.AppendUint32(nil, recordMagic)
	for start := 1; start < size; start++ {
		distance := bytes.Index(tail[start:size], magic)
		if distance < 0 {
			break
		}
		start += distance
		if _, record, err := readCommit(file, offset+int64(start), limit); err == nil && record.getSyncedOffset() > offset {
			return true
		}
	}
	return false
}

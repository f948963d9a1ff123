package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/fileutil"
)

// loadedState is the last checkpoint plus the log records after it.
type loadedState struct {
	frontier       *frontier
	active, frozen *memtable
	log            logWriter
	// damage ended the replay early. Records that were durable may follow it.
	damage error
}

// load reads the checkpoint and replays the segments after it. A lastLength
// above 0 is the known durable length of the open segment.
func (s *Store) load(lastLength int64) (*loadedState, error) {
	loaded, err := s.loadCheckpoint()
	if err != nil {
		return nil, fmt.Errorf("load checkpoint: %w", err)
	}
	numbers, err := s.listSegments(loaded.active.firstSegment)
	if err != nil {
		return nil, err
	}
	// previousLengths[i] is the valid length of the segment before the i-th one.
	var previousLengths []int64
	for i := range numbers {
		id := fileID{number: loaded.active.firstSegment + uint64(i)}
		previousLength, isEmpty, err := s.inspectSegment(id)
		if err == nil {
			previousLengths = append(previousLengths, previousLength)
			continue
		}
		if !isDamage(err) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		// The last segment may have been torn as it was created.
		if !isEmpty || i+1 < len(numbers) {
			loaded.damage = fmt.Errorf("%w: %s: %w", ErrDamaged, s.getLogPath(id), err)
		}
		break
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
		if err = s.replaySegment(loaded, length); err != nil {
			err = fmt.Errorf("replay %s: %w", s.getLogPath(loaded.log.id), err)
		}
		if loaded.log.id.number++; errors.Is(err, ErrDamaged) {
			loaded.damage = err
			return loaded, nil
		} else if err != nil {
			return nil, err
		}
	}
	return loaded, nil
}

// listSegments returns the numbers of the segments from first on, in ascending order.
func (s *Store) listSegments(first uint64) (numbers []uint64, err error) {
	names, err := listIfPresent(s.fs, s.getLogDirectory())
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, "%d.log", &number); err == nil && number >= first && name == (fileID{number: number}).getName() {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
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
		if defect.IsEnabled(defect.UnlistedMissingBlock) && prefix == string(prefixMissing) {
			continue
		}
		err = errors.Join(err, s.index.Visit([]byte(prefix), func(key, value []byte) error {
			f.applyMutation(mutation{string(key), append(present, value...)}) // An empty value must not be nil.
			return nil
		}))
	}
	return &loadedState{frontier: f, active: newMemtable(f.end, firstSegment), log: logWriter{id: fileID{number: firstSegment}}}, err
}

// inspectSegment reads a segment's header. isEmpty says that the file has no room for a record.
func (s *Store) inspectSegment(id fileID) (previousLength int64, isEmpty bool, err error) {
	file, size, err := s.openLogFile(s.getLogPath(id))
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	previousLength, err = readSegmentHeader(file)
	return previousLength, size <= segmentHeaderBytes, err
}

// replaySegment applies the records of segment loaded.log.id, and sets loaded.log.offset to their
// end. If length is 0 the segment may have a torn tail, and ends at its first invalid record.
func (s *Store) replaySegment(loaded *loadedState, length int64) error {
	// Windows flushes only a file that is open for writing.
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
			return fmt.Errorf("%w: %w", ErrStorage, err)
		}
		limit = info.Size()
	}
	for loaded.log.offset = segmentHeaderBytes; loaded.log.offset < limit; {
		offset := loaded.log.offset
		c, record, err := readCommit(file, offset, limit)
		if err != nil && !isDamage(err) {
			return err
		}
		if err != nil && length == 0 && !isUnreadable(err) {
			if isTorn, err := isTornTail(file, offset, limit); isTorn || err != nil {
				return err
			}
		}
		if err == nil && c.merged != nil && c.merged.First != loaded.frontier.end {
			err = fmt.Errorf("its log position is %d, expected %d", c.merged.First, loaded.frontier.end)
		}
		if err != nil {
			return fmt.Errorf("%w: record at offset %d: %w", ErrDamaged, offset, err)
		}
		applyCommit(loaded.frontier, loaded.active, c, makeLocation(c, loaded.log.id, offset, int(record.getHeaderEnd()), len(record)))
		loaded.log.offset += int64(len(record))
	}
	return nil
}

// sealLog appends an empty record, which proves that the durable ones before it are not a torn tail.
func (s *Store) sealLog() {
	if s.log.file != nil && s.syncError == nil {
		_, _ = s.log.write(&commit{}, s.syncedOffset.Load()) // The log is complete without it.
	}
}

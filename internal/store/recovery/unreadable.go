package recovery

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A failed read proves nothing about the bytes on the disk. So a file that was not read completely is never removed: it moves
// to layout.UnreadableDirectoryName, with validLengthSeparator and its valid length appended to its name, until it is readable.
const validLengthSeparator = "@"

// The interval between two attempts to read those files doubles between these.
const minRereadInterval, maxRereadInterval = time.Second, time.Hour

func (r *Rebuild) keepUnreadable(source mergelog.Files, name string, validLength int64) error {
	existing, err := r.unreadable.List()
	if err = errors.Join(err, r.unreadable.Create()); err != nil {
		return err
	}
	target := makeUniqueName(fmt.Sprint(name, validLengthSeparator, validLength), existing)
	if err := r.root.FS.Rename(source.Join(name), r.unreadable.Join(target)); err != nil {
		return err
	}
	r.hasUnreadable.Store(true)
	return r.unreadable.Sync()
}

// RemoveFiles removes the directory source, and keeps those of its files that have a bad sector.
func (r *Rebuild) RemoveFiles(source mergelog.Files) error {
	names, err := source.List()
	for i := 0; i < len(names) && err == nil; i++ {
		var badPageCount int
		if badPageCount, err = countBadPages(source, names[i]); err == nil && badPageCount > 0 {
			err = r.keepUnreadable(source, names[i], math.MaxInt64)
		}
	}
	if err != nil {
		return err
	}
	return source.RemoveAll()
}

func countBadPages(source mergelog.Files, name string) (count int, err error) {
	err = visitPages(source.FS, source.Join(name), func(_ []byte, isBad bool) error {
		if isBad {
			count++
		}
		return nil
	})
	return count, err
}

// visitPages calls visit for each page of the file at path, with zeros for one that has a bad sector.
func visitPages(fileSystem vfs.FS, path string, visit func(page []byte, isBad bool) error) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	buffer := make([]byte, fileutil.PageBytes)
	for offset := int64(0); offset < info.Size(); offset += fileutil.PageBytes {
		page := buffer[:min(fileutil.PageBytes, info.Size()-offset)]
		_, err := file.ReadAt(page, offset)
		isBad := fileutil.IsUnreadable(err)
		if isBad {
			clear(page)
		} else if err != nil {
			return err
		}
		if err := visit(page, isBad); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rebuild) listUnreadableFiles() ([]string, error) {
	names, err := r.listNames()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, validLengthSeparator) }), err
}

// HasUnreadableFiles reports whether a file is kept since it could not be read completely.
func (r *Rebuild) HasUnreadableFiles() (bool, error) {
	names, err := r.listUnreadableFiles()
	return len(names) > 0, err
}

// IsRereadDue reports whether DrainUnreadable is due at now, and then schedules the next attempt. One goroutine calls it.
func (r *Rebuild) IsRereadDue(now time.Time) bool {
	return r.hasUnreadable.Load() && r.rereads.IsDue(now)
}

// RereadSchedule spaces the attempts to read unreadable data, at intervals that double. Its zero value is due.
type RereadSchedule struct {
	lastTime time.Time
	interval time.Duration
}

// IsDue reports whether an attempt is due, and then counts it as made.
func (s *RereadSchedule) IsDue(now time.Time) bool {
	if now.Sub(s.lastTime).Abs() < s.interval {
		return false
	}
	s.lastTime, s.interval = now, min(max(2*s.interval, minRereadInterval), maxRereadInterval)
	return true
}

// Reset makes the next attempt due, and restarts the intervals.
func (s *RereadSchedule) Reset() { s.interval = 0 }

// ingestion is one pass over a kept file.
type ingestion struct {
	badPageCount int
	// isErasing says that the pass zeroes the records that it has ingested.
	isErasing bool
}

// DrainUnreadable passes each kept file that has fewer bad pages than before to ingest, which must make its commits durable.
// It removes those that were read completely. With isErasing, it zeroes the ingested records of the others. Calls must not overlap.
func (r *Rebuild) DrainUnreadable(ingest func(records *mergelog.RecordScanner) error, isErasing bool) error {
	names, err := r.listUnreadableFiles()
	for i := 0; i < len(names) && err == nil; i++ {
		err = r.drainFile(names[i], ingest, isErasing)
	}
	return err
}

func (r *Rebuild) drainFile(name string, ingest func(records *mergelog.RecordScanner) error, isErasing bool) (err error) {
	originalName, lengthText, _ := strings.Cut(name, validLengthSeparator)
	var next ingestion
	if next.badPageCount, err = countBadPages(r.unreadable, name); err != nil {
		return err
	}
	if isErasing {
		if next.isErasing, err = r.isUnlinked(originalName); err != nil {
			return err
		}
	}
	last, found := r.ingestions[name]
	if found && next.badPageCount > 0 && next.badPageCount >= last.badPageCount && (last.isErasing || !next.isErasing) {
		return nil
	}
	records, err := r.unreadable.NewScanner(name)
	if err != nil {
		return err
	}
	_, _ = fmt.Sscanf(lengthText, "%d", &records.ValidLength) // Without a length, the whole file is valid.
	switch err = errors.Join(ingest(records), records.Close()); {
	case err != nil:
	case !records.HasUnreadableBytes():
		err = r.root.FS.Remove(r.unreadable.Join(name))
	case next.isErasing:
		err = r.unreadable.ZeroReadFrames(name, records)
	}
	if err == nil {
		r.ingestions[name] = next
	}
	return err
}

// isUnlinked reports whether the kept file that had originalName is certainly no hard link of a file in the log or in a backup.
func (r *Rebuild) isUnlinked(originalName string) (bool, error) {
	isInLog, err := r.log.Contains(strings.TrimRight(originalName, duplicateSuffix))
	links, findError := FindReplaceable(r.root, layout.BackupDirectoryName)
	backupNames, listError := links.Current.List()
	return !isInLog && len(backupNames) == 0, errors.Join(err, findError, listError)
}

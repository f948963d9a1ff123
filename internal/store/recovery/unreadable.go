package recovery

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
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
		if badPageCount, err = countBadPages(source, names[i]); badPageCount > 0 {
			err = r.keepUnreadable(source, names[i], math.MaxInt64)
		}
	}
	if err != nil {
		return err
	}
	return source.RemoveAll()
}

func countBadPages(source mergelog.Files, name string) (count int, err error) {
	file, err := source.FS.Open(source.Join(name))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	page := make([]byte, fileutil.PageBytes)
	for offset := int64(0); offset < info.Size(); offset += fileutil.PageBytes {
		if _, err := file.ReadAt(page, offset); fileutil.IsUnreadable(err) {
			count++
		} else if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
	}
	return count, nil
}

func (r *Rebuild) listUnreadableFiles() ([]string, error) {
	if !r.hasUnreadable.Load() {
		return nil, nil
	}
	names, err := r.unreadable.List()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, validLengthSeparator) }), err
}

// HasUnreadableFiles reports whether a file is kept since it could not be read completely.
func (r *Rebuild) HasUnreadableFiles() (bool, error) {
	names, err := r.listUnreadableFiles()
	return len(names) > 0, err
}

// IsRereadDue reports whether DrainUnreadable is due at now, and then schedules the next attempt. One goroutine calls it.
func (r *Rebuild) IsRereadDue(now time.Time) bool {
	if !r.hasUnreadable.Load() || now.Sub(r.lastReread).Abs() < r.rereadInterval {
		return false
	}
	r.lastReread, r.rereadInterval = now, min(max(2*r.rereadInterval, minRereadInterval), maxRereadInterval)
	return true
}

// DrainUnreadable passes each kept file that has fewer bad pages than before to ingest, which must make its commits durable.
// It removes those that were read completely. Calls must not overlap.
func (r *Rebuild) DrainUnreadable(ingest func(records *mergelog.RecordScanner) error) error {
	names, err := r.listUnreadableFiles()
	for i := 0; i < len(names) && err == nil; i++ {
		var badPageCount int
		if badPageCount, err = countBadPages(r.unreadable, names[i]); err != nil {
			break
		}
		if previousCount, found := r.badPageCounts[names[i]]; found && badPageCount > 0 && badPageCount >= previousCount {
			continue
		}
		if err = r.ingestUnreadable(names[i], ingest); err == nil {
			r.badPageCounts[names[i]] = badPageCount
		}
	}
	return err
}

func (r *Rebuild) ingestUnreadable(name string, ingest func(records *mergelog.RecordScanner) error) error {
	records, err := r.unreadable.NewScanner(name)
	if err != nil {
		return err
	}
	_, lengthText, _ := strings.Cut(name, validLengthSeparator)
	_, _ = fmt.Sscanf(lengthText, "%d", &records.ValidLength) // Without a length, the whole file is valid.
	if err = errors.Join(ingest(records), records.Close()); err != nil || records.HasUnreadableBytes() {
		return err
	}
	return r.root.FS.Remove(r.unreadable.Join(name))
}

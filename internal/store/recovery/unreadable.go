package recovery

import (
	"errors"
	"fmt"
	"io"
	"math"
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
		if err = readWholeFile(source, names[i]); fileutil.IsUnreadable(err) {
			err = r.keepUnreadable(source, names[i], math.MaxInt64)
		}
	}
	if err != nil {
		return err
	}
	return source.RemoveAll()
}

func readWholeFile(source mergelog.Files, name string) error {
	file, err := source.FS.Open(source.Join(name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64))
	return err
}

// IsRereadDue reports whether DrainUnreadable is due at now, and then schedules the next attempt. One goroutine calls it.
func (r *Rebuild) IsRereadDue(now time.Time) bool {
	if !r.hasUnreadable.Load() || now.Sub(r.lastReread).Abs() < r.rereadInterval {
		return false
	}
	r.lastReread, r.rereadInterval = now, min(max(2*r.rereadInterval, minRereadInterval), maxRereadInterval)
	return true
}

// DrainUnreadable passes each kept file that has become readable to ingest, which must make its commits durable, and then removes it.
func (r *Rebuild) DrainUnreadable(ingest func(records *mergelog.RecordScanner) error) error {
	names, err := r.unreadable.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if readWholeFile(r.unreadable, name) != nil {
			continue
		}
		records, err := r.unreadable.NewScanner(name)
		if err != nil {
			return err
		}
		_, lengthText, _ := strings.Cut(name, validLengthSeparator)
		_, _ = fmt.Sscanf(lengthText, "%d", &records.ValidLength) // Without a length, the whole file is valid.
		if err = errors.Join(ingest(records), records.Close()); err == nil && !records.HasUnreadableBytes() {
			err = r.root.FS.Remove(r.unreadable.Join(name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

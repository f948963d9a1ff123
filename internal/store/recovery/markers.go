package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A marker is an empty file in layout.UnreadableDirectoryName whose name says something about the kept files.
// A name stays readable when reads of files fail, and survives a rebuild of the index.
const (
	lostFileFormat     = "lost-%x-%d-%d"
	givenUpFileFormat  = "givenup-%x-%d-%d"
	unerasedFileFormat = "unerased-%d"
)

// listNames returns the kept files and the markers.
func (r *Rebuild) listNames() ([]string, error) {
	if !r.hasUnreadable.Load() {
		return nil, nil
	}
	return r.unreadable.List()
}

// createMarkers durably creates the markers names.
func (r *Rebuild) createMarkers(names []string) error {
	if len(names) == 0 {
		return nil
	}
	if err := r.unreadable.Create(); err != nil {
		return err
	}
	r.hasUnreadable.Store(true)
	for _, name := range names {
		file, err := r.root.FS.Create(r.unreadable.Join(name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	return r.unreadable.Sync()
}

// removeMarkers durably removes the markers names.
func (r *Rebuild) removeMarkers(names []string) error {
	if len(names) == 0 {
		return nil
	}
	var err error
	for i := 0; i < len(names) && err == nil; i++ {
		err = r.root.FS.Remove(r.unreadable.Join(names[i]))
	}
	return errors.Join(err, r.unreadable.Sync())
}

// RemoveAllMarkers is called once no file with read errors remains.
func (r *Rebuild) RemoveAllMarkers() error {
	names, err := r.listNames()
	if err != nil {
		return err
	}
	return r.removeMarkers(slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, validLengthSeparator) }))
}

// FindUnerasedTime returns the argument of SaveUnerasedTime, or 0.
func (r *Rebuild) FindUnerasedTime() (unixNanoseconds int64, err error) {
	names, err := r.listNames()
	for _, name := range names {
		if _, err := fmt.Sscanf(name, unerasedFileFormat, &unixNanoseconds); err == nil {
			return unixNanoseconds, nil
		}
	}
	return 0, err
}

// SaveUnerasedTime durably records when a kept file first outlasted an erasure.
func (r *Rebuild) SaveUnerasedTime(unixNanoseconds int64) error {
	return r.createMarkers([]string{fmt.Sprintf(unerasedFileFormat, unixNanoseconds)})
}

// RemoveUnerasedTime undoes SaveUnerasedTime.
func (r *Rebuild) RemoveUnerasedTime() error {
	unixNanoseconds, err := r.FindUnerasedTime()
	if unixNanoseconds == 0 {
		return err
	}
	return r.removeMarkers([]string{fmt.Sprintf(unerasedFileFormat, unixNanoseconds)})
}

package recovery

import (
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A marker is an empty file in layout.UnreadableDirectoryName whose name says something about the kept files.
// A name stays readable when reads of files fail, and survives a rebuild of the index.
const (
	lostFileFormat       = "lost-%x-%d-%d"
	givenUpFileFormat    = "givenup-%x-%d-%d"
	supersededFileFormat = "superseded-%x-%d"
	unerasedFileFormat   = "unerased-%d"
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

// SupersededTimes maps the hash of a key to the latest time of a version that a reissued write had superseded, and that the store lacked.
type SupersededTimes map[uint64]uint64

func hashKey(key []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(key)
	return hash.Sum64()
}

// Add includes the versions of key up to versionTime.
func (t SupersededTimes) Add(key []byte, versionTime uint64) {
	t[hashKey(key)] = max(t[hashKey(key)], versionTime)
}

// Contains reports whether t includes the version of key with versionTime.
func (t SupersededTimes) Contains(key []byte, versionTime uint64) bool {
	latest, found := t[hashKey(key)]
	return found && versionTime <= latest
}

// ListSupersededTimes returns the union of the arguments of AddSupersededTimes.
func (r *Rebuild) ListSupersededTimes() (SupersededTimes, error) {
	names, err := r.listNames()
	times := make(SupersededTimes)
	for _, name := range names {
		var keyHash, versionTime uint64
		if _, err := fmt.Sscanf(name, supersededFileFormat, &keyHash, &versionTime); err == nil {
			times[keyHash] = max(times[keyHash], versionTime)
		}
	}
	return times, err
}

// AddSupersededTimes durably saves times.
func (r *Rebuild) AddSupersededTimes(times SupersededTimes) error {
	var names []string
	for keyHash, versionTime := range times {
		names = append(names, fmt.Sprintf(supersededFileFormat, keyHash, versionTime))
	}
	slices.Sort(names)
	return r.createMarkers(names)
}

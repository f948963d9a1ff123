// Package watermark detects, without a peer, that a data directory is a copy or has been rolled back.
//
// A watermark is an empty directory, the anchor, and an empty file whose name has the length of the durable log and the
// anchor's fileutil.Stamp. As the log grows, a new watermark replaces the last one. Whatever then restores older
// files either leaves a watermark that is ahead of the log, or has to create an old anchor again, with another stamp.
// A directory cannot be hard-linked, and a name cannot be torn or be changed by a damaged data sector.
package watermark

import (
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/norvane/dagkv/internal/fileutil"
)

// DirectoryName is the subdirectory of a data directory that holds its watermarks.
const DirectoryName = "watermark"

// Verdict is what the watermarks say about the other files of a data directory.
type Verdict uint8

// The results of Tracker.Check.
const (
	// Absent is a directory without a watermark: a new one, a restored backup, or one of format 1.
	Absent Verdict = iota
	// Current is the directory as this device's last run left it.
	Current
	// Truncated is that directory with a shorter log, as after a rebuild or a restore of the log alone.
	Truncated
	// Stale is a copy, a rollback, or another device's directory.
	Stale
)

// mark is the name of a watermark's file.
type mark struct {
	anchorName string
	end        uint64
	stamp      fileutil.Stamp
	deviceHash uint32
}

// markFormat starts with the 8 characters of anchorName.
const markFormat = "%8s_%d_%d_%d_%d_%d"

func (m mark) getName() string {
	return fmt.Sprintf(markFormat, m.anchorName, m.end, m.stamp.Inode, m.stamp.BirthNanos, m.stamp.ChangeNanos, m.deviceHash)
}

func parseMark(name string) (m mark, isValid bool) {
	_, err := fmt.Sscanf(name, markFormat, &m.anchorName, &m.end, &m.stamp.Inode, &m.stamp.BirthNanos, &m.stamp.ChangeNanos, &m.deviceHash)
	return m, err == nil && name == m.getName()
}

// Tracker reads and writes the watermarks of one data directory, whose lock its user holds. It is not safe for concurrent use.
type Tracker struct {
	directory  string
	deviceHash uint32
	// recordedEnd is the log length of the only watermark, if isRecorded.
	recordedEnd uint64
	isRecorded  bool
}

// NewTracker returns the tracker of the device deviceName in dataDirectory.
func NewTracker(dataDirectory, deviceName string) *Tracker {
	return NewTrackerAt(filepath.Join(dataDirectory, DirectoryName), deviceName)
}

// NewTrackerAt is NewTracker with the watermarks in directory, a subdirectory of the data directory.
func NewTrackerAt(directory, deviceName string) *Tracker {
	return &Tracker{directory: directory, deviceHash: crc32.ChecksumIEEE([]byte(deviceName))}
}

// Check compares the watermarks with a log of length end. highestEnd is the greatest length that one of them has.
func (t *Tracker) Check(end uint64) (verdict Verdict, highestEnd uint64, err error) {
	t.isRecorded = false
	entries, err := os.ReadDir(t.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Absent, 0, err
	}
	hasCopiedAnchor := false
	// A crash during Record leaves the previous watermark beside any part of the new one, so one intact watermark suffices.
	for _, entry := range entries {
		m, isValid := parseMark(entry.Name())
		if !isValid {
			continue
		}
		stamp, err := fileutil.ReadStamp(filepath.Join(t.directory, m.anchorName))
		switch {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return Absent, 0, err
		case err == nil && m.deviceHash == t.deviceHash && m.stamp.IsSameFile(stamp):
			verdict, m.stamp.LacksBirthTime = Current, stamp.LacksBirthTime
			t.recordedEnd, t.isRecorded = m.end, stamp == m.stamp && len(entries) == 2
		case verdict == Absent:
			verdict = Stale
			fallthrough
		default:
			hasCopiedAnchor = hasCopiedAnchor || err == nil
		}
		highestEnd = max(highestEnd, m.end)
	}
	switch {
	case highestEnd <= end:
	case verdict == Current && !hasCopiedAnchor:
		verdict = Truncated
	default:
		verdict = Stale
	}
	return verdict, highestEnd, nil
}

// Record makes a log of length end, which must be durable, the current one. It writes nothing if that is recorded already.
func (t *Tracker) Record(end uint64) error {
	if t.isRecorded && t.recordedEnd == end {
		return nil
	}
	t.isRecorded = false
	if err := t.createDirectory(); err != nil {
		return fmt.Errorf("record the watermark: %w", err)
	}
	previous, err := os.ReadDir(t.directory)
	if err == nil {
		err = t.createMark(end)
	}
	if err != nil {
		return fmt.Errorf("record the watermark: %w", err)
	}
	// A watermark that a power loss brings back is an older one of the same directory, which Check accepts.
	for _, entry := range previous {
		err = errors.Join(err, os.RemoveAll(filepath.Join(t.directory, entry.Name())))
	}
	t.recordedEnd, t.isRecorded = end, err == nil
	return err
}

// createDirectory does not create the data directory, which may have been deleted under a running node.
func (t *Tracker) createDirectory() error {
	err := os.Mkdir(t.directory, 0o700)
	if err == nil {
		return fileutil.SyncDirectory(fileutil.Disk, filepath.Dir(t.directory))
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func (t *Tracker) createMark(end uint64) (err error) {
	m := mark{anchorName: rand.Text()[:8], end: end, deviceHash: t.deviceHash}
	anchorPath := filepath.Join(t.directory, m.anchorName)
	if err := os.Mkdir(anchorPath, 0o700); err != nil {
		return err
	}
	m.stamp, err = fileutil.ReadStamp(anchorPath)
	if err == nil {
		err = os.WriteFile(filepath.Join(t.directory, m.getName()), nil, 0o600)
	}
	if err != nil {
		return errors.Join(err, os.Remove(anchorPath))
	}
	return errors.Join(fileutil.SyncDirectory(fileutil.Disk, anchorPath), fileutil.SyncDirectory(fileutil.Disk, t.directory))
}

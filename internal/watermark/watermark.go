// Package watermark detects, without a peer, that a data directory is a copy or has been rolled back.
//
// A watermark is an empty directory, the anchor, and an empty file whose name has the length of the durable log and the
// anchor's fileutil.Stamp. As the log grows, a new watermark replaces the last one. Whatever then restores older
// files either leaves a watermark that is ahead of the log, or has to create an old anchor again, with another stamp.
// Two anchors take turns under ever new names, so that a watermark costs two renames, and can precede each view that a node shows.
// A directory cannot be hard-linked, and a name cannot be torn or be changed by a damaged data sector.
package watermark

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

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

// markFormat starts with the 8 characters of anchorName. A generation of 0 is omitted, as in the names of earlier releases.
const markFormat, zeroGenerationSuffix = "%8s_%d_%d_%d_%d_%d_%d", "_0"

func (m mark) getName() string {
	name := fmt.Sprintf(markFormat, m.anchorName, m.end, m.stamp.Inode, m.stamp.BirthNanos, m.stamp.ChangeNanos, m.deviceHash, m.stamp.Generation)
	return strings.TrimSuffix(name, zeroGenerationSuffix)
}

// getSpareName returns the name of the next anchor.
func (m mark) getSpareName() string {
	number, _ := strconv.ParseUint(m.anchorName, 16, 32) // An anchor of an earlier release has no spare.
	return formatAnchorName(uint32(number) + 1)
}

func formatAnchorName(number uint32) string { return fmt.Sprintf("%08x", number) }

func parseMark(name string) (m mark, isValid bool) {
	_, err := fmt.Sscanf(name+zeroGenerationSuffix, markFormat, &m.anchorName, &m.end, &m.stamp.Inode, &m.stamp.BirthNanos, &m.stamp.ChangeNanos, &m.deviceHash, &m.stamp.Generation)
	return m, err == nil && name == m.getName()
}

// Tracker reads and writes the watermarks of one data directory, whose lock its user holds.
type Tracker struct {
	directory  string
	deviceHash uint32

	mutex sync.Mutex
	// latest is the only watermark, if isRecorded. Otherwise its end is the length that is yet to be recorded.
	latest     mark
	isRecorded bool
	// needsSync says that a power loss may restore an earlier watermark.
	needsSync bool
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
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRecorded = false
	entries, err := os.ReadDir(t.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Absent, 0, err
	}
	hasCopiedAnchor := false
	// A crash during recreate leaves the previous watermark beside any part of the new one, so one intact watermark suffices.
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
			isSpare := func(entry fs.DirEntry) bool { return entry.Name() == m.getSpareName() }
			t.latest, t.isRecorded = m, stamp == m.stamp && len(entries) == 3 && slices.ContainsFunc(entries, isSpare)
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

// Record is Advance and Sync.
func (t *Tracker) Record(end uint64) error {
	t.Advance(end)
	return t.Sync()
}

// Advance makes a log of length end, which must be durable, the current one. That outlasts a kill, and after Sync a power loss.
// It writes nothing if end is recorded already, and leaves a failure to Sync.
func (t *Tracker) Advance(end uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isRecorded && t.latest.end != end {
		t.isRecorded, t.needsSync = t.swapAnchors(end) == nil, true
	}
	t.latest.end = end
}

// swapAnchors leaves an intact watermark after each step.
func (t *Tracker) swapAnchors(end uint64) (err error) {
	rename := func(from, to string) error {
		return os.Rename(filepath.Join(t.directory, from), filepath.Join(t.directory, to))
	}
	previous, next := t.latest, mark{anchorName: t.latest.getSpareName(), end: end, deviceHash: t.deviceHash}
	if next.stamp, err = fileutil.ReadStamp(filepath.Join(t.directory, next.anchorName)); err != nil {
		return err
	}
	if err := rename(previous.getName(), next.getName()); err != nil {
		return err
	}
	t.latest = next
	return rename(previous.anchorName, next.getSpareName())
}

// Sync makes the last Advance durable. Its fsync does not delay the next one.
func (t *Tracker) Sync() (err error) {
	t.mutex.Lock()
	if !t.isRecorded {
		err = t.recreate()
	}
	needsSync := t.needsSync
	t.needsSync = false
	t.mutex.Unlock()
	if needsSync && err == nil {
		err = fileutil.SyncDirectory(fileutil.Disk, t.directory)
	}
	if err == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.needsSync = true
	return fmt.Errorf("record the watermark: %w", err)
}

// recreate durably replaces all entries with a watermark of latest.end and its spare anchor.
func (t *Tracker) recreate() error {
	if err := t.createDirectory(); err != nil {
		return err
	}
	previous, err := os.ReadDir(t.directory)
	if err == nil {
		err = t.createMark()
	}
	if err != nil {
		return err
	}
	// A watermark that a power loss brings back is an older one of the same directory, which Check accepts.
	for _, entry := range previous {
		err = errors.Join(err, os.RemoveAll(filepath.Join(t.directory, entry.Name())))
	}
	err = errors.Join(err, os.Mkdir(filepath.Join(t.directory, t.latest.getSpareName()), 0o700))
	t.isRecorded = err == nil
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

func (t *Tracker) createMark() (err error) {
	m := mark{anchorName: formatAnchorName(rand.Uint32()), end: t.latest.end, deviceHash: t.deviceHash}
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
	t.latest = m
	return errors.Join(fileutil.SyncDirectory(fileutil.Disk, anchorPath), fileutil.SyncDirectory(fileutil.Disk, t.directory))
}

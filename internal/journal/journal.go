// Package journal keeps this device's own blocks until peers have them, and records which peers do. It is independent of the store.
//
// The blocks of a device form one sequence, so each has a number, from 1 on. A run is the blocks of one writer.
// A peer's confirmation is one number, which its next count replaces. See "A device's own writes" in docs/architecture.md.
package journal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
)

// Journal is safe for concurrent use.
type Journal struct {
	fileSystem                  vfs.FS
	directory, controlDirectory string
	recordFile                  *control.File

	// fileMutex serializes the I/O on the segments and on recordFile. It is taken before mutex.
	fileMutex sync.Mutex
	// writers are the segments that accept appends, oldest first. Reserve has promised reservedBytes of each half of the last one.
	writers       []*segmentWriter
	reservedBytes int
	lastHalfBytes int
	lastSegmentID uint64
	// lastRead has the blocks from the one that FindRef has last read from a segment.
	lastRead []block.Ref

	// confirmationMutex serializes the changes of confirmations, and guards confirmationFile. It is taken before fileMutex.
	confirmationMutex sync.Mutex
	confirmationFile  confirmationFile

	// mutex guards the rest, and is never held during I/O. The list of segments changes under fileMutex too.
	mutex sync.Mutex
	record
	confirmations map[string]Confirmation
	revision      uint64
	// pending are the added packs that no segment has yet.
	pending []*pack.Pack
	// recent has the last added blocks, oldest first.
	recent   []block.Ref
	progress atomic.Pointer[Progress]
	// isAdoptionUnsaved says that a start would lack the runs of Adopt.
	isAdoptionUnsaved atomic.Bool
}

// Open reads the journal of dataDirectory, whose lock the caller holds. It reads only the segments that the last run has left open.
// It fails only for a read error that is not a bad sector, and never for a failed write.
func Open(fileSystem vfs.FS, dataDirectory string) (_ *Journal, err error) {
	j := &Journal{
		fileSystem: fileSystem, directory: fileSystem.PathJoin(dataDirectory, layout.JournalDirectoryName),
		controlDirectory: fileSystem.PathJoin(dataDirectory, control.DirectoryName), confirmations: make(map[string]Confirmation),
	}
	if j.recordFile, err = control.Open(fileSystem, j.controlDirectory, recordName, recordSpareBytes); err != nil {
		return nil, err
	}
	if j.record, err = decodeRecord(j.recordFile.Get()); err != nil {
		return nil, fmt.Errorf("read control file %s: %w", recordName, err)
	}
	if j.recordFile.IsLost() {
		j.loss.LostCount = 1 // The record may have had a report, or the only trace of a destroyed block.
	}
	if err := errors.Join(j.loadSegments(), j.loadConfirmations()); err != nil {
		return nil, err
	}
	j.updateProgress()
	_ = j.saveRecord() // The next start reads the same segments again.
	return j, nil
}

// loadSegments drops the listed segments without a file, and adds the files that the record does not list.
func (j *Journal) loadSegments() error {
	for _, listed := range j.segments {
		j.lastSegmentID = max(j.lastSegmentID, listed.id)
	}
	j.lastSegmentID = slices.Max(append([]uint64{j.lastSegmentID}, j.heldIDs...))
	names, err := j.fileSystem.List(j.directory)
	if fileutil.IsUnreadable(err) {
		return nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("list the journal: %w", err)
	}
	slices.Sort(names)
	j.segments = slices.DeleteFunc(j.segments, func(listed *segment) bool {
		_, exists := slices.BinarySearch(names, listed.getName())
		return !exists
	})
	listedIDs := make(map[uint64]bool)
	for _, listed := range j.segments {
		listedIDs[listed.id] = true
	}
	for _, name := range names {
		id, isSegment := parseSegmentName(name)
		if j.lastSegmentID = max(j.lastSegmentID, id); strings.HasSuffix(name, ".tmp") {
			_ = j.fileSystem.Remove(j.getPath(name)) // Its original is intact.
		}
		if !isSegment || listedIDs[id] {
			continue
		}
		// Its last frames may be in the page cache alone, so it counts as damaged until it is written again.
		found := &segment{id: id, needsRewrite: true}
		j.segments = append(j.segments, found)
		packs, err := j.readSegment(found)
		if err != nil {
			return err
		}
		for _, p := range packs {
			j.extendRun(getLastRef(p))
		}
	}
	return nil
}

func (j *Journal) getPath(name string) string { return j.fileSystem.PathJoin(j.directory, name) }

// Close makes all blocks and confirmations durable.
func (j *Journal) Close() error {
	err := errors.Join(j.Sync(), j.saveConfirmations())
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	j.closeWriters()
	return errors.Join(err, j.saveRecord())
}

// LinkFiles adds the journal, without its loss report, to the new dataDirectory of a backup.
func (j *Journal) LinkFiles(dataDirectory string) error {
	if err := j.Sync(); err != nil {
		return err
	}
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	j.closeWriters()
	j.mutex.Lock()
	saved := j.record
	saved.loss = Loss{}
	contents := map[string][]byte{recordName: saved.encode(), confirmationsName: j.encodeConfirmations()}
	j.mutex.Unlock()
	for _, name := range []string{recordName, confirmationsName} {
		file, err := control.Open(j.fileSystem, j.fileSystem.PathJoin(dataDirectory, control.DirectoryName), name, 0)
		if err == nil {
			err = file.Save(contents[name])
		}
		if err != nil {
			return err
		}
	}
	directory := j.fileSystem.PathJoin(dataDirectory, layout.JournalDirectoryName)
	err := j.fileSystem.MkdirAll(directory, 0o700)
	for _, linked := range j.segments {
		if err == nil && !linked.isUnreadable {
			err = fileutil.LinkOrCopy(j.fileSystem, j.getPath(linked.getName()), j.fileSystem.PathJoin(directory, linked.getName()))
		}
	}
	return err
}

func getLastRef(p *pack.Pack) block.Ref { return p.GetBlockLink(p.Len() - 1).Ref() }

package journal

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
)

const (
	// The halves of a run's segments double from minHalfBytes, up to smallHalfBytes, or to room for framesPerSegment frames within maxHalfBytes.
	minHalfBytes, smallHalfBytes, maxHalfBytes = 8 << 10, 256 << 10, 4 << 20
	framesPerSegment                           = 16
	// maxSmallFrameBytes is the size up to which writing a frame's space twice costs less than a change of the file's metadata.
	maxSmallFrameBytes = 64 << 10
	// maxRecentBlocks limits Journal.recent and Journal.lastRead.
	maxRecentBlocks = pack.MaxBlocks
)

// segmentWriter appends to a segment that this run has created, so no torn frame is ever overwritten.
type segmentWriter struct {
	*segment
	file vfs.File
	// offset follows the last frame of the first half.
	halfBytes, offset int
	// allocatedBytes of each half have been written, and so have their space.
	allocatedBytes int
}

// Reserve allocates the space that Sync needs for p, and at most maxSpareBytes more. It precedes the commit of p to the log.
func (j *Journal) Reserve(p *pack.Pack, maxSpareBytes int64) error {
	if err := j.saveAdoption(); err != nil {
		return err
	}
	size := EstimateFrameBytes(p)
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	if len(j.writers) == 0 || j.reservedBytes+size > j.writers[len(j.writers)-1].halfBytes {
		halfBytes := min(max(2*j.lastHalfBytes, minHalfBytes), max(framesPerSegment*size, smallHalfBytes), maxHalfBytes, size+int(min(maxSpareBytes/2, maxHalfBytes)))
		if err := j.createSegment(max(halfBytes, size), size); err != nil && (halfBytes <= size || j.createSegment(size, size) != nil) {
			return err
		}
	}
	if err := j.writers[len(j.writers)-1].allocate(j.reservedBytes+size, false); err != nil {
		if fileutil.IsUnreadable(err) {
			j.closeWriters() // A new segment avoids a bad sector.
		}
		return fmt.Errorf("allocate journal space: %w", err)
	}
	j.reservedBytes += size
	return nil
}

// allocate writes zeros up to end in both halves. A frame overwrites them before its fsync, so they never reach the disk.
func (w *segmentWriter) allocate(end int, isForSmallFrames bool) (err error) {
	end = min(alignToPage(end), w.halfBytes)
	for half := 0; half < 2 && end > w.allocatedBytes; half++ {
		zeros, offset := make([]byte, end-w.allocatedBytes), int64(half*w.halfBytes+w.allocatedBytes)
		if isForSmallFrames {
			err = fileutil.WriteByPage(w.file, zeros, offset)
		} else {
			_, err = w.file.WriteAt(zeros, offset)
		}
		if err != nil {
			return err
		}
	}
	w.allocatedBytes = max(w.allocatedBytes, end)
	return nil
}

// createSegment adds a writer. It allocates a segment for small frames at once, which spares each fsync a change of the metadata.
func (j *Journal) createSegment(halfBytes, frameBytes int) (err error) {
	j.lastSegmentID++
	writer := &segmentWriter{segment: &segment{id: j.lastSegmentID, isOpen: true}, halfBytes: alignToPage(halfBytes)}
	path := j.getPath(writer.getName())
	if j.lastHalfBytes == 0 || len(j.writers) == 0 {
		err = fileutil.MakeDirectory(j.fileSystem, j.directory)
	}
	if err == nil {
		writer.file, err = j.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		if frameBytes <= maxSmallFrameBytes {
			err = writer.allocate(writer.halfBytes, true)
		} else {
			_, err = writer.file.WriteAt([]byte{0}, int64(2*writer.halfBytes-1))
		}
		if err == nil {
			err = fileutil.SyncDirectory(j.fileSystem, j.directory)
		}
		if err != nil {
			_, _ = writer.file.Close(), j.fileSystem.Remove(path) // Otherwise the next start finds it empty.
		}
	}
	if err != nil {
		return fmt.Errorf("create journal segment %s: %w", writer.getName(), err)
	}
	j.writers, j.reservedBytes, j.lastHalfBytes = append(j.writers, writer), 0, writer.halfBytes
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.segments = append(j.segments, writer.segment)
	return nil
}

// Add numbers the blocks of p, which are consecutive ones of one writer and durable in the log. It does no I/O, and Sync stores them.
func (j *Journal) Add(p *pack.Pack) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.extendRun(getLastRef(p))
	j.pending = append(j.pending, p)
	if len(j.recent)+p.Len() > maxRecentBlocks {
		j.recent = slices.Delete(j.recent, 0, max(0, len(j.recent)-min(maxRecentBlocks/2, maxRecentBlocks-p.Len())))
	}
	for i := range p.Len() {
		j.recent = append(j.recent, p.GetBlockLink(i).Ref())
	}
	j.updateProgress()
}

func (j *Journal) listPending() []*pack.Pack {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.pending
}

// Sync makes the added blocks durable. After a failure they stay in memory, and the next call writes them to a new segment.
func (j *Journal) Sync() error {
	if len(j.listPending()) == 0 {
		return nil
	}
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	// A new segment avoids a bad sector.
	if j.writePending() == nil {
		return nil
	}
	return j.writePending()
}

func (j *Journal) writePending() error {
	for pending := j.listPending(); len(pending) > 0; {
		if len(j.writers) == 0 {
			size := 0
			for _, p := range pending {
				size += EstimateFrameBytes(p)
			}
			halfBytes := max(EstimateFrameBytes(pending[0]), min(size, maxHalfBytes))
			// An attempt that cannot fit would take all free space for a moment, at each retry.
			if usage, err := j.fileSystem.GetDiskUsage(j.directory); err == nil && usage.TotalBytes > 0 && usage.AvailBytes < 2*uint64(halfBytes) {
				return fmt.Errorf("a journal segment needs %d bytes, and %d are free: %w", 2*halfBytes, usage.AvailBytes, syscall.ENOSPC)
			}
			if err := j.createSegment(halfBytes, size); err != nil {
				return err
			}
			j.reservedBytes = size
		}
		writer := j.writers[0]
		isFirstFrame := writer.offset == 0
		count, err := writer.writeFrames(pending)
		j.mutex.Lock()
		for _, p := range pending[:count] {
			writer.spans = appendSpan(writer.spans, getSpan(p))
		}
		// The failed segment may have valid frames that its spans omit.
		j.pending, writer.needsRewrite = slices.Clone(j.pending[count:]), err != nil
		j.mutex.Unlock()
		if pending = pending[count:]; len(pending) > 0 {
			j.closeFirstWriter()
		}
		if err != nil {
			return fmt.Errorf("append to journal segment %s: %w", writer.getName(), err)
		}
		if isFirstFrame {
			j.recordFile.Update(j.encodeRecord()) // It lists the previous segment, and shows if this one disappears.
		}
	}
	return nil
}

// writeFrames durably appends the first count of packs, which are all that fit.
func (w *segmentWriter) writeFrames(packs []*pack.Pack) (count int, err error) {
	var halves [2][]byte
	for _, p := range packs {
		frame, digest := encodeFrame(p)
		start := len(halves[0])
		if w.offset+start+len(frame) > w.halfBytes {
			break
		}
		for half := range halves {
			halves[half] = append(halves[half], frame...)
			placeFrame(halves[half][start:], digest, w.id, half*w.halfBytes, w.offset+start)
		}
		count++
	}
	if count == 0 {
		return 0, nil
	}
	w.allocatedBytes = max(w.allocatedBytes, w.offset+len(halves[0]))
	for half, frames := range halves {
		if _, err := w.file.WriteAt(frames, int64(half*w.halfBytes+w.offset)); err != nil {
			return 0, err
		}
	}
	w.offset += len(halves[0])
	if err = w.file.SyncData(); err == nil && fileutil.IsDeleted(w.file) {
		err = errors.New("its file has been deleted")
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

func (j *Journal) closeFirstWriter() {
	writer := j.writers[0]
	_ = writer.file.Close() // The frames in its spans are durable.
	j.writers = slices.Delete(j.writers, 0, 1)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	writer.isOpen = false
}

func (j *Journal) closeWriters() {
	for len(j.writers) > 0 {
		j.closeFirstWriter()
	}
	j.lastHalfBytes = 0
}

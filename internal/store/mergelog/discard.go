package mergelog

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DiscardedTail is the records of a segment whose write or fsync has failed. The next segment's header excludes
// them, but a crash may precede that header, and a checkpoint or damage may remove it.
type DiscardedTail struct {
	File        FileID
	ValidLength int64
	// frames are kept for a retry, since the page cache may have zeros that the disk lacks.
	frames []byteRange
}

// EraseTail durably overwrites the records of tail and their copies. It may be called again after a failure.
func (f Files) EraseTail(tail *DiscardedTail) error {
	if err := f.findDiscardedFrames(tail); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	file, err := f.FS.OpenReadWrite(f.GetPath(tail.File), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Zeros below the seal would count as damage.
	if err = writeSeal(file, tail.ValidLength); err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return f.zeroRanges(tail.File.GetName(), tail.frames)
}

func (f Files) findDiscardedFrames(tail *DiscardedTail) error {
	file, size, err := f.open(tail.File.GetName())
	if err != nil {
		return err
	}
	defer file.Close()
	if tail.frames != nil {
		return nil
	}
	frames := []byteRange{}
	for offset := int64(fileHeaderBytes); ; {
		found, err := findFrame(file, &offset, size)
		start := offset - int64(len(found))
		switch {
		case err != nil:
			return err
		case found == nil:
			tail.frames = frames
			return nil
		case found.getKind() == kindRecord && start >= tail.ValidLength,
			found.getKind() == kindCopy && found.getOffsetField() >= tail.ValidLength:
			frames = append(frames, byteRange{start, offset})
		}
	}
}

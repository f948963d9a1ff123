package files

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// File is an open stored file. It is safe for concurrent use.
type File struct {
	store *Store
	ref   Ref
	// renameMutex is held for writing while rename replaces file, which only reads can run beside.
	renameMutex sync.RWMutex
	file        vfs.File
}

// errSharingViolation is how Windows refuses to rename an open file. A rename never returns that number elsewhere.
const errSharingViolation = syscall.Errno(32)

// Open opens a complete file, also a damaged one. The error wraps fs.ErrNotExist if there is none.
func (s *Store) Open(ref Ref) (*File, error) {
	file, err := s.fs.Open(s.GetPath(ref))
	if err != nil {
		return nil, err
	}
	return &File{store: s, ref: ref, file: file}, nil
}

// Close releases the descriptor.
func (f *File) Close() error { return f.file.Close() }

// rename closes the file meanwhile if the system requires that. If it cannot open it again, later calls fail as on a closed file.
func (f *File) rename(oldPath, newPath string) error {
	fileSystem := f.store.fs
	if err := fileSystem.Rename(oldPath, newPath); !errors.Is(err, errSharingViolation) {
		return err
	}
	f.renameMutex.Lock()
	defer f.renameMutex.Unlock()
	_ = f.file.Close() // It is synced.
	err := fileSystem.Rename(oldPath, newPath)
	if err != nil {
		newPath = oldPath
	}
	file, openError := fileSystem.OpenReadWrite(newPath, vfs.WriteCategoryUnspecified)
	if openError == nil {
		f.file = file
	}
	return errors.Join(err, openError)
}

// ReadAt reads the content without hashing it, for a format with checksums of its own.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	f.renameMutex.RLock()
	defer f.renameMutex.RUnlock()
	return io.NewSectionReader(f.file, 0, f.ref.Size).ReadAt(buffer, offset)
}

// readStored fills buffer from the stored file. A file that is too short is damaged.
func (f *File) readStored(buffer []byte, offset int64) error {
	f.renameMutex.RLock()
	count, err := f.file.ReadAt(buffer, offset)
	f.renameMutex.RUnlock()
	switch {
	case count == len(buffer):
		return nil
	case err == nil, errors.Is(err, io.EOF), fileutil.IsUnreadable(err):
		clear(buffer[count:])
		return fmt.Errorf("%w: %s is unreadable at offset %d", ErrDamaged, f.ref, offset+int64(count))
	default:
		return err
	}
}

// readSegment reads and verifies segment, in buffer if that is large enough. With ErrDamaged it returns what it has read, padded with zeros.
func (f *File) readSegment(segment int, list, buffer []byte) ([]byte, error) {
	start, end := f.ref.getBounds(segment)
	if int64(cap(buffer)) < end-start {
		buffer = make([]byte, end-start)
	}
	buffer = buffer[:end-start]
	if err := f.readStored(buffer, start); err != nil {
		return buffer, err
	}
	hasher := f.ref.newHasher(segment)
	if hasher.Write(buffer); !f.ref.hasExpectedSum(segment, hasher, list) {
		return buffer, fmt.Errorf("%w: %s fails its hash at offset %d", ErrDamaged, f.ref, start)
	}
	return buffer, nil
}

// recordDamage marks the file if err is ErrDamaged, and returns err.
func (f *File) recordDamage(err error) error {
	if errors.Is(err, ErrDamaged) {
		f.store.setFlaw(f.ref, flawDamaged)
	}
	return err
}

// NewReader returns a reader of the content, which verifies each extent before it returns a byte of it.
func (f *File) NewReader() *io.SectionReader {
	return f.newReader(func(int) error { return nil })
}

func (f *File) newReader(waitForExtent func(extent int) error) *io.SectionReader {
	return io.NewSectionReader(&verifyingReader{file: f, waitForExtent: waitForExtent}, 0, f.ref.Size)
}

// verifyingReader is for one goroutine, and for offsets within the content.
type verifyingReader struct {
	file          *File
	waitForExtent func(extent int) error
	list          []byte
	// buffer is empty, or has the verified bytes of extent.
	extent int
	buffer []byte
}

func (r *verifyingReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		position := offset + int64(count)
		if extent := int(position / ExtentBytes); extent != r.extent || len(r.buffer) == 0 {
			if err := r.loadExtent(extent); err != nil {
				r.buffer = r.buffer[:0]
				return count, r.file.recordDamage(err)
			}
		}
		count += copy(buffer[count:], r.buffer[position%ExtentBytes:])
	}
	return count, nil
}

func (r *verifyingReader) loadExtent(extent int) (err error) {
	if err := r.waitForExtent(extent); err != nil {
		return err
	}
	if r.list == nil {
		list, err := r.file.readSegment(r.file.ref.getListSegment(), nil, nil)
		if err != nil {
			return err
		}
		r.list = list
	}
	r.extent = extent
	r.buffer, err = r.file.readSegment(extent, r.list, r.buffer)
	return err
}

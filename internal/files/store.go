package files

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

const (
	// partialSuffix ends the name of a file until its download is complete and durable.
	partialSuffix = ".part"
	// temporaryPrefix begins the name of a Writer's file.
	temporaryPrefix = "unfinished-write-"
	// admissionBytes is how much a Writer writes between two checks of the free space.
	admissionBytes = 1 << 20
)

// writerCount names the files of Writers, one of which may outlive its Store.
var writerCount atomic.Uint64

type flaw int

const (
	flawNone flaw = iota
	flawDamaged
	// flawUnsynced lasts from the rename of a download to the fsync of its directory.
	flawUnsynced
)

// Store is a directory of files, each named by its Ref. Its owner decides which ones to keep. It is safe for concurrent use.
type Store struct {
	fs        vfs.FS
	directory string
	admit     func(byteCount int64) error

	// downloadMutex is held while a download opens or closes its file, and during a removal.
	downloadMutex sync.Mutex
	downloads     map[Ref]*download

	// flawMutex guards flaws, which has the files that have their final name and must not be relied on.
	flawMutex sync.Mutex
	flaws     map[Ref]flaw

	// refused is the last file that a peer has requested in vain, or nil.
	refused atomic.Pointer[Ref]
}

// OpenStore removes what interrupted Writers have left in directory, which need not exist.
// admit may be nil. It returns an error unless the disk has room for byteCount more bytes.
func OpenStore(fileSystem vfs.FS, directory string, admit func(byteCount int64) error) (*Store, error) {
	if admit == nil {
		admit = func(int64) error { return nil }
	}
	s := &Store{fs: fileSystem, directory: directory, admit: admit, downloads: make(map[Ref]*download), flaws: make(map[Ref]flaw)}
	names, err := s.listNames()
	for _, name := range names {
		if strings.HasPrefix(name, temporaryPrefix) {
			_ = s.fs.Remove(s.fs.PathJoin(directory, name)) // The next start tries again.
		}
	}
	return s, err
}

func (s *Store) listNames() ([]string, error) {
	names, err := s.fs.List(s.directory)
	slices.Sort(names)
	return names, ignoreAbsence(err)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// GetPath returns the path of the complete file.
func (s *Store) GetPath(ref Ref) string { return s.fs.PathJoin(s.directory, ref.String()) }

// Has reports whether the file is complete and durable, and not known to be damaged. It uses the disk.
func (s *Store) Has(ref Ref) bool {
	info, err := s.fs.Stat(s.GetPath(ref))
	return err == nil && info.Size() == ref.GetStoredSize() && s.getFlaw(ref) == flawNone
}

// HasBytes reports whether the store has the file or a part of it, intact or not. It uses the disk.
func (s *Store) HasBytes(ref Ref) bool {
	// A download renames the partial file, so that comes first.
	if info, err := s.fs.Stat(s.GetPath(ref) + partialSuffix); err == nil && info.Size() > 0 {
		return true
	}
	_, err := s.fs.Stat(s.GetPath(ref))
	return err == nil
}

// RemoveEmptyPartial deletes the file of a download that has ended before its first byte, and reports whether there was one.
func (s *Store) RemoveEmptyPartial(ref Ref) bool {
	s.downloadMutex.Lock()
	defer s.downloadMutex.Unlock()
	path := s.GetPath(ref) + partialSuffix
	info, err := s.fs.Stat(path)
	return err == nil && info.Size() == 0 && s.downloads[ref] == nil && s.fs.Remove(path) == nil
}

// Entry is a file in a Store.
type Entry struct {
	Ref
	IsPartial bool
}

// List returns the complete and the partly received files, in the order of their IDs.
func (s *Store) List() (entries []Entry, err error) {
	names, err := s.listNames()
	for _, name := range names {
		name, isPartial := strings.CutSuffix(name, partialSuffix)
		if ref, err := ParseRef(name); err == nil {
			entries = append(entries, Entry{ref, isPartial})
		}
	}
	return entries, err
}

// Remove deletes the complete or partly received file, if there is one. An open File stays readable. Sync makes the removal durable.
func (s *Store) Remove(ref Ref) error {
	s.downloadMutex.Lock()
	defer s.downloadMutex.Unlock()
	if d := s.downloads[ref]; d != nil && !d.isComplete.Load() {
		return ErrInUse
	}
	err := errors.Join(ignoreAbsence(s.fs.Remove(s.GetPath(ref))), ignoreAbsence(s.fs.Remove(s.GetPath(ref)+partialSuffix)))
	if err == nil {
		s.setFlaw(ref, flawNone)
	}
	return err
}

// Move gives the complete file to destination, which is on the same file system. After a crash it is in either store.
func (s *Store) Move(ref Ref, destination *Store) error {
	s.downloadMutex.Lock()
	defer s.downloadMutex.Unlock()
	if d := s.downloads[ref]; d != nil && !d.isComplete.Load() {
		return ErrInUse
	}
	if err := fileutil.MakeDirectory(s.fs, destination.directory); err != nil {
		return err
	}
	if err := s.fs.Rename(s.GetPath(ref), destination.GetPath(ref)); err != nil {
		return err
	}
	destination.setFlaw(ref, s.getFlaw(ref))
	s.setFlaw(ref, flawNone)
	_ = destination.Sync() // The move cannot be undone, and a journaling file system needs no fsync to keep one of the names.
	return nil
}

// Sync makes the names of the files, and their removals, durable.
func (s *Store) Sync() error { return ignoreAbsence(fileutil.SyncDirectory(s.fs, s.directory)) }

// Verify reads the whole file. After ErrDamaged, the next Exchange.Fetch repairs it.
func (s *Store) Verify(ref Ref) error {
	file, err := s.Open(ref)
	if err != nil {
		return err
	}
	defer file.Close()
	fileutil.EvictCleanPages(file.file)
	if info, err := file.file.Stat(); err == nil && info.Size() > ref.GetStoredSize() {
		return file.recordDamage(fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, ref, info.Size(), ref.GetStoredSize()))
	}
	_, err = io.Copy(io.Discard, file.NewReader())
	return err
}

// IsDamaged reports whether a read of this process has found damage in the file, which is not yet repaired.
func (s *Store) IsDamaged(ref Ref) bool { return s.getFlaw(ref) == flawDamaged }

// MarkDamaged makes IsDamaged hold for a file that an earlier process has found damaged, or that is gone.
func (s *Store) MarkDamaged(ref Ref) { s.setFlaw(ref, flawDamaged) }

// TakeRefused returns, once, the last file that a peer has requested and no served store could open. It is nil if there is none.
func (s *Store) TakeRefused() *Ref { return s.refused.Swap(nil) }

// ListDamaged returns the files for which IsDamaged holds, in the order of their IDs.
func (s *Store) ListDamaged() []Ref {
	s.flawMutex.Lock()
	defer s.flawMutex.Unlock()
	refs := slices.SortedFunc(maps.Keys(s.flaws), func(a, b Ref) int { return slices.Compare(a.ID[:], b.ID[:]) })
	return slices.DeleteFunc(refs, func(ref Ref) bool { return s.flaws[ref] != flawDamaged })
}

func (s *Store) getFlaw(ref Ref) flaw {
	s.flawMutex.Lock()
	defer s.flawMutex.Unlock()
	return s.flaws[ref]
}

func (s *Store) setFlaw(ref Ref, value flaw) {
	s.flawMutex.Lock()
	defer s.flawMutex.Unlock()
	if s.flaws[ref] = value; value == flawNone {
		delete(s.flaws, ref)
	}
}

// Put durably stores content.
func (s *Store) Put(content []byte) (Ref, error) {
	writer, err := s.Create()
	if err != nil {
		return Ref{}, err
	}
	_, _ = writer.Write(content) // Commit returns the error.
	return writer.Commit()
}

// Writer streams a new file into a Store. Call Commit or Abort.
type Writer struct {
	store   *Store
	path    string
	file    vfs.File
	builder listBuilder
	// admittedSize is the size up to which the disk was found to have room.
	admittedSize int64
	// err is the first failure. It is final.
	err error
}

// Create begins a file.
func (s *Store) Create() (*Writer, error) {
	if err := fileutil.MakeDirectory(s.fs, s.directory); err != nil {
		return nil, err
	}
	path := s.fs.PathJoin(s.directory, fmt.Sprint(temporaryPrefix, writerCount.Add(1)))
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Writer{store: s, path: path, file: file}, nil
}

// Write implements io.Writer.
func (w *Writer) Write(data []byte) (count int, err error) {
	size := w.builder.size + int64(len(data))
	if w.err == nil && size > MaxSize {
		w.err = fmt.Errorf("the file exceeds %d bytes", int64(MaxSize))
	}
	if w.err == nil && size > w.admittedSize {
		w.admittedSize = size + min(size, admissionBytes)
		w.err = w.store.admit(w.admittedSize - w.builder.size)
	}
	if w.err == nil {
		count, w.err = w.file.WriteAt(data, w.builder.size)
		w.builder.add(data)
	}
	return count, w.err
}

// ReadAt reads what has been written, so that a Writer that ends with Abort can serve as a temporary file.
func (w *Writer) ReadAt(buffer []byte, offset int64) (int, error) {
	if w.err != nil {
		return 0, w.err
	}
	return w.file.ReadAt(buffer, offset)
}

// NewReader returns a reader of what has been written.
func (w *Writer) NewReader() io.Reader { return io.NewSectionReader(w, 0, w.builder.size) }

// Sync does the slow part of Commit in advance.
func (w *Writer) Sync() error {
	if w.err == nil {
		w.err = w.file.Sync()
	}
	return w.err
}

// Commit makes the file durable under its name, in place of any earlier copy.
func (w *Writer) Commit() (Ref, error) {
	defer w.Abort()
	ref := w.builder.finish()
	if w.err == nil {
		_, w.err = w.file.WriteAt(w.builder.list, ref.Size)
	}
	if w.Sync() == nil {
		// Windows does not rename an open file.
		w.err, w.file = w.file.Close(), nil
	}
	if w.err == nil {
		w.err = w.store.fs.Rename(w.path, w.store.GetPath(ref))
	}
	if w.err == nil {
		w.err = w.store.Sync()
	}
	if w.err != nil {
		return Ref{}, w.err
	}
	w.store.setFlaw(ref, flawNone)
	return ref, nil
}

// Abort discards the file, unless it is committed. It is idempotent.
func (w *Writer) Abort() {
	if w.file != nil {
		_ = w.file.Close() // The file is unneeded.
	}
	if w.path != "" {
		_ = w.store.fs.Remove(w.path) // The next start tries again.
	}
	w.path, w.file, w.err = "", nil, fs.ErrClosed
}

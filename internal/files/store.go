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
	temporaryPrefix = "tmp-"
	// admissionBytes is how much a Writer writes between two checks of the free space.
	admissionBytes = 1 << 20
)

// Store is a directory of files, each named by its Ref. Its owner decides which ones to keep. It is safe for concurrent use.
type Store struct {
	fs          vfs.FS
	directory   string
	admit       func(byteCount int64) error
	writerCount atomic.Uint64

	// downloadMutex is held while a download opens or closes its file, and during a removal.
	downloadMutex sync.Mutex
	downloads     map[Ref]*download

	damageMutex sync.Mutex
	damaged     map[Ref]bool
}

// OpenStore removes what interrupted Writers have left in directory, which need not exist.
// admit may be nil. It returns an error unless the disk has room for byteCount more bytes.
func OpenStore(fileSystem vfs.FS, directory string, admit func(byteCount int64) error) (*Store, error) {
	if admit == nil {
		admit = func(int64) error { return nil }
	}
	s := &Store{fs: fileSystem, directory: directory, admit: admit, downloads: make(map[Ref]*download), damaged: make(map[Ref]bool)}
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

// Has reports whether the file is complete, and not known to be damaged. It uses the disk.
func (s *Store) Has(ref Ref) bool {
	info, err := s.fs.Stat(s.GetPath(ref))
	return err == nil && info.Size() == ref.GetStoredSize() && !s.IsDamaged(ref)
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
		s.setDamaged(ref, false)
	}
	return err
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
	_, err = io.Copy(io.Discard, file.NewReader())
	return err
}

// IsDamaged reports whether a read of this process has found damage in the file, which is not yet repaired.
func (s *Store) IsDamaged(ref Ref) bool {
	s.damageMutex.Lock()
	defer s.damageMutex.Unlock()
	return s.damaged[ref]
}

// ListDamaged returns the files for which IsDamaged holds, in the order of their IDs.
func (s *Store) ListDamaged() []Ref {
	s.damageMutex.Lock()
	defer s.damageMutex.Unlock()
	return slices.SortedFunc(maps.Keys(s.damaged), func(a, b Ref) int { return slices.Compare(a.ID[:], b.ID[:]) })
}

func (s *Store) setDamaged(ref Ref, isDamaged bool) {
	s.damageMutex.Lock()
	defer s.damageMutex.Unlock()
	if isDamaged {
		s.damaged[ref] = true
	} else {
		delete(s.damaged, ref)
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
	path := s.fs.PathJoin(s.directory, fmt.Sprint(temporaryPrefix, s.writerCount.Add(1)))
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

// GetRef returns the name of the content. No Write may follow.
func (w *Writer) GetRef() Ref { return w.builder.finish() }

// Commit makes the file durable under its name, in place of any earlier copy.
func (w *Writer) Commit() (Ref, error) {
	defer w.Abort()
	ref := w.GetRef()
	if w.err == nil {
		_, w.err = w.file.WriteAt(w.builder.list, ref.Size)
	}
	if w.err == nil {
		w.err = w.file.Sync()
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
	w.store.setDamaged(ref, false)
	return ref, nil
}

// Abort discards the file, unless it is committed. It is idempotent.
func (w *Writer) Abort() {
	if w.file != nil {
		_ = w.file.Close()            // The file is synced or unneeded.
		_ = w.store.fs.Remove(w.path) // The next start tries again.
		w.file, w.err = nil, fs.ErrClosed
	}
}

// Package layerset keeps the layer files that a store has adopted, and reads values from them. It also merges the files of an installation.
//
// The index has an entry for each live version. That of a version from a layer has a Reference instead of a value.
// A Reference is void once one of its files has been dropped, and the index then has the value. See docs/layers.md.
package layerset

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// ErrDestroyed is a mergelog.ErrDamaged whose cause is no read error: the bytes are wrong or absent.
var ErrDestroyed = fmt.Errorf("%w", mergelog.ErrDamaged)

// file is an adopted layer file, or one of a Merger.
type file struct {
	FileInfo
	model *model
	// handle is nil if openError is set, and in a Merger. It stays open after the file's removal, until no snapshot has the file.
	handle    vfs.File
	openError error
	layer     atomic.Pointer[layerfile.File]
	isDamaged atomic.Bool
	// decoders has the idle *decoder values, whose buffers would be most of the allocations of a point read.
	decoders sync.Pool
	// snapshotCount is guarded by Set.mutex.
	snapshotCount int
}

// getLayer reads the header when it is first needed, which keeps that out of the start.
func (f *file) getLayer() (*layerfile.File, error) {
	if layer := f.layer.Load(); layer != nil || f.openError != nil {
		return layer, f.openError
	}
	layer, err := layerfile.OpenWithoutContext(f.handle, f.ByteCount)
	if err == nil {
		layer = layer.WithoutDots()
		f.layer.Store(layer)
	}
	return layer, err
}

// snapshot is the adopted files of one moment, in ascending order of their numbers.
type snapshot struct {
	files []*file
	// userCount is guarded by Set.mutex. The Set is a user of its current snapshot.
	userCount int
}

// Set is the adopted files of a store. It is safe for concurrent use, but only one goroutine at a time may change it.
type Set struct {
	// indexDirectory has the copy of the table.
	directory, indexDirectory layout.Directory
	onDamage                  func(name string, err error)

	mutex   sync.Mutex
	table   table
	current *snapshot
}

// Open opens the files in directory that indexDB lists. A missing file is damaged. onDamage is called once for each damaged file.
func Open(directory, indexDirectory layout.Directory, indexDB *index.DB, onDamage func(name string, err error)) (*Set, error) {
	rows := tableReader{encodedModels: make(map[uint64][]byte)}
	if err := indexDB.Visit([]byte(tableKey), rows.addRow); err != nil {
		return nil, err
	}
	s, err := openFiles(directory, rows, onDamage)
	if err == nil {
		s.indexDirectory = indexDirectory
		_ = s.saveTableCopy() // A failing disk must not prevent a start.
	}
	return s, err
}

// OpenIntact is Open for the closed indexes in indexPaths, which may be damaged. The result only reads.
func OpenIntact(directory layout.Directory, indexPaths []string) (*Set, error) {
	rows, err := readIntactTable(directory.FS, indexPaths)
	if err != nil {
		return nil, err
	}
	return openFiles(directory, rows, func(string, error) {})
}

func openFiles(directory layout.Directory, rows tableReader, onDamage func(string, error)) (*Set, error) {
	s := &Set{directory: directory, onDamage: onDamage, table: rows.table}
	models := make(map[uint64]*model)
	var files []*file
	var err error
	for _, info := range rows.files {
		if info.isDropped {
			continue
		}
		if models[info.ModelID] == nil {
			models[info.ModelID] = new(makeModel(rows.encodedModels[info.ModelID]))
		}
		f := s.openFile(info, models[info.ModelID])
		if fileutil.IsInconclusive(f.openError) {
			err = f.openError
		} else if f.openError != nil {
			_ = s.reportFailure(f, f.openError) // Each read returns it.
		}
		files = append(files, f)
	}
	if s.publish(s.table, files); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Set) openFile(info FileInfo, fileModel *model) *file {
	f := &file{FileInfo: info, model: fileModel}
	if fileModel.getID() != info.ModelID {
		f.openError = fmt.Errorf("the index lacks the model %016x", info.ModelID)
	} else if handle, err := s.directory.FS.Open(s.directory.Join(info.Name)); err != nil {
		f.openError = err
	} else {
		f.handle = handle
	}
	return f
}

// reportFailure takes a failed read of f, and returns the error of that read.
func (s *Set) reportFailure(f *file, err error) error {
	if fileutil.IsInconclusive(err) {
		return fmt.Errorf("read layer file %s: %w", f.Name, err)
	}
	if isAdopted := f.handle != nil || f.openError != nil; isAdopted && !f.isDamaged.Swap(true) {
		s.onDamage(f.Name, err)
	}
	kind := ErrDestroyed
	if errno, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && !errors.Is(errno, fs.ErrNotExist) || fileutil.IsUnreadable(err) {
		kind = mergelog.ErrDamaged
	}
	return fmt.Errorf("%w: layer file %s: %v", kind, f.Name, err) //nolint:errorlint // The cause must not look like a pruned value or an absent key.
}

// MarkDamaged takes the number of a file in which an earlier run has found damage. It ignores one that is not adopted.
func (s *Set) MarkDamaged(number uint64) {
	_, files := s.getState()
	if index, found := slices.BinarySearchFunc(files, number, compareNumber); found {
		files[index].isDamaged.Store(true)
	}
}

// publish replaces the table and the current snapshot.
func (s *Set) publish(next table, files []*file) {
	slices.SortFunc(files, func(a, b *file) int { return compareNumber(a, b.Number) })
	s.mutex.Lock()
	previous := s.current
	for _, f := range files {
		f.snapshotCount++
	}
	s.table, s.current = next, &snapshot{files: files, userCount: 1}
	s.mutex.Unlock()
	if previous != nil {
		s.release(previous)
	}
}

func (s *Set) release(used *snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if used.userCount--; used.userCount > 0 {
		return
	}
	for _, f := range used.files {
		if f.snapshotCount--; f.snapshotCount == 0 && f.handle != nil {
			_ = f.handle.Close() // The file was only read.
		}
	}
}

func (s *Set) getState() (table, []*file) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table, s.current.files
}

// Close closes each file once its readers are closed.
func (s *Set) Close() {
	s.publish(table{}, nil)
}

// GetDirectory returns the directory of the files.
func (s *Set) GetDirectory() layout.Directory { return s.directory }

// ListFiles returns the adopted files, and the numbers of those in which a read has found damage.
func (s *Set) ListFiles() (infos []FileInfo, damagedNumbers []uint64) {
	_, files := s.getState()
	for _, f := range files {
		if infos = append(infos, f.FileInfo); f.isDamaged.Load() {
			damagedNumbers = append(damagedNumbers, f.Number)
		}
	}
	return infos, damagedNumbers
}

// IsEmpty reports whether no file is adopted.
func (s *Set) IsEmpty() bool {
	_, files := s.getState()
	return len(files) == 0
}

// Holds reports whether a file with that name is adopted.
func (s *Set) Holds(name string) bool {
	_, files := s.getState()
	return slices.ContainsFunc(files, func(f *file) bool { return f.Name == name })
}

// Adopt adds the files of merger to which a Reference refers, and which must be complete and durable in the directory.
// It adds the new table to run, and calls commit, which commits run. Readers have the files before that call, unless it fails.
func (s *Set) Adopt(merger *Merger, run *index.Run, commit func() error) error {
	previous := s.NewReader()
	defer previous.Close()
	previousTable, _ := s.getState()
	next, files := table{previousTable.lastNumber, slices.Clone(previousTable.files)}, slices.Clone(previous.files)
	models := collectModels(files)
	var err error
	for _, source := range merger.inputs {
		if !source.isReferenced {
			continue
		}
		if models[source.ModelID] == nil {
			models[source.ModelID] = source.model
		}
		f := s.openFile(source.FileInfo, models[source.ModelID])
		if f.openError == nil {
			f.layer.Store(source.layer.Load().WithInput(f.handle).WithoutDots())
		}
		next.lastNumber, next.files, files, err = f.Number, append(next.files, f.FileInfo), append(files, f), errors.Join(err, f.openError)
	}
	if len(files) > len(previous.files) {
		putTable(run.Put, next, previous.files, files)
	}
	if s.publish(next, files); err == nil {
		err = commit()
	}
	if err != nil {
		s.publish(previousTable, slices.Clone(previous.files))
	} else if len(files) > len(previous.files) {
		_ = s.saveTableCopy() // The next change or start repeats it.
	}
	return err
}

// Drop removes the files with numbers, and those whose removal has failed earlier. indexDB must have each live value that depends on them.
// No Merger may be open.
func (s *Set) Drop(indexDB *index.DB, numbers []uint64) error {
	next, previous := s.getState()
	commit := func(files []*file) error {
		run := indexDB.NewRun("layer-table")
		if len(files) < len(previous) {
			removePurgedKeys(run, next.lastNumber, files)
		}
		putTable(run.Put, next, previous, files)
		if err := run.Commit(); err != nil {
			return err
		}
		s.publish(next, files)
		previous = files
		return indexDB.Sync()
	}
	if len(numbers) > 0 {
		next.files = slices.Clone(next.files)
		for i := range next.files {
			next.files[i].isDropped = next.files[i].isDropped || slices.Contains(numbers, next.files[i].Number)
		}
		if err := commit(slices.DeleteFunc(slices.Clone(previous), func(f *file) bool { return slices.Contains(numbers, f.Number) })); err != nil {
			return err
		}
	}
	if !s.HasDroppedFiles() {
		return nil
	}
	// A file leaves the table only after its removal, so that no crash keeps erased values on the disk.
	err := indexDB.Sync()
	for i := 0; i < len(next.files) && err == nil; i++ {
		if name := next.files[i].Name; !s.Holds(name) {
			if err = s.directory.FS.Remove(s.directory.Join(name)); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
	}
	if err == nil {
		err = s.directory.Sync()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove a layer file: %w", err)
	}
	// A model has parts of values too.
	if err := s.saveTableCopy(); err != nil {
		return err
	}
	next.files = slices.DeleteFunc(slices.Clone(next.files), func(info FileInfo) bool { return info.isDropped })
	return commit(slices.Clone(previous))
}

// HasDroppedFiles reports whether Drop has a removal to repeat.
func (s *Set) HasDroppedFiles() bool {
	current, files := s.getState()
	return len(current.files) > len(files)
}

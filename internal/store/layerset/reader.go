package layerset

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/valuemodel"
)

// maxRetainedPageBytes keeps a reader from holding a large page of each file. A small record may share one with a large record.
const maxRetainedPageBytes = 48 << 10

// ErrVoid is the read of a void Reference.
var ErrVoid = errors.New("the value has left its layer file")

// Reader reads the files that were adopted at its start. It is fastest for ascending keys, and is not safe for concurrent use.
type Reader struct {
	set      *Set
	snapshot *snapshot
	// files are those of snapshot, and then those of the Merger that owns the reader.
	files []*file
	// decoders has an element for each of files, which is nil before its first read, or none.
	decoders []*decoder
	// buffers alternate as the base and the result of an edit.
	buffers [2][]byte
}

type decoder struct {
	cursor *layerfile.Cursor
	model  *valuemodel.Model
}

// NewReader returns a reader that the caller must close.
func (s *Set) NewReader() *Reader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current.userCount++
	return &Reader{set: s, snapshot: s.current, files: s.current.files}
}

// Clone returns another reader of the same files. It may run concurrently with other calls of Clone.
func (r *Reader) Clone() *Reader {
	r.set.mutex.Lock()
	defer r.set.mutex.Unlock()
	r.snapshot.userCount++
	return &Reader{set: r.set, snapshot: r.snapshot, files: r.snapshot.files}
}

// Close releases the files. It is idempotent.
func (r *Reader) Close() {
	if r.ReleaseBuffers(); r.snapshot != nil {
		r.set.release(r.snapshot)
	}
	*r = Reader{}
}

// IsEmpty reports whether the reader has no file. It may run concurrently with any method but Close.
func (r *Reader) IsEmpty() bool { return len(r.files) == 0 }

// ReleaseBuffers frees the memory of the last reads.
func (r *Reader) ReleaseBuffers() {
	for i, idle := range r.decoders {
		if idle != nil {
			r.files[i].decoders.Put(idle)
		}
	}
	r.decoders, r.buffers = nil, [2][]byte{}
}

func compareNumber(f *file, number uint64) int { return cmp.Compare(f.Number, number) }

// Has reports whether reference is neither empty nor void.
func (r *Reader) Has(reference Reference) bool {
	decoded := reference.decode()
	return r.hasFiles(decoded.links[:decoded.length])
}

func (r *Reader) hasFiles(links []link) bool {
	for _, record := range links {
		if _, found := slices.BinarySearchFunc(r.files, record.fileNumber, compareNumber); !found {
			return false
		}
	}
	return len(links) > 0
}

// ReportDamage marks the first file of reference as damaged, after a failure to read its Base.
func (r *Reader) ReportDamage(reference Reference, cause error) error {
	if index, found := slices.BinarySearchFunc(r.files, reference.decode().links[0].fileNumber, compareNumber); found {
		return r.set.reportFailure(r.files[index], cause)
	}
	return ErrVoid
}

// Prefetch starts to read the pages of a chain into the page cache, so that the disk serves them and other reads at once.
func (r *Reader) Prefetch(reference Reference) {
	decoded := reference.decode()
	for _, record := range decoded.links[:decoded.length] {
		if index, found := slices.BinarySearchFunc(r.files, record.fileNumber, compareNumber); found && r.files[index].handle != nil {
			_ = r.files[index].handle.Prefetch(layerfile.Location(record.location).GetExtent()) // The read reports a failure.
		}
	}
}

// BaseReader returns the value of a Base, which must stay valid until the end of the read.
type BaseReader func(Base) ([]byte, error)

// Read returns the author and the value of a version of key, which are valid until the next read, also after Close. It returns an error of readBase unchanged.
func (r *Reader) Read(key []byte, version block.Version, reference Reference, readBase BaseReader) (author, value []byte, err error) {
	decoded := reference.decode()
	return r.readChain(key, version, decoded.links[:decoded.length], decoded.base, decoded.hasBase, readBase)
}

func (r *Reader) readChain(key []byte, version block.Version, links []link, base Base, hasBase bool, readBase BaseReader) (author, value []byte, err error) {
	if !r.hasFiles(links) {
		return nil, nil, ErrVoid
	}
	if hasBase {
		if value, err = readBase(base); err != nil {
			return nil, nil, err
		}
	}
	for i, record := range slices.Backward(links) {
		fileIndex, _ := slices.BinarySearchFunc(r.files, record.fileNumber, compareNumber)
		model, stored, err := r.readRecord(fileIndex, key, record.location)
		switch isEdit := hasBase || i < len(links)-1; {
		case err != nil:
		case stored.HasBase != isEdit || i == 0 && stored.Version != version:
			err = fmt.Errorf("location %d has another record than that of version %s", record.location, version)
		case stored.IsDeleted:
			r.buffers[i%2] = r.buffers[i%2][:0]
		case isEdit:
			r.buffers[i%2], err = model.DecodeEdit(r.buffers[i%2][:0], valuemodel.Context{Key: key, Time: stored.Version.Time}, stored.Record, value)
		default:
			r.buffers[i%2], err = model.DecodeRecord(r.buffers[i%2][:0], valuemodel.Context{Key: key, Time: stored.Version.Time}, stored.Record)
		}
		if err != nil {
			return nil, nil, r.set.reportFailure(r.files[fileIndex], err)
		}
		author, value = stored.Author, r.buffers[i%2]
	}
	if value == nil {
		value = []byte{} // An empty value of the index is not nil either.
	}
	return author, value, nil
}

func (r *Reader) readRecord(fileIndex int, key []byte, location uint64) (_ *valuemodel.Model, stored *layerfile.Version, err error) {
	if r.decoders == nil {
		r.decoders = make([]*decoder, len(r.files))
	}
	if r.decoders[fileIndex] == nil {
		if r.decoders[fileIndex], err = r.files[fileIndex].takeDecoder(); err != nil {
			return nil, nil, err
		}
	}
	d := r.decoders[fileIndex]
	storedKey, stored, err := d.cursor.ReadVersion(layerfile.Location(location))
	if err == nil && !bytes.Equal(storedKey, key) {
		err = fmt.Errorf("location %d has another key than %.64q", location, key)
	}
	if err != nil || d.cursor.CountBufferBytes() > maxRetainedPageBytes {
		r.decoders[fileIndex] = nil
	}
	return d.model, stored, err
}

func (f *file) takeDecoder() (*decoder, error) {
	if idle, found := f.decoders.Get().(*decoder); found {
		return idle, nil
	}
	layer, err := f.getLayer()
	if err != nil {
		return nil, err
	}
	parsed, err := f.model.parse()
	if err != nil {
		return nil, err
	}
	return &decoder{layer.NewCursor(), parsed}, nil
}

package layerset

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// A purged key loses its entries and names, while a file keeps its versions. A rebuild could not tell it from a key whose entries are destroyed.
// So the index has a hash of such a key, and the time of its last version, until the files of that moment are dropped.

const (
	purgedKeyBytes, purgedRowBytes = 16, 8 << 10
	// maxPurgedKeyCount limits the memory of ReadPurgedKeys to 32 MiB.
	maxPurgedKeyCount = 2 << 20
)

func makePurgedRowPrefix(fileNumber uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.PurgedKeys), fileNumber)
}

// PurgedKeyWriter adds purged keys to a run, in any order.
type PurgedKeyWriter struct {
	run *index.Run
	// fileNumber is that of the last file that may have the keys, or 0 if there is no file.
	fileNumber uint64
	// id separates the rows of two writers.
	id, rowCount uint64
	row          []byte
}

// NewPurgedKeyWriter returns a writer for the adopted files, and for the addedCount ones of an installation.
func (s *Set) NewPurgedKeyWriter(run *index.Run, addedCount int) *PurgedKeyWriter {
	w := &PurgedKeyWriter{run: run}
	if current, files := s.getState(); len(files)+addedCount > 0 {
		w.fileNumber = current.lastNumber + uint64(addedCount)
	}
	return w
}

// Add records that the versions of key up to lastTime are superseded.
func (w *PurgedKeyWriter) Add(key []byte, lastTime uint64) {
	if w.fileNumber == 0 {
		return
	}
	if w.row = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(w.row, xxhash.Sum64(key)), lastTime); len(w.row) == purgedRowBytes {
		w.Flush()
	}
}

// Flush returns the run, which then has all keys.
func (w *PurgedKeyWriter) Flush() *index.Run {
	if len(w.row) == 0 {
		return w.run
	}
	if w.rowCount == 0 {
		w.id = xxhash.Sum64(w.row)
	}
	w.run.Put(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(makePurgedRowPrefix(w.fileNumber), w.id), w.rowCount), w.row)
	w.row, w.rowCount = w.row[:0], w.rowCount+1
	return w.run
}

// Discard removes the files of a run that is not committed. A nil w ignores it.
func (w *PurgedKeyWriter) Discard() {
	if w != nil {
		w.run.Discard()
	}
}

// removePurgedKeys adds to run the removal of the keys that none of the ascending files can have.
func removePurgedKeys(run *index.Run, lastNumber uint64, files []*file) {
	firstNumber := lastNumber + 1
	if len(files) > 0 {
		firstNumber = files[0].Number
	}
	run.DeleteRange(makePurgedRowPrefix(0), makePurgedRowPrefix(firstNumber))
}

type purgedKey struct{ hash, lastTime uint64 }

func (k purgedKey) compare(other purgedKey) int {
	return cmp.Or(cmp.Compare(k.hash, other.hash), cmp.Compare(k.lastTime, other.lastTime))
}

// PurgedKeys is what the writers have added to closed indexes.
type PurgedKeys struct {
	// keys ascend.
	keys       []purgedKey
	isComplete bool
}

// ReadPurgedKeys reads the closed indexes in indexPaths, which may be damaged. s is their result of OpenIntact.
func (s *Set) ReadPurgedKeys(indexPaths []string) (purged PurgedKeys, err error) {
	if _, files := s.getState(); slices.ContainsFunc(files, func(f *file) bool { return !f.hasPurgeRecord }) {
		return purged, nil
	}
	fileSystem := s.directory.FS
	rows := index.NewIntactIterator(fileSystem, indexPaths, []byte(keyspace.PurgedKeys))
	for len(purged.keys) < maxPurgedKeyCount && rows.Next() {
		for row := rows.Value; !rows.IsDeleted && len(row) >= purgedKeyBytes; row = row[purgedKeyBytes:] {
			purged.keys = append(purged.keys, purgedKey{binary.BigEndian.Uint64(row), binary.BigEndian.Uint64(row[8:])})
		}
	}
	slices.SortFunc(purged.keys, purgedKey.compare)
	purged.isComplete = len(purged.keys) < maxPurgedKeyCount && !rows.HasSkippedDamage && !slices.ContainsFunc(indexPaths, func(path string) bool {
		isAbsent, _ := index.HasAbsentTable(fileSystem, path, makePurgedRowPrefix(0), makePurgedRowPrefix(math.MaxUint64))
		return isAbsent
	})
	return purged, rows.Close()
}

// MayContain is false if no purge has removed the names of the version of key with versionTime.
func (p *PurgedKeys) MayContain(key []byte, versionTime uint64) bool {
	hash := xxhash.Sum64(key)
	next, _ := slices.BinarySearchFunc(p.keys, purgedKey{hash, versionTime}, purgedKey.compare)
	return !p.isComplete || next < len(p.keys) && p.keys[next].hash == hash
}

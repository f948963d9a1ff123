package layerset

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layout"
)

// The index has the table of the files in one row, and each model in rows of modelRowBytes, since one large value would slow its compactions.
const (
	tableKey      = string(keyspace.Layers)
	modelRowBytes = 8 << 10
	modelKeyBytes = 1 + 8 + 4
)

// FileInfo describes an adopted file.
type FileInfo struct {
	// Number is never used for another adoption. Name is the file's in the directory.
	Number uint64
	Name   string
	// ByteCount is the size of the layer, and Size the sum of the sizes of its records, as Reference.ListFiles gives them.
	ByteCount int64
	Size      uint64
	// ModelID is equal for the files that share a model.
	ModelID uint64
	// isDropped says that no value depends on the file, which may not be removed yet.
	isDropped bool
	// hasPurgeRecord says that each key purged since the adoption is in keyspace.PurgedKeys. Earlier builds have recorded none.
	hasPurgeRecord bool
}

const (
	flagDropped = 1 << iota
	flagPurgeRecord
)

// table is the durable state of a Set. Its slice is replaced, never modified.
type table struct {
	lastNumber uint64
	files      []FileInfo
}

func (t table) encode() []byte {
	buffer := codec.AppendUints(nil, t.lastNumber)
	for _, info := range t.files {
		buffer = codec.AppendUints(buffer, info.Number, uint64(info.ByteCount), info.Size, info.ModelID)
		var flags uint64
		if info.isDropped {
			flags |= flagDropped
		}
		if info.hasPurgeRecord {
			flags |= flagPurgeRecord
		}
		buffer = codec.AppendUints(codec.AppendBytes(buffer, []byte(info.Name)), flags)
	}
	return buffer
}

// tableReader collects the rows of keyspace.Layers. It takes several versions of the table, as a damaged index yields them, and keeps the files of all.
type tableReader struct {
	table
	encodedModels map[uint64][]byte
}

func (r *tableReader) addRow(key, value []byte) error {
	if len(key) == modelKeyBytes {
		if id := binary.BigEndian.Uint64(key[1:]); len(r.encodedModels[id]) == int(binary.BigEndian.Uint32(key[9:])) {
			r.encodedModels[id] = append(r.encodedModels[id], value...)
		}
		return nil
	}
	reader := codec.NewReader(value)
	for r.lastNumber = max(r.lastNumber, reader.Uint()); reader.Len() > 0; {
		info := FileInfo{Number: reader.Uint(), ByteCount: int64(reader.Uint()), Size: reader.Uint(), ModelID: reader.Uint(), Name: string(reader.Bytes())}
		flags := reader.Uint()
		info.isDropped, info.hasPurgeRecord = flags&flagDropped != 0, flags&flagPurgeRecord != 0
		if !slices.ContainsFunc(r.files, func(other FileInfo) bool { return other.Number == info.Number }) {
			r.files = append(r.files, info)
		}
	}
	if reader.Err() != nil {
		return fmt.Errorf("%w: the table of the layer files: %w", index.ErrCorrupt, reader.Err())
	}
	return nil
}

// readIntactTable reads the table of the closed indexes in indexPaths, which may be damaged.
func readIntactTable(fileSystem vfs.FS, indexPaths []string) (tableReader, error) {
	rows, entries := tableReader{encodedModels: make(map[uint64][]byte)}, index.NewIntactIterator(fileSystem, indexPaths, []byte(tableKey))
	for entries.Next() {
		for _, value := range entries.AllValues {
			_ = rows.addRow(entries.Key, value) // The values of the files that it omits are unreadable.
		}
	}
	err := entries.Close()
	for _, path := range indexPaths {
		err = errors.Join(err, rows.addTableCopy(layout.Directory{FS: fileSystem, Path: path}))
	}
	return rows, err
}

// ListIntactNames returns the names of the files that the closed indexes in indexPaths have adopted.
func ListIntactNames(fileSystem vfs.FS, indexPaths []string) (names []string, err error) {
	rows, err := readIntactTable(fileSystem, indexPaths)
	for _, info := range rows.files {
		if !info.isDropped {
			names = append(names, info.Name)
		}
	}
	return names, err
}

// putTable calls put with the row of next, and with those of the models that only one of previousFiles and nextFiles uses.
func putTable(put func(key, value []byte), next table, previousFiles, nextFiles []*file) {
	put([]byte(tableKey), next.encode())
	previousModels, nextModels := collectModels(previousFiles), collectModels(nextFiles)
	allModels := maps.Clone(previousModels)
	maps.Copy(allModels, nextModels)
	for _, id := range slices.Sorted(maps.Keys(allModels)) {
		encoded, isKept := allModels[id].encoded, nextModels[id] != nil
		for offset := 0; offset < len(encoded) && isKept != (previousModels[id] != nil); offset += modelRowBytes {
			var row []byte
			if isKept {
				row = encoded[offset:min(len(encoded), offset+modelRowBytes)]
			}
			put(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(tableKey), id), uint32(offset)), row)
		}
	}
}

func collectModels(files []*file) map[uint64]*model {
	models := make(map[uint64]*model)
	for _, f := range files {
		models[f.ModelID] = f.model
	}
	return models
}

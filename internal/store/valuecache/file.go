package valuecache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/layout"
)

// A record is a checksum and a body: the version, the author and the value. The checksum covers the key and the uncompressed
// body, so it also rejects a record of another key and one whose dictionary is damaged.
//
// The first dictionaryBytes of a file are its dictionary. Records that start there are not compressed.
// So a file contains no value of another file, and removing it erases its values.
const (
	checksumBytes   = 8
	dictionaryBytes = 32 << 10
	// maxBodyBytes keeps the size of a record below 16 bits.
	maxBodyBytes = 48 << 10
)

// The journal of a file has the changes of the table, in order. An entry is the hash of a name,
// and the size of the file's next record, or 0 if that version has been superseded.
const entryBytes = 6

const recordSuffix, journalSuffix, nameFormat = ".values", ".slots", "%016x-%016x"

// file is a file of records with its journal.
type file struct {
	number uint64
	// firstPosition is the log position of the first record.
	firstPosition uint64
	records       vfs.File
	// writtenBytes is the size of records, and journalBytes that of the journal.
	writtenBytes, journalBytes int
	recordCount                int
	dictionary                 atomic.Pointer[s2.Dict]
}

func (f *file) getName() string { return fmt.Sprintf(nameFormat, f.number, f.firstPosition) }

// parseName returns nil unless name is that of a file of records.
func parseName(name string) *file {
	f := new(file)
	if _, err := fmt.Sscanf(name, nameFormat, &f.number, &f.firstPosition); err != nil || name != f.getName()+recordSuffix {
		return nil
	}
	return f
}

func (f *file) remove(directory layout.Directory) (err error) {
	if f.records != nil {
		_ = f.records.Close() // Its content is being discarded.
	}
	for _, suffix := range []string{recordSuffix, journalSuffix} {
		if removeError := directory.FS.Remove(directory.Join(f.getName() + suffix)); !errors.Is(removeError, fs.ErrNotExist) {
			err = errors.Join(err, removeError)
		}
	}
	return err
}

// getDictionary returns nil if the start of the file cannot be read.
func (f *file) getDictionary() *s2.Dict {
	dictionary := f.dictionary.Load()
	if dictionary == nil {
		text := make([]byte, dictionaryBytes, dictionaryBytes+16) // S2 copies a text without spare capacity.
		if _, err := f.records.ReadAt(text, 0); err != nil {
			return nil
		}
		dictionary = s2.MakeDict(text, nil)
		f.dictionary.Store(dictionary)
	}
	return dictionary
}

func computeChecksum(key, body []byte) uint64 { return xxhash.Sum64(key)*31 + xxhash.Sum64(body) }

// decodeRecord decompresses into buffer, and reports whether encoded, which starts at offset, is an intact record of key.
func (f *file) decodeRecord(key, encoded []byte, offset int, buffer *[]byte) (Record, bool) {
	if len(encoded) < checksumBytes {
		return Record{}, false
	}
	body := encoded[checksumBytes:]
	if offset >= dictionaryBytes {
		dictionary := f.getDictionary()
		size, err := s2.DecodedLen(body)
		if dictionary == nil || err != nil || size > maxBodyBytes {
			return Record{}, false
		}
		*buffer = slices.Grow((*buffer)[:0], size)
		if body, err = dictionary.Decode(*buffer, body); err != nil {
			return Record{}, false
		}
	}
	if len(body) < block.VersionBytes || computeChecksum(key, body) != binary.LittleEndian.Uint64(encoded) {
		return Record{}, false
	}
	reader := codec.NewReader(body[block.VersionBytes:])
	return Record{Version: block.DecodeVersion(body), Author: reader.Bytes(), Value: reader.Rest()}, true
}

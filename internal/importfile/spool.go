package importfile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const (
	spoolBufferBytes = 256 << 10
	// The index of keys takes at most two memtables and its cache.
	keyIndexMemTableBytes = 4 << 20
	keyIndexCacheBytes    = 32 << 20
	keyIndexFilterBits    = 10
)

// Spool is a converted file in a temporary directory.
type Spool struct {
	directory    string
	positionUnit string
	file         *os.File
	writer       *bufio.Writer
	// keyIndex maps the key of each record that may not repeat to the digest of its line, and its position.
	keyIndex  *pebble.DB
	line      []byte
	lineCount int
}

// silentLogger drops Pebble's progress messages.
type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func createSpool(positionUnit string) (*Spool, error) {
	directory, err := os.MkdirTemp("", "dagkv-import-")
	if err != nil {
		return nil, describeSpoolError(err)
	}
	s := &Spool{directory: directory, positionUnit: positionUnit}
	if s.file, err = os.Create(filepath.Join(directory, "operations.jsonl")); err == nil {
		options := &pebble.Options{DisableWAL: true, MemTableSize: keyIndexMemTableBytes, CacheSize: keyIndexCacheBytes, Logger: silentLogger{pebble.DefaultLogger}}
		options.Levels[0].FilterPolicy = bloom.FilterPolicy(keyIndexFilterBits)
		s.keyIndex, err = pebble.Open(filepath.Join(directory, "keys"), options)
	}
	if err != nil {
		return nil, errors.Join(describeSpoolError(err), s.Close())
	}
	s.writer = bufio.NewWriterSize(s.file, spoolBufferBytes)
	return s, nil
}

func describeSpoolError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot write the converted file: %w; set TMPDIR to a directory with room for twice the input", err)
}

// add appends the operation of next, unless an earlier record was the same.
func (s *Spool) add(next record) error {
	if err := dagkv.ValidateOperation(next.operation); err != nil {
		return err
	}
	s.line = append(protocol.AppendOperation(s.line[:0], next.operation), '\n')
	if !next.mayRepeat {
		if isNew, err := s.registerKey(next); err != nil || !isNew {
			return err
		}
	}
	for s.lineCount++; s.lineCount < next.position; s.lineCount++ {
		_ = s.writer.WriteByte('\n') // The next Write returns the same error.
	}
	_, err := s.writer.Write(s.line)
	return describeSpoolError(err)
}

// registerKey fails if an earlier record had the same key and other content, since one of them would be lost.
func (s *Spool) registerKey(next record) (isNew bool, err error) {
	key, digest := []byte(next.operation.Key), xxhash.Sum64(s.line)
	earlier, closer, err := s.keyIndex.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		entry := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, digest), uint64(next.position))
		return true, describeSpoolError(s.keyIndex.Set(key, entry, pebble.NoSync))
	}
	if err != nil {
		return false, describeSpoolError(err)
	}
	defer closer.Close()
	if binary.BigEndian.Uint64(earlier) != digest {
		return false, fmt.Errorf("%s %d has the same key %.80q and other content; remove one of them, or give them different keys", s.positionUnit, binary.BigEndian.Uint64(earlier[8:]), key)
	}
	return false, nil
}

func (s *Spool) rewind() error {
	err := s.writer.Flush()
	if err == nil {
		_, err = s.file.Seek(0, io.SeekStart)
	}
	return describeSpoolError(err)
}

// Read returns the JSON Lines.
func (s *Spool) Read(buffer []byte) (int, error) { return s.file.Read(buffer) }

// GetSize returns the size of the JSON Lines in bytes, or -1 if it is unknown.
func (s *Spool) GetSize() int64 {
	info, err := s.file.Stat()
	if err != nil {
		return -1
	}
	return info.Size()
}

// Close removes the temporary directory.
func (s *Spool) Close() error {
	// Nothing of either is needed any more, so their errors do not matter.
	if s.keyIndex != nil {
		_ = s.keyIndex.Close()
	}
	_ = s.file.Close()
	return os.RemoveAll(s.directory)
}

package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/keyspace"
)

// evictedFileName is a file in a store's directory. It lists the writers that the outbox has evicted to the index,
// since a rebuild discards the index, and a pruned log has no trace of them.
const evictedFileName = "EVICTED"

// evictedWriter is what a withdrawal needs of an evicted entry.
type evictedWriter struct {
	lastSequence uint64
	// hasGenesis says that the first block is the genesis block, which every peer has.
	hasGenesis bool
}

// SaveEvictedWriters adds the evicted writers of the index to their file. One goroutine calls it and WithdrawEarlierWrites.
func (s *Store) SaveEvictedWriters() error {
	writers, isSaved, err := s.listEvictedWriters()
	if isSaved || err != nil {
		return err
	}
	if s.GetSpace().GetLevel() >= SpaceFull {
		return ErrDiskFull
	}
	var content []byte
	for _, writer := range slices.Sorted(maps.Keys(writers)) {
		content = codec.AppendBool(codec.AppendUints(content, uint64(writer), writers[writer].lastSequence), writers[writer].hasGenesis)
	}
	return fileutil.WriteFile(s.options.FS, s.directory.Join(evictedFileName), appendChecksum(content))
}

// listEvictedWriters joins those of the file and of the index. isSaved says that the index has added nothing.
func (s *Store) listEvictedWriters() (writers map[block.Writer]evictedWriter, isSaved bool, err error) {
	suffixes, err := s.state.ListKeySuffixes(keyspace.EvictedEntry)
	if err != nil {
		return nil, false, err
	}
	if writers, err = s.readEvictedFile(); err != nil {
		return nil, false, err
	}
	isSaved = true
	for _, suffix := range suffixes {
		writer := block.Writer(binary.BigEndian.Uint64([]byte(suffix)))
		entry, _, err := s.findOwnEntryIn(nil, writer)
		if err != nil {
			return nil, false, err
		}
		if entry.Last.Dot.Sequence > writers[writer].lastSequence {
			writers[writer], isSaved = evictedWriter{entry.Last.Dot.Sequence, entry.Positions.Contains(0)}, false
		}
	}
	return writers, isSaved, nil
}

// readEvictedFile returns no writers if the file is absent or damaged.
func (s *Store) readEvictedFile() (map[block.Writer]evictedWriter, error) {
	content, err := fileutil.ReadFile(s.retryFS, s.directory.Join(evictedFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !fileutil.IsUnreadable(err) {
		return nil, err
	}
	writers := make(map[block.Writer]evictedWriter)
	for reader := codec.NewReader(stripChecksum(content)); reader.Len() > 0; {
		writer, evicted := block.Writer(reader.Uint()), evictedWriter{reader.Uint(), reader.Bool()}
		if reader.Err() != nil {
			break
		}
		writers[writer] = evicted
	}
	return writers, nil
}

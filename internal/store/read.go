package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
)

// readSlotsPerCore limits concurrent lookups. Each allocates blocks, so hundreds of them keep a
// tablet's collector running, which slows them until they never catch up with their callers.
const readSlotsPerCore = 2

// acquireReadSlot waits for a slot. The caller must not wait for commitMutex until releaseReadSlot.
func (s *Store) acquireReadSlot() { s.readSlots <- struct{}{} }

func (s *Store) releaseReadSlot() { <-s.readSlots }

// LockPositions postpones the switch to a snapshot, which replaces the index before the view and renumbers
// the log. A read of several steps holds it, without nesting it or waiting for commitMutex.
func (s *Store) LockPositions() { s.switchMutex.RLock() }

// UnlockPositions ends LockPositions.
func (s *Store) UnlockPositions() { s.switchMutex.RUnlock() }

// FindVersions returns the live versions of key in the newest view, the winner first.
func (s *Store) FindVersions(key []byte) ([]Entry, error) {
	s.acquireReadSlot()
	defer s.releaseReadSlot()
	return s.findVersions(key, func() uint64 { return s.View().End })
}

// findVersions reads the state at log position getEnd(). The position, the
// memtables and the index iterator are taken under one lock, so the index is
// neither ahead of that position nor behind the memtables.
func (s *Store) findVersions(key []byte, getEnd func() uint64) ([]Entry, error) {
	var changes keyChanges
	name := appendKeyName(make([]byte, 0, len(key)+2), prefixState, key)
	s.mutex.RLock()
	changes.collectFromTables([2]*memtable{s.active, s.frozen}, key, getEnd())
	iterator, err := s.index.BorrowIterator()
	s.mutex.RUnlock()
	if err != nil {
		return nil, err
	}
	changes.added = appendIndexedVersions(changes.added, iterator.Iterator, name)
	if err := iterator.Release(); err != nil {
		return nil, fmt.Errorf("%w: read the versions of key %q: %w", ErrDamaged, key, err)
	}
	return changes.resolve(), nil
}

func (c *keyChanges) collectFromTables(tables [2]*memtable, key []byte, end uint64) {
	keyHash := hashKey(key)
	for _, table := range tables {
		if table != nil {
			table.collectChanges(c, table.state.findKey(key, keyHash), end)
		}
	}
}

// appendIndexedVersions appends the versions under name, a result of appendKeyName.
func appendIndexedVersions(entries []Entry, iterator *index.Iterator, name []byte) []Entry {
	for valid := iterator.SeekPrefixGE(name); valid; valid = iterator.Next() {
		entries = append(entries, decodeEntry(iterator.Key(), iterator.Value()))
	}
	return entries
}

// Content is what a version wrote. Its slices must not be modified.
type Content struct {
	Author, Value []byte
}

func (c Content) append(buffer []byte) []byte {
	return append(codec.AppendBytes(buffer, c.Author), c.Value...)
}

func decodeContent(encoded []byte) Content {
	reader := codec.NewReader(encoded)
	return Content{reader.Bytes(), reader.Rest()}
}

// ReadContent returns the author and value of a version of key.
func (s *Store) ReadContent(key []byte, entry Entry) (Content, error) {
	s.acquireReadSlot()
	defer s.releaseReadSlot()
	var indexError error
	if entry.Position < s.values.end.Load() {
		var encoded []byte
		if encoded, indexError = s.index.Get(appendVersionKey(nil, prefixValue, key, entry.Version)); encoded != nil {
			return decodeContent(encoded), nil
		}
	}
	content, err := s.readLoggedContent(key, entry)
	if err != nil {
		return Content{}, errors.Join(err, indexError)
	}
	return content, nil
}

func (s *Store) readLoggedContent(key []byte, entry Entry) (Content, error) {
	source, err := s.ReadPack(entry.Position, DepthValues)
	if err != nil {
		return Content{}, err
	}
	content, found := source.FindContent(entry)
	if !found || !bytes.Equal(source.Blocks[entry.Position-source.First].Operations[entry.Operation].Key, key) {
		return Content{}, fmt.Errorf("%w: the block at log position %d does not write that version of key %q", ErrDamaged, entry.Position, key)
	}
	return content, nil
}

// FindContent returns the content of a version if p wrote it. It decodes the values of p if necessary.
func (p *LogPack) FindContent(entry Entry) (Content, bool) {
	if !p.Range().Contains(entry.Position) || p.DecodeValues() != nil {
		return Content{}, false
	}
	// A snapshot renumbers positions, so the version has to match too.
	written, hash := &p.Blocks[entry.Position-p.First], &p.Hashes()[entry.Position-p.First]
	if block.NewVersion(written.Time, hash) != entry.Version || int(entry.Operation) >= len(written.Operations) {
		return Content{}, false
	}
	return Content{written.Author, written.Operations[entry.Operation].Value}, true
}

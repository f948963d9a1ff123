package state

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/valuecache"
)

// readSlotsPerCore limits concurrent lookups. Each allocates blocks, so hundreds of them keep a
// tablet's collector running, which slows them until they never catch up with their callers.
const readSlotsPerCore = 2

// acquireReadSlot waits for a slot. The caller must not wait for a commit until releaseReadSlot.
func (d *DB) acquireReadSlot() { d.readSlots <- struct{}{} }

func (d *DB) releaseReadSlot() { <-d.readSlots }

// FindVersions returns the live versions of key at the visible end, the winner first.
func (d *DB) FindVersions(key []byte) ([]Entry, error) {
	d.acquireReadSlot()
	defer d.releaseReadSlot()
	return d.findVersions(key, d.options.GetVisibleEnd, noMarkers)
}

// FindEntries is FindVersions with the markers that the index still has.
func (d *DB) FindEntries(key []byte) ([]Entry, error) {
	d.acquireReadSlot()
	defer d.releaseReadSlot()
	return d.findVersions(key, d.options.GetVisibleEnd, 0)
}

// FindStoredEntries is FindEntries with the versions that have merged after their names, which no read shows.
func (d *DB) FindStoredEntries(key []byte) ([]Entry, error) {
	d.acquireReadSlot()
	defer d.releaseReadSlot()
	return d.readEntries(key, d.options.GetVisibleEnd, 0, true)
}

func (d *DB) findVersions(key []byte, getEnd func() uint64, firstMarker uint64) ([]Entry, error) {
	return d.readEntries(key, getEnd, firstMarker, false)
}

// readEntries reads the state at log position getEnd(). The position, the
// memtables and the index iterator are taken under one lock, so the index is
// neither ahead of that position nor behind the memtables.
func (d *DB) readEntries(key []byte, getEnd func() uint64, firstMarker uint64, includesNamed bool) ([]Entry, error) {
	var changes keyChanges
	name := keyspace.AppendKeyName(make([]byte, 0, len(key)+2), keyspace.State, key)
	d.mutex.RLock()
	changes.collectFromTables([2]*Memtable{d.active, d.frozen}, key, getEnd())
	iterator, err := d.index.BorrowIterator()
	d.mutex.RUnlock()
	if err != nil {
		return nil, err
	}
	changes.added = appendIndexedVersions(changes.added, iterator.Iterator, name)
	var filter nameFilter
	if !includesNamed {
		filter = nameFilter{db: d, state: iterator.Iterator}
	}
	live, err := filter.apply(key, changes.resolve(firstMarker))
	if err := errors.Join(err, filter.close(), iterator.Release()); err != nil {
		return nil, fmt.Errorf("%w: read the versions of key %q: %w", mergelog.ErrDamaged, key, err)
	}
	return live, nil
}

func (c *keyChanges) collectFromTables(tables [2]*Memtable, key []byte, end uint64) {
	keyHash := hashKey(key)
	for _, table := range tables {
		if table != nil {
			table.collectChanges(c, table.state.findKey(key, keyHash), end)
		}
	}
}

// appendIndexedVersions appends the versions under name, a result of keyspace.AppendKeyName.
func appendIndexedVersions(entries []Entry, iterator *index.Iterator, name []byte) []Entry {
	for valid := iterator.SeekPrefixGE(name); valid; valid = iterator.Next() {
		entries = append(entries, DecodeEntry(iterator.Key(), iterator.Value()))
	}
	return entries
}

// ReadContent returns the author and value of a version of key.
func (d *DB) ReadContent(key []byte, entry Entry) (Content, error) {
	d.acquireReadSlot()
	defer d.releaseReadSlot()
	if entry.Reference == "" {
		return d.readStoredContent(key, entry)
	}
	layers := d.layers.NewReader()
	defer layers.Close()
	if entry.Reference.IsEdit() {
		layers.Prefetch(entry.Reference)
	}
	return d.readLatestContent(layers, key, entry)
}

// readStoredContent is ReadContent for a value that is outside the layer files.
func (d *DB) readStoredContent(key []byte, entry Entry) (Content, error) {
	var indexError error
	if entry.IsInstalled() || entry.Position < d.values.end.Load() {
		var encoded []byte
		if encoded, indexError = d.index.Get(keyspace.AppendVersionKey(nil, keyspace.Value, key, entry.Version)); encoded != nil {
			return DecodeContent(encoded), nil
		}
	}
	if !entry.IsInstalled() {
		if content, found := d.readCachedContent(new(valuecache.Reader), key, entry.Version); found {
			return content, nil
		}
	}
	content, err := d.readLoggedContent(key, entry)
	if err != nil {
		return Content{}, errors.Join(err, indexError)
	}
	return content, nil
}

func (d *DB) readLoggedContent(key []byte, entry Entry) (Content, error) {
	if entry.IsInstalled() {
		return Content{}, fmt.Errorf("%w: version %s of key %q came with a snapshot", mergelog.ErrPruned, entry.Version, key)
	}
	d.logReadSlots <- struct{}{}
	source, err := d.log.ReadPack(entry.Position, mergelog.DecodeValues)
	<-d.logReadSlots
	if err != nil {
		return Content{}, err
	}
	content, found := FindContent(source, entry)
	if !found || !bytes.Equal(source.Blocks[entry.Position-source.First].Operations[entry.Operation].Key, key) {
		return Content{}, fmt.Errorf("%w: the block at log position %d does not write that version of key %q", mergelog.ErrDamaged, entry.Position, key)
	}
	return content, nil
}

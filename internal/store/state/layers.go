package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A version from a layer has no value in the index, and may be an edit of a base that is no longer live. That base stays
// where it was: in a layer file, in the index, or in the log until the copier has added it to the index. A Collection removes it later.

// readLayerContent reads an entry with a Reference. readStored reads a value that is outside the layer files.
func (d *DB) readLayerContent(layers *layerset.Reader, key []byte, entry Entry, readStored func(Entry) (Content, error)) (Content, error) {
	author, value, err := layers.Read(key, entry.Version, entry.Reference, func(base layerset.Base) ([]byte, error) {
		content, err := readStored(makeBaseEntry(base))
		return content.Value, err
	})
	if err == nil {
		return Content{author, value}, nil
	}
	// A Collection or a repair may have stored the value.
	content, storedError := readStored(entry)
	switch {
	case storedError == nil, errors.Is(err, layerset.ErrVoid):
		return content, storedError
	case errors.Is(err, mergelog.ErrPruned) && d.lacksBase(key, entry):
		return Content{}, layers.ReportDamage(entry.Reference, fmt.Errorf("version %s of key %.64q has lost its base", entry.Version, key))
	default:
		return Content{}, err
	}
}

// readLatestContent is readLayerContent outside a scan.
func (d *DB) readLatestContent(layers *layerset.Reader, key []byte, entry Entry) (Content, error) {
	return d.readLayerContent(layers, key, entry, func(stored Entry) (Content, error) { return d.readStoredContent(key, stored) })
}

// lacksBase takes an entry whose base is pruned, and reports whether the index still has that entry, and no value for it or its base.
func (d *DB) lacksBase(key []byte, entry Entry) bool {
	base, _ := entry.Reference.GetBase()
	for _, version := range []block.Version{base.Version, entry.Version} {
		if value, err := d.index.Get(keyspace.AppendVersionKey(nil, keyspace.Value, key, version)); value != nil || err != nil {
			return false
		}
	}
	return d.findIndexedEntry(KeyVersion{key, entry.Version}) == entry
}

// findIndexedEntry returns the zero Entry if the index lacks version or cannot be read.
func (d *DB) findIndexedEntry(version KeyVersion) Entry {
	indexKey := keyspace.AppendVersionKey(nil, keyspace.State, version.Key, version.Version)
	if value, _ := d.index.Get(indexKey); value != nil {
		return DecodeEntry(indexKey, value)
	}
	return Entry{}
}

// visitLayerValues is visitCachedValues for the layer files, and for the versions at indexes.
func (d *DB) visitLayerValues(versions []KeyVersion, indexes []int, visit func(index int, value []byte) bool) (remaining []int) {
	layers := d.layers.NewReader()
	defer layers.Close()
	for _, index := range indexes {
		key, entry := versions[index].Key, d.findIndexedEntry(versions[index])
		if entry.Reference == "" || entry.Deleted {
			remaining = append(remaining, index)
			continue
		}
		content, err := d.readLatestContent(layers, key, entry)
		if err == nil && !visit(index, content.Value) {
			return nil
		}
	}
	return remaining
}

// NewMerger starts an installation of layers. Until the call of end, the index loses no value, and no layer file is dropped.
func (d *DB) NewMerger(sources []layerset.Source) (merger *layerset.Merger, end func()) {
	addMergers := func(count int) {
		d.values.mutex.Lock()
		defer d.values.mutex.Unlock()
		d.values.mergerCount += count
	}
	addMergers(1)
	merger = d.layers.NewMerger(sources)
	return merger, func() {
		merger.Close()
		addMergers(-1)
	}
}

// VersionContent is a version with its content.
type VersionContent struct {
	KeyVersion
	Content
}

// PutValues adds values to the index, and reorders them. A Collection removes those that no entry needs.
func (d *DB) PutValues(values []VersionContent) error {
	if len(values) == 0 {
		return nil
	}
	slices.SortFunc(values, func(a, b VersionContent) int { return a.Compare(b.KeyVersion) })
	d.values.mutex.Lock()
	defer d.values.mutex.Unlock()
	run := d.index.NewRun("values")
	for i, value := range values {
		if i == 0 || values[i-1].Compare(value.KeyVersion) != 0 {
			run.Put(keyspace.AppendVersionKey(nil, keyspace.Value, value.Key, value.Version), value.AppendValue(slices.Clip(fetchedPrefix)))
		}
	}
	return run.Commit()
}

// HasFetchedValue reports whether the index has a value that PutValues has added for version. It stays while a Merger is open.
func (d *DB) HasFetchedValue(version KeyVersion) bool {
	value, _ := d.index.Get(keyspace.AppendVersionKey(nil, keyspace.Value, version.Key, version.Version)) // An unreadable one is fetched again.
	return bytes.HasPrefix(value, fetchedPrefix)
}

// retainedValues finds the values that the copier must not remove although a block has superseded them:
// the bases of live edits, and the versions that an installation has added after that block.
type retainedValues struct {
	// isAll is set if the index cannot tell. Otherwise state is nil if there are no such values.
	isAll bool
	state *index.Iterator
	// layers, unless it is nil, excludes the bases of void references.
	layers *layerset.Reader
	// entries and bases are those of key, and ascend.
	key, name []byte
	entries   []Entry
	bases     []block.Version
}

// newRetainedValues prepares a run that starts at log position start. The caller holds values.mutex.
func (d *DB) newRetainedValues(start uint64) *retainedValues {
	if d.values.mergerCount == 0 && d.layers.IsEmpty() && start >= d.options.GetHoleEnd() && !d.hasOutdatedScanner(start, true) {
		return &retainedValues{}
	}
	state, err := d.index.NewIterator([]byte{keyspace.State})
	// An open installation, or a scan of an earlier state, may have edits that the index lacks.
	return &retainedValues{state: state, isAll: err != nil || d.values.mergerCount > 0 || d.hasOutdatedScanner(start, true)}
}

// hasOutdatedScanner reports whether a scan of an earlier state than that of the index ends after copiedEnd, and so will open
// the values again. With needsLayers it ignores the scans without a layer file.
func (d *DB) hasOutdatedScanner(copiedEnd uint64, needsLayers bool) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for scanner := range d.scanners {
		isOutdated := scanner.end < d.active.base || scanner.generation != d.generation
		if isOutdated && scanner.end > copiedEnd && (!needsLayers || !scanner.layers.IsEmpty()) {
			return true
		}
	}
	return false
}

// loadKey sets entries and bases, which are incomplete after a failed read. The keys of successive calls ascend.
func (r *retainedValues) loadKey(key []byte) {
	if r.state == nil || r.isAll || bytes.Equal(key, r.key) {
		return
	}
	r.key, r.name = append(r.key[:0], key...), keyspace.AppendKeyName(r.name[:0], keyspace.State, key)
	r.entries, r.bases = r.entries[:0], r.bases[:0]
	// An iterator that has reached name has passed no entry of key.
	isValid := r.state.Valid() && bytes.Compare(r.state.Key(), r.name) >= 0 || r.state.SeekGE(r.name)
	for ; isValid && bytes.HasPrefix(r.state.Key(), r.name); isValid = r.state.Next() {
		entry := DecodeEntry(r.state.Key(), r.state.Value())
		r.entries = append(r.entries, entry)
		if base, hasBase := entry.Reference.GetBase(); hasBase && (r.layers == nil || r.layers.Has(entry.Reference)) {
			r.bases = append(r.bases, base.Version)
		}
	}
	slices.SortFunc(r.bases, block.Version.Compare)
	r.isAll = r.state.Error() != nil
}

// find reports whether version has an entry, which it returns, and whether it is the base of one.
func (r *retainedValues) find(key []byte, version block.Version) (entry Entry, hasEntry, isBase bool) {
	r.loadKey(key)
	index, hasEntry := slices.BinarySearchFunc(r.entries, version, func(entry Entry, version block.Version) int { return entry.Version.Compare(version) })
	if hasEntry {
		entry = r.entries[index]
	}
	_, isBase = slices.BinarySearchFunc(r.bases, version, block.Version.Compare)
	return entry, hasEntry, isBase
}

func (r *retainedValues) contains(key []byte, version block.Version) bool {
	entry, _, isBase := r.find(key, version)
	return isBase || entry.IsInstalled() || r.isAll
}

func (r *retainedValues) close() {
	if r.state != nil {
		_ = r.state.Close() // A failed read has set isAll.
	}
}

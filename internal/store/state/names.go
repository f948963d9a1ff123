package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// KeptNameCount is how many of the newest names of a key a replica keeps when it forgets names, and sends in a snapshot.
const KeptNameCount = names.KeptCount

// These types of package names describe superseded versions.
type (
	// Name identifies a superseded version among those of its key.
	Name = names.Name
	// NameSet describes the superseded versions of one key.
	NameSet = names.Set
)

// MakeName returns the name of version.
func MakeName(version block.Version) Name { return names.Make(version) }

// RemoveNamed removes, in place, the versions for which isNamed holds from entries, which descend. A name is valid only below
// the greatest entry, so that one stays. At block.MaxTime, where a successor may be less, the greatest unnamed one does.
func RemoveNamed(entries []Entry, isNamed func(block.Version) bool) (kept []Entry, removed []block.Version) {
	if len(entries) < 2 {
		return entries, nil
	}
	winner := entries[max(0, slices.IndexFunc(entries, func(entry Entry) bool { return entry.Version.Time == block.MaxTime && !isNamed(entry.Version) }))]
	kept = slices.DeleteFunc(entries, func(entry Entry) bool {
		isRemoved := entry.Version != winner.Version && !entry.Purged && isNamed(entry.Version)
		if isRemoved {
			removed = append(removed, entry.Version)
		}
		return isRemoved
	})
	return kept, removed
}

// A key of keyspace.Names determines its value, so every write of one is blind, and the floor of a key is the greatest stored one.
// Its suffix is a name whose first byte, which no time uses, is the kind. So the floors of a key precede its names, and those its groups.
// Only a group has a value, its short names. Its suffix has its EndTime and a checksum of that value.
const (
	kindFloor, kindName, kindGroup = 0, 1, 2
	nameBytes                      = 12
	kindShift                      = 56
)

func appendNameKey(buffer, key []byte, kind uint64, name Name) []byte {
	buffer = keyspace.AppendKeyName(buffer, keyspace.Names, key)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, kind<<kindShift|name.Time), name.Check)
}

func decodeNameKey(indexKey []byte) (kind uint64, name Name) {
	suffix := indexKey[len(indexKey)-nameBytes:]
	time := binary.BigEndian.Uint64(suffix)
	return time >> kindShift, Name{Time: time & (1<<kindShift - 1), Check: binary.BigEndian.Uint32(suffix[8:])}
}

// NameWriter adds names and floors to a run.
type NameWriter struct {
	Run             *index.Run
	indexKey, value []byte
}

// Put joins set with what the index has for key. The keys of successive calls ascend.
func (w *NameWriter) Put(key []byte, set NameSet) {
	if set.Floor != (Name{}) {
		w.putKey(key, kindFloor, set.Floor, keyspace.Present)
	}
	for _, name := range set.Names {
		w.putKey(key, kindName, name, keyspace.Present)
	}
	groups := set.Groups
	if len(groups) > 1 {
		groups = slices.SortedFunc(slices.Values(groups), func(a, b names.Group) int { return w.encodeGroup(a).Compare(w.encodeGroup(b)) })
		groups = slices.CompactFunc(groups, func(a, b names.Group) bool { return w.encodeGroup(a) == w.encodeGroup(b) })
	}
	for _, group := range groups {
		suffix := w.encodeGroup(group)
		w.putKey(key, kindGroup, suffix, w.value)
	}
}

// encodeGroup sets value to that of group, and returns the suffix of its key.
func (w *NameWriter) encodeGroup(group names.Group) Name {
	w.value = names.AppendShorts(w.value[:0], group.Shorts)
	return Name{Time: group.EndTime, Check: crc32.ChecksumIEEE(w.value)}
}

func (w *NameWriter) putKey(key []byte, kind uint64, name Name, value []byte) {
	w.indexKey = appendNameKey(w.indexKey[:0], key, kind, name)
	w.Run.Put(w.indexKey, value)
}

// appendNames appends the names of the versions of key index that the blocks below log position end have superseded.
func (m *Memtable) appendNames(names []Name, index int, end uint64) []Name {
	if index < 0 || end <= m.base || defect.IsEnabled(defect.NoNames) {
		return names
	}
	limit, chains := end-m.base, m.state.chains.getElement(uint32(index))
	for link := chains.live; link != 0; link = m.state.getEntry(link).next {
		if entry := m.state.getEntry(link); entry.removal && uint64(entry.offset) < limit {
			names = append(names, MakeName(entry.version))
		}
	}
	for link := chains.dead; link != 0; link = m.state.getEntry(link).next {
		if entry := m.state.getEntry(link); uint64(entry.supersededAt) < limit {
			names = append(names, MakeName(entry.version))
		}
	}
	return names
}

// minHotNames is the number of names in the memtables from which a NameReader sorts those of a key only once.
const minHotNames = 32

// NameReader reads the names of one view. It is fastest for ascending keys, and is not safe for concurrent use.
// After a failed read its results are incomplete, so the caller checks GetError before it uses them.
type NameReader struct {
	db       *DB
	end      uint64
	tables   []*Memtable
	iterator *index.Iterator
	err      error
	// recent has the names of key in tables, and prefix starts its keys in the index.
	key, prefix, indexKey []byte
	recent, newest        NameSet
	// Unless lowerBound is empty, iterator is at the first entry from there on.
	lowerBound []byte
	// hotNames has the earlier values of recent.Names with at least minHotNames, by key. isHot says that the current one is among them.
	hotNames map[string][]Name
	isHot    bool
}

// NewNameReader returns a reader of the latest commit, for a caller that excludes commits.
func (d *DB) NewNameReader() (*NameReader, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	iterator, err := d.index.NewIterator([]byte{keyspace.Names})
	if err != nil {
		return nil, err
	}
	return &NameReader{db: d, end: math.MaxUint64, tables: []*Memtable{d.active, d.frozen}, iterator: iterator}, nil
}

// nameFilter hides the versions that have merged after their names from a read, until a digest scan removes them.
// A memtable applies its own names, so the filter reads only those of the index, in the view of state.
type nameFilter struct {
	db    *DB
	state *index.Iterator
	// reader is nil until a key has a conflict.
	reader *NameReader
}

// apply is RemoveNamed for the entries of key. It does nothing if f is zero.
func (f *nameFilter) apply(key []byte, entries []Entry) (_ []Entry, err error) {
	if f.state == nil || len(entries) < 2 {
		return entries, nil
	}
	if f.reader == nil {
		iterator, err := f.state.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: []byte{keyspace.Names}, UpperBound: []byte{keyspace.Names + 1}}})
		if err != nil {
			return nil, err
		}
		f.reader = &NameReader{db: f.db, iterator: iterator}
	}
	entries, _ = RemoveNamed(entries, func(version block.Version) bool { return f.reader.IsNamed(key, version) })
	return entries, f.reader.GetError()
}

// close releases the index blocks of the reader. The next conflict opens another one.
func (f *nameFilter) close() error {
	reader := f.reader
	if f.reader = nil; reader == nil {
		return nil
	}
	return reader.Close()
}

// replaceState precedes the closing of f.state. state has the same view.
func (f *nameFilter) replaceState(state *index.Iterator) error {
	if f.state != nil {
		f.state = state
	}
	return f.close()
}

func (r *NameReader) selectKey(key []byte) {
	if bytes.Equal(key, r.key) {
		return
	}
	r.key, r.prefix = append(r.key[:0], key...), keyspace.AppendKeyName(r.prefix[:0], keyspace.Names, key)
	buffer := r.recent.Names[:0]
	if r.isHot {
		buffer = nil
	}
	if r.recent.Names, r.isHot = r.hotNames[string(key)]; r.isHot {
		return
	}
	r.recent.Names = buffer
	keyHash := hashKey(key)
	r.db.mutex.RLock()
	for _, table := range r.tables {
		if table != nil {
			r.recent.Names = table.appendNames(r.recent.Names, table.state.findKey(key, keyHash), r.end)
		}
	}
	r.db.mutex.RUnlock()
	r.recent.Sort()
	if r.isHot = len(r.recent.Names) >= minHotNames; r.isHot {
		if r.hotNames == nil {
			r.hotNames = make(map[string][]Name)
		}
		r.hotNames[string(key)] = r.recent.Names
	}
}

// seekForward is SeekGE. A reader of all keys mostly finds the iterator there already, and a seek visits every level.
func (r *NameReader) seekForward(target []byte) (isValid bool) {
	if len(r.lowerBound) > 0 && bytes.Compare(r.lowerBound, target) <= 0 && r.iterator.Valid() && bytes.Compare(target, r.iterator.Key()) <= 0 {
		return true
	}
	r.lowerBound = append(r.lowerBound[:0], target...)
	return r.iterator.SeekGE(target)
}

// moveToNext needs a valid iterator.
func (r *NameReader) moveToNext() (isValid bool) {
	r.lowerBound = append(append(r.lowerBound[:0], r.iterator.Key()...), 0)
	return r.iterator.Next()
}

// isAtKey takes the result of a move of the iterator, and reports whether that has reached an entry of the selected key.
func (r *NameReader) isAtKey(isValid bool) bool {
	if !isValid && r.err == nil {
		r.err = r.iterator.Error() // The next seek would clear it.
	}
	return isValid && bytes.HasPrefix(r.iterator.Key(), r.prefix)
}

// IsNamed reports whether the view has the name of a version of key.
func (r *NameReader) IsNamed(key []byte, version block.Version) bool {
	return r.Contains(key, MakeName(version))
}

// Contains reports whether the view has name for key.
func (r *NameReader) Contains(key []byte, name Name) bool {
	if r.selectKey(key); r.recent.Contains(name) {
		return true
	}
	r.indexKey = appendNameKey(r.indexKey[:0], key, kindName, name)
	return r.isAtKey(r.seekForward(r.indexKey)) && bytes.Equal(r.iterator.Key(), r.indexKey)
}

// FindFloor returns the floor of key. It leaves the iterator at the key's first name, if there is one.
func (r *NameReader) FindFloor(key []byte) (floor Name) {
	r.selectKey(key)
	for isValid := r.seekForward(r.prefix); r.isAtKey(isValid); isValid = r.moveToNext() {
		kind, name := decodeNameKey(r.iterator.Key())
		if kind != kindFloor {
			break
		}
		floor = name
	}
	return floor
}

// MatchesShort reports whether a group of key may have name.
func (r *NameReader) MatchesShort(key []byte, name Name) bool {
	r.selectKey(key)
	r.indexKey = appendNameKey(r.indexKey[:0], key, kindGroup, Name{Time: name.Time})
	set := NameSet{Groups: r.appendGroups(nil, r.seekForward(r.indexKey))}
	return set.MatchesShort(name)
}

// MayHaveLost reports whether the view may have superseded a version of key without having its name in full.
func (r *NameReader) MayHaveLost(key []byte, name Name) bool {
	return name.Compare(r.FindFloor(key)) <= 0 || r.MatchesShort(key, name)
}

// appendGroups takes the result of a move to the first group of the selected key, or past that key.
func (r *NameReader) appendGroups(groups []names.Group, isValid bool) []names.Group {
	for ; r.isAtKey(isValid); isValid = r.moveToNext() {
		_, suffix := decodeNameKey(r.iterator.Key())
		value, err := r.iterator.ValueAndErr()
		groups, r.err = append(groups, names.Group{EndTime: suffix.Time, Shorts: names.ReadShorts(nil, value)}), cmp.Or(r.err, err)
	}
	return groups
}

// ReadNewest returns the newest KeptNameCount names of key with the groups among them, and a floor that covers the others. The result is valid until the next call.
func (r *NameReader) ReadNewest(key []byte) NameSet {
	// A replica that never prunes has any number of names of a key, and a backward step costs several forward ones.
	const maxForwardSteps = 8 * KeptNameCount
	set := &r.newest
	set.Floor = r.FindFloor(key)
	set.Names = append(set.Names[:0], r.recent.Names[max(0, len(r.recent.Names)-KeptNameCount-1):]...)
	readNames := func(isValid bool, move func() bool, maxCount int) (isComplete bool) {
		for ; r.isAtKey(isValid) && maxCount > 0; isValid, maxCount = move(), maxCount-1 {
			kind, name := decodeNameKey(r.iterator.Key())
			if kind != kindName {
				break
			}
			set.Names = append(set.Names, name)
		}
		return maxCount > 0
	}
	if readNames(r.iterator.Valid(), r.moveToNext, maxForwardSteps) {
		set.Groups = r.appendGroups(set.Groups[:0], r.iterator.Valid())
	} else {
		r.indexKey = appendNameKey(r.indexKey[:0], key, kindGroup, Name{})
		set.Groups = r.appendGroups(set.Groups[:0], r.seekForward(r.indexKey))
		r.lowerBound = r.lowerBound[:0]
		readNames(r.iterator.SeekLT(r.indexKey), r.iterator.Prev, KeptNameCount+1)
	}
	set.Sort()
	newest := *set
	newest.Trim()
	return newest
}

// GetError returns the first failed read.
func (r *NameReader) GetError() error {
	if r.err != nil {
		return fmt.Errorf("%w: read the names of superseded versions: %w", mergelog.ErrDamaged, r.err)
	}
	return nil
}

// Close releases the view, and returns GetError.
func (r *NameReader) Close() error {
	r.err = cmp.Or(r.err, r.iterator.Close())
	return r.GetError()
}

package state

import (
	"bytes"
	"slices"

	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layerset"
)

// FindKeyAfter returns the first key after key that has a name or a floor in the index, or nil.
func (r *NameReader) FindKeyAfter(key []byte) []byte {
	// 0x01 sorts after the terminator of key, and before every longer key.
	r.indexKey = append(keyspace.AppendKeyPrefix(r.indexKey[:0], keyspace.Names, key), 1)
	if isValid := r.seekForward(r.indexKey); !isValid {
		r.isAtKey(isValid)
		return nil
	}
	next := bytes.Clone(r.iterator.Key()[1 : len(r.iterator.Key())-nameBytes-1])
	for i := range next {
		next[i]--
	}
	return next
}

// Forget removes the names and groups of key that ReadNewest omits, and raises its floor to cover them. It keeps the names
// of entries, which the key has in the view of names. Without any entry it removes the floor too, and adds key to purged. It returns the number of changes.
func (w *NameWriter) Forget(names *NameReader, key []byte, entries []Entry, purged *layerset.PurgedKeyWriter) (changeCount int) {
	newest := names.ReadNewest(key)
	if len(entries) > 0 && newest.Floor == (Name{}) {
		return 0
	}
	if len(entries) == 0 {
		purged.Add(key, newest.GetLastTime())
	}
	// The new floor is at least every stored one, so this order is that of the index.
	isValid := names.seekForward(names.prefix)
	isFloorStored := false
	for ; names.isAtKey(isValid); isValid = names.moveToNext() {
		kind, floor := decodeNameKey(names.iterator.Key())
		if kind != kindFloor {
			break
		}
		if isFloorStored = len(entries) > 0 && floor == newest.Floor; !isFloorStored {
			w.putKey(key, kindFloor, floor, nil)
			changeCount++
		}
	}
	if len(entries) > 0 && !isFloorStored && !defect.IsEnabled(defect.NoFloor) {
		w.putKey(key, kindFloor, newest.Floor, keyspace.Present)
		changeCount++
	}
	for ; names.isAtKey(isValid); isValid = names.moveToNext() {
		kind, name := decodeNameKey(names.iterator.Key())
		isKept := len(newest.Groups) > 0 && name.Time >= newest.Groups[0].EndTime
		if kind == kindName {
			isKept = newest.Contains(name) || slices.ContainsFunc(entries, func(entry Entry) bool { return MakeName(entry.Version) == name })
		}
		if len(entries) == 0 || !isKept {
			w.putKey(key, kind, name, nil)
			changeCount++
		}
	}
	return changeCount
}

package state

import (
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layout"
)

// IsDerivedFromLog reports whether the intact tables of the closed index in directory prove that it has no hole, and no version from log position end on.
// The tables of the history and those of the state each show a hole, so one of the two may be damaged.
func IsDerivedFromLog(directory layout.Directory, end uint64) bool {
	isRefuted := false
	// checkKeys reports whether prefix has keys, and all of them are readable.
	checkKeys := func(prefix string, isForeign func(key, value []byte) bool) (isComplete bool) {
		entries := index.NewIntactIterator(directory.FS, directory.Path, []byte(prefix))
		for !isRefuted && entries.Next() {
			isComplete, isRefuted = true, !entries.IsDeleted && isForeign(entries.Key, entries.Value)
		}
		isRefuted = entries.Close() != nil || isRefuted
		return isComplete && !entries.HasSkippedDamage
	}
	hasAllHistory := checkKeys(keyspace.History[:1], func(key, _ []byte) bool { return string(key) == keyspace.History })
	// A state merge of the first release does not mark its versions.
	checkKeys(keyspace.ValueEnd, func(_, value []byte) bool { return codec.NewReader(value).Uint() > end })
	hasAllVersions := checkKeys(string(keyspace.State), func(key, value []byte) bool {
		entry := decodeEntry(key, value)
		return entry.IsInstalled() || entry.Position >= end
	})
	return !isRefuted && (hasAllHistory || hasAllVersions)
}

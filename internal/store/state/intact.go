package state

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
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
		entries := index.NewIntactIterator(directory.FS, []string{directory.Path}, []byte(prefix))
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
		entry := DecodeEntry(key, value)
		return entry.IsInstalled() || entry.Position >= end
	})
	return !isRefuted && (hasAllHistory || hasAllVersions)
}

// VisitIntactPrunedIDs calls visit for the blocks that the closed index in directory still knows by ID, below log position end or without a position.
func VisitIntactPrunedIDs(directory layout.Directory, end uint64, visit func(block.ID) error) (err error) {
	for _, prefix := range []byte{keyspace.PrunedBlock, keyspace.Position} {
		entries := index.NewIntactIterator(directory.FS, []string{directory.Path}, []byte{prefix})
		for err == nil && entries.Next() {
			if !entries.IsDeleted && len(entries.Key) == 1+len(block.ID{}) && (prefix == keyspace.PrunedBlock || codec.NewReader(entries.Value).Uint() < end) {
				err = visit(block.ID(entries.Key[1:]))
			}
		}
		err = errors.Join(err, entries.Close())
	}
	return err
}

// IntactVersion is a version in a closed index.
type IntactVersion struct {
	Entry
	Content
	Key []byte
	// Names has the newest intact names of Key. It is valid only during the visit.
	Names NameSet
	// HasLostEntry says that damage has destroyed all of Entry but Version.
	HasLostEntry bool
}

// VisitIntactVersions calls visit, in the order of keys and versions, for each version of the closed indexes in directories whose value
// is intact and which no intact entry or name supersedes, until visit returns false. It omits the markers of purges.
func VisitIntactVersions(fileSystem vfs.FS, directories []string, visit func(IntactVersion) bool) (hasSkippedDamage bool, err error) {
	entries := index.NewIntactIterator(fileSystem, directories, []byte{keyspace.State})
	values := index.NewIntactIterator(fileSystem, directories, []byte{keyspace.Value})
	names := intactNames{iterator: index.NewIntactIterator(fileSystem, directories, []byte{keyspace.Names})}
	names.isValid = names.iterator.Next()
	for hasEntry, hasValue, more := entries.Next(), values.Next(), true; more && (hasEntry || hasValue); {
		usesEntry := hasEntry && (!hasValue || bytes.Compare(entries.Key[1:], values.Key[1:]) <= 0)
		usesValue := hasValue && (!usesEntry || bytes.Equal(entries.Key[1:], values.Key[1:]))
		var version IntactVersion
		if usesValue {
			version = IntactVersion{Entry: DecodeEntry(values.Key, nil), Content: decodeContent(values.Value), Key: keyspace.AppendUserKey(nil, values.Key), HasLostEntry: !usesEntry}
		}
		if usesEntry {
			version.Entry, version.Key = DecodeEntry(entries.Key, entries.Value), keyspace.AppendUserKey(nil, entries.Key)
		}
		isSuperseded := usesEntry && entries.IsDeleted || usesValue && values.IsDeleted
		// Without its entry, an empty value may be that of a tombstone.
		if isIntact := version.Deleted || usesValue && (usesEntry || len(version.Value) > 0); isIntact && !isSuperseded && !version.Purged {
			if version.Names = names.read(version.Key); !version.Names.Contains(MakeName(version.Version)) {
				more = visit(version)
			}
		}
		if usesEntry {
			hasEntry = entries.Next()
		}
		if usesValue {
			hasValue = values.Next()
		}
	}
	return entries.HasSkippedDamage || values.HasSkippedDamage, errors.Join(entries.Close(), values.Close(), names.iterator.Close())
}

// intactNames reads the intact names of ascending keys.
type intactNames struct {
	iterator *index.IntactIterator
	isValid  bool
	// set has the names of the key with prefix.
	prefix []byte
	set    NameSet
}

// maxIntactNames limits the memory of intactNames.
const maxIntactNames = 1 << 16

func (n *intactNames) read(key []byte) NameSet {
	prefix := keyspace.AppendKeyName(nil, keyspace.Names, key)
	if bytes.Equal(prefix, n.prefix) {
		return n.set
	}
	n.prefix, n.set.Names = prefix, n.set.Names[:0]
	for ; n.isValid && (bytes.Compare(n.iterator.Key, prefix) < 0 || bytes.HasPrefix(n.iterator.Key, prefix)); n.isValid = n.iterator.Next() {
		if kind, name := decodeNameKey(n.iterator.Key); kind == kindName && bytes.HasPrefix(n.iterator.Key, prefix) {
			n.set.Names = append(n.set.Names[max(0, len(n.set.Names)+1-maxIntactNames):], name)
		}
	}
	return n.set
}

package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/names"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layerset"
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

// HasIntactCounts reports whether the closed index in directory counts at least counts[writer] blocks of each writer. Its entries then include their effects.
func HasIntactCounts(directory layout.Directory, counts map[block.Writer]uint64) bool {
	missing := make(map[string]block.Writer, len(counts))
	for writer := range counts {
		missing[causal.Merged.MakeKey(writer)] = writer
	}
	entries := index.NewIntactIterator(directory.FS, []string{directory.Path}, []byte(causal.Merged))
	for len(missing) > 0 && entries.Next() {
		writer, isMissing := missing[string(entries.Key)]
		if isMissing && slices.ContainsFunc(entries.AllValues, func(value []byte) bool { return causal.DecodeEntry(writer, value).Count >= counts[writer] }) {
			delete(missing, string(entries.Key))
		}
	}
	return entries.Close() == nil && len(missing) == 0
}

// IntactVersion is a version in a closed index.
type IntactVersion struct {
	Entry
	Content
	Key []byte
	// Names has the newest intact names of Key. It and Content are valid only during the visit.
	Names NameSet
	// HasLostEntry says that damage has destroyed all of Entry but Version.
	HasLostEntry bool
	// IsUnpurged says that no purge explains that absence.
	IsUnpurged bool
	// LacksContent says that the index has no value for Entry, as for one in the log. Only Names can be carried then.
	LacksContent bool
	// unnamed has the ascending hashes of PutUnnamedVersions.
	unnamed []uint64
	// context is the index's, and earlier the versions of Key that have entries, up to this one. Both are nil with HasLostEntry.
	context []causal.Entry
	earlier []block.Version
}

// HasSuperseded reports whether the index of v has superseded an earlier version of its key. As in any merge, a short name needs a count of its dot.
func (v *IntactVersion) HasSuperseded(entry Entry) bool {
	if _, isUnnamed := slices.BinarySearch(v.unnamed, HashVersion(v.Key, entry.Version)); isUnnamed || v.Names.Contains(MakeName(entry.Version)) {
		return true
	}
	dot := cmp.Or(entry.Origin, entry.Dot)
	index, hasWriter := slices.BinarySearchFunc(v.context, causal.Entry{Writer: dot.Writer}, compareWriters)
	return hasWriter && v.context[index].Covers(dot) && v.Names.MatchesShort(MakeName(entry.Version)) && !slices.Contains(v.earlier, entry.Version)
}

// readIntactContext returns the greatest intact counts, in ascending order of writers.
// It returns none for several indexes, since the names of one prove nothing with the counts of another.
func readIntactContext(fileSystem vfs.FS, directories []string) (context []causal.Entry, err error) {
	entries := index.NewIntactIterator(fileSystem, directories, []byte(causal.Merged))
	for len(directories) == 1 && entries.Next() {
		counted := causal.Entry{Writer: causal.ParseWriter(entries.Key)}
		for _, value := range entries.AllValues {
			counted.Count = max(counted.Count, causal.DecodeEntry(counted.Writer, value).Count)
		}
		context = append(context, counted)
	}
	return context, entries.Close()
}

// mayHaveForgottenName reports whether the index may have superseded v, and kept only a floor or a short name for it.
func (v *IntactVersion) mayHaveForgottenName() bool {
	name := MakeName(v.Version)
	return name.Compare(v.Names.Floor) <= 0 || v.Names.MatchesShort(name)
}

// The rows of PutUnnamedVersions have a stamp, a writer and a number in their keys.
const unnamedKeyBytes, unnamedRowBytes = 1 + 3*8, 8 << 10

// PutUnnamedVersions records versions whose blocks are in the log, and which an installation has removed without a name. A successor
// that merges those blocks would show them again. hashes has 8 bytes of HashVersion for each, and holeKey is a key of keyspace.HoleIndex.
func PutUnnamedVersions(run *index.Run, holeKey string, hashes []byte) {
	for offset := 0; offset < len(hashes); offset += unnamedRowBytes {
		run.Put(binary.BigEndian.AppendUint64([]byte(holeKey), uint64(offset)), hashes[offset:min(len(hashes), offset+unnamedRowBytes)])
	}
}

func readUnnamedVersions(fileSystem vfs.FS, directories []string) (hashes []uint64, err error) {
	entries := index.NewIntactIterator(fileSystem, directories, []byte{keyspace.HoleIndex})
	for entries.Next() {
		for row := entries.Value; len(entries.Key) == unnamedKeyBytes && len(row) >= 8; row = row[8:] {
			hashes = append(hashes, binary.BigEndian.Uint64(row))
		}
	}
	slices.Sort(hashes)
	return hashes, entries.Close()
}

// IntactSource is the closed indexes of a retired store, and the other locations of their values.
type IntactSource struct {
	IndexPaths []string
	// Layers has the layer files. Its file system also reads the indexes.
	Layers layout.Directory
	// FindContent reads a version from the successor, and ReadLogged an entry from the retired log.
	FindContent func(KeyVersion) (Content, error)
	ReadLogged  func(Entry) (Content, error)
	// FindVersions returns the live versions of a key in the successor.
	FindVersions func(key []byte) ([]Entry, error)
	// OnOmitted, unless it is nil, is called for each live entry that is omitted since it has no value here, or is the marker of a purge.
	OnOmitted func(key []byte, entry Entry)
}

// SkippedDamage says what VisitIntactVersions could not read.
type SkippedDamage struct {
	HasEntries, HasValues, HasLayerValues, HasNames bool
}

// MayHideVersions reports whether a version may be omitted.
func (d SkippedDamage) MayHideVersions() bool { return d.HasEntries || d.HasValues || d.HasLayerValues }

// VisitIntactVersions calls visit, in the order of keys and versions, for each version of source whose value
// is intact and which no intact entry or name supersedes, until visit returns false. It omits the markers of purges.
// It also visits each version without a value whose key has superseded versions, with LacksContent.
func VisitIntactVersions(source IntactSource, visit func(IntactVersion) bool) (skipped SkippedDamage, err error) {
	fileSystem, directories := source.Layers.FS, source.IndexPaths
	unnamed, err := readUnnamedVersions(fileSystem, directories)
	if err != nil {
		return skipped, err
	}
	context, err := readIntactContext(fileSystem, directories)
	if err != nil {
		return skipped, err
	}
	set, err := layerset.OpenIntact(source.Layers, directories)
	if err != nil {
		return skipped, err
	}
	defer set.Close()
	layers := intactLayers{reader: set.NewReader(), source: source}
	defer layers.reader.Close()
	if !set.IsEmpty() {
		layers.values = index.NewIntactIterator(fileSystem, directories, []byte{keyspace.Value})
		defer func() { err = errors.Join(err, layers.values.Close()) }()
	}
	entries := index.NewIntactIterator(fileSystem, directories, []byte{keyspace.State})
	values := index.NewIntactIterator(fileSystem, directories, []byte{keyspace.Value})
	names := intactNames{iterator: index.NewIntactIterator(fileSystem, directories, []byte{keyspace.Names})}
	names.isValid = names.iterator.Next()
	indexed := indexedVersions{context: context}
	for hasEntry, hasValue, more := entries.Next(), values.Next(), true; more && (hasEntry || hasValue); {
		usesEntry := hasEntry && (!hasValue || bytes.Compare(entries.Key[1:], values.Key[1:]) <= 0)
		usesValue := hasValue && (!usesEntry || bytes.Equal(entries.Key[1:], values.Key[1:]))
		var version IntactVersion
		if usesValue {
			version = IntactVersion{Entry: DecodeEntry(values.Key, nil), Content: DecodeContent(values.Value), Key: keyspace.AppendUserKey(nil, values.Key), HasLostEntry: !usesEntry}
		}
		if usesEntry {
			version.Entry, version.Key = DecodeEntry(entries.Key, entries.Value), keyspace.AppendUserKey(nil, entries.Key)
		}
		isSuperseded := usesEntry && entries.IsDeleted || usesValue && values.IsDeleted
		indexed.describe(&version, entries.IsDeleted)
		hasContent := usesValue
		if !usesValue && version.Reference != "" && !isSuperseded {
			hasContent = layers.readContent(&version)
			skipped.HasLayerValues = skipped.HasLayerValues || !hasContent
		}
		// Without its entry, an empty value may be that of a tombstone.
		if isIntact := version.Deleted || hasContent && (usesEntry || len(version.Value) > 0); isIntact && !isSuperseded && !version.Purged {
			version.Names, version.unnamed = names.read(version.Key), unnamed
			// A value outlasts its entry, or an installation that has failed, until a Collection.
			isUncollected := !usesEntry && (version.mayHaveForgottenName() || bytes.HasPrefix(values.Value, fetchedPrefix))
			if !isUncollected && !version.Names.Contains(MakeName(version.Version)) {
				more = visit(version)
			}
		} else if usesEntry && !entries.IsDeleted {
			version.Names, version.unnamed = names.read(version.Key), unnamed
			more = source.visitOmitted(version, visit)
		}
		if usesEntry {
			hasEntry = entries.Next()
		}
		if usesValue {
			hasValue = values.Next()
		}
	}
	skipped.HasEntries, skipped.HasValues, skipped.HasNames = entries.HasSkippedDamage, values.HasSkippedDamage, names.iterator.HasSkippedDamage
	return skipped, errors.Join(entries.Close(), values.Close(), names.iterator.Close())
}

// indexedVersions collects the versions with entries, of one key after another.
type indexedVersions struct {
	context  []causal.Entry
	key      []byte
	versions []block.Version
}

// describe sets the context and the earlier versions of version, unless its entry is lost or isRemoved.
func (i *indexedVersions) describe(version *IntactVersion, isRemoved bool) {
	if version.HasLostEntry || isRemoved {
		return
	}
	if !bytes.Equal(version.Key, i.key) {
		i.key, i.versions = version.Key, nil
	}
	i.versions = append(i.versions, version.Version)
	version.context, version.earlier = i.context, i.versions
}

// visitOmitted takes a live entry that has no value or is a marker, and returns false if visit does.
func (s *IntactSource) visitOmitted(version IntactVersion, visit func(IntactVersion) bool) bool {
	if s.OnOmitted != nil {
		s.OnOmitted(version.Key, version.Entry)
	}
	version.LacksContent = true
	return version.Purged || len(version.Names.Names)+len(version.Names.Groups)+len(version.unnamed) == 0 || visit(version)
}

// intactLayers reads the values that a closed index has left in layer files, in ascending order of keys.
type intactLayers struct {
	reader *layerset.Reader
	source IntactSource
	// values is at the first value after bases, unless isAtEnd. It is nil if there is no file.
	values  *index.IntactIterator
	isAtEnd bool
	// bases are the values that the index has for the key with prefix, up to maxIntactBaseBytes.
	prefix []byte
	bases  map[block.Version][]byte
}

const maxIntactBaseBytes = 16 << 20

func (l *intactLayers) loadBases(key []byte) map[block.Version][]byte {
	if prefix := keyspace.AppendKeyName(nil, keyspace.Value, key); !bytes.Equal(prefix, l.prefix) {
		l.prefix, l.bases = prefix, make(map[block.Version][]byte)
		for byteCount := 0; !l.isAtEnd && (bytes.Compare(l.values.Key, prefix) < 0 || bytes.HasPrefix(l.values.Key, prefix)); l.isAtEnd = !l.values.Next() {
			if bytes.HasPrefix(l.values.Key, prefix) && len(l.values.Value) > 0 && byteCount < maxIntactBaseBytes {
				l.bases[DecodeEntry(l.values.Key, nil).Version], byteCount = l.values.Value, byteCount+len(l.values.Value)
			}
		}
	}
	return l.bases
}

func (l *intactLayers) readBase(key []byte, base layerset.Base) ([]byte, error) {
	if encoded, found := l.loadBases(key)[base.Version]; found {
		return DecodeContent(encoded).Value, nil
	}
	content, err := l.source.FindContent(KeyVersion{key, base.Version})
	if entry := makeBaseEntry(base); err != nil && !entry.IsInstalled() {
		content, err = l.source.ReadLogged(entry)
	}
	return content.Value, err
}

// readContent sets the content of version, and reports whether it could.
func (l *intactLayers) readContent(version *IntactVersion) bool {
	var err error
	// The successor usually has the version, and a base in the retired log costs the read of a whole pack.
	if base, hasBase := version.Reference.GetBase(); hasBase && base.Operation != InstalledOperation {
		if version.Content, err = l.source.FindContent(KeyVersion{version.Key, version.Version}); err == nil {
			return true
		}
	}
	version.Author, version.Value, err = l.reader.Read(version.Key, version.Version, version.Reference,
		func(base layerset.Base) ([]byte, error) { return l.readBase(version.Key, base) })
	return err == nil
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
	n.prefix, n.set = prefix, NameSet{Names: n.set.Names[:0]}
	for ; n.isValid && (bytes.Compare(n.iterator.Key, prefix) < 0 || bytes.HasPrefix(n.iterator.Key, prefix)); n.isValid = n.iterator.Next() {
		switch kind, name := decodeNameKey(n.iterator.Key); {
		case !bytes.HasPrefix(n.iterator.Key, prefix):
		case kind == kindName:
			n.set.Names = append(n.set.Names[max(0, len(n.set.Names)+1-maxIntactNames):], name)
		case kind == kindFloor:
			n.set.RaiseFloor(name)
		case kind == kindGroup:
			n.set.Groups = append(n.set.Groups, names.Group{EndTime: name.Time, Shorts: names.ReadShorts(nil, n.iterator.Value)})
		}
	}
	return n.set
}

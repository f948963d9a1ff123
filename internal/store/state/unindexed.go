package state

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layerset"
)

// VisitUnindexedVersions is VisitIntactVersions for the versions in the layer files of source that have no intact entry.
// Most of those are superseded, so hasAllNames says whether the absence of a name proves a conflict.
func VisitUnindexedVersions(source IntactSource, hasAllNames bool, visit func(IntactVersion) bool) (err error) {
	fileSystem, directories := source.Layers.FS, source.IndexPaths
	set, err := layerset.OpenIntact(source.Layers, directories)
	if err != nil {
		return err
	}
	defer set.Close()
	if set.IsEmpty() {
		return nil
	}
	s := &unindexedScan{hasAllNames: hasAllNames}
	if s.unnamed, err = readUnnamedVersions(fileSystem, directories); err != nil {
		return err
	}
	if s.purged, err = set.ReadPurgedKeys(directories); err != nil {
		return err
	}
	s.files, s.entries = set.NewScan(), index.NewIntactIterator(fileSystem, directories, []byte{keyspace.State})
	s.layers = intactLayers{source: source, values: index.NewIntactIterator(fileSystem, directories, []byte{keyspace.Value})}
	s.names = intactNames{iterator: index.NewIntactIterator(fileSystem, directories, []byte{keyspace.Names})}
	defer func() {
		s.files.Close()
		err = errors.Join(err, s.entries.Close(), s.layers.values.Close(), s.names.iterator.Close())
	}()
	s.hasEntry, s.names.isValid = s.entries.Next(), s.names.iterator.Next()
	for {
		key, versions, err := s.files.Next()
		if key == nil {
			return err
		}
		for _, version := range s.selectUnindexed(key, versions) {
			if isIntact, err := s.readContent(&version); err != nil || isIntact && !visit(version) {
				return err
			}
		}
	}
}

// unindexedScan reads the layer files and a closed index, in ascending order of keys.
type unindexedScan struct {
	files                 layerset.Scan
	entries               *index.IntactIterator
	hasEntry, hasAllNames bool
	layers                intactLayers
	names                 intactNames
	unnamed               []uint64
	purged                layerset.PurgedKeys
}

// selectUnindexed returns, without their contents, those of the versions of key that have no entry, and that the index has not superseded.
func (s *unindexedScan) selectUnindexed(key []byte, versions []layerfile.Version) (selected []IntactVersion) {
	prefix := keyspace.AppendKeyName(nil, keyspace.State, key)
	var indexed []block.Version
	for ; s.hasEntry && (bytes.Compare(s.entries.Key, prefix) < 0 || bytes.HasPrefix(s.entries.Key, prefix)); s.hasEntry = s.entries.Next() {
		if bytes.HasPrefix(s.entries.Key, prefix) {
			indexed = append(indexed, DecodeEntry(s.entries.Key, nil).Version)
		}
	}
	for _, stored := range versions {
		index, isIndexed := slices.BinarySearchFunc(indexed, stored.Version, block.Version.Compare)
		if isIndexed || stored.IsPurged || !s.hasAllNames && index < len(indexed) {
			continue
		}
		entry := Entry{Version: stored.Version, Dot: stored.Dot, Origin: stored.Origin, Deleted: stored.IsDeleted, Operation: InstalledOperation}
		version := IntactVersion{Entry: entry, Key: bytes.Clone(key), Names: s.names.read(key), HasLostEntry: true, unnamed: s.unnamed}
		if !version.HasSuperseded(entry) && !version.mayHaveForgottenName() {
			version.IsUnpurged = s.hasAllNames && !s.purged.MayContain(key, stored.Version.Time)
			selected = append(selected, version)
		}
	}
	return selected
}

// readContent sets the content of a version of the current key, and reports whether it could. A base is in the files, the index or the successor.
func (s *unindexedScan) readContent(version *IntactVersion) (isIntact bool, err error) {
	live, err := s.layers.source.FindVersions(version.Key)
	if err != nil {
		return false, err
	}
	candidates := slices.SortedFunc(maps.Keys(s.layers.loadBases(version.Key)), block.Version.Compare)
	for _, entry := range live {
		candidates = append(candidates, entry.Version)
	}
	bases := make([]layerset.LocalVersion, len(candidates))
	for i, candidate := range candidates {
		bases[i].Base = layerset.Base{Version: candidate, Operation: InstalledOperation}
	}
	if !s.files.Locate(version.Version, bases) {
		return version.Deleted, nil
	}
	var readError error
	version.Author, version.Value, readError = s.files.Read(func(base layerset.Base) ([]byte, error) { return s.layers.readBase(version.Key, base) })
	return readError == nil || version.Deleted, nil
}

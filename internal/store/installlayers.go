package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/state"
)

// maxMissingValues limits the memory of Installation.ListMissingValues.
const maxMissingValues = 64 << 10

// ErrTooManyMissingValues ends an installation whose layers do not fit the local state. The caller takes the state in another way.
var ErrTooManyMissingValues = fmt.Errorf("over %d values of the layers lack their bases", maxMissingValues)

type (
	// LayerSource is one layer of a Snapshot. The file must be complete and durable in GetLayerDirectory
	// before Commit, which adopts it if a live value depends on it.
	LayerSource = layerset.Source
	// VersionContent is a version with its content.
	VersionContent = state.VersionContent
)

// layerInput is the part of an Installation that reads Snapshot.Layers.
type layerInput struct {
	merger *layerset.Merger
	// end is nil once the merger is closed.
	end    func()
	isDone bool
	// missing ascends.
	missing []KeyVersion
	// versions and bases describe the local entries of the current key.
	versions []block.Version
	bases    []layerset.LocalVersion
}

// deferredContent is that of a version whose value the installation does not write: it is in the layers, or comes by AddValues.
var deferredContent = new(Content)

// MergeLayers is Add for the next maxKeyCount keys of Snapshot.Layers. It returns the error of a LayerSource.Content wrapped,
// and can then be called again. After any other error the caller discards the installation.
func (in *Installation) MergeLayers(maxKeyCount int) (isDone bool, err error) {
	for layers := &in.layers; maxKeyCount > 0 && !layers.isDone; maxKeyCount-- {
		key, versions, err := layers.merger.Next()
		if err == nil && key != nil {
			err = in.addLayerKey(key, versions)
		}
		if err != nil {
			return false, err
		}
		layers.isDone = key == nil
	}
	return in.layers.isDone, nil
}

func (in *Installation) addLayerKey(key []byte, versions []layerfile.Version) error {
	m, layers := &in.keys, &in.layers
	if err := in.startKey(key); err != nil {
		return err
	}
	layers.versions, layers.bases = layers.versions[:0], layers.bases[:0]
	for _, entry := range m.local.entries {
		if !entry.Purged {
			layers.versions = append(layers.versions, entry.Version)
		}
		if !entry.Deleted {
			layers.bases = append(layers.bases, layerset.LocalVersion{Base: entry.MakeBase(), Reference: entry.Reference})
		}
	}
	m.remoteNames = layers.merger.ListNames(layers.versions)
	for i := range versions {
		version := &versions[i]
		theirs := SnapshotVersion{Key: key, Version: version.Version, Dot: version.Dot, Origin: version.Origin, Deleted: version.IsDeleted, Content: deferredContent}
		isMissing := false
		if version.IsPurged {
			theirs.Content = &markerContent
		} else if !m.hasLocalEntry(version.Version) {
			// An installation that was interrupted may have fetched the value.
			isMissing = !in.locateContent(&theirs) && !in.store.state.HasFetchedValue(KeyVersion{Key: key, Version: version.Version})
		}
		previousCount := len(m.added) + len(m.revived)
		if err := in.Add(theirs); err != nil {
			return err
		}
		isAdded := len(m.added)+len(m.revived) > previousCount
		if !isAdded && m.local.purges.MayHaveSuperseded(version.Version) && !m.hasLocalEntry(version.Version) {
			m.purged.Add(key, version.Version.Time)
		}
		if isMissing && isAdded {
			layers.missing = append(layers.missing, KeyVersion{Key: bytes.Clone(key), Version: version.Version})
		}
	}
	if len(layers.missing) > maxMissingValues {
		return ErrTooManyMissingValues
	}
	in.recordPurgedVersions(key)
	return in.finishKey() // The names share their memory with the merger.
}

// recordPurgedVersions records the versions of key that a purge has removed between two layers. The earlier file may outlast the later one.
func (in *Installation) recordPurgedVersions(key []byte) {
	m := &in.keys
	for version := range in.layers.merger.ListRemovedVersions {
		// The index keeps names only below an entry.
		isNamed := len(m.remote.entries) > 0 && (m.remoteNames.Contains(MakeName(version)) || m.remoteNames.MatchesShort(MakeName(version)))
		if !isNamed && in.Purges.MayHaveSuperseded(version) {
			m.purged.Add(key, version.Time)
		}
	}
}

// locateContent gives theirs a reference, or the decoded content of a chain that is too long, and reports whether it could.
func (in *Installation) locateContent(theirs *SnapshotVersion) bool {
	merger := in.layers.merger
	if !merger.Locate(theirs.Version, in.layers.bases) {
		return false
	}
	if theirs.reference = merger.MakeReference(); theirs.reference != "" {
		return true
	}
	author, value, err := merger.Read(func(base layerset.Base) ([]byte, error) { return in.keys.reader.scanner.ReadBase(theirs.Key, base) })
	if err != nil || len(value) > block.MaxValueBytes {
		return false
	}
	theirs.Content = &Content{Author: bytes.Clone(author), Value: bytes.Clone(value)}
	return true
}

// ListMissingValues returns the ascending versions that MergeLayers has added so far without a value, mostly edits whose bases a
// local write has superseded. Commit needs their contents by AddValues. The result is valid until the next call of a method.
func (in *Installation) ListMissingValues() []KeyVersion { return in.layers.missing }

// AddValues takes the contents of some of ListMissingValues, in any order. It ignores other versions.
func (in *Installation) AddValues(values []VersionContent) (err error) {
	in.layers.missing, err = in.store.putListedValues(in.layers.missing, values)
	return err
}

// putListedValues adds those of values to the index that the ascending list has, and returns the rest of list.
func (s *Store) putListedValues(list []KeyVersion, values []VersionContent) (remaining []KeyVersion, err error) {
	isSupplied := make([]bool, len(list))
	values = slices.DeleteFunc(slices.Clone(values), func(value VersionContent) bool {
		index, isListed := slices.BinarySearchFunc(list, value.KeyVersion, KeyVersion.Compare)
		if isListed {
			isSupplied[index] = true
		}
		return !isListed
	})
	if err := s.state.PutValues(values); err != nil {
		return list, err
	}
	for i, version := range list {
		if !isSupplied[i] {
			remaining = append(remaining, version)
		}
	}
	return remaining, nil
}

func (l *layerInput) checkComplete() error {
	switch {
	case l.merger != nil && !l.isDone:
		return errors.New("the installation has not merged all keys of its layers")
	case len(l.missing) > 0:
		return fmt.Errorf("%w: version %s of key %.64q", ErrMissingContent, l.missing[0].Version, l.missing[0].Key)
	default:
		return nil
	}
}

func (l *layerInput) discard() {
	if l.end != nil {
		l.end()
		l.end = nil
	}
}

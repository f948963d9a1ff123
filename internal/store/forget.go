package store

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/state"
)

// ForgetStepKeys is the number of keys that one call of ForgetSuperseded visits.
const ForgetStepKeys = 128 << 10

// freeBytesPerRemoval ends a call of ForgetSuperseded early on a low disk, since a removal takes space until a compaction.
const freeBytesPerRemoval = 256

// ForgetSuperseded visits the next keys after startAfter. It removes their void markers, every name of a key that then has no entry,
// and, if the log is pruned, all but their newest names.
// lastKey is nil after the last key. The caller runs it on the goroutine that commits installations.
func (s *Store) ForgetSuperseded(startAfter []byte) (lastKey []byte, err error) {
	reader, err := s.newKeyReader(startAfter)
	if err != nil {
		return nil, err
	}
	markers, writer := s.index.NewRun("forgotten-markers"), state.NameWriter{Run: s.index.NewRun("forgotten-names")}
	defer markers.Discard()
	defer writer.Run.Discard()
	purged := s.layers.NewPurgedKeyWriter(s.index.NewRun("forgotten-keys"), 0)
	defer purged.Discard()
	reader.scanner.IncludeMarkers(0)
	changeCount, namedKey := 0, reader.names.FindKeyAfter(startAfter)
	maxChangeCount := math.MaxInt
	if space := s.MeasureSpace(); space.GetLevel() >= SpaceLow {
		maxChangeCount = 1 + int(space.AvailableBytes/freeBytesPerRemoval)
	}
	key, entries, err := reader.scanner.Next()
	for keyCount := 0; keyCount < ForgetStepKeys && changeCount < maxChangeCount && err == nil && (key != nil || namedKey != nil); keyCount++ {
		var kept []Entry
		hasEntries := key != nil && (namedKey == nil || bytes.Compare(key, namedKey) <= 0)
		if lastKey = append(lastKey[:0], namedKey...); hasEntries {
			isVoid := func(entry Entry) bool { return entry.Purged && entry.Position < reader.view.Purges.CollectedEnd }
			for _, entry := range slices.Backward(entries) {
				if isVoid(entry) {
					markers.Put(keyspace.AppendVersionKey(nil, keyspace.State, key, entry.Version), nil)
					changeCount++
				}
			}
			lastKey, kept = append(lastKey[:0], key...), slices.DeleteFunc(entries, isVoid)
		}
		if bytes.Equal(namedKey, lastKey) {
			// Names are small beside a whole history, and decide for the peers that have forgotten them.
			if len(kept) == 0 || reader.view.GetPrunedEnd() > 0 {
				changeCount += writer.Forget(reader.names, namedKey, kept, purged)
			}
			namedKey = reader.names.FindKeyAfter(namedKey)
		}
		if hasEntries {
			key, entries, err = reader.scanner.Next()
		}
	}
	if key == nil && namedKey == nil {
		lastKey = nil
	}
	if err = errors.Join(err, reader.close()); err != nil || changeCount == 0 {
		return lastKey, err
	}
	// The markers must be in the index, and damage to the log must not be able to take back their collection.
	if err := errors.Join(s.Checkpoint(), s.syncIndex()); err != nil {
		return nil, err
	}
	return lastKey, writer.Run.Commit(markers, purged.Flush())
}

// RemoveNamedVersions removes the live versions in StateDigest.Named. No log position records that, so it counts as a correction.
// Their values may be the bases of edits, so a state.Collection removes those.
// The caller runs it on the goroutine that commits installations.
func (s *Store) RemoveNamedVersions(versions []state.KeyVersion) error {
	states, values := s.index.NewRun("named-state"), s.index.NewRun("named-values")
	defer states.Discard()
	defer values.Discard()
	for _, named := range versions {
		states.Put(keyspace.AppendVersionKey(nil, keyspace.State, named.Key, named.Version), nil)
	}
	return s.withCheckpoint(func() error {
		next := *s.frontier
		if err := s.switchState(&next, s.startSwitchRun(&next), values, states); err != nil {
			return s.reportFailure(err)
		}
		return nil
	})
}

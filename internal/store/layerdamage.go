package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/layerset"
)

// The settings that hold the numbers of the damaged layer files, and the position of their scrub.
const layerDamageSetting, layerScrubSetting = "damaged-layers", "layer-scrub"

func (s *Store) reportLayerDamage(name string, err error) {
	s.options.Logger.Warn("a layer file is damaged, and its unreadable values will be fetched again", "file", name, "error", err)
	s.background.requestMaintenance()
}

// CountDamagedLayers returns the number of adopted files in which a read has found damage, and which no collection has replaced yet.
func (s *Store) CountDamagedLayers() uint64 {
	_, damaged := s.layers.ListFiles()
	return uint64(len(damaged))
}

// loadLayerDamage restores the results of saveLayerDamage and scrubLayers.
func (s *Store) loadLayerDamage() error {
	if s.layers.IsEmpty() {
		return nil
	}
	encoded, err := s.GetSetting(layerDamageSetting)
	for reader := codec.NewReader(encoded); reader.Len() > 0 && reader.Err() == nil; {
		s.layers.MarkDamaged(reader.Uint())
	}
	position, scrubError := s.GetSetting(layerScrubSetting)
	s.layerScrubber.Resume(position)
	return errors.Join(err, scrubError)
}

// saveLayerDamage leaves the numbers of dropped files in the setting, since no other file gets them.
func (s *Store) saveLayerDamage() error {
	_, damaged := s.layers.ListFiles()
	if len(damaged) == 0 {
		return nil
	}
	encoded := codec.AppendUints(nil, damaged...)
	if saved, err := s.GetSetting(layerDamageSetting); err != nil || bytes.Equal(saved, encoded) {
		return err
	}
	return s.PutSettings(Setting{layerDamageSetting, encoded})
}

// scrubLayers checks the next pages of the layer files, if that is due.
func (s *Store) scrubLayers(now time.Time) error {
	if !s.layerScrubber.Step(s.layers, now) {
		return nil
	}
	return s.PutSettings(s.makeLayerScrubSetting())
}

func (s *Store) makeLayerScrubSetting() Setting {
	return Setting{layerScrubSetting, s.layerScrubber.Encode()}
}

// AbandonDamagedValues removes those of versions that are live and whose bytes a layer file has lost, and reports the loss. A snapshot can then be served.
// It keeps a version behind a read error, which may end. It leaves no name, so a verification with a peer that has a version restores it.
// It fails above MaxAbandonedVersions, since a peer would take the absence of an unrecorded version for a purge.
// The caller runs it on the goroutine that commits installations.
func (s *Store) AbandonDamagedValues(versions []KeyVersion) error {
	lost := slices.DeleteFunc(slices.Clone(versions), func(version KeyVersion) bool { return !s.isLayerValueDestroyed(version) })
	if len(lost) == 0 {
		return nil
	}
	hashes := make([]uint64, len(lost))
	for i, version := range lost {
		hashes[i] = hashLostVersion(version.Key, version.Version)
	}
	if err := s.addLostVersions(hashes, MaxAbandonedVersions); err != nil {
		return err
	}
	if err := errors.Join(s.recordLoss(Loss{LostCount: 1}), s.RequireVerification(), s.Sync()); err != nil {
		return err
	}
	s.options.Logger.Error("damage to a layer file has destroyed values that no peer in reach has", "versions", len(lost), "first_key", string(lost[0].Key))
	if err := s.RemoveNamedVersions(lost); err != nil {
		return err
	}
	s.collector.damaged.Store(new([]KeyVersion{}))
	return nil
}

func (s *Store) isLayerValueDestroyed(version KeyVersion) bool {
	s.LockPositions()
	defer s.UnlockPositions()
	live, err := s.state.FindCommittedVersions(version.Key)
	index := slices.IndexFunc(live, func(entry Entry) bool { return entry.Version == version.Version })
	if err != nil || index < 0 {
		return false
	}
	_, err = s.state.ReadContent(version.Key, live[index])
	return errors.Is(err, layerset.ErrDestroyed)
}

package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/state"
)

// Without its checkpoint and its context, the intact versions of a discarded index are not the merge of a gap-free history.
// So they never return to the state, and are only listed for an import.

// RetainedVersion is a version of a discarded index.
type RetainedVersion = state.IntactVersion

// ListDiscardedIndexes returns the paths of the retained indexes, and of those that an operator has replaced.
func (s *Store) ListDiscardedIndexes() (paths []string, err error) {
	retained, err := recovery.ListRetainedIndexes(s.directory)
	tables, findError := recovery.FindReplaceable(s.directory, layout.IndexDirectoryName)
	for _, directory := range append(retained, tables.Replaced...) {
		paths = append(paths, directory.Path)
	}
	return paths, errors.Join(err, findError)
}

// VisitRetainedVersions is state.VisitIntactVersions for a result of ListDiscardedIndexes. It may outlast Close.
func (s *Store) VisitRetainedVersions(paths []string, visit func(RetainedVersion) bool) error {
	hasSkippedDamage, err := state.VisitIntactVersions(s.retryFS, paths, visit)
	if hasSkippedDamage {
		s.options.Logger.Warn("the listing of a discarded index has skipped damaged table blocks", "directories", paths)
	}
	return err
}

// MayBePurged reports whether a purged tombstone may have superseded version, which has no dot that could tell.
func (s *Store) MayBePurged(version RetainedVersion) (bool, error) {
	view := s.View()
	if !version.Dot.IsLegacy() || !view.Purges.Exist() {
		return false, nil
	}
	// A hole keeps no hash of a block with a dot, or of one below the legacy horizon.
	if view.LegacyHorizon.End > 0 || version.HasLostEntry && view.Horizon.End > 0 {
		return true, nil
	}
	return s.state.HasHashPrefix(version.Version.HashPrefix)
}

// IsNewerThanState reports whether the store has neither merged the block of version nor a greater version of its key, except for a purged one.
func (s *Store) IsNewerThanState(version RetainedVersion) (bool, error) {
	if isMerged, err := s.CoversDot(version.Dot, version.Version.HashPrefix); isMerged || err != nil {
		return false, err
	}
	live, err := s.FindVersions(version.Key)
	return err == nil && (len(live) == 0 || live[0].Version.Compare(version.Version) < 0), err
}

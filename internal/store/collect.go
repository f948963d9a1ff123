package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/state"
)

const (
	// collectedSetting has the length of the log and the number of entries at the last state.Collection, and the size of the layer files that starts the next.
	// uncollectedSetting is present if an installation has followed that. Both go directly to the index.
	collectedSetting, uncollectedSetting = "collected", "uncollected"
	// A collection waits after an installation, so that it takes no CPU time from the rest of the catch-up: one second for this many bytes of state.
	stateBytesPerQuietSecond = 8 << 20
	// maxCollectionInterval ends the wait for further writes, since a few deletions can free much.
	maxCollectionInterval = 24 * time.Hour
	// maxDamagedValues is the size of one request for repairs.
	maxDamagedValues = 1024
)

// searchRetryPolicy paces the search for damaged values, which decodes a whole file, while no repair arrives or that file cannot be replaced.
var searchRetryPolicy = backoff.Policy{Min: 15 * time.Second, Max: time.Hour}

// collector schedules the collections and the search for damaged values. It belongs to FreeDeadBytes, except for the atomics.
type collector struct {
	current *state.Collection
	// snapshotCount and wasAboveLimits are of the last call. The wait after an installation starts at installedAt, and the last collection has ended at endedAt.
	wasAboveLimits       bool
	snapshotCount        uint64
	installedAt, endedAt time.Time
	// mayDropMore says that the last collection has freed space, which the values of a file that it has kept may need.
	mayDropMore bool
	// The search continues at searchStart. hasFound says that its pass has found a damaged value.
	searchStart []byte
	searchRetry backoff.Backoff
	hasFound    bool
	// damaged is nil, or an ascending list that is replaced, never modified.
	damaged            atomic.Pointer[[]KeyVersion]
	keepsFetchedValues atomic.Bool
}

// GetLayerDirectory returns the directory into which the caller downloads layers. It need not exist.
// The store removes the files that it has adopted, and the caller all others.
func (s *Store) GetLayerDirectory() string { return s.storeDirectory.Join(layout.LayerDirectoryName) }

// HoldsLayerFile reports whether the store, or an index that was moved into its directory, has adopted the file name of GetLayerDirectory.
func (s *Store) HoldsLayerFile(name string) bool {
	return s.layers.Holds(name) || s.retired.HoldsLayerFile(name)
}

// KeepFetchedValues postpones the collections that are not urgent while isNeeded holds.
// They would remove the values that an interrupted installation of layers has fetched, and that the next one needs.
func (s *Store) KeepFetchedValues(isNeeded bool) { s.collector.keepsFetchedValues.Store(isNeeded) }

// ListDamagedValues returns live versions, in ascending order, whose values are unreadable since a layer file is damaged.
// FreeDeadBytes finds them, and further ones once RepairValues has had these.
func (s *Store) ListDamagedValues() []KeyVersion {
	if damaged := s.collector.damaged.Load(); damaged != nil {
		return *damaged
	}
	return nil
}

// RepairValues takes a peer's contents of some of ListDamagedValues, in any order. It ignores other versions.
func (s *Store) RepairValues(values []VersionContent) error {
	damaged := s.collector.damaged.Load()
	if damaged == nil {
		return nil
	}
	remaining, err := s.putListedValues(*damaged, values)
	s.collector.damaged.CompareAndSwap(damaged, &remaining)
	return err
}

// searchDamagedValues does one step of the search, and starts the collection of the damaged files after a pass without a result.
func (s *Store) searchDamagedValues(now time.Time) (more bool, err error) {
	c := &s.collector
	if damaged := c.damaged.Load(); damaged != nil && len(*damaged) == 0 {
		c.searchRetry.Reset() // All of them are repaired.
	}
	if !c.searchRetry.IsDue(now) {
		return false, nil
	}
	c.damaged.Store(nil)
	damaged, next, err := s.state.FindDamagedValues(c.searchStart, maxDamagedValues)
	if err != nil {
		return false, err
	}
	if len(damaged) > 0 {
		c.damaged.Store(&damaged)
		c.hasFound = true
	} else if next == nil && !c.hasFound {
		c.current = s.newCollection(false)
	}
	if c.searchStart, c.hasFound = next, c.hasFound && next != nil; len(damaged) > 0 || c.current != nil {
		c.searchRetry.RecordFailure(now, searchRetryPolicy)
	}
	return true, nil // The owner requests the damaged values in its next step.
}

// collectValues does one step of a collection, if one is due.
func (s *Store) collectValues(now time.Time, level SpaceLevel) (more bool, err error) {
	c := &s.collector
	if c.endedAt.IsZero() {
		c.installedAt, c.endedAt = now, now.Add(-minCompactionInterval)
	}
	// Frequent installations must not postpone a collection above the limits for good.
	files, damaged := s.layers.ListFiles()
	if s.View().SnapshotCount != c.snapshotCount && !c.wasAboveLimits {
		c.installedAt = now
	}
	c.snapshotCount, c.wasAboveLimits = s.View().SnapshotCount, layerset.ExceedsLimits(files)
	if len(damaged) == 0 {
		c.damaged.Store(nil)
		if c.searchRetry.Reset(); s.IsMaintenancePostponed() && !c.wasAboveLimits && !s.layers.HasDroppedFiles() {
			return false, nil
		}
	} else if c.current == nil {
		if more, err := s.searchDamagedValues(now); more || err != nil {
			return more, err
		}
	}
	if c.current == nil {
		if isDue, err := s.isCollectionDue(now, level); !isDue {
			return false, err
		}
		if err := s.Checkpoint(); err != nil {
			return false, err
		}
		c.current = s.newCollection(false)
	}
	if more, err = s.stepCollection(c.current); errors.Is(err, state.ErrInstalling) {
		return false, nil
	}
	if !more {
		c.current, c.endedAt, c.mayDropMore = nil, now, c.current.HasDroppedFiles() && c.current.HasKeptFiles()
	}
	return more, err
}

func (s *Store) isCollectionDue(now time.Time, level SpaceLevel) (bool, error) {
	c := &s.collector
	uncollected, err := s.GetSetting(uncollectedSetting)
	files, _ := s.layers.ListFiles()
	if err != nil || uncollected == nil && len(files) == 0 && !s.layers.HasDroppedFiles() {
		return false, err
	}
	collected, err := s.GetSetting(collectedSetting)
	reader, end, age := codec.NewReader(collected), s.View().End, now.Sub(c.endedAt).Abs()
	growth, entryCount := end-min(end, reader.Uint()), reader.Uint()
	// A few blocks can replace many values.
	hasGrown := growth >= entryCount/2 || uint64(s.layers.MeasureFiles()) > reader.Uint()
	if err != nil || age < minCompactionInterval {
		return false, err
	}
	hasChanged := growth > 0 || uncollected != nil
	if (hasChanged || c.mayDropMore) && level >= SpaceLow || s.layers.HasDroppedFiles() {
		return true, nil
	}
	if !hasChanged || (!hasGrown || c.keepsFetchedValues.Load()) && age < maxCollectionInterval && !layerset.ExceedsLimits(files) {
		return false, nil
	}
	stateBytes := s.index.MeasureUsage().TotalBytes + s.layers.MeasureFiles()
	return now.Sub(c.installedAt).Abs() >= time.Duration(stateBytes/stateBytesPerQuietSecond)*time.Second, nil
}

// newCollection returns a collection of the files that are worth it, or with dropsAll of all whose values fit on the disk.
func (s *Store) newCollection(dropsAll bool) *state.Collection {
	collection := &state.Collection{OmitsStoredValues: s.GetSpace().GetLevel() >= SpaceLow}
	collection.Select = func(files []layerset.FileInfo, usages layerset.Usages) (numbers []uint64) {
		space := s.MeasureSpace()
		// An eighth of the reserve is the margin for the estimate.
		room := layerset.Room{
			FreeBytes: space.CountBytesAbove(SpaceFull), ReturnedBytes: space.CountBytesAbove(SpaceCritical), GainfulBytes: space.CountBytesAbove(spaceMinimal) - space.ReserveBytes/8,
		}
		numbers, collection.UsesReserve = s.layers.SelectDrops(files, usages, room, dropsAll)
		return numbers
	}
	return collection
}

func (s *Store) stepCollection(collection *state.Collection) (more bool, err error) {
	s.space.copyMutex.Lock()
	defer s.space.copyMutex.Unlock()
	if collection.IsMoving() {
		space, limit := s.MeasureSpace(), SpaceCritical
		if collection.UsesReserve {
			limit = spaceMinimal
		}
		if collection.MaxRunBytes = min(int64(s.options.ValueRunBytes), space.CountBytesAbove(limit)); collection.MaxRunBytes <= 0 {
			return false, fmt.Errorf("%w: %d free bytes do not suffice to move the values of a layer file", ErrDiskFull, space.AvailableBytes)
		}
	}
	if more, err = s.state.Collect(collection); more || err != nil {
		return more, err
	}
	s.space.hasUncountedDeletions = s.space.hasUncountedDeletions || collection.RemovedCount > 0
	if uncollected, err := s.GetSetting(uncollectedSetting); err != nil || uncollected == nil && s.layers.IsEmpty() {
		return false, err
	}
	run, fileBytes := s.index.NewRun("collected"), s.layers.MeasureFiles()
	maxFileBytes := uint64(fileBytes + (fileBytes+s.index.MeasureUsage().TotalBytes)/2)
	run.Put([]byte(keyspace.Setting+collectedSetting), codec.AppendUints(nil, s.state.GetCheckpointEnd(), collection.EntryCount, maxFileBytes))
	// Otherwise the copier may yet add values that an installation has superseded.
	if s.state.GetCopiedEnd() >= s.View().Horizon.End {
		run.Put([]byte(keyspace.Setting+uncollectedSetting), nil)
	}
	return false, errors.Join(collection.Unreadable, run.Commit())
}

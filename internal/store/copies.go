package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// copyState keeps a second copy of each checkpointed pack with a local write that no peer is known to hold.
// A segment has its own copies, and a pack that has left its segment gets one in a copy file. checkpointMutex guards it.
type copyState struct {
	files mergelog.CopyFiles
	// ranges are the log positions of the files, once isLoaded.
	ranges   []Range
	isLoaded bool
	// end is the log position below which no further pack needs a copy.
	end uint64
	// savedOutbox is the content of the outbox file, if this run has written it.
	savedOutbox []byte
}

// maintainCopies writes the copy files that are due, and removes those whose blocks are replicated or pruned. The caller holds checkpointMutex.
func (s *Store) maintainCopies() error {
	s.mutex.RLock()
	replication, prunedEnd := s.frontier.Replication, s.frontier.GetPrunedEnd()
	s.mutex.RUnlock()
	c := &s.copies
	locations, end, err := s.listUncopied(replication.Unreplicated, prunedEnd)
	for len(locations) > 0 && err == nil {
		// Withdrawn writes may be in every pack of the log, and their copies must not take the reserve.
		if replication.Outbox.HasWithdrawal() && s.MeasureSpace().GetLevel() > SpaceAmple {
			end = min(end, locations[0].Positions.First)
			break
		}
		var count int
		if count, err = s.log.WriteCopies(locations); count == 0 {
			// A read error may be transient, so the next call tries this pack again.
			count, end = 1, min(end, locations[0].Positions.First)
		}
		locations, c.isLoaded = locations[count:], false
	}
	if err == nil {
		c.end, err = end, c.load()
	}
	for err == nil && len(c.ranges) > 0 && (len(replication.Unreplicated) == 0 || c.ranges[0].End <= max(replication.Unreplicated[0].First, prunedEnd)) {
		if err = c.files.Remove(c.ranges[0]); err == nil {
			c.ranges = c.ranges[1:]
		}
	}
	s.hasCopyFiles.Store(len(c.ranges) > 0)
	if err != nil {
		return fmt.Errorf("keep a second copy of the unreplicated writes: %w", err)
	}
	return nil
}

// repairCopyFiles replaces each damaged copy file. Its error matches ErrDamaged if one stays damaged.
func (s *Store) repairCopyFiles() error {
	files := mergelog.CopyFiles{Directory: layout.Directory{FS: s.retryFS, Path: s.copies.files.Path}}
	ranges, err := files.ListRanges()
	for _, positions := range ranges {
		isDamaged, checkError := files.IsDamaged(positions)
		if isDamaged {
			s.options.Logger.Warn("a copy file is damaged, and is written again", "first", positions.First, "end", positions.End)
			if cause := s.rewriteCopyFile(positions); cause != nil {
				checkError = fmt.Errorf("%w: the second copy of log positions %d to %d: %w", ErrDamaged, positions.First, positions.End-1, cause)
			}
		}
		if !errors.Is(checkError, fs.ErrNotExist) { // A confirmation may have removed it since the listing.
			err = errors.Join(err, checkError)
		}
	}
	if fileutil.IsUnreadable(err) && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// rewriteCopyFile keeps the file of damaged until each of its unreplicated packs has a new copy.
func (s *Store) rewriteCopyFile(damaged Range) error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	s.mutex.RLock()
	unreplicated, prunedEnd := s.frontier.Replication.Unreplicated, s.frontier.GetPrunedEnd()
	s.mutex.RUnlock()
	c := &s.copies
	if err := c.load(); err != nil {
		return err
	}
	defer func() { c.isLoaded = false }()
	c.ranges, c.end = slices.DeleteFunc(c.ranges, func(other Range) bool { return other == damaged }), min(c.end, damaged.First)
	locations, _, err := s.listUncopied(unreplicated, prunedEnd)
	if err != nil {
		return err
	}
	locations = slices.DeleteFunc(locations, func(at mergelog.Location) bool { return !damaged.Contains(at.Positions.First) })
	if len(locations) > 0 {
		if count, err := s.log.WriteCopies(locations); err != nil || count < len(locations) {
			return cmp.Or(err, fmt.Errorf("only %d of %d packs were copied", count, len(locations)))
		}
		if (Range{First: locations[0].Positions.First, End: locations[len(locations)-1].Positions.End}) == damaged {
			return nil // The new file has replaced it.
		}
	}
	return c.files.Remove(damaged)
}

// checkpointUncopied gives copy files to the replayed unreplicated writes that an earlier release has stored once:
// those in a segment of format 1, and those that format 2 has salvaged. An offline node may not checkpoint for weeks otherwise.
func (s *Store) checkpointUncopied() error {
	if s.hasCheckedReplay.Load() {
		return nil
	}
	var isDue bool
	err := s.withCommitLock(func() error {
		isDue = slices.ContainsFunc(s.state.GetActive().ListLocations(), func(at mergelog.Location) bool {
			return at.CopyOffset == 0 && overlapsAny(at.Positions, s.frontier.Replication.Unreplicated)
		})
		return nil
	})
	if err == nil && isDue {
		err = s.Checkpoint()
	}
	s.hasCheckedReplay.Store(err == nil)
	return err
}

func overlapsAny(positions Range, ranges []Range) bool {
	return slices.ContainsFunc(ranges, func(other Range) bool { return other.First < positions.End && positions.First < other.End })
}

// copyRepacked writes the copy files for the result of a repack, while the segments still have their own copies. If a pack is
// unreadable, it removes the repacked file and returns ErrDamaged. maintainCopies retries other failures. The caller holds checkpointMutex.
func (s *Store) copyRepacked(repacked []mergelog.Location) error {
	s.mutex.RLock()
	unreplicated := s.frontier.Replication.Unreplicated
	s.mutex.RUnlock()
	locations := slices.DeleteFunc(slices.Clone(repacked), func(at mergelog.Location) bool { return !overlapsAny(at.Positions, unreplicated) })
	for len(locations) > 0 {
		count, err := s.log.WriteCopies(locations)
		if s.copies.isLoaded = false; err != nil {
			break
		}
		if count == 0 {
			_ = s.options.FS.Remove(s.files.GetPath(locations[0].File)) // Otherwise the next prune removes it.
			return ErrDamaged
		}
		locations = locations[count:]
	}
	return nil
}

// removeAfter removes the files that end after checkpointEnd, and reports whether there were any. An interrupted
// checkpoint has left them, and the next one may build other packs.
func (c *copyState) removeAfter(checkpointEnd uint64) (hasRemoved bool, err error) {
	err = c.load()
	for _, positions := range c.ranges {
		if positions.End > checkpointEnd && err == nil {
			hasRemoved, c.isLoaded, err = true, false, c.files.Remove(positions)
		}
	}
	return hasRemoved, err
}

func (c *copyState) load() (err error) {
	if c.isLoaded {
		return nil
	}
	c.ranges, err = c.files.ListRanges()
	c.isLoaded = err == nil
	return err
}

// listUncopied returns the packs below the checkpoint, which is at end, that hold a position of unreplicated and have no copy.
func (s *Store) listUncopied(unreplicated []Range, prunedEnd uint64) (locations []mergelog.Location, end uint64, err error) {
	if err := s.copies.load(); err != nil {
		return nil, 0, err
	}
	position, end := max(s.copies.end, prunedEnd), s.state.GetCheckpointEnd()
	for _, positions := range unreplicated {
		for position = max(position, positions.First); position < min(positions.End, end); {
			// Joined ranges may include a hole.
			if hole, _ := s.View().FindNextHole(position); hole.Contains(position) {
				position = hole.End
				continue
			}
			if index := slices.IndexFunc(s.copies.ranges, func(copied Range) bool { return copied.Contains(position) }); index >= 0 {
				position = s.copies.ranges[index].End
				continue
			}
			at, err := s.state.FindLocation(position)
			if err != nil {
				return nil, 0, err
			}
			if at.CopyOffset == 0 {
				locations = append(locations, at)
			}
			position = at.Positions.End
		}
	}
	return locations, end, nil
}

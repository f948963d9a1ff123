package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/norvane/dagkv/internal/store/mergelog"
)

// maxHolesWhileLow limits the holes of a node that takes state repeatedly, since it has no room for blocks.
const maxHolesWhileLow = 16

// ProposeOldestFiles returns a prefix, at most up to limit, whose removal frees the oldest files of the log. Pruning first
// copies the prefix's values, so a disk with little free space needs such small steps. Its End is 0 if there is little to gain.
func (s *Store) ProposeOldestFiles(limit uint64) (Prefix, error) {
	view, minBytes := s.View(), s.GetSpace().ReserveBytes/8
	// Removing a file also frees its pruned packs and its other records, so size follows the offsets.
	end, size, fileBytes := view.End, int64(0), int64(0)
	var file mergelog.FileID
	if err := s.state.VisitLocations(Range{First: view.GetPrunedEnd(), End: view.End}, func(at mergelog.Location) {
		switch {
		case end < view.End || at.File.Kind == mergelog.RepairFile:
		case at.File != file && size >= minBytes:
			end = at.Positions.First
		default:
			if at.File != file {
				file, fileBytes = at.File, 0
			}
			addedBytes := max(0, at.Offset+int64(at.Size)-fileBytes)
			size, fileBytes = size+addedBytes, fileBytes+addedBytes
		}
	}); err != nil || end > limit || size < minBytes && len(view.Holes) <= maxHolesWhileLow {
		return Prefix{}, err
	}
	return s.readExactPrefix(end)
}

// readExactPrefix is ReadPrefix, and then follows the packs up to end, which may be hundreds of large blocks
// further. It stops at one that it cannot read. The result's End is 0 if all of it is pruned already.
func (s *Store) readExactPrefix(end uint64) (Prefix, error) {
	prefix, err := s.ReadPrefix(end)
	view := s.View()
	for next := prefix; err == nil && next.End < end; {
		source, readError := s.ReadPack(next.End, mergelog.DecodeLinks)
		if _, isUnreadable := mergelog.FindUnreadable(readError); isUnreadable {
			break
		}
		if err = readError; err == nil {
			if next = extendPrefix(next, source, end); view.IsUsablePrefixEnd(next.End) {
				prefix = next
			}
		}
	}
	if err != nil || prefix.End <= view.GetPrunedEnd() {
		return Prefix{}, err
	}
	return prefix, nil
}

// extendPrefix adds the blocks of source from prefix.End up to end.
func extendPrefix(prefix Prefix, source *LogPack, end uint64) Prefix {
	next, hasChild := Prefix{End: min(end, source.Range().End), Heads: slices.Clone(prefix.Heads)}, make(map[uint64]bool)
	for position := prefix.End; position < next.End; position++ {
		index := int(position - source.First)
		for _, parent := range source.Parents(index) {
			hasChild[source.GetPosition(parent)] = true
		}
		next.Heads = append(next.Heads, Head{Position: position, Link: source.GetBlockLink(index)})
	}
	next.Heads = slices.DeleteFunc(next.Heads, func(head Head) bool { return hasChild[head.Position] })
	return next
}

// ReleaseOldestFile removes the oldest file of prefix ahead of Prune, on a disk that has no room for Prune's own writes.
// The index has the effects of its blocks. After a crash before Prune they count as damaged, and no value is lost.
func (s *Store) ReleaseOldestFile(prefix Prefix) error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	end := min(max(prefix.End, s.View().GetPrunedEnd()), s.state.GetCheckpointEnd(), s.state.GetCopiedEnd())
	if _, err := s.state.CopyValuesBelow(end); err != nil {
		return err
	}
	var files []mergelog.FileID
	fileEnds := make(map[mergelog.FileID]uint64)
	err := s.state.VisitLocations(Range{End: s.LatestEnd()}, func(at mergelog.Location) {
		if fileEnds[at.File] == 0 {
			files = append(files, at.File)
		}
		fileEnds[at.File] = at.Positions.End
	})
	if err = errors.Join(err, s.index.Sync()); err != nil {
		return err
	}
	for _, file := range files {
		if fileEnds[file] > end {
			break
		}
		if err := s.options.FS.Remove(s.files.GetPath(file)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// While a hole is unfilled, its counts can cover a parent that it does not have, as after a clone. No head of a hole leads to such
// a late parent, so it becomes a missing block of a hole at the end of the log, which no reader of the change feed has passed.

// parentsCheckedSetting has the log position below which every late parent has been found.
const parentsCheckedSetting = "parents-checked"

// knowsAllHashes reports whether every block that a head of a hole leads to is stored. No count is then needed to recognize a block.
func (v *View) knowsAllHashes() bool {
	return !slices.ContainsFunc(v.Holes, func(hole Hole) bool { return len(hole.Heads) > 0 && v.Fills.CountUnstored(hole) > 0 })
}

// CheckFilledHistory lists the late parents as missing once the holes are filled, and then completes the holes of repairs.
// The caller runs it on the goroutine that commits installations.
func (s *Store) CheckFilledHistory() error {
	view := s.View()
	checked := historyCheck{view.Horizon.End, view.CountUnstored()}
	if checked == s.lastHistoryCheck || !view.knowsAllHashes() {
		return nil
	}
	err := s.recordLateParents(view)
	if err == nil && len(s.ListIncompleteFills()) == 0 {
		err = s.completeRepairHoles(view)
	}
	if err == nil {
		s.lastHistoryCheck = checked
	}
	return err
}

// historyCheck has the inputs of CheckFilledHistory.
type historyCheck struct{ horizonEnd, unstoredCount uint64 }

// recordLateParents reads each block's links once.
func (s *Store) recordLateParents(view *View) error {
	value, err := s.GetSetting(parentsCheckedSetting)
	// Only a block after a hole that the last search has not passed can have merged by a count.
	first, found := view.FindNextHole(codec.NewReader(value).Uint())
	if err != nil || !found {
		return err
	}
	parents, err := s.findLateParents(Range{First: first.End, End: view.End})
	if err == nil && len(parents) > 0 {
		err = s.appendLateHole(parents)
	}
	if err != nil {
		return err
	}
	return s.PutSettings(Setting{Name: parentsCheckedSetting, Value: codec.AppendUints(nil, s.View().End)})
}

// completeRepairHoles marks a hole without heads as filled if a fill has the block of each live version that it has installed.
func (s *Store) completeRepairHoles(view *View) (err error) {
	holes := slices.DeleteFunc(slices.Clone(view.Holes), func(hole Hole) bool { return view.Fills.CountUnstored(hole) == 0 })
	if len(holes) == 0 {
		return nil
	}
	scanner, err := s.NewScanner(nil, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scanner.Close()) }()
	key, live, err := scanner.Next()
	for ; key != nil && len(holes) > 0; key, live, err = scanner.Next() {
		for _, entry := range live {
			if index := slices.IndexFunc(holes, func(hole Hole) bool { return entry.IsInstalled() && entry.Position == hole.Stamp }); index >= 0 {
				if _, isFilled, err := s.FindFilledPosition(entry.Version); err != nil {
					return err
				} else if !isFilled {
					holes = slices.Delete(holes, index, index+1)
				}
			}
		}
	}
	if err != nil || len(holes) == 0 {
		return err
	}
	record := &mergelog.Record{}
	for _, hole := range holes {
		record.Mutations = append(record.Mutations, view.Fills.FindFill(hole).MakeMutation())
	}
	return errors.Join(s.withCommitLock(func() error { return s.commit(record, nil) }), s.Sync())
}

// findLateParents returns the parents of the blocks at positions that are not stored.
func (s *Store) findLateParents(positions Range) (parents []block.Link, err error) {
	readError := s.visitLogBackward(positions, mergelog.DecodeLinks, func(source *LogPack, index int) bool {
		for _, parent := range source.Parents(index) {
			link := source.GetLink(int(parent))
			if link.Dot.IsLegacy() || int(parent) >= source.ExternalCount {
				continue
			}
			var isStored bool
			if _, isStored, err = s.FindParentPosition(source, parent); err != nil || len(parents) == frontier.MaxMissingBlocks {
				return false
			}
			if !isStored && !slices.Contains(parents, link) {
				parents = append(parents, link)
			}
		}
		return true
	})
	return parents, cmp.Or(err, readError)
}

// appendLateHole commits a hole without heads that misses parents.
func (s *Store) appendLateHole(parents []block.Link) error {
	values := s.index.NewRun("late-values")
	defer values.Discard()
	return s.withCheckpoint(func() error {
		next := *s.frontier
		hole := Hole{Range: Range{First: next.End, End: next.End + 1}, Stamp: next.End, HasLateAncestors: true}
		next.End, next.Holes, next.Horizon = hole.End, append(slices.Clone(next.Holes), hole), Prefix{End: hole.End, Heads: next.Heads}
		next.CountOffset--
		next.ApplyMutation(next.MakeMutation())
		fill := next.Fills.FindFill(hole)
		fill.Missing = parents
		run := s.startSwitchRun(&next)
		putMutations(run, fill.MakeMutation())
		next.ApplyMutation(fill.MakeMutation())
		if err := s.switchState(&next, run, values); err != nil {
			return s.reportFailure(err)
		}
		s.options.Logger.Info("the history lacks blocks that a count has covered", "missing_parents", len(parents))
		return nil
	})
}

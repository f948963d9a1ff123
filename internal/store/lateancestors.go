package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// A replica that takes one branch of a fork for the other merges blocks without their parents on that branch. No head of a hole leads
// to those parents, so they become missing blocks of a hole at the end of the log, which no reader of the change feed has passed.

// findLateParents returns the forked parents of the log's blocks that are neither stored nor missing, and for which isSelected holds.
func (s *Store) findLateParents(view *View, isSelected func(block.Link) (bool, error)) (parents []block.Link, err error) {
	isSeen := make(map[block.Hash]bool)
	for _, fill := range view.ListIncompleteFills() {
		for _, link := range fill.Missing {
			isSeen[link.Hash] = true
		}
	}
	readError := s.visitLogBackward(Range{End: view.End}, mergelog.DecodeLinks, func(source *LogPack, index int) bool {
		for _, parent := range source.Parents(index) {
			link := source.GetLink(int(parent))
			if link.Dot.IsLegacy() || !view.Forks.IsAmbiguous(link.Dot) || isSeen[link.Hash] {
				continue
			}
			var isStored, isLate bool
			if _, isStored, err = s.FindParentPosition(source, parent); !isStored && err == nil {
				isSeen[link.Hash] = true
				isLate, err = isSelected(link)
			}
			if err != nil || len(parents) == frontier.MaxMissingBlocks {
				return false
			}
			if isLate {
				parents = append(parents, link)
			}
		}
		return true
	})
	return parents, cmp.Or(err, readError)
}

// putLateParents adds parents to the fill of the hole that next appends, if it has one, in both run and next.
func (s *Store) putLateParents(run *index.Run, next *frontier.Frontier, parents []block.Link) {
	if len(parents) == 0 || next.End == s.frontier.End {
		return
	}
	fill := next.Fills.FindFill(next.Holes[len(next.Holes)-1])
	fill.Missing = updateMissing(fill.Missing, parents, nil)
	putMutations(run, fill.MakeMutation())
	next.ApplyMutation(fill.MakeMutation())
}

// findLateParents finds the late parents that a whole merge adds to its hole, which are those that the peer has merged.
func (in *Installation) findLateParents() (err error) {
	if in.plan.isWhole && in.start.IsInexact() && len(in.start.Forks) > 0 {
		in.lateParents, err = in.store.findLateParents(in.start, func(link block.Link) (bool, error) {
			return in.isMergedByPeer(link.Dot, link.Hash.ID().HashPrefix(), math.MaxInt64)
		})
	}
	return err
}

// RecordLateParents appends a hole for the late parents that no whole merge has listed, if the history of an inexact store would otherwise
// count as complete. The hole raises the count of merged blocks, so the store draws a new lineage. It reads the log again only after the
// forks have changed or the history has been incomplete. It has the same caller as RestoreForkedVersions.
func (s *Store) RecordLateParents() error {
	view := s.View()
	if !view.IsInexact() || view.CountUnstored() > 0 {
		s.completeForks = nil
		return nil
	}
	if s.completeForks.Includes(view.Forks) {
		return nil
	}
	parents, err := s.findLateParents(view, func(block.Link) (bool, error) { return true, nil })
	if err == nil && len(parents) > 0 {
		return s.appendLateHole(parents)
	}
	if err == nil {
		s.completeForks = view.Forks
	}
	return err
}

// appendLateHole commits a hole without heads that misses parents. Its length is a lower bound, like every count of an inexact store.
func (s *Store) appendLateHole(parents []block.Link) error {
	if err := s.migrateHorizon(); err != nil {
		return err
	}
	values := s.index.NewRun("late-values")
	defer values.Discard()
	return s.withCompleteIndex(func() error {
		next := *s.frontier
		hole := Hole{Range: Range{First: next.End, End: next.End + 1}, Stamp: next.End, HasLateAncestors: true}
		next.End, next.Holes, next.Horizon = hole.End, append(slices.Clone(next.Holes), hole), Prefix{End: hole.End, Heads: next.Heads}
		next.SetLineage(next.Lineage.MakeSuccessor(s.options.Random()), next.Horizon)
		next.ApplyMutation(next.MakeMutation())
		run := s.startSwitchRun(&next)
		s.putLateParents(run, &next, parents)
		if err := s.switchState(&next, run, values); err != nil {
			return s.reportFailure(err)
		}
		s.options.Logger.Info("the history lacks blocks of a forked writer", "missing_parents", len(parents))
		return nil
	})
}

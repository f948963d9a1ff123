package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// ErrEffectLost is a damaged pack whose values the index lacks too.
var ErrEffectLost = errors.New("the index lacks the values of damaged blocks")

// AbandonRepair does one step of turning a pack of ListDamage into a hole, for which peers then take state. It reports whether it must be
// called again. If the pack's links are unreadable too, the hole extends to the next recorded prefix. After ErrEffectLost, only RebuildWithout helps.
// It runs on the goroutine of RereadHoles.
func (s *Store) AbandonRepair(damaged Range) (more bool, err error) {
	if isDamaged, err := s.recheckDamage(damaged); !isDamaged {
		return false, err
	}
	var prefix Prefix
	for probe := damaged.End; prefix.End < damaged.End && err == nil; probe += frontier.PrefixHeadsInterval {
		prefix, err = s.readExactPrefix(min(probe, s.View().End))
	}
	if err != nil {
		return false, err
	}
	if more, err := s.copyValuesBelow(prefix.End); errors.Is(err, ErrDamaged) {
		return false, fmt.Errorf("%w: %w", ErrEffectLost, err)
	} else if more || err != nil {
		return more, err
	}
	// The first search takes long, so only the second one, of the packs that were filled meanwhile, holds commitMutex.
	search := parentSearch{firstPositions: make(map[Range]uint64)}
	view := s.View()
	if err := s.searchFilledParents(&search, view, view.AddHole(damaged.First, prefix), damaged.First); err != nil {
		return false, err
	}
	err = s.addHole(func() error {
		if s.frontier.IsInHole(damaged.End-1) || !s.frontier.IsUsablePrefixEnd(prefix.End) {
			return nil
		}
		history := s.frontier.AddHole(damaged.First, prefix)
		if err := s.searchFilledParents(&search, s.latest, history, damaged.First); err != nil {
			return err
		}
		record := &mergelog.Record{Mutations: []mergelog.Mutation{history.MakeMutation()}}
		if hole, _ := history.FindNextHole(damaged.First); len(search.parents) > 0 {
			fill := s.frontier.Fills.FindFill(hole)
			// The fill of a hole that the new one absorbs may have its key. removeObsoleteFill then passes the missing blocks on.
			if index := slices.IndexFunc(s.frontier.Fills, func(other Fill) bool { return other.Hole.End == hole.End }); index >= 0 {
				fill = s.frontier.Fills[index]
			}
			fill.Missing = updateMissing(fill.Missing, search.parents, nil)
			record.Mutations = append(record.Mutations, fill.MakeMutation())
		}
		if err := s.saveHoleHeads(history); err != nil {
			return err
		}
		s.options.Logger.Warn("no peer has a copy of damaged blocks; their effects remain, and peers that lack them will take state", "count", damaged.Len())
		return s.commit(record, nil)
	})
	if err = errors.Join(err, s.Checkpoint(), s.syncIndex()); err != nil {
		return false, err
	}
	s.holeRereads.Reset()
	for _, positions := range s.ListDamage() {
		if s.isPackInHole(positions) {
			s.removeDamage(positions)
		}
	}
	return false, nil
}

// parentSearch finds the parents of filled blocks that a new hole covers. They must become missing blocks
// of that hole: its heads lead to them only through blocks that no peer may have.
type parentSearch struct {
	parents []block.Link
	// firstPositions has, for each hole, the position from which its fill has been searched.
	firstPositions map[Range]uint64
}

// searchFilledParents continues search in the fills of view that follow the hole of next at position.
func (s *Store) searchFilledParents(search *parentSearch, view *View, next frontier.History, position uint64) error {
	added, _ := next.FindNextHole(position)
	for _, hole := range next.Holes {
		if hole.End <= added.End {
			continue
		}
		filled := view.Fills.FindFill(hole).Positions
		for first, end := filled.First, cmp.Or(search.firstPositions[hole.Range], filled.End); first < end; {
			source, err := s.loadFilledPack(first)
			if err != nil {
				return err
			}
			for i := range source.ExternalCount {
				at, isStored, err := s.findStored(view, source.Table[i].ID())
				if err != nil {
					return err
				}
				if isStored && ComparePositions(at, added.First) >= 0 && ComparePositions(at, added.End-1) <= 0 {
					search.parents = append(search.parents, source.GetLink(i))
				}
			}
			first = source.Range().End
		}
		search.firstPositions[hole.Range] = filled.First
	}
	return nil
}

func (s *Store) isPackInHole(positions Range) bool {
	view := s.View()
	return view.IsInHole(positions.First) && view.IsInHole(positions.End-1)
}

// RebuildWithout asks the store's owner for a Rebuild, which removes a damaged pack from the state. It returns with a peer's state, or else its descendants are carried.
func (s *Store) RebuildWithout(cause error) { s.reportIndexDamage(cause) }

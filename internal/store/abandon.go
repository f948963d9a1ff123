package store

import (
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// ErrEffectLost is a damaged pack whose values the index lacks too.
var ErrEffectLost = errors.New("the index lacks the values of damaged blocks")

// AbandonRepair does one step of turning a pack of ListDamage into a hole, for which peers then take state. It reports whether it must be
// called again. If the pack's links are unreadable too, the hole extends to the next recorded prefix. After ErrEffectLost, only RebuildWithout helps.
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
	err = s.withCommitLock(func() error {
		if s.frontier.IsInHole(damaged.End-1) || !s.frontier.IsUsablePrefixEnd(prefix.End) {
			return nil
		}
		history := s.frontier.AddHole(damaged.First, prefix)
		s.options.Logger.Warn("no peer has a copy of damaged blocks; their effects remain, and peers that lack them will take state", "count", damaged.Len())
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{history.MakeMutation()}}, nil)
	})
	if err = errors.Join(err, s.Checkpoint(), s.syncIndex()); err != nil {
		return false, err
	}
	for _, positions := range s.ListDamage() {
		if s.isPackInHole(positions) {
			s.removeDamage(positions)
		}
	}
	return false, nil
}

func (s *Store) isPackInHole(positions Range) bool {
	view := s.View()
	return view.IsInHole(positions.First) && view.IsInHole(positions.End-1)
}

// RebuildWithout asks the store's owner for a Rebuild, which removes a damaged pack and its descendants from the state.
// Those return with a peer's state, or else the local ones among the descendants are reissued.
func (s *Store) RebuildWithout(damaged Range, cause error) error {
	var lostCount uint64
	for _, positions := range s.View().Replication.Unreplicated {
		if first, end := max(positions.First, damaged.First), min(positions.End, damaged.End); first < end {
			lostCount += end - first
		}
	}
	if lostCount > 0 {
		if err := s.recordLoss(Loss{LostCount: lostCount}); err != nil {
			return err
		}
	}
	s.reportIndexDamage(cause)
	return nil
}

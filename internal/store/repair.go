package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/state"
)

// Repair collects the blocks of one damaged pack.
type Repair struct {
	recovery.Repair
	// own has the needed blocks that the journal has.
	own map[block.ID]packedBlock
}

type packedBlock struct {
	source *pack.Pack
	index  int
}

// AddOwnBlocks takes the first needed blocks from the journal, since no peer may have them. It follows AddBlock.
func (r *Repair) AddOwnBlocks() (err error) {
	for len(r.Needed) > 0 && r.own[r.Needed[0]].source != nil && err == nil {
		next := r.own[r.Needed[0]]
		err = r.AddBlock(next.source, next.index)
	}
	return err
}

// StartRepair returns the repair of a pack of ListDamage. If the pack is readable
// again or no longer stored, it leaves the damaged set, and the result is nil.
func (s *Store) StartRepair(positions Range) (*Repair, error) {
	if isDamaged, err := s.recheckDamage(positions); !isDamaged {
		return nil, err
	}
	repair := &Repair{Repair: recovery.Repair{Positions: positions}}
	// A checkpoint puts the pack's location and the IDs of its blocks in the index.
	if positions.End > s.state.GetCheckpointEnd() {
		if err := s.Checkpoint(); err != nil {
			return nil, err
		}
		return s.StartRepair(positions)
	}
	header, _, err := s.log.ReadUncached(positions.End-1, mergelog.DecodeLinks)
	if err != nil {
		if repair.Needed, err = s.damage.FindIndexedIDs(s.index, positions, s.state.GetCheckpointEnd()); err != nil {
			return nil, err
		}
		return repair, s.addJournalBlocks(repair)
	}
	for _, hash := range header.Hashes() {
		repair.Needed = append(repair.Needed, hash.ID())
	}
	return repair, s.addJournalBlocks(repair)
}

// repairUnreplicated reads the packs of the unreplicated writes, and repairs the damaged ones that the journal has completely.
func (s *Store) repairUnreplicated(ctx context.Context) error {
	for _, positions := range s.View().Replication.Unreplicated {
		for position := positions.First; position < positions.End && ctx.Err() == nil; {
			_, at, err := s.log.ReadUncached(position, mergelog.DecodePayload)
			if _, isDamage := errors.AsType[*DamageError](err); isDamage {
				// After a failure, the caller's own read reports the damage.
				if repair, err := s.StartRepair(at.Positions); err == nil && repair != nil && len(repair.Needed) == 0 {
					_ = s.FinishRepair(repair)
				}
			} else if err != nil {
				break
			}
			position = at.Positions.End
		}
	}
	return context.Cause(ctx)
}

func (s *Store) recheckDamage(positions Range) (isDamaged bool, err error) {
	if !s.isPackInHole(positions) && positions.End <= s.LatestEnd() {
		isDamaged, err = recovery.IsStillDamaged(s.log, positions)
	}
	if !isDamaged && err == nil {
		s.removeDamage(positions)
	}
	return isDamaged, err
}

// FinishRepair writes the pack of a repair that needs no more blocks to a file of its own, and points the index at it.
// After ErrStorage it may be called again.
func (s *Store) FinishRepair(repair *Repair) error {
	repaired, err := repair.BuildPack(func(id block.ID) (uint64, error) {
		position, found, err := s.findPosition(id, 0)
		if !found {
			position = unknownPosition // The parent is in a hole.
		}
		return position, err
	})
	if err != nil {
		return err
	}
	// The locks keep a prune from removing the new file.
	return s.withCommitLock(func() error {
		s.checkpointMutex.Lock()
		defer s.checkpointMutex.Unlock()
		if repair.Positions.End <= s.frontier.GetPrunedEnd() {
			return nil
		}
		locations, err := s.files.WritePackFile(mergelog.FileID{Number: repaired.First, Kind: mergelog.RepairFile}, func(joiner *mergelog.Joiner) error { return joiner.AddUnchanged(repaired) })
		if err != nil {
			return fmt.Errorf("%w: write the repaired pack: %w", ErrStorage, err)
		}
		run := s.index.NewRun("repair")
		state.WriteLocations(run, locations)
		if err := run.Commit(); err != nil {
			return fmt.Errorf("%w: index the repaired pack: %w", ErrStorage, err)
		}
		s.removeDamage(repair.Positions)
		s.options.Logger.Info("repaired damaged blocks", "count", repaired.Len())
		return nil
	})
}

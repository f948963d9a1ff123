package store

import (
	"bytes"
	"context"
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/recovery"
	"github.com/norvane/dagkv/internal/store/staging"
)

// ReadStagedOrUnplaced is ReadStaged, and also returns the blocks that a state merge or a drop has left unplaced and that are not stored again.
func (s *Store) ReadStagedOrUnplaced(cursor *uint64) (*pack.Pack, error) {
	p, err := s.getStagingReader().ReadNextOrUnplaced(s.getStagingCounters, cursor, s.IsStored)
	if p != nil && err == nil {
		s.addOwnStagedKeys(p) // An import follows an export.
	}
	return p, err
}

// ReadUnplaced is ReadStagedOrUnplaced without the staged blocks.
func (s *Store) ReadUnplaced(cursor *uint64) (*pack.Pack, error) {
	return s.getStagingReader().ReadNextUnplaced(s.getStagingCounters(), cursor, s.IsStored)
}

// GetKeptCount returns the number of unplaced blocks that were not stored again at the last pass or drop.
func (s *Store) GetKeptCount() uint64 { return s.keptCount.Load() }

// ListUnmergedOwnWrites returns the tips, within each pack, of the staged and unplaced blocks that a drop would keep and that
// no MergeProof covers. A peer that has merged them has every such block. It reads all staged and unplaced packs.
func (s *Store) ListUnmergedOwnWrites(ctx context.Context) (tips []block.Ref, err error) {
	var proof MergeProof
	for more := true; more; {
		if more, err = s.ExtendMergeProof(&proof); err != nil || ctx.Err() != nil {
			return nil, errors.Join(err, ctx.Err())
		}
	}
	selectOwnWrites := s.makeOwnWriteSelector()
	for cursor := uint64(0); ctx.Err() == nil; {
		p, err := s.ReadStagedOrUnplaced(&cursor)
		if p == nil || err != nil {
			return tips, err
		}
		isMerged := proof.ListMerged(p)
		if p, err = p.Select(func(i int) bool { return !isMerged[i] }); p != nil && err == nil {
			p, err = selectOwnWrites(p)
		}
		if err != nil {
			return nil, err
		}
		for i := 0; p != nil && i < p.Len(); i++ {
			if !p.HasChild[p.ExternalCount+i] {
				tips = append(tips, p.GetBlockLink(i).Ref())
			}
		}
	}
	return nil, ctx.Err()
}

// countUnplaced returns the number of unplaced blocks that are not stored again.
func (s *Store) countUnplaced() (blockCount uint64, err error) {
	for cursor := uint64(0); ; {
		unplaced, found, err := s.getStagingReader().FindUnplaced(s.getStagingCounters(), &cursor, s.IsStored)
		if !found || err != nil {
			return blockCount, err
		}
		if unplaced.Absent != nil {
			blockCount += uint64(unplaced.Absent.Len())
		}
	}
}

// dropUnplaced removes the unplaced blocks, except for the results of selectKept, which it counts. selectKept runs without commitMutex.
func (s *Store) dropUnplaced(selectKept staging.BlockSelector) (keptCount uint64, err error) {
	defer func() {
		s.commitMutex.Lock()
		defer s.commitMutex.Unlock()
		if s.sweeper.Unplaced.Restart(); err == nil {
			s.keptCount.Store(keptCount)
		}
		s.background.requestMaintenance()
	}()
	for cursor := uint64(0); ; {
		generation := s.GetLatestView().Generation
		unplaced, found, err := s.getStagingReader().FindUnplaced(s.getStagingCounters(), &cursor, s.IsStored)
		kept := unplaced.Absent
		if kept != nil && err == nil {
			kept, err = selectKept(kept)
		}
		if !found || err != nil {
			return keptCount, err
		}
		if kept != nil {
			keptCount += uint64(kept.Len())
		}
		if err := s.withGeneration(generation, func() error {
			record, err := s.getStagingReader().MakeUnplacedRemoval(unplaced, kept, s.hasRoomToRewrite)
			if record == nil {
				return err
			}
			return s.commit(record, nil)
		}); err != nil {
			return 0, err
		}
	}
}

func (s *Store) getPlacementState() staging.PlacementState {
	return staging.PlacementState{
		LegacyBlockCount: s.frontier.Legacy.BlockCount, Lineage: uint64(s.frontier.Lineage), HorizonEnd: s.frontier.Horizon.End, Generation: s.latest.Generation,
		IsDiskFull: s.GetSpace().GetLevel() >= SpaceCritical,
	}
}

// isUnplacedPassDue is false during a salvage, in which each format 1 block would start a pass. The caller holds commitMutex.
func (s *Store) isUnplacedPassDue() bool {
	return s.sweeper.Unplaced.IsDue(s.frontier.Staging.GetCounters(), s.getPlacementState()) && s.rebuild.GetPhase() != recovery.PhaseIngest
}

// retryUnplaced ingests the unplaced blocks of one former pack again, as if a peer had sent them. The caller holds commitMutex.
func (s *Store) retryUnplaced() error {
	record, err := s.sweeper.Unplaced.Step(s.getStagingReader(), s.frontier.Staging.GetCounters(), s.getPlacementState(), s.IsStored, s.ingestUnplaced)
	if blockCount, isComplete := s.sweeper.Unplaced.GetAbsentCount(); isComplete && err == nil {
		s.keptCount.Store(blockCount)
	}
	if record == nil {
		return err
	}
	return s.commit(record, nil)
}

// ingestUnplaced omits the blocks that the last snapshot's sender has denied, unless that answer also holds for the earlier holes.
func (s *Store) ingestUnplaced(unplaced staging.UnplacedPack) error {
	var lookupError error
	p, err := unplaced.Absent.Select(func(i int) bool {
		denial, err := s.state.GetLatest(keyspace.MakeIDKey(keyspace.UnmergedBlock, unplaced.Absent.Hashes()[i].ID()))
		lookupError = errors.Join(lookupError, err)
		return denial == nil || bytes.Equal(denial, completeDenial)
	})
	if err = errors.Join(err, lookupError); p == nil || err != nil {
		return err
	}
	if err = p.DecodeKeys(); err == nil {
		s.addOwnStagedKeys(p)
		_, err = s.ingest(p, ingestOrigin{skipsStaging: unplaced.IsKept}, s.options.Now())
	}
	return err
}

package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/staging"
)

// ReadStagedOrUnplaced is ReadStaged, and also returns the blocks that a state merge has left unplaced and that are not stored again.
func (s *Store) ReadStagedOrUnplaced(cursor *uint64) (*pack.Pack, error) {
	return s.getStagingReader().ReadNextOrUnplaced(s.getStagingCounters, cursor, s.IsStored)
}

// ReadUnplaced is ReadStagedOrUnplaced without the staged blocks.
func (s *Store) ReadUnplaced(cursor *uint64) (*pack.Pack, error) {
	return s.getStagingReader().ReadNextUnplaced(s.getStagingCounters(), cursor, s.IsStored)
}

// dropUnplaced removes the unplaced blocks, except for the result of selectKept.
func (s *Store) dropUnplaced(selectKept staging.BlockSelector) (err error) {
	for cursor, more := uint64(0), true; more && err == nil; {
		err = s.withCommitLock(func() error {
			record, err := s.getStagingReader().MakeUnplacedRemoval(s.frontier.Staging.GetCounters(), &cursor, s.IsStored, selectKept)
			if more = record != nil; !more {
				return err
			}
			return s.commit(record, nil)
		})
	}
	return err
}

func (s *Store) getPlacementState() staging.PlacementState {
	return staging.PlacementState{LegacyBlockCount: s.frontier.Legacy.BlockCount, Lineage: uint64(s.frontier.Lineage), HorizonEnd: s.frontier.Horizon.End}
}

// isUnplacedPassDue is false on a disk without room for blocks. The caller holds commitMutex.
func (s *Store) isUnplacedPassDue() bool {
	return s.sweeper.Unplaced.IsDue(s.frontier.Staging.GetCounters(), s.getPlacementState()) && s.GetSpace().GetLevel() < SpaceCritical
}

// retryUnplaced ingests the unplaced blocks of one former pack again, as if a peer had sent them. The caller holds commitMutex.
func (s *Store) retryUnplaced() error {
	record, err := s.sweeper.Unplaced.Step(s.getStagingReader(), s.frontier.Staging.GetCounters(), s.getPlacementState(), s.IsStored, s.ingestUnplaced)
	if record == nil {
		return err
	}
	return s.commit(record, nil)
}

// ingestUnplaced omits the blocks that the last snapshot's sender has denied, since that answer says nothing about an earlier hole.
func (s *Store) ingestUnplaced(unplaced *pack.Pack) error {
	var lookupError error
	p, err := unplaced.Select(func(i int) bool {
		denial, err := s.state.GetLatest(keyspace.MakeIDKey(keyspace.UnmergedBlock, unplaced.Hashes()[i].ID()))
		lookupError = errors.Join(lookupError, err)
		return denial == nil
	})
	if err = errors.Join(err, lookupError); p == nil || err != nil {
		return err
	}
	if err = p.DecodeKeys(); err == nil {
		_, err = s.ingest(p, ingestOrigin{}, s.options.Now())
	}
	return err
}

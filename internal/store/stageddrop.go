package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// DropStaged removes all staged blocks, and returns their number. It first carries this device's writes among them.
func (s *Store) DropStaged() (droppedCount uint64, err error) {
	droppedCount = s.View().StagedCount
	if err := s.commitDurably(s.carryAndDropStaging); err != nil {
		return 0, err
	}
	return droppedCount, nil
}

// carrierSpaceFactor is the disk space of a carrier over its size: it is in the log, in the journal and later in the index.
const carrierSpaceFactor = localCopyCount + 1

// carryAndDropStaging empties the staging area, after it has committed the result of visitStagedCarriers.
// It fails before any change if they do not fit or are undecided. The caller holds commitMutex.
func (s *Store) carryAndDropStaging() error {
	var byteCount int64
	var check carryCheck
	err := s.visitStagedCarriers(func(carriers []*block.Block) error {
		for _, carrier := range carriers {
			if isNeeded, err := s.changesState(carrier); err != nil {
				return err
			} else if isNeeded {
				byteCount += int64(carrier.Size())
			}
		}
		return check.add(s, carriers)
	})
	if err = cmp.Or(err, check.err); err == nil && byteCount > 0 {
		err = s.requireSpace(carrierSpaceFactor*byteCount, SpaceExhausted)
	}
	if err == nil {
		err = s.visitStagedCarriers(func(carriers []*block.Block) error {
			_, err := s.carryUnmerged(carriers)
			return err
		})
	}
	if err != nil {
		return err
	}
	if err = s.dropStaging(); err == nil {
		_ = s.removeStagedCopies() // Maintenance retries it.
	}
	return err
}

// visitStagedCarriers passes the carriers of the staged blocks for which isOwnWrite holds.
func (s *Store) visitStagedCarriers(visit func([]*block.Block) error) error {
	for cursor := uint64(0); ; {
		p, err := s.ReadStaged(&cursor)
		if p == nil || err != nil {
			return err
		}
		carriers, err := p.ListCarriers(func(i int) bool { return s.isOwnWrite(&p.Blocks[i]) })
		if err == nil {
			err = visit(carriers)
		}
		if err != nil {
			return err
		}
	}
}

// dropStaging is the restaging that follows a state merge, without the ingestion. After
// a crash, the remaining packs are staged again. The caller holds commitMutex.
func (s *Store) dropStaging() error {
	defer s.background.requestMaintenance()
	err := s.commit(&mergelog.Record{Mutations: s.frontier.Staging.ListRestagingMutations()}, nil)
	for err == nil && s.frontier.Staging.IsRestaging() {
		record := &mergelog.Record{}
		change := s.frontier.Staging.StartChange(record)
		if _, err = change.TakeOldPack(s.getStagingReader()); err == nil {
			change.Finish()
			err = s.commit(record, nil)
		}
	}
	return err
}

// isOwnWrite reports whether this device has written content. A wiped or restored device receives
// such blocks from a peer, so the journal lacks them, and that peer may be gone.
func (s *Store) isOwnWrite(content *block.Block) bool {
	return s.isOwn(content) && slices.ContainsFunc(content.Operations, func(operation block.Operation) bool { return !operation.Purged })
}

// ListStagedOwnWrites returns the tips, within each pack, of this device's staged writes.
// A peer that has merged them has every such block. It reads all staged packs.
func (s *Store) ListStagedOwnWrites(ctx context.Context) (tips []block.Ref, err error) {
	for cursor := uint64(0); ctx.Err() == nil; {
		p, err := s.ReadStaged(&cursor)
		if p == nil || err != nil {
			return tips, err
		}
		if p, err = p.Select(func(i int) bool { return s.isOwnWrite(&p.Blocks[i]) }); err != nil {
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

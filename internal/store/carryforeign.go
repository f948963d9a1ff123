package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/state"
)

// CarryForeign durably commits the operations of carriers that change the state, and returns how many add a version. The carriers
// have versions of another dataset, and therefore no origin dot. None supersedes a version that another adds. It modifies them.
func (s *Store) CarryForeign(carriers []*block.Block) (addedCount uint64, err error) {
	if len(carriers) == 0 {
		return 0, nil
	}
	var generation uint64
	err = s.withCommitLock(func() error {
		var selected []*block.Block
		var sizeBytes int64
		for _, carrier := range carriers {
			var needed []block.Operation
			for i, operation := range carrier.Operations {
				outcome, live, err := s.findCarryOutcome(carrier, nil, i, nil, nil)
				if err != nil {
					return err
				}
				if outcome == state.OutcomeAdded {
					addedCount++
				} else if !slices.ContainsFunc(live, func(entry Entry) bool { return slices.Contains(operation.Supersedes, entry.Version) }) {
					continue
				}
				needed = append(needed, operation)
			}
			if carrier.Operations = needed; len(needed) > 0 {
				selected, sizeBytes = append(selected, carrier), sizeBytes+int64(carrier.Size())
			}
		}
		if generation = s.latest.Generation; len(selected) == 0 {
			return nil
		}
		if err := s.requireSpace(localCopyCount*sizeBytes, SpaceFull); err != nil {
			return err
		}
		return s.commitAboveHeads(selected...)
	})
	if err == nil {
		err = s.syncGeneration(generation)
	}
	if err != nil {
		return 0, err
	}
	return addedCount, nil
}

package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/state"
)

// CarryForeign durably commits the operations of carriers that change the state, and returns how many add a version. The carriers
// have versions of another dataset, and therefore no origin dot. They supersede only versions that were live a moment ago. It modifies them.
func (s *Store) CarryForeign(carriers []*block.Block) (addedCount uint64, err error) {
	if len(carriers) == 0 {
		return 0, nil
	}
	var generation uint64
	err = s.withCommitLock(func() error {
		var selected []*block.Block
		selected, addedCount, err = s.selectForeignOperations(carriers)
		if generation = s.latest.Generation; len(selected) == 0 || err != nil {
			return err
		}
		var sizeBytes int64
		for _, carrier := range selected {
			sizeBytes += int64(carrier.Size())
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

// selectForeignOperations repeats a known version only to remove one that no new version supersedes, since a
// replica that has forgotten its name would add it again. The caller holds commitMutex.
func (s *Store) selectForeignOperations(carriers []*block.Block) (selected []*block.Block, addedCount uint64, err error) {
	isAdded, isRemoved := map[carriedVersion]bool{}, map[carriedVersion]bool{}
	for _, carrier := range carriers {
		for i, operation := range carrier.Operations {
			version := carrier.GetVersion(i, nil)
			outcome, _, err := s.findCarryOutcome(carrier, nil, i, nil, nil)
			// A carrier in a filled hole has had its effect through the snapshot.
			_, isCarried, positionError := s.state.FindCarrierPosition(operation.Key, version)
			if err = errors.Join(err, positionError); err != nil {
				return nil, 0, err
			}
			if outcome == state.OutcomeAdded && !isCarried {
				isAdded[carriedVersion{string(operation.Key), version}] = true
				for _, superseded := range operation.Supersedes {
					isRemoved[carriedVersion{string(operation.Key), superseded}] = true
				}
			}
		}
	}
	for _, carrier := range carriers {
		var needed []block.Operation
		for i, operation := range carrier.Operations {
			isNeeded := isAdded[carriedVersion{string(operation.Key), carrier.GetVersion(i, nil)}]
			for _, superseded := range operation.Supersedes {
				isNeeded = isNeeded || !isRemoved[carriedVersion{string(operation.Key), superseded}]
				isRemoved[carriedVersion{string(operation.Key), superseded}] = true
			}
			if isNeeded {
				needed = append(needed, operation)
			}
		}
		if carrier.Operations = needed; len(needed) > 0 {
			selected = append(selected, carrier)
		}
	}
	return selected, uint64(len(isAdded)), nil
}

// SelectForeign returns those of entries, the live versions of key, that a carrier has brought. The result is complete if the store has all history.
func (s *Store) SelectForeign(key []byte, entries []Entry) (carried []Entry, err error) {
	for _, entry := range entries {
		_, isCarried, err := s.state.FindCarrierPosition(key, entry.Version)
		if err != nil {
			return nil, err
		}
		if isCarried && entry.Origin.IsLegacy() {
			carried = append(carried, entry)
		}
	}
	return carried, nil
}

// reportForgottenForeign looks for an obsolete operation of a carrier, as from a second forwarder. Without an origin dot, only a name
// proves that to a subscriber that has taken a snapshot. If no snapshot has that name, it adds the version again, so it is asked to verify.
// The caller holds commitMutex.
func (s *Store) reportForgottenForeign(content *block.Block, outcomes state.CarryOutcomes) error {
	if !content.IsCarrier() || !content.Origin.Dot.IsLegacy() || content.Origin.IsAncestor {
		return nil
	}
	for i, operation := range content.Operations {
		if outcomes.Get(i) != state.OutcomeObsolete {
			continue
		}
		if isNamed, err := s.hasRecentName(operation.Key, content.GetVersion(i, nil)); err != nil {
			return err
		} else if !isNamed {
			s.mutex.Lock()
			s.irregularCount++
			s.mutex.Unlock()
			break
		}
	}
	return nil
}

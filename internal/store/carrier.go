package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/state"
)

// A carrier block repeats the operations of a block that cannot reach the peers as itself, under their original versions.
// Its merge skips each version that is superseded, so writing one again is harmless, and no caller records its progress.

// carriedVersion identifies a version of a key.
type carriedVersion struct {
	key     string
	version block.Version
}

// addCarryOutcomes adds to record the outcome of each carried operation in it. The caller holds commitMutex.
func (s *Store) addCarryOutcomes(record *mergelog.Record) error {
	merged := record.Merged
	if !slices.ContainsFunc(merged.Blocks, func(content block.Block) bool { return content.IsCarrier() }) {
		return nil
	}
	// pending has the versions that the earlier blocks of the record write or supersede.
	pending := make(map[carriedVersion]state.CarryOutcome)
	for index := range merged.Blocks {
		content := &merged.Blocks[index]
		var outcomes state.CarryOutcomes
		for i, operation := range content.Operations {
			written := carriedVersion{string(operation.Key), content.GetVersion(i, &merged.Hashes()[index])}
			outcome, isPending := pending[written]
			if content.IsCarrier() && !isPending {
				var err error
				if outcome, _, err = s.findCarryOutcome(content, i); err != nil {
					return err
				}
			}
			if defect.IsEnabled(defect.BlindCarrier) {
				outcome = state.OutcomeAdded
			}
			outcomes, pending[written] = append(outcomes, byte(outcome)), max(outcome, state.OutcomeRepeated)
			for _, version := range operation.Supersedes {
				pending[carriedVersion{written.key, version}] = state.OutcomeObsolete
			}
		}
		if content.IsCarrier() {
			record.Mutations = outcomes.AppendMutations(record.Mutations, content, merged.First+uint64(index))
		}
	}
	return nil
}

// findCarryOutcome returns the outcome of operation index of carrier after the latest commit, and the live versions of its key.
func (s *Store) findCarryOutcome(carrier *block.Block, index int) (outcome state.CarryOutcome, live []Entry, err error) {
	key, version := carrier.Operations[index].Key, carrier.GetVersion(index, nil)
	if live, err = s.state.FindCommittedVersions(key); err != nil {
		return 0, nil, err
	}
	if slices.ContainsFunc(live, func(entry Entry) bool { return entry.Version == version }) {
		return state.OutcomeRepeated, live, nil
	}
	// A version that a carrier has added and that is not live is superseded, also if its name is forgotten.
	_, isSuperseded, err := s.state.FindCarrierPosition(key, version)
	if !isSuperseded && err == nil {
		isSuperseded, err = s.IsSuperseded(key, version, carrier.Origin.Dot)
	}
	if isSuperseded {
		outcome = state.OutcomeObsolete
	}
	return outcome, live, err
}

// changesState reports whether a merge of carrier would add or remove a version. The caller holds commitMutex.
func (s *Store) changesState(carrier *block.Block) (bool, error) {
	for i, operation := range carrier.Operations {
		outcome, live, err := s.findCarryOutcome(carrier, i)
		isSuperseded := func(entry Entry) bool { return slices.Contains(operation.Supersedes, entry.Version) }
		if err != nil || outcome == state.OutcomeAdded || slices.ContainsFunc(live, isSuperseded) {
			return err == nil, err
		}
	}
	return false, nil
}

// carryUnmerged commits those of carriers that change the state, and returns their number. The caller holds commitMutex.
func (s *Store) carryUnmerged(carriers []*block.Block) (carriedCount int, err error) {
	var selected []*block.Block
	// A carrier may supersede a version that an earlier one adds.
	isWritten := make(map[string]bool)
	for _, carrier := range carriers {
		isNeeded := slices.ContainsFunc(carrier.Operations, func(operation block.Operation) bool { return isWritten[string(operation.Key)] })
		if !isNeeded {
			if isNeeded, err = s.changesState(carrier); err != nil {
				return 0, err
			}
		}
		if isNeeded && !defect.IsEnabled(defect.NoReissue) {
			selected = append(selected, carrier)
			for _, operation := range carrier.Operations {
				isWritten[string(operation.Key)] = true
			}
		}
	}
	return len(selected), s.commitAboveHeads(selected...)
}

// commitAboveHeads commits contents, which are carriers or join blocks, as a chain of local blocks above all heads.
// It sets their dots. The caller holds commitMutex.
func (s *Store) commitAboveHeads(contents ...*block.Block) error {
	if len(contents) == 0 {
		return nil
	}
	group := &writeGroup{store: s, now: s.options.Now()}
	if err := s.chooseWriter(group.now); err != nil {
		return err
	}
	if err := group.joinHeads(); err != nil {
		return err
	}
	group.parents = ListLinks(s.frontier.Heads)
	for _, content := range contents {
		link, err := group.appendBlock(content)
		if err != nil {
			return err
		}
		group.parents = []block.Link{link}
	}
	return group.flush()
}

// ListNewOperations returns, for each operation of block index of source, whether this replica has first learnt
// of its version from that block. That is false for a carried version that was live or superseded already.
func (s *Store) ListNewOperations(source *LogPack, index int) (isNew func(operationIndex int) bool, err error) {
	outcomes, err := s.state.ReadCarryOutcomes(&source.Blocks[index], source.First+uint64(index))
	return func(operationIndex int) bool { return outcomes.Get(operationIndex) == state.OutcomeAdded }, err
}

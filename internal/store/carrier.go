package store

import (
	"bytes"
	"errors"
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

// pendingVersions has the versions that the earlier blocks of a record write. Those that they supersede have no operation.
type pendingVersions map[carriedVersion]pendingVersion

type pendingVersion struct {
	author    []byte
	operation *block.Operation
	isDotless bool
}

// isLive reports whether a version of key is live after p and committed, the live versions of the latest commit.
func (p pendingVersions) isLive(key []byte, version block.Version, committed []Entry) bool {
	if written, isPending := p[carriedVersion{string(key), version}]; isPending {
		return written.operation != nil
	}
	return hasVersion(committed, version)
}

// addCarryOutcomes adds to record the outcome of each operation of its carriers, and of its originals that follow their carriers.
// So it does for the blocks with repeated dots, whose versions a state merge may have brought. The caller holds commitMutex.
func (s *Store) addCarryOutcomes(record *mergelog.Record, repeated []block.Dot) error {
	merged := record.Merged
	origins, err := s.state.ReadCarriedOrigins()
	origins, hasNewOrigin := origins.AddAll(repeated)
	needsOutcomes := func(content block.Block) bool { return content.IsCarrier() || origins.Covers(content.Dot) }
	if err != nil || !slices.ContainsFunc(merged.Blocks, needsOutcomes) {
		return err
	}
	if err := merged.DecodeValues(); err != nil {
		return err
	}
	pending, committed := make(pendingVersions), new(committedKeys)
	defer committed.close()
	for index := range merged.Blocks {
		content, hash := &merged.Blocks[index], &merged.Hashes()[index]
		isBlind := !needsOutcomes(*content) || defect.IsEnabled(defect.BlindCarrier)
		var outcomes state.CarryOutcomes
		for i, operation := range content.Operations {
			written := carriedVersion{string(operation.Key), content.GetVersion(i, hash)}
			outcome := state.OutcomeAdded
			if !isBlind && !operation.Purged {
				var live []Entry
				if outcome, live, err = s.findCarryOutcome(content, hash, i, pending, committed); err != nil {
					return err
				}
				// No feed, revert or digest would show that a peer's carrier has replaced the content of a live version.
				if outcome == state.OutcomeRepeated && content.IsCarrier() && !record.IsLocal && s.hasOtherContent(content, i, live, pending) {
					outcome = state.OutcomeObsolete
				}
				record.Mutations = pending.appendRemovalEnd(record.Mutations, outcome, &operation, live, merged.First+uint64(index)+1)
			}
			if outcomes = append(outcomes, byte(outcome)); outcome != state.OutcomeObsolete {
				pending[written] = pendingVersion{content.Author, &content.Operations[i], content.GetOriginalDot().IsLegacy()}
			}
			for _, version := range operation.Supersedes {
				pending[carriedVersion{written.key, version}] = pendingVersion{}
			}
		}
		record.Mutations, err = s.state.AppendRepeatingCarrier(record.Mutations, content, outcomes)
		if err = errors.Join(err, s.reportForgottenForeign(content, outcomes)); err != nil {
			return err
		}
		record.Mutations = outcomes.AppendMutations(record.Mutations, content, merged.First+uint64(index))
		if content.IsCarrier() && !origins.Covers(content.Origin.Dot) {
			counted, err := s.FindContextEntry(content.Origin.Dot.Writer)
			if err != nil {
				return err
			}
			if counted.Count < content.Origin.Dot.Sequence || slices.Contains(outcomes, byte(state.OutcomeAdded)) {
				origins, hasNewOrigin = origins.Add(content.Origin.Dot), true
			}
		}
	}
	if hasNewOrigin {
		record.Mutations = append(record.Mutations, origins.MakeMutation())
	}
	return nil
}

// findCarryOutcome returns the outcome of operation index of content after the latest commit and pending, and the committed
// live versions of its key. A carrier needs no hash. pending and committed may be nil.
func (s *Store) findCarryOutcome(content *block.Block, hash *block.Hash, index int, pending pendingVersions, committed *committedKeys) (outcome state.CarryOutcome, live []Entry, err error) {
	if committed == nil {
		committed = new(committedKeys)
		defer committed.close()
	}
	key, version := content.Operations[index].Key, content.GetVersion(index, hash)
	if live, err = committed.findVersions(s.state, key); err != nil {
		return 0, nil, err
	}
	if pending.isLive(key, version, live) {
		return state.OutcomeRepeated, live, nil
	}
	if content.IsCarrier() && content.Origin.IsAncestor {
		return state.OutcomeObsolete, live, nil // The original has merged, so its name is not needed.
	}
	// The count of the dot stands for another block if content is the original, or if the original would have removed a live version.
	// A live version whose original has the zero dot proves nothing, since it may only lack its name.
	isEvidence := func(version block.Version) bool {
		if !content.Origin.Dot.IsLegacy() && s.isMiscounted(key, version) {
			return true
		}
		if written, isPending := pending[carriedVersion{string(key), version}]; isPending {
			return written.operation != nil && !written.isDotless
		}
		return slices.ContainsFunc(live, func(entry Entry) bool { return entry.Version == version && !s.isDotless(key, entry) })
	}
	var origin block.Dot
	if content.IsCarrier() && !slices.ContainsFunc(content.Operations[index].Supersedes, isEvidence) {
		origin = content.Origin.Dot
	}
	// A version that a carrier has added and that is not live is superseded, also if its name is forgotten.
	_, isSuperseded := pending[carriedVersion{string(key), version}]
	if !isSuperseded {
		var position uint64
		position, isSuperseded, err = s.state.FindCarrierPosition(key, version)
		isSuperseded = isSuperseded && !IsFilledPosition(position)
	}
	if !isSuperseded && err == nil && origin.IsLegacy() && !content.GetOriginalDot().IsLegacy() {
		isSuperseded, err = s.state.IsSkippedVersion(key, version)
	}
	if !isSuperseded && err == nil {
		isSuperseded, err = s.isAbsentSuperseded(key, version, origin, committed)
	}
	if isSuperseded {
		outcome = state.OutcomeObsolete
	}
	return outcome, live, err
}

// isDotless reports whether the original of entry, a live version of key, is known to have the zero dot. A state merge does not say which versions were carried.
func (s *Store) isDotless(key []byte, entry Entry) bool {
	if entry.Dot.IsLegacy() || !entry.Origin.IsLegacy() || entry.IsInstalled() {
		return entry.Dot.IsLegacy()
	}
	_, isCarried, _ := s.state.FindCarrierPosition(key, entry.Version) // A damaged index reports itself.
	return isCarried
}

// hasOtherContent reports whether operation index of carrier differs from its version in pending or live. The carrier replaces an unreadable value,
// and a delete whose author was unreadable in a retired index.
func (s *Store) hasOtherContent(carrier *block.Block, index int, live []Entry, pending pendingVersions) bool {
	operation, version := &carrier.Operations[index], carrier.GetVersion(index, nil)
	known, isPending := pending[carriedVersion{string(operation.Key), version}]
	if !isPending {
		entry := live[slices.IndexFunc(live, func(entry Entry) bool { return entry.Version == version })]
		content, err := s.state.ReadContent(operation.Key, entry)
		if err != nil {
			return false
		}
		known = pendingVersion{author: content.Author, operation: &block.Operation{Value: content.Value, Deleted: entry.Deleted}}
	}
	return known.operation.Deleted != operation.Deleted || !bytes.Equal(known.operation.Value, operation.Value) ||
		!bytes.Equal(known.author, carrier.Author) && (len(known.author) > 0 || !operation.Deleted)
}

// changesState reports whether a merge of carrier would add or remove a version. The caller holds commitMutex.
func (s *Store) changesState(carrier *block.Block) (bool, error) {
	for i, operation := range carrier.Operations {
		outcome, live, err := s.findCarryOutcome(carrier, nil, i, nil, nil)
		isSuperseded := func(entry Entry) bool { return slices.Contains(operation.Supersedes, entry.Version) }
		if err != nil || outcome == state.OutcomeAdded || slices.ContainsFunc(live, isSuperseded) || s.wouldAddAuthor(operation.Key, carrier.GetVersion(i, nil), carrier.Author, live) {
			return err == nil, err
		}
	}
	return false, nil
}

// omitPurgedOperations removes from a carrier without an origin dot the operations whose keys a purge may have removed. Neither a name nor a count
// would stop them. It keeps those of this device, whose unsent writes of format 1 have no other way to the fleet. The caller holds commitMutex.
func (s *Store) omitPurgedOperations(carrier *block.Block) error {
	if !carrier.Origin.Dot.IsLegacy() || string(carrier.Author) == s.options.Author {
		return nil
	}
	var kept []block.Operation
	for i, operation := range carrier.Operations {
		if s.frontier.Purges.MayHaveSuperseded(carrier.GetVersion(i, nil)) {
			if live, err := s.state.FindCommittedVersions(operation.Key); err != nil {
				return err
			} else if len(live) == 0 || live[0].Version.Compare(carrier.GetVersion(i, nil)) < 0 {
				continue
			}
		}
		kept = append(kept, operation)
	}
	carrier.Operations = kept
	return nil
}

// omitSupersededRepeats takes the carrier of a block that is a carrier itself, and removes the operations that this store has superseded since it
// merged that block. No context counts a lost original, so the merge would add their versions again. The caller holds commitMutex.
func (s *Store) omitSupersededRepeats(carrier *block.Block) error {
	if carrier.Dot == carrier.Origin.Dot || carrier.Origin.IsAncestor || !s.countsDot(carrier.Dot) {
		return nil
	}
	var kept []block.Operation
	for i, operation := range carrier.Operations {
		isSuperseded, err := s.IsSuperseded(operation.Key, carrier.GetVersion(i, nil), carrier.Dot)
		live, readError := s.state.FindCommittedVersions(operation.Key)
		if err = errors.Join(err, readError); err != nil {
			return err
		}
		if !isSuperseded || slices.ContainsFunc(operation.Supersedes, func(version block.Version) bool { return hasVersion(live, version) }) {
			kept = append(kept, operation)
		}
	}
	carrier.Operations = kept
	return nil
}

// carryUnmerged commits those of carriers that change the state, and returns their number. The caller holds commitMutex.
func (s *Store) carryUnmerged(carriers []*block.Block) (carriedCount int, err error) {
	var selected []*block.Block
	// A carrier may supersede a version that an earlier one adds.
	isWritten := make(map[string]bool)
	for _, carrier := range carriers {
		if err := errors.Join(s.omitPurgedOperations(carrier), s.omitSupersededRepeats(carrier)); err != nil {
			return 0, err
		}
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

// ListUnknownOperations returns, for each operation of the unmerged block content, false if a carrier has merged its version.
func (s *Store) ListUnknownOperations(content *block.Block, hash *block.Hash) (isUnknown []bool, err error) {
	if !s.MayRepeatVersions(content) {
		return slices.Repeat([]bool{true}, len(content.Operations)), nil
	}
	s.LockPositions()
	defer s.UnlockPositions()
	for i := range content.Operations {
		outcome, _, err := s.findCarryOutcome(content, hash, i, nil, nil)
		if err != nil {
			return nil, err
		}
		isUnknown = append(isUnknown, outcome == state.OutcomeAdded)
	}
	return isUnknown, nil
}

// MayRepeatVersions is false if ListNewOperations would select every operation of content. It does no I/O.
func (s *Store) MayRepeatVersions(content *block.Block) bool { return s.state.MayHaveOutcomes(content) }

// ListNewOperations returns, for each operation of block index of source, whether this replica has first learnt
// of its version from that block. That is false for a carried version that was live or superseded already.
func (s *Store) ListNewOperations(source *LogPack, index int) (isNew func(operationIndex int) bool, err error) {
	content, position := &source.Blocks[index], source.First+uint64(index)
	readOutcomes := s.state.ReadCarryOutcomes
	if content.IsCarrier() && IsFilledPosition(position) {
		readOutcomes = s.findFilledOutcomes
	}
	outcomes, err := readOutcomes(content, position)
	return func(operationIndex int) bool { return outcomes.Get(operationIndex) == state.OutcomeAdded }, err
}

// addCarriedOrigins makes the merge of the originals up to dots look up their versions.
func (s *Store) addCarriedOrigins(dots []block.Dot) error {
	return s.withCommitLock(func() error {
		origins, err := s.state.ReadCarriedOrigins()
		if origins, hasChanged := origins.AddAll(dots); hasChanged && err == nil {
			return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{origins.MakeMutation()}}, nil)
		}
		return err
	})
}

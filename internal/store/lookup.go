package store

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// unknownPosition stands for a merged block that is neither stored nor a head of a hole.
const unknownPosition = 0

// findPosition returns the log position of a block that is known by hash, including commits that are not yet durable.
// It cannot be below minPosition.
func (s *Store) findPosition(id block.ID, minPosition uint64) (position uint64, found bool, err error) {
	position, found, err = s.state.FindPosition(id, minPosition)
	if found || err != nil {
		return position, found, err
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	position, found = s.frontier.FindHoleHead(id)
	return position, found, nil
}

// mergeEvidence is the reason for which a store takes a block for merged.
type mergeEvidence uint8

const (
	evidenceNone mergeEvidence = iota
	// evidenceCount is a count of the block's dot in a hole. After a clone it may stand for another block.
	evidenceCount
	evidenceHash
)

// findMerged is findPosition, and also finds the blocks of holes, at unknownPosition.
func (s *Store) findMerged(ref block.Ref, minPosition uint64) (position uint64, found bool, err error) {
	position, evidence, err := s.findEvidence(ref, minPosition)
	return position, evidence != evidenceNone, err
}

// findEvidence is findMerged with its reason.
func (s *Store) findEvidence(ref block.Ref, minPosition uint64) (position uint64, _ mergeEvidence, err error) {
	// Pruning adds to the unstored context as it removes hashes, so this order cannot miss a block.
	position, found, err := s.findPosition(ref.ID, minPosition)
	s.mutex.RLock()
	horizonEnd := s.frontier.Horizon.End
	s.mutex.RUnlock()
	switch {
	case found || err != nil || horizonEnd == 0:
	case ref.Dot.IsLegacy():
		position, found, err = s.findInHoleByHash(ref.ID)
	case minPosition < horizonEnd && !defect.IsEnabled(defect.ForgetPrunedBlocks):
		return s.findInHole(ref)
	}
	return position, makeHashEvidence(found), err
}

func makeHashEvidence(isFound bool) mergeEvidence {
	if isFound {
		return evidenceHash
	}
	return evidenceNone
}

// findInHole is findEvidence for a block with a dot, which findPosition has not found. Any hash overrules the count.
func (s *Store) findInHole(ref block.Ref) (position uint64, _ mergeEvidence, err error) {
	entry, err := s.findEntry(causal.Unstored, ref.Dot.Writer)
	if !entry.Covers(ref.Dot) {
		return unknownPosition, evidenceNone, err
	}
	var found bool
	switch view := s.GetLatestView(); {
	case view.knowsAllHashes():
		position, found, err = s.findStoredAsMerged(view, ref.ID)
	case entry.EndsWithOtherBlock(ref):
		position, found, err = s.findInHoleByHash(ref.ID)
	case entry.EndsWith(ref):
		found = true
	default:
		// A block is staged only if it was not merged then, and a state merge stages each one anew.
		if isStaged, err := s.isStaged(ref.ID); isStaged || err != nil {
			return unknownPosition, evidenceNone, err
		}
		return unknownPosition, evidenceCount, nil
	}
	return position, makeHashEvidence(found), err
}

// findInHoleByHash finds the blocks that MarkPruned has named, and the filled ones.
func (s *Store) findInHoleByHash(id block.ID) (position uint64, found bool, err error) {
	if value, err := s.state.GetLatest(keyspace.MakeIDKey(keyspace.PrunedBlock, id)); value != nil || err != nil {
		return unknownPosition, value != nil, err
	}
	return s.findStoredAsMerged(s.GetLatestView(), id)
}

// findStoredAsMerged is findStored with unknownPosition for a filled block. A block of the log keeps its position,
// since it may have committed after the caller's first lookup, and not be durable.
func (s *Store) findStoredAsMerged(view *View, id block.ID) (position uint64, found bool, err error) {
	if position, found, err = s.findStored(view, id); !found || IsFilledPosition(position) {
		position = unknownPosition
	}
	return position, found, err
}

// findCovered is findMerged for a block whose dot is known, unlike that of a CID. It also finds each block with the zero dot that a hole may have.
func (s *Store) findCovered(ref block.Ref) (position uint64, found bool, err error) {
	if position, found, err = s.findMerged(ref, 0); found || err != nil || !ref.Dot.IsLegacy() {
		return position, found, err
	}
	return unknownPosition, s.GetLatestView().CoversZeroDot(), nil
}

// FindPosition returns the log position of a block that is merged, durable and known by hash. It may be in a hole.
func (s *Store) FindPosition(id block.ID) (position uint64, found bool, err error) {
	end := s.View().End
	position, found, err = s.findPosition(id, 0)
	return position, found && position < end, err
}

// IsMerged reports whether a block is merged and durable, whether or not it is still stored.
func (s *Store) IsMerged(ref block.Ref) (bool, error) {
	s.LockPositions()
	defer s.UnlockPositions()
	end := s.View().End
	position, found, err := s.findMerged(ref, 0)
	return found && position < end, err
}

// IsMergedByHash is IsMerged without the blocks that only a count covers.
func (s *Store) IsMergedByHash(ref block.Ref) (bool, error) {
	s.LockPositions()
	defer s.UnlockPositions()
	end := s.View().End
	position, evidence, err := s.findEvidence(ref, 0)
	if evidence == evidenceCount {
		position, evidence, err = s.findEvidence(block.Ref{ID: ref.ID}, 0)
	}
	return evidence == evidenceHash && position < end, err
}

// MergeStatus says whether a store has merged a block.
type MergeStatus uint8

const (
	// StatusUnmerged is certain. The block may be staged.
	StatusUnmerged MergeStatus = iota
	// StatusMerged is certain, and the block is durable.
	StatusMerged
	// StatusUnknown is a block that a hole may contain, and whose dot is zero or unknown.
	StatusUnknown
)

// FindMergeStatus is IsMerged, and also tells an unmerged block from one that this store cannot recognise.
func (s *Store) FindMergeStatus(ref block.Ref) (MergeStatus, error) {
	if isMerged, err := s.IsMerged(ref); err != nil {
		return StatusUnknown, err
	} else if isMerged {
		return StatusMerged, nil
	}
	if ref.Dot.IsLegacy() && s.View().CoversZeroDot() {
		return StatusUnknown, nil
	}
	return StatusUnmerged, nil
}

// MayHideClonedBlock reports whether a hole may have a block that IsMerged does not find. A state merge raises no count
// for a clone's block whose dot a stored block has.
func (s *Store) MayHideClonedBlock(ref block.Ref) bool {
	isCounted, _ := s.CoversDot(ref.Dot) // The caller's next lookup reports a failed read.
	return isCounted && !s.View().knowsAllHashes()
}

// CoverClonedBlocks takes blocks that a peer has pruned, whose heads are all merged here. It counts those that a hole may hide as merged,
// since they would stay missing, and their children staged.
func (s *Store) CoverClonedBlocks(refs []block.Ref) error {
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref block.Ref) bool { return !s.MayHideClonedBlock(ref) })
	if len(refs) == 0 {
		return nil
	}
	if err := s.RequireVerification(); err != nil {
		return err
	}
	return s.withCommitLock(func() error {
		for _, ref := range refs {
			entry, err := s.findEntry(causal.Unstored, ref.Dot.Writer)
			if entry.EndsWithOtherBlock(ref) {
				err = s.markPruned([]block.ID{ref.ID})
			} else if holes := s.frontier.Holes; !entry.Covers(ref.Dot) && err == nil && len(holes) > 0 {
				covered := causal.Unstored.MakeMutation(causal.NewEntry(ref.Dot, ref.ID.HashPrefix(), holes[len(holes)-1].Stamp))
				err = s.commit(&mergelog.Record{Mutations: append(s.frontier.Staging.ListRestagingMutations(), covered)}, nil)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// IsStored reports whether a block is merged, covered by a hole or staged, durably or not. Ingest drops such a block.
func (s *Store) IsStored(ref block.Ref) (bool, error) {
	// Blocks only move from staging to the log, so this order cannot miss one.
	if staged, err := s.isStaged(ref.ID); staged || err != nil {
		return staged, err
	}
	_, merged, err := s.findCovered(ref)
	return merged, err
}

// IsStoredByHash is IsStored without the blocks that only a count covers.
func (s *Store) IsStoredByHash(ref block.Ref) (bool, error) {
	if isStored, err := s.IsStored(ref); !isStored || err != nil {
		return false, err
	}
	_, evidence, err := s.findEvidence(ref, 0)
	return evidence != evidenceCount, err
}

// FindStoredDot returns the dot of a block that is staged, or merged and known by hash, durably or not.
func (s *Store) FindStoredDot(id block.ID) (dot block.Dot, found bool, err error) {
	if dot, found, err = s.getStagingReader().FindDot(id); found || err != nil {
		return dot, found, err
	}
	position, found, err := s.findPosition(id, 0)
	if !found || err != nil {
		return dot, false, err
	}
	link, err := s.ReadLink(position)
	return link.Dot, err == nil, err
}

// FindWitness returns blocks with dots that prove the merged block id to a peer that may have it in a hole: the block itself
// if its dot is readable, and otherwise heads above it. It returns none for a block that is not known to be merged.
func (s *Store) FindWitness(id block.ID) []block.Ref {
	s.LockPositions()
	defer s.UnlockPositions()
	position, found, err := s.findMerged(block.Ref{ID: id}, 0)
	view := s.View()
	if err != nil || !found || position >= view.End {
		return nil
	}
	if link, err := s.ReadLink(position); err == nil && link.Hash.ID() == id && !link.Dot.IsLegacy() {
		return []block.Ref{link.Ref()}
	}
	if position < view.Horizon.End {
		return ListRefs(view.Horizon.Heads)
	}
	return ListRefs(view.Heads)
}

// IsStaged reports whether a block waits for an ancestor, durably or not.
func (s *Store) IsStaged(id block.ID) (bool, error) { return s.isStaged(id) }

func (s *Store) isStaged(id block.ID) (bool, error) {
	return s.getStagingReader().Contains(s.getStagingCounters(), id)
}
